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
		p.Say("An old cluster that can't reach the archive can't see the fence, so --accept-gap also affirms that it is off. " +
			"If it still runs, picket archive hand-over there leaves no gap.")
	}
	return gaps, nil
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
		at, err := p.Fence(ctx, token.Versions)
		if err != nil {
			return err
		}
		if err := p.log.append(ctx, func(head *wire.ArchiveEntry) *wire.ArchiveEntry { return claimAfter(head, at.History) }); err != nil {
			return errNoFence(err)
		}
		if p.Say("The old cluster is fenced: it serves nothing once it can read %s.", p.log.URL); !p.src.Final {
			serveAt = time.Now().Add(fenceDelay)
		}
	}
	if err := p.update(ctx, true); err != nil {
		return err
	}
	if err := sayLacking(ctx, p.Session); err != nil || !clock.Sleep(ctx, time.Until(serveAt)) {
		return cmp.Or(err, context.Cause(ctx))
	}
	if err := releaseRestore(ctx, p.Session, restoredHold(p.src.Manifest)); err != nil {
		return err
	}
	p.Say("This cluster has no archive of its own until picket archive start.")
	entries := []*wire.RawWrite_Entry{{Key: keys.ArchiveSourceKey, Delete: true}, trailArchiveEntry(p.src.Manifest.Archive, p.src.Access)}
	_, err := write(ctx, p.Session, token.Versions, operator.Write{Entries: entries})
	return err
}
