package backup

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// Since wire.RulesProtocol, a majority's clocks have checked every date in an archive. Release 0.3.1 had them check only an
// entry's own, and gave each change its leader's clock. Release 0.3.0 gives no format, and dated entries by one gateway's.

// isDated reports whether Taken is known not to be late. An earlier release may have had it from one machine, which
// could also hold all the replicas that outvoted the others, and it recorded nothing that would tell.
func (m *Manifest) isDated() bool { return m.Format >= rulesFormat && !m.Undated }

// date says since when a backup or an archive lacks writes.
func (m *Manifest) date() string {
	if m.isDated() {
		return m.Taken.Format(time.RFC3339)
	}
	return m.Taken.Format(time.RFC3339) + " (or earlier, if a clock was ahead then)"
}

// isUndated reports whether one clock alone says until when an entry or a snapshot is complete. Under 0.3.1 that was
// so for a part of a backlog, which took the date of its last change. Later formats say so themselves.
func isUndated(e *wire.ArchiveEntry) bool {
	datesIt := func(c *wire.Change) bool { return c.Time == e.CompleteUntil }
	return e.Undated || e.Format == 0 || e.Format < rulesFormat && slices.ContainsFunc(e.LastChanges, datesIt)
}

// leavesUnchecked reports whether an entry's date, or that of a change after it, may be an earlier protocol's.
func leavesUnchecked(e *wire.ArchiveEntry) bool { return e.Format < rulesFormat || e.Undated }

// date says until when the entry after a head is complete, and whether that is checked. It needs the entry's pair, format
// and last changes.
func (t target) date(e, head *wire.ArchiveEntry) {
	e.CompleteUntil = t.time
	isChecked := true
	for _, of := range token.Stores {
		isReached := pairOf(e.Pair)[of].Covers(t.pair[of])
		if !isReached {
			e.CompleteUntil = min(e.CompleteUntil, t.backlogSince(head, of, e.LastChanges[of]))
		}
		isChecked = isChecked && isReached && t.positions[of].ProtocolInForce() >= wire.RulesProtocol
	}
	e.Undated = e.Format >= rulesFormat && leavesUnchecked(head) && !isChecked
}

// backlogSince returns a time before a store's changes that are still to be shipped. They were made after the last one
// that has been. Its date is not used if it is later than the target's, or if the head has that change too, since a leader
// of protocol 7 may have given it.
func (t target) backlogSince(head *wire.ArchiveEntry, of token.Store, last *wire.Change) int64 {
	if last.Time > t.time || last.Revision <= pairOf(head.Pair)[of].Revision {
		return head.CompleteUntil
	}
	return max(head.CompleteUntil, last.Time)
}

// hasOnlyOwnDateChecked reports whether an entry's date is better evidence than those of its changes.
func hasOnlyOwnDateChecked(e *wire.ArchiveEntry) bool { return e.Format != 0 && e.Format < rulesFormat }

// cutCompleteUntil returns the time before which a replay has every write, if pairAt has cut the entry after a place.
// A change that is dated after its own entry may have been cut although it was made before the time.
func cutCompleteUntil(before logPlace, e *wire.ArchiveEntry, to time.Time) int64 {
	isMisdated := func(c *wire.Change) bool { return c.Time > e.Written+fence.MaxUncertainty.Microseconds() }
	if e.Format != 0 && slices.ContainsFunc(e.LastChanges, isMisdated) {
		return before.CompleteUntil
	}
	return max(before.CompleteUntil, min(e.CompleteUntil, to.UnixMicro()))
}

// pairAt returns the last closed pair within an entry that has no change made after a time, which may be unset.
func (l archiveLog) pairAt(ctx context.Context, e *wire.ArchiveEntry, to time.Time) (token.Pair, error) {
	isLater := func(c *wire.Change) bool { return c.Time > to.UnixMicro() }
	if to.IsZero() || hasOnlyOwnDateChecked(e) && e.Written <= to.UnixMicro() || !slices.ContainsFunc(e.LastChanges, isLater) {
		return pairOf(e.Pair), nil
	}
	var changes [2][]*wire.Change
	err := l.eachPart(ctx, e, func(part *wire.ArchivePart) error {
		for _, of := range token.Stores {
			changes[of] = append(changes[of], *changesOf(part, of)...)
		}
		return nil
	})
	return closedBefore(pairOf(e.Pair), changes, isLater), err
}

// closedBefore goes back from a closed pair until it has no unwanted change, and none that depends on one that it lacks.
// Dates are only good to half a second, so they alone would not give a closed pair.
func closedBefore(end token.Pair, changes [2][]*wire.Change, isUnwanted func(*wire.Change) bool) token.Pair {
	pair := end
	for cut := true; cut; {
		cut = false
		for _, of := range token.Stores {
			for _, c := range changes[of] {
				needs := end[of.Other()].Revision // all that is known of a write that went in unstamped
				if c.Stamp != nil {
					needs = c.Stamp.Revision
				}
				if c.Revision > 0 && c.Revision <= pair[of].Revision && (isUnwanted(c) || needs > pair[of.Other()].Revision) {
					pair[of].Revision, cut = c.Revision-1, true
				}
			}
		}
	}
	return pair
}
