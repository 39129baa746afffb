package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

const (
	// repairStagger keeps replicas that find damage together from asking about each other together.
	repairStagger = 200 * time.Millisecond
	askTimeout    = time.Second
	// The pause before damaged files are tried again doubles between these.
	firstRepairPause = 250 * time.Millisecond
	lastRepairPause  = 10 * time.Second
	// repairsInARow is how many repairs, each soon after the last, a disk is worth.
	repairsInARow = 3
	repairedFor   = time.Hour
)

// liveAndRepair runs the replica until ctx ends. Damaged files are set aside if the
// others can replace them. Until then they may be the last copy, so the replica
// goes on with them as far as it can.
func (s *server) liveAndRepair(ctx context.Context) error {
	var lastRepair time.Time
	for pause := firstRepairPause; ; {
		err := s.liveUnlessSuperseded(ctx)
		if !disk.IsDamage(err) {
			return err
		}
		if len(s.cfg.Voters) == 1 {
			return fmt.Errorf("%s has no other replica to repair it, so restore a backup: %w", s.cfg.Name, err)
		}
		s.noteDamage(err)
		if time.Since(lastRepair) > repairedFor {
			s.repairs.Store(0)
		}
		if s.peersCanRepair(ctx) || s.awaitAcceptedLoss(ctx, pause) {
			if err := s.setAside(err); err != nil || ctx.Err() != nil {
				return err
			}
			lastRepair, pause = time.Now(), firstRepairPause
			continue
		}
		if ctx.Err() != nil {
			return nil
		}
		pause = min(2*pause, lastRepairPause)
	}
}

// awaitAcceptedLoss pauses, and reports whether the operator has meanwhile given up the damaged files.
func (s *server) awaitAcceptedLoss(ctx context.Context, pause time.Duration) bool {
	select {
	case <-s.lossAccepted:
		return true
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return false
}

func (s *server) noteDamage(err error) {
	if s.damage.Swap(&err) == nil {
		s.cfg.Log.Error("files are damaged", "error", err)
	}
}

// peersCanRepair reports whether the other replicas hold every acknowledged write
// without this one: a majority of the store has its data, and one knows of no damage.
func (s *server) peersCanRepair(ctx context.Context) bool {
	if s.repairs.Load() >= repairsInARow || !clock.Sleep(ctx, time.Duration(s.self)*repairStagger) {
		return false
	}
	peers := s.countPeers(ctx)
	return peers.withData > len(s.peers)/2 && peers.sound > 0
}

// A peerCount sorts the other replicas that answer. Those with data may have found some of it damaged.
type peerCount struct{ answered, withData, sound int }

func (s *server) countPeers(ctx context.Context) (count peerCount) {
	for i, peer := range s.peers {
		var status wire.NodeStatus
		brief, cancel := context.WithTimeout(ctx, askTimeout)
		if i != s.self && peer.Call(brief, wire.MethodStatus, &wire.Empty{}, &status) == nil {
			count.answered++
			if status.HasData {
				count.withData++
			}
			if status.HasData && !status.Damaged {
				count.sound++
			}
		}
		cancel()
	}
	return count
}

// setAside keeps damaged files for an operator, and leaves an empty directory in their place.
func (s *server) setAside(damage error) error {
	aside := s.fs.PathJoin(s.cfg.Dir, fmt.Sprint("damaged-", time.Now().UnixMicro()))
	s.cfg.Log.Error("files are damaged: starting empty, to be repaired by the other replicas", "error",
		damage, "kept_in", aside)
	s.metrics.repairs.Inc()
	s.repairs.Add(1)
	if err := s.fs.Rename(s.dataDir(), aside); err != nil {
		return errors.Join(damage, err)
	}
	s.damage.Store(nil)
	return disk.MakeDir(s.fs, s.dataDir())
}

// diskProblem says what the disk is refusing, if anything.
func (s *server) diskProblem() string {
	switch blocked := s.fs.Blocked(); {
	case blocked == nil:
		return ""
	case disk.IsFull(blocked):
		return "the disk under " + s.cfg.Dir + " is full: free some space, and it goes on by itself"
	default:
		return fmt.Sprintf("the disk under %s is failing (%v): mend it, or stop the node and give it an empty disk",
			s.cfg.Dir, blocked)
	}
}

// closedProblem says why no replica is running.
func (s *server) closedProblem() string {
	if s.damage.Load() != nil {
		return "it can't use its damaged files"
	}
	return "opening its files"
}

// describeFiles adds to a status what the peers and the operator need to know about damage.
func (s *server) describeFiles(status *wire.NodeStatus) {
	status.HasData = status.History != 0 && !s.refilling.Load()
	damage := s.damage.Load()
	if damage == nil {
		return
	}
	advice := "it repairs them once a majority of the store is up with its data, and keeps them until then. " +
		"If most replicas are damaged or empty, picket accept-loss goes on from the others"
	if len(s.cfg.Voters) == 1 {
		advice = "it has no other replica to repair them, so restore a backup"
	} else if s.repairs.Load() >= repairsInARow {
		advice = "repairs don't last, so replace the disk"
	}
	status.Damaged = true
	status.Faults = append(status.Faults, fmt.Sprintf("its files are damaged (%v): %s", *damage, advice))
}
