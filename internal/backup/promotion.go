package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A promotion is the release of a cluster that was restored from an archive, or is a standby.
type promotion struct {
	*operator.Session
	src     *source
	options ReleaseOptions
	// log has no archive if that can't be opened, and the operator does without it.
	log archiveLog
}

func errNoFence(cause error) error {
	return fmt.Errorf("the old cluster can't be fenced: %w. If it is off for good, pass --no-fence", cause)
}

// begin brings the cluster up to date, and returns what it may still lack. A standby stays one.
func (p *promotion) begin(ctx context.Context, hold string) (_ []gap, err error) {
	if !p.src.Standby && hold == string(unfinished(p.src.Manifest)) {
		return nil, errors.New("a restore from an archive is unfinished: run picket restore again first")
	}
	if p.log, err = openSealed(ctx, p.Session, p.src.Access); err == nil {
		err = p.update(ctx, false)
	} else if p.options.NoFence {
		p.Say("The archive may have more than this cluster: %v.", err)
		err = nil
	} else {
		err = errNoFence(err)
	}
	o := &origin{Backup: p.src.Manifest}
	if err == nil && !p.src.Standby {
		_, o, err = readFinishedRestore(ctx, p.Session)
	}
	if err != nil || p.src.Final {
		return nil, err
	}
	gaps := restoreGaps(hold, o)
	for i, g := range gaps {
		if until := time.UnixMicro(p.src.Applied.CompleteUntil); g.from.Before(until) {
			gaps[i].from = until
		}
	}
	if len(gaps) > 0 && !p.options.AcceptGap {
		err = p.explainFence(ctx)
	}
	return gaps, err
}

// update tries again if a standby's gateway takes the gates at the same moment.
func (p *promotion) update(ctx context.Context, endStandby bool) (err error) {
	for range attempts {
		if p.log.Archive != nil {
			err = p.src.update(ctx, p.Session, p.log, endStandby)
		} else if p.src.Standby {
			err = p.src.replaying(ctx, p.Session, string(unfinished(p.src.Manifest)), func(r *replay) error { return p.src.finish(ctx, r, nil) })
		}
		if !errors.Is(err, errOvertaken) {
			break
		}
	}
	return adviseOnGap(err)
}

// finish fences the old cluster, brings in the last that it has shipped, and lifts the hold.
func (p *promotion) finish(ctx context.Context) error {
	var serveAt time.Time
	if !p.options.NoFence {
		if err := p.fence(ctx); err != nil {
			return err
		}
		if !p.src.Final {
			serveAt = time.Now().Add(fenceDelay)
		}
	}
	if err := p.update(ctx, true); err != nil {
		return err
	}
	if err := sayLacking(ctx, p.Session); err != nil || !clock.Sleep(ctx, time.Until(serveAt)) {
		return cmp.Or(err, context.Cause(ctx))
	}
	// This comes before the hold is lifted, since a release that is run again after that does nothing.
	trail := operator.Write{Entries: []*wire.RawWrite_Entry{trailArchiveEntry(p.src.Manifest.Archive, p.src.Access)}}
	if _, err := write(ctx, p.Session, token.Versions, trail); err != nil {
		return err
	}
	if err := releaseRestore(ctx, p.Session, restoredHold(p.src.Manifest)); err != nil {
		return err
	}
	p.Say("This cluster has no archive of its own until picket archive start.")
	_, err := write(ctx, p.Session, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{{Key: keys.ArchiveSourceKey, Delete: true}}})
	return err
}

// fence claims the archive, unless the hand-over that the release relies on has been taken back or used since it began.
func (p *promotion) fence(ctx context.Context) error {
	at, err := p.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	var hasGap, isUnwatched bool
	err = p.log.append(ctx, func(head *wire.ArchiveEntry) *wire.ArchiveEntry {
		isUnwatched = isAnothersClaim(head, at.History)
		if hasGap = p.src.Final && !p.options.AcceptGap && !isFinalFor(at.History, head); hasGap {
			return nil
		}
		if applied := p.src.Applied; head.Pair == nil && head.Number == applied.Number { // it was read before it was damaged
			head.Pair, head.CompleteUntil = pointsOf(applied.Pair), applied.CompleteUntil
		}
		return claimAfter(head, at.History)
	})
	switch {
	case err != nil:
		return errNoFence(err)
	case hasGap:
		return errors.New("another cluster has just taken the archive: run picket release again")
	case isUnwatched:
		p.Say("%s", unwatched)
	default:
		p.Say("The old cluster is fenced: it serves nothing once it can read %s.", p.log.URL)
	}
	return nil
}

const unwatched = "Another cluster has taken this archive but doesn't keep it, so no fence reaches that one. It serves until you turn it off."

func isAnothersClaim(head *wire.ArchiveEntry, cluster uint64) bool {
	return head.Kind == wire.ArchiveEntry_KIND_CLAIM && !token.SameOrigin(head.Cluster, cluster)
}

// explainFence says what --accept-gap would affirm.
func (p *promotion) explainFence(ctx context.Context) error {
	p.Say("An old cluster that can't reach the archive can't see the fence, so --accept-gap also affirms that it is off. " +
		"If it still runs, picket archive hand-over there leaves no gap.")
	if p.log.Archive == nil {
		return nil
	}
	at, fenceErr := p.Fence(ctx, token.Versions)
	head, err := p.log.end(ctx, nil)
	if err = cmp.Or(err, fenceErr); err == nil && isAnothersClaim(head, at.History) {
		p.Say("%s", unwatched)
	}
	return err
}
