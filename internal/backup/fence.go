package backup

import (
	"cmp"
	"context"
	"fmt"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A cluster that has given up its archive refuses reads by its hold, and writes by both gates. All three have one of these values.
const (
	fenced     = "the cluster is fenced: another has been released from its archive, or may be"
	handedOver = "the cluster has handed its archive over, for another to be released from it"
)

// fenceDelay lets an old cluster that still runs see the fence, before the new one takes a write.
const fenceDelay = 3 * shipEvery

func isShut(hold string) bool { return hold == fenced || hold == handedOver }

// RefuseIfFenced is for an operator's change of what the stores hold, which would not reach the cluster that serves.
// It asks only the version store, which each such change needs anyway.
func RefuseIfFenced(ctx context.Context, s *operator.Session) error {
	closed, err := readRecord(ctx, s, token.Versions, keys.RestoringKey)
	if err != nil || !isShut(closed) {
		return err
	}
	return fmt.Errorf("nothing is changed, since %s. Run this on the cluster that serves", closed)
}

// RefuseIfStillFenced is RefuseIfFenced until picket archive stop has begun to undo the fence.
// The release that ends it may demand a new admin key.
func RefuseIfStillFenced(ctx context.Context, s *operator.Session) error {
	if settings, err := readJSON[archive.Settings](ctx, s, keys.ArchiveKey); settings == nil {
		return err
	}
	return RefuseIfFenced(ctx, s)
}

// shut stops the cluster from serving. The hold comes first, so that it always says why a gate is closed.
func shut(ctx context.Context, s *operator.Session, why string) error {
	records := [2][][]byte{token.Permissions: {keys.RestoringKey, keys.HoldKey}, token.Versions: {keys.RestoringKey}}
	for _, of := range token.Stores {
		closed, err := readRecord(ctx, s, of, keys.RestoringKey)
		if err == nil && closed != why {
			var w operator.Write
			for _, key := range records[of] {
				w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: key, Value: []byte(why)})
			}
			_, err = write(ctx, s, of, w)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// liftFence undoes shut. The fence may have taken the place of a catch-up's hold, which then comes back.
func liftFence(ctx context.Context, s *operator.Session) error {
	o, err := readOrigin(ctx, s)
	if err != nil {
		return err
	}
	hold, unsettled := &wire.RawWrite_Entry{Key: keys.HoldKey, Delete: true}, o.requireSettled(ctx, s)
	if unsettled != nil {
		hold = &wire.RawWrite_Entry{Key: keys.HoldKey, Value: []byte(restoredHold(o.Backup))}
	}
	opening := deletion(keys.RestoringKey)
	if _, err := write(ctx, s, token.Versions, opening); err != nil {
		return err
	}
	opening.Entries = append(opening.Entries, hold)
	_, err = write(ctx, s, token.Permissions, opening)
	return cmp.Or(err, unsettled)
}

// HandOver stops the cluster from serving, and returns once its archive has every write.
func HandOver(ctx context.Context, s *operator.Session) error {
	settings, err := readSettings(ctx, s)
	if err != nil {
		return err
	}
	if hold, err := readHold(ctx, s); err != nil || hold != "" && hold != handedOver {
		return cmp.Or(err, fmt.Errorf("a cluster that is on hold can't hand its archive over: %s", hold))
	}
	log, err := openSealed(ctx, s, settings.Access)
	if err != nil {
		return err
	}
	// Any backlog is shipped while the cluster still serves.
	at, err := s.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	hasAll := func(e *wire.ArchiveEntry) bool { return hasVersions(at)(e) && countOwed(e) == 0 }
	if err := log.awaitRestorable(ctx, s, hasAll); err != nil {
		return err
	}
	if err := shut(ctx, s, handedOver); err != nil {
		return err
	}
	if err := log.awaitRestorable(ctx, s, (*wire.ArchiveEntry).GetFinal); err != nil {
		return err
	}
	s.Say("This cluster serves nothing more, and %s has all of its writes. Run picket release on the standby. "+
		"Leave this one running for a minute, in which it archives the end of its audit trail.", log.URL)
	return nil
}

func hasVersions(at *wire.Point) func(*wire.ArchiveEntry) bool {
	return func(e *wire.ArchiveEntry) bool { return pairOf(e.Pair)[token.Versions].Covers(token.PointOf(at)) }
}

// takeBackHandOver withdraws the archive's word that this cluster will take no more writes, if it has given that.
func takeBackHandOver(ctx context.Context, s *operator.Session, settings *archive.Settings) error {
	if hold, err := readHold(ctx, s); err != nil || !isShut(hold) {
		return err
	}
	if err := shut(ctx, s, fenced); err != nil {
		return err
	}
	log, err := openSealed(ctx, s, settings.Access)
	if err != nil {
		return err
	}
	at, err := s.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	if _, err := log.head(ctx, nil); err != nil { // a damaged one doesn't say whose the archive is
		return err
	}
	return log.append(ctx, func(head *wire.ArchiveEntry) *wire.ArchiveEntry {
		if !token.SameOrigin(head.Cluster, at.History) {
			return nil
		}
		claim := claimAfter(head, at.History)
		claim.Final = false
		return claim
	})
}

// mayLiftFence returns nil if a cluster may serve again that was fenced by mistake, or whose successor has failed.
func mayLiftFence(ctx context.Context, s *operator.Session, hold string, acceptGap bool) error {
	settings, err := readJSON[archive.Settings](ctx, s, keys.ArchiveKey)
	if err == nil && (settings != nil || !acceptGap) {
		return fmt.Errorf("%s. This one lacks whatever that has revoked or retracted. To serve from it all the same, "+
			"turn the other off, and run picket archive stop and then picket release --accept-gap", hold)
	}
	return err
}
