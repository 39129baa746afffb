package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// Every write waits for the leader's disk, and for no particular follower's. So a leader with a slow disk hands over.
//
// A slow sync proves little: the write may have been large, or the machine busy. It only begins a comparison, in which
// this replica and its peers all sync one block at the same moment, once a second. What slows them all gives no
// evidence. A replica whose syncs are quick does none of this.
//
// Writes wait for the leader's processors too. So late timers also begin a comparison, and count towards a replica's time.
//
// A replica syncs on the loop that counts its ticks, so on slow disks a lease could end within one sync, and no election
// would finish. So a tick lasts at least a third of the latest such probe, on the slowest disk of the quickest majority
// that has this replica. One slow sync stretches nothing, since the probe after it is quick. A replica without a leader compares
// too, since its peers' disks may be why.

const (
	compareDisksEvery = time.Second
	// slowSync is the least time that counts as slow. Under it, a change of leader would gain too little.
	slowSync = 50 * time.Millisecond
	// stallsPerSync is how many times a replica's lateness counts.
	stallsPerSync = 2
	// slowFactor is how many times as long as a peer a replica must take, for a round to count against it.
	slowFactor = 4
	// A round against a replica adds one to the evidence, and any other takes acquittal away. The verdict begins at
	// enoughEvidence, and lasts until none is left.
	enoughEvidence = 8
	acquittal      = 2
	askSyncTimeout = time.Second
	// ticksPerSync is the most ticks that one sync may take, and longestTick keeps a slow disk from passing for a Standstill.
	ticksPerSync = 3
	longestTick  = Standstill / 2
	// handOverEvery spaces the tries within one term, since writes wait during each.
	handOverEvery = 30 * time.Second
	// probeName is the file that is synced. Nothing reads it.
	probeName  = "SYNC_PROBE"
	probeBytes = 4 << 10
)

// A diskComparison has the evidence that this replica's disk is slower than one peer's.
type diskComparison struct {
	evidence int
	slower   bool
	// own and theirs are the times of the latest round that counted against this replica, and current says that
	// this was the latest of all.
	own, theirs time.Duration
	current     bool
}

// add takes a round. A time is 0 if it could not be taken.
func (c *diskComparison) add(own, theirs time.Duration) {
	c.current = theirs > 0 && own >= slowSync && own >= slowFactor*theirs
	if c.current {
		c.evidence, c.own, c.theirs = min(c.evidence+1, enoughEvidence), own, theirs
	} else {
		c.evidence = max(c.evidence-acquittal, 0)
	}
	c.slower = c.evidence == enoughEvidence || c.slower && c.evidence > 0
}

// diskComparisons has one for each voter.
type diskComparisons []diskComparison

func (all diskComparisons) underWay() bool {
	for _, c := range all {
		if c.evidence > 0 {
			return true
		}
	}
	return false
}

// soundest returns the quickest of the peers that have proved quicker than this replica, or -1. One that was so in
// the latest round comes before any that was not, which may be down.
func (all diskComparisons) soundest() int {
	best := -1
	for i, c := range all {
		if c.slower && (best < 0 || c.current && (!all[best].current || c.theirs < all[best].theirs)) {
			best = i
		}
	}
	return best
}

// watchDisk compares disks while there is cause to, and acts on the verdict, until ctx ends.
func (s *server) watchDisk(ctx context.Context) {
	comparisons := make(diskComparisons, len(s.cfg.Voters))
	var triedTerm uint64
	var triedAt time.Time
	clock.Every(ctx, compareDisksEvery, func() {
		late := s.lateness.Get()
		isQuick := s.fs.TakeSlowestSync()+stallsPerSync*late < slowSync && s.tickEvery() == replica.TickEvery
		if isQuick && !s.current().Leaderless && !comparisons.underWay() || len(comparisons) == 1 {
			return
		}
		times := s.timeAllSyncs(ctx)
		synced := times[s.self]
		s.probedSync.Store(int64(synced))
		s.neededSync.Store(int64(slowestNeeded(times, s.self)))
		if synced > 0 {
			times[s.self] += stallsPerSync * late
		}
		for i := range comparisons {
			comparisons[i].add(times[s.self], times[i])
		}
		heir := comparisons.soundest()
		if heir < 0 {
			s.slowDisk.Store(nil)
			return
		}
		found, name := comparisons[heir], s.cfg.Voters[heir]
		if found.current {
			s.slowDisk.Store(new(s.describeSlowness(synced, late, found.theirs, name)))
		}
		status, l := s.current(), s.incarnation.Load()
		if l != nil && status.Leading && found.current && (status.Term != triedTerm || time.Since(triedAt) >= handOverEvery) {
			triedTerm, triedAt = status.Term, time.Now()
			s.cfg.Log.Warn("handing over the lead, since this replica is slow", "to", name, "sync", synced, "late", late, "theirs", found.theirs)
			l.post(func() { l.replica.HandOver(heir) })
		}
	})
}

// A slowness is a verdict against this replica. A slow disk may be about to fail, so picket status fails for it. A slow
// host puts nothing at risk, and must not hold up a rolling restart.
type slowness struct {
	why    string
	isHost bool
}

// describeSlowness blames the host if its lateness is cause enough, since a starved process's syncs seem slow too.
func (s *server) describeSlowness(synced, late, theirs time.Duration, peer string) slowness {
	if stallsPerSync*late > min(synced, slowSync) {
		return slowness{isHost: true, why: fmt.Sprintf("its host is slow: it waits %v for a processor, far longer than %s does. Give it more processor time",
			late.Round(time.Millisecond), peer)}
	}
	return slowness{why: fmt.Sprintf("the disk under %s is slow: a sync takes %v, and %v at %s. Replace it, or stop what else is using it",
		s.cfg.Dir, synced.Round(time.Millisecond), theirs.Round(10*time.Microsecond), peer)}
}

// slowestNeeded returns the longest sync of a replica and of the quickest peers that make a majority with it. If too few have
// given a time, no patience would help, and it returns the replica's own.
func slowestNeeded(times []time.Duration, self int) time.Duration {
	peers := slices.DeleteFunc(slices.Delete(slices.Clone(times), self, self+1), func(took time.Duration) bool { return took == 0 })
	if needed := len(times) / 2; len(peers) >= needed {
		slices.Sort(peers)
		return max(times[self], peers[needed-1])
	}
	return times[self]
}

// tickEvery returns the time between the replica's ticks, as the disks are now.
func (s *server) tickEvery() time.Duration {
	return min(max(replica.TickEvery, time.Duration(s.neededSync.Load())/ticksPerSync), longestTick)
}

// timeAllSyncs returns each voter's time for a sync, or 0 if it gave none. The peers' times take in their lateness.
func (s *server) timeAllSyncs(ctx context.Context) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, askSyncTimeout)
	defer cancel()
	times := make([]time.Duration, len(s.cfg.Voters))
	var timing sync.WaitGroup
	for i, peer := range s.heartbeats {
		timing.Go(func() {
			var theirs wire.SyncTime
			if i == s.self {
				times[i], _ = s.timeSync() // a disk that fails is not a slow one, and WatchedFS deals with it
			} else if peer.Call(ctx, wire.MethodTimeSync, &wire.Empty{}, &theirs) == nil {
				times[i] = time.Duration(theirs.Micros+stallsPerSync*theirs.LateMicros) * time.Microsecond
			}
		})
	}
	timing.Wait()
	return times
}

// tellSyncTime answers a peer's comparison. A replica that could not lead takes no part, unless its disk is so slow that
// the peer must know. Then it gives its latest probe, since the peer would not wait for another.
func (s *server) tellSyncTime(context.Context, *wire.Empty) (*wire.SyncTime, error) {
	if latest := time.Duration(s.probedSync.Load()); latest > ticksPerSync*replica.TickEvery && (latest > askSyncTimeout/2 || s.current().Problem != "") {
		return &wire.SyncTime{Micros: latest.Microseconds()}, nil
	}
	if problem := s.current().Problem; problem != "" {
		return nil, refusal.Unavailable(refusal.CatchingUp, "%s: %s", s.cfg.Name, problem)
	}
	took, err := s.timeSync()
	return &wire.SyncTime{Micros: max(took.Microseconds(), 1), LateMicros: s.lateness.Get().Microseconds()}, err
}

// timeSync goes around the WatchedFS, which would stop the replica for a failure of this unneeded file.
func (s *server) timeSync() (time.Duration, error) {
	file, err := s.cfg.FS.OpenReadWrite(s.fs.PathJoin(s.cfg.Dir, probeName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	_, err = file.WriteAt(make([]byte, probeBytes), 0)
	if err = errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return 0, err
	}
	return time.Since(began), nil
}
