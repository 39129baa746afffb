package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/admin/rotate"
	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/backup/setback"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// witnessWait lets the running nodes reach a store that has only just started, and find out what it has lost.
const witnessWait = 1500 * time.Millisecond

// errLossNotAccepted stops a release from going on without the operator's word that the old side is off.
var errLossNotAccepted = errors.New("a store has lost most of its disks or hosts: run picket accept-loss first")

// AcceptLoss lets each store that waits with a majority of empty disks go on from what is left, on hold.
// The operator first affirms that the old side is off, also if a store is on hold and most replicas have moved.
func AcceptLoss(ctx context.Context, s *operator.Session, affirm Affirm) error {
	affirmed := false
	err := awaitStores(ctx, s, func(of token.Store) error {
		if !affirmed {
			answers := askNodes(ctx, s)
			if !awaitsAcceptance(answers) {
				return nil
			}
			if err := affirmOff(ctx, s, answers, affirm); err != nil {
				return err
			}
			affirmed = true
		}
		if s.Stores[of].AcceptLoss(ctx) {
			s.Say("A majority of the %s's disks are empty. It goes on from what the others hold.", of)
		}
		return nil
	})
	if err != nil {
		return err
	}
	losses, err := readLosses(ctx, s)
	if err != nil {
		return err
	}
	if losses == [2]string{} {
		s.Say("No store has lost a majority of its disks.")
		return nil
	}
	if movedMajority(s.Cluster.Config()) {
		if err := affirmOff(ctx, s, askNodes(ctx, s), affirm); err != nil {
			return err
		}
	}
	s.Say("Reads are on hold. Repeat the latest %s, then run picket release --accept-gap.", keys.ToRepeat)
	return nil
}

// awaitsAcceptance reports whether a replica says that it is one of an empty majority, or has damaged files.
func awaitsAcceptance(answers []status.Answer) bool {
	return slices.ContainsFunc(answers, func(answer status.Answer) bool {
		return answer.Status.GetLostMajority() || answer.Status.GetDamaged()
	})
}

// awaitStores returns once both stores have a majority. It calls stalled whenever it finds one without.
func awaitStores(ctx context.Context, s *operator.Session, stalled func(token.Store) error) error {
	for _, of := range token.Stores {
		var stopped error
		err := operator.Retry(ctx, func() error {
			_, err := s.Stores[of].Fence(ctx)
			if err != nil {
				if stopped = stalled(of); stopped != nil {
					return nil
				}
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("the %s: %w", of, err)
		}
		if stopped != nil {
			return stopped
		}
	}
	return nil
}

// readLosses returns each store's keys.LossKey.
func readLosses(ctx context.Context, s *operator.Session) (losses [2]string, err error) {
	for _, of := range token.Stores {
		if losses[of], err = readRecord(ctx, s, of, keys.LossKey); err != nil {
			break
		}
	}
	return losses, err
}

// refuseIfLost returns an error while a store is on hold for writes that it has lost.
func refuseIfLost(ctx context.Context, s *operator.Session) error {
	losses, err := readLosses(ctx, s)
	if err == nil && losses != [2]string{} {
		err = errors.New("a store has lost acknowledged writes, so its data isn't yet one to keep: see picket status")
	}
	return err
}

// awaitLosses returns each store's keys.LossKey, once the stores have had time to find out what they have lost.
func awaitLosses(ctx context.Context, s *operator.Session) (losses [2]string, err error) {
	err = awaitStores(ctx, s, func(token.Store) error {
		if slices.ContainsFunc(askNodes(ctx, s), func(a status.Answer) bool { return a.Status.GetLostMajority() }) {
			return errLossNotAccepted
		}
		return nil
	})
	if err != nil {
		return losses, err
	}
	if !clock.Sleep(ctx, witnessWait) {
		return losses, context.Cause(ctx)
	}
	losses, err = readLosses(ctx, s)
	if err == nil && losses != [2]string{} && movedMajority(s.Cluster.Config()) {
		err = errLossNotAccepted
	}
	return losses, err
}

// refuseIfArchived returns an error if the cluster's archive has, or may have, writes that a store has lost.
// Those are no gap that the operator must accept: a restore brings them back.
func refuseIfArchived(ctx context.Context, s *operator.Session, lost []gap) error {
	if len(lost) == 0 {
		return nil
	}
	settings, err := readJSON[archive.Settings](ctx, s, keys.ArchiveKey)
	if err != nil || settings == nil {
		return err
	}
	const advice = "Restore it into a new cluster, with picket restore. To give those writes up instead, revocations too, run picket archive stop first"
	var head *wire.ArchiveEntry
	log, err := openSealed(ctx, s, settings.Access)
	if err == nil {
		head, err = log.head(ctx, nil)
	}
	if err == nil {
		err = checkNotAhead(ctx, s, head)
	}
	if ahead, ok := errors.AsType[aheadError](err); ok {
		return fmt.Errorf("the cluster stays on hold, since the archive at %s has writes that the %s has lost. %s", log.URL, ahead.of, advice)
	} else if err != nil {
		return fmt.Errorf("the cluster stays on hold, since its archive may have the lost writes: %w. %s", err, advice)
	}
	return nil
}

// releaseLosses lifts the hold of each store that has gone back.
func releaseLosses(ctx context.Context, s *operator.Session, losses [2]string) (err error) {
	if losses != [2]string{} {
		err = rotate.RepairAdminKeys(ctx, s)
	}
	if err == nil { // also without a hold, for an index node that was down when the last one was lifted
		err = retractErased(ctx, s)
	}
	if err == nil {
		err = setback.Mend(ctx, s, losses)
	}
	for _, of := range token.Stores {
		if err == nil && losses[of] != "" {
			s.Say("Accepting that the %s has lost acknowledged writes (%s).", of, losses[of])
			err = releaseLoss(ctx, s, of, losses[of])
		}
	}
	return err
}

func releaseLoss(ctx context.Context, s *operator.Session, of token.Store, loss string) error {
	// The new history is announced first, so that no gateway can go on with a surviving copy of the old one.
	_, err := s.Write(ctx, of.Other(), operator.Write{After: s.Stores[of].Seen()})
	if err != nil {
		return err
	}
	// The stamp keeps any snapshot without the hold from lacking a write that the operator has repeated.
	var after *wire.Point
	if after, err = s.Fence(ctx, of.Other()); err != nil {
		return err
	}
	_, err = s.Write(ctx, of, operator.Write{After: after, Entries: swap(keys.LossKey, loss, "")})
	if operator.Changed(err) {
		return fmt.Errorf("the hold of the %s has changed meanwhile: see picket status, and run the command again", of)
	}
	return err
}
