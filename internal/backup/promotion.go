package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/archive"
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
	return fmt.Errorf("the old cluster can't be fenced: %w. Mend that, and run this again: the archive may have "+
		"revocations that this cluster lacks. If the archive is lost, and that cluster is off for good, pass --no-fence", cause)
}

// begin brings the cluster up to date, and returns what it may still lack. A standby stays one.
func (p *promotion) begin(ctx context.Context, hold string) (_ []gap, err error) {
	if !p.src.Standby && hold == string(unfinished(p.src.Manifest)) {
		return nil, errors.New("a restore from an archive is unfinished: run picket restore again first")
	}
	if err = p.open(ctx); err == nil {
		err = p.update(ctx, false)
	} else if p.options.NoFence {
		p.Say("The archive may have more than this cluster: %v.", err)
		err = nil
	} else {
		err = errNoFence(err)
	}
	if err != nil {
		return nil, err
	}
	gaps, err := p.gaps(ctx)
	if len(gaps) > 0 && !p.options.AcceptGap {
		p.explainGap()
	}
	return gaps, err
}

// open takes the environment's credentials if those of the restore no longer work.
func (p *promotion) open(ctx context.Context) error {
	secrets, _, err := p.Secrets(ctx)
	if err == nil {
		p.log.Archive, err = archive.OpenSealedOrRenew(ctx, p.src.Access, secrets)
	}
	if err == nil && p.log.isLost(ctx) {
		err, p.log.Archive = fmt.Errorf("%s has lost its whole log", p.log.URL), nil
	}
	return err
}

// isLost reports whether the log has had entries, and surely has none left.
func (l archiveLog) isLost(ctx context.Context) bool {
	_, err := l.end(ctx, nil)
	if _, hasLostEnd := errors.AsType[lostEndError](err); !hasLostEnd {
		return false
	}
	left, err := l.List(ctx, logFolder, "")
	return err == nil && len(left) == 0
}

// gaps returns what the cluster may lack by now, or an error if it may not be released.
func (p *promotion) gaps(ctx context.Context) (_ []gap, err error) {
	o := &origin{Backup: p.src.Manifest}
	if !p.src.Standby {
		if _, o, err = readFinishedRestore(ctx, p.Session); o == nil {
			return nil, cmp.Or(err, errOvertaken)
		}
	}
	if p.src.Final {
		return nil, nil
	}
	for _, of := range token.Stores {
		o.noteWentOn(p.src.Applied.Pair[of])
	}
	gaps, until := o.gaps(time.Now()), time.UnixMicro(p.src.Applied.CompleteUntil)
	for i, g := range gaps {
		switch {
		case !p.src.Manifest.isDated():
			gaps[i].unchecked = until
		case g.from.Before(until):
			gaps[i].from = until
		}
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
	return adviseOnGap(err, p.src.To)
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
	// What has just come in may show that the old cluster ran on, or had a list to settle.
	gaps, err := p.gaps(ctx)
	if err == nil && !p.options.AcceptGap {
		err = refuseGaps(gaps, nil)
	}
	if err == nil && p.log.Archive != nil {
		p.src.Access, err = p.log.seal(ctx, p.Session)
	}
	if err != nil {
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
	_, err = write(ctx, p.Session, token.Versions, deletion(keys.ArchiveSourceKey))
	return err
}

// fence claims the archive, unless the hand-over that the release relies on has been taken back or used since it began.
func (p *promotion) fence(ctx context.Context) error {
	at, err := p.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	if err := p.log.TestWrites(ctx); err != nil {
		return errNoFence(err)
	}
	stopped, err := p.log.List(ctx, stoppedFolder, "")
	if err != nil {
		return errNoFence(err)
	}
	var hasGap, isUnwatched bool
	err = p.log.append(ctx, func(head *wire.ArchiveEntry) *wire.ArchiveEntry {
		isUnwatched = !token.SameOrigin(head.Cluster, at.History) && !isKeptByOwner(head, stopped) && !p.options.OwnerOff
		if hasGap = p.src.Final && !p.options.AcceptGap && !isFinalFor(at.History, head); hasGap || isUnwatched {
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
	case isUnwatched:
		return errUnwatched
	case hasGap:
		return errors.New("another cluster has just taken the archive: run picket release again")
	}
	if p.src.Final {
		p.Say("The fence is in %s, which the old cluster had handed over.", p.log.URL)
	} else {
		p.Say("The fence is in %s. The old cluster stops serving once it reads that. Nothing here shows that it has: "+
			"if it can't reach the archive, it may serve until you turn it off.", p.log.URL)
	}
	return nil
}

var errUnwatched = errors.New("another cluster owns this archive but doesn't keep it, so no fence reaches that one. " +
	"Run picket archive start there first. If it is off for good, pass --owner-off")

// isKeptByOwner reports whether the head's cluster looks for a fence. stopped is the names in stoppedFolder.
func isKeptByOwner(head *wire.ArchiveEntry, stopped []string) bool {
	return head.Kind != wire.ArchiveEntry_KIND_CLAIM &&
		!slices.ContainsFunc(stopped, func(name string) bool { return isStopMarkOf(name, head.Cluster) })
}

// explainGap says what --accept-gap would affirm, and what a standby needs before the gap can be closed.
func (p *promotion) explainGap() {
	if p.options.NoFence {
		p.Say("For a drill, pass --accept-gap too, and let no client use this cluster: it lacks whatever the live one restricts from now on.")
		return
	}
	p.Say("Pass --accept-gap only once the old cluster is off: one that can't reach the archive never sees the fence, and serves on. " +
		"If it still runs, picket archive hand-over there leaves no gap.")
	if p.src.Standby {
		p.Say("A standby takes no catch-up and no write. Before either, end it with picket restore --dir %s %s --key-file FILE, without --standby.",
			p.Cluster.Config().Dir, p.src.URL)
	}
}
