package loading

import (
	"cmp"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// inheritExpiry gives the next version its expiry, and reports whether the document asked for a later one in vain.
//
// A load may always bring an expiry forward. It may postpone only one that its own source set. If that source
// has brought it forward, a later date may come from a stale file, so only a higher source_version will do.
// The same goes for a load that is known to be stale.
func (l *load) inheritExpiry() (kept bool) {
	next, source := l.next, cmp.Or(l.GetSource(), keys.DefaultSource)
	asked, now := next.Expires, l.earliestExpiry()
	own := now.ExpirySource == source
	next.Expires, next.ExpirySource, next.ExpiryShortened = now.Expires, now.ExpirySource, now.ExpiryShortened
	switch {
	case asked == nil && !l.doc.GetNeverExpires():
	case keys.Postpones(now.Expires, asked):
		if !own || now.ExpiryShortened && !l.isNewer() {
			return true
		}
		if l.outcome.Stale = l.GetStale() && !l.isNewer(); l.outcome.Stale {
			return true
		}
		next.Expires, next.ExpiryShortened = asked, false
	case now.Expires == nil:
		saidNever := now.ExpirySource != ""
		next.Expires, next.ExpirySource, next.ExpiryShortened = asked, source, saidNever && asked != nil
	case *asked < *now.Expires:
		next.Expires, next.ExpiryShortened = asked, true
		if !own {
			next.ExpirySource = "" // two have restricted it, and neither may lift the other's
		}
	case now.Origin == wire.Version_ORIGIN_UNKNOWN && now.ExpiryWritten == 0:
		next.ExpirySource = source // release 0.1.0 didn't record who set it, and the file agrees
	}
	return false
}

// shorten makes no version, and notes the next one's expiry if that is the earlier.
func (l *load) shorten() step {
	l.outcome.Kind = picketv1.LoadOutcome_KIND_UNCHANGED
	s := step{put: &wire.VersionCommand_Put{Id: l.doc.GetId()}, outcome: l.outcome, read: l.named()}
	if next := l.next; l.latest != nil && keys.Postpones(next.Expires, l.latest.Expires) && !l.isOutdated() {
		s.notes = append(s.notes, l.note(&wire.Version{
			Expires: next.Expires, ExpirySource: next.ExpirySource, ExpiryShortened: next.ExpiryShortened,
		}))
	}
	return s
}

// earliestExpiry returns the record, of the document's own and those that it inherits from, that expires first.
func (l *load) earliestExpiry() *wire.Version {
	earliest := cmp.Or(l.latest, &wire.Version{})
	for _, id := range l.movedFrom {
		if v := l.stored.of[id]; keys.Postpones(v.Expires, earliest.Expires) {
			earliest = v
		}
	}
	return earliest
}
