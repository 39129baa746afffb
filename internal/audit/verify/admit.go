package verify

import (
	"context"
	"strings"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// staleFloor is the age from which a floor is reported as weak evidence.
const staleFloor = time.Second

// A response is one entry of a chain.
type response struct {
	*wire.TrailEntry
	chain    *trail.Chain
	number   uint64
	snapshot token.Token
}

func (r response) id() string { return trail.ResponseID(r.chain.Gateway, r.chain.ID, r.number) }

// forUser is false for an administrator's fetch, which reads the version store alone.
func (r response) forUser() bool { return r.Call != wire.TrailEntry_CALL_FETCH_DOCUMENTS }

func (r response) stores() []token.Store {
	if r.forUser() {
		return token.Stores[:]
	}
	return token.Stores[token.Versions:]
}

// admit makes the checks that need no history, and reports whether the history for the others is there.
func (v *verifier) admit(ctx context.Context, c *trail.Chain, f trail.Frame) (r response, ok bool, err error) {
	r = response{TrailEntry: &wire.TrailEntry{}, chain: c, number: f.Number}
	if err := r.UnmarshalVT(f.Payload); err != nil || !wellFormed(r.TrailEntry) {
		v.tally.find(Edit, r.id(), "the entry is malformed")
		return r, false, nil
	}
	if r.Call == wire.TrailEntry_CALL_READ_KEPT { // no rule limits what an auditor reads
		return r, false, nil
	}
	r.snapshot = trail.Token(r.Snapshot)
	if staff, ok := strings.CutPrefix(r.Caller, "staff:"); ok && staff != r.User {
		v.tally.find(Leak, r.id(), "%q was answered as %q", r.Caller, r.User)
	}
	v.checkFresh(r, f.Start)
	for _, of := range r.stores() {
		at, h := r.snapshot.Pair[of], v.stores[of]
		if at.History == h.log.History && at.Revision < h.keptAfter {
			v.tally.count(func(r *Report) { r.TooOld++ })
			if !v.From.IsZero() {
				v.tally.find(Aged, r.id(), "the %s no longer keeps the history of its snapshot", of)
			}
			return r, false, nil
		}
		if at.History != h.log.History && token.SameOrigin(at.History, h.log.History) {
			v.tally.find(
				WentBack,
				r.id(),
				"it began at %s, and can't be checked, since the %s has gone back since then",
				trail.FormatTime(f.Start),
				of,
			)
			return r, false, nil
		}
		if ok = at.History == h.log.History; ok {
			ok, err = h.reaches(ctx, at.Revision)
		}
		if !ok {
			v.tally.find(Torn, r.id(), "the %s has no revision %d of history %x", of, at.Revision, at.History)
			return r, false, err
		}
	}
	return r, true, nil
}

func wellFormed(entry *wire.TrailEntry) bool {
	for _, shown := range entry.Shown {
		if entry.Call != wire.TrailEntry_CALL_CHECK && len(shown.Hashes) != trail.TextHashSize*len(shown.Chunks) {
			return false
		}
	}
	return entry.Call >= 0 && entry.Call <= wire.TrailEntry_CALL_READ_KEPT
}

// checkFresh compares no two machines' clocks, so neither skew nor a pause can fail it.
func (v *verifier) checkFresh(r response, start int64) {
	floors := []token.Pair{trail.Token(r.Floor).Pair, v.acknowledged.before(r.BeganAfter)}
	for _, of := range r.stores() {
		at := r.snapshot.Pair[of]
		for _, floor := range floors {
			if least := floor[of]; at.History == least.History && at.Revision < least.Revision {
				v.tally.find(Stale, r.id(), "its snapshot has revision %d of the %s, but a majority had applied %d "+
					"before the request began", at.Revision, of, least.Revision)
				break
			}
		}
	}
	for _, m := range r.Presented {
		if presented := trail.Token(m); !r.snapshot.Pair.Covers(presented.Pair) || r.snapshot.Time < presented.Time {
			v.tally.find(Stale, r.id(), "its snapshot is older than a token that the request presented")
		}
	}
	if r.forUser() && r.snapshot.Time < start {
		v.tally.find(
			Stale,
			r.id(),
			"its snapshot's time is %v before the request began",
			time.Duration(start-r.snapshot.Time)*time.Microsecond,
		)
	}
	if r.FloorAgeMs > uint64(staleFloor.Milliseconds()) {
		v.tally.count(func(r *Report) { r.WeakFloors++ })
	}
}
