package permissions

import (
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
)

// A feed's suspension of one of a user's names is a claim. It holds under their other names too, where its source is
// keys.OtherNames: not the feed, whose next sync would lack the row, nor a person, which the feed could not undo.
//
// A claim ends when a person or its feed resumes its name, and then ends under every name. A row that is missing ends
// none. But once the row is missing, what the feed says under another of the user's names is its word on the claim.

// These begin keys in the bucket keys.Derived, which come in pairs.
const (
	// causePrefix and a name begin the claims that hold there: each a feed, a comma, and the name that it suspended.
	causePrefix = "u"
	// effectPrefix and a claim begin the other names under which it holds.
	effectPrefix = "v"
)

type claim struct{ feed, name string }

func (c claim) String() string { return c.feed + "," + c.name }

func (w *writer) suspension(user string) *slot { return w.load(keys.FactKey(user, keys.Suspended, "")) }

// claims returns those that feeds have made on the slot's own name.
func (s *slot) claims() (claims []claim) {
	for _, feed := range s.others(keys.ByHand, keys.OtherNames, keys.DirectorySource) {
		claims = append(claims, claim{feed, s.fact.Name()})
	}
	return claims
}

// causes returns the claims on other names that hold under this one.
func (w *writer) causes(user string) (causes []claim) {
	for _, cause := range w.suffixes(indexKey(causePrefix, user, "")) {
		feed, name, _ := strings.Cut(cause, ",")
		causes = append(causes, claim{feed, name})
	}
	return causes
}

func (w *writer) effects(c claim) []string { return w.suffixes(indexKey(effectPrefix, c.String(), "")) }

// isLacked reports whether a claim's feed no longer has its row.
func (w *writer) isLacked(c claim) bool {
	s := w.suspension(c.name)
	return !s.has(c.feed) || reason(s.requestOf(c.feed).GetReason()) == missingRow
}

// isSameUser is false once somebody else has taken one of the names. All of a user's names lead to the present one.
func (w *writer) isSameUser(a, b string) bool {
	places := w.reach(a)
	return slices.ContainsFunc(w.reach(b), func(p place) bool {
		return slices.ContainsFunc(places, func(other place) bool { return other.name == p.name })
	})
}

// spansNames reports whether a slot is the suspension of a user who has other names, or whom the directory may give some.
func (w *writer) spansNames(s *slot) bool {
	if w.protocol3 || s.fact.Relation != keys.Suspended || !s.present {
		return false
	}
	return s.has(keys.OtherNames) || w.hasOtherNames(s.fact.Name()) || len(w.directoryNames(s.fact.Name())) > 0
}

// forwardSuspension is for the edit of a feed or the directory.
func (w *writer) forwardSuspension(user string, e edit) (changed bool) {
	if e.source == keys.DirectorySource {
		return w.suspendSpellings(user, e.present)
	}
	if !e.present || e.source == keys.OtherNames { // a catch-up copies the latter, and their causes' rows too
		return false
	}
	c := claim{e.source, user}
	for _, other := range w.reach(user)[1:] {
		changed = w.suspendFor(other.name, c) || changed
	}
	if w.suspension(user).has(keys.OtherNames) {
		for _, earlier := range w.causes(user) {
			if earlier.feed == c.feed && w.isLacked(earlier) && w.isSameUser(earlier.name, user) {
				w.mergeClaim(earlier, c)
			}
		}
	}
	return changed
}

// suspendFor makes a claim hold under a name.
func (w *writer) suspendFor(user string, c claim) (changed bool) {
	before := w.suspension(user)
	if user == c.name && before.has(c.feed) {
		return false
	}
	w.set(indexKey(causePrefix, user, c.String()), nil)
	w.set(indexKey(effectPrefix, c.String(), user), nil)
	after := before.clone()
	after.decideRestriction(edit{source: keys.OtherNames, present: true})
	w.store(before, after)
	w.tx.Closes(after.key)
	return !before.present
}

// isSuspendedByFeeds reports whether the directory carries a suspension of which it is known who may end it.
func (w *writer) isSuspendedByFeeds(s *slot, carrier string) bool {
	if w.protocol3 || s.fact.Relation != keys.Suspended || carrier != keys.DirectorySource {
		return false
	}
	return s.present && !s.has(keys.ByHand) && (w.mayLift || !s.has(keys.DirectorySource)) &&
		(!s.has(keys.OtherNames) || len(w.causes(s.fact.Name())) > 0)
}

func (w *writer) carrySuspension(s *slot, to string) (changed bool) {
	for _, c := range append(w.causes(s.fact.Name()), s.claims()...) {
		changed = w.suspendFor(to, c) || changed
	}
	return changed
}

// mergeClaim follows a feed that has moved its row to another of a user's names. No name is resumed by it.
func (w *writer) mergeClaim(from, to claim) {
	for _, user := range append(w.effects(from), from.name) {
		if w.suspension(user).present && w.isSameUser(user, to.name) {
			w.suspendFor(user, to)
		}
	}
	w.endClaim(from)
}

// endClaim leaves it holding under the names of a user who has lost its name to somebody else.
func (w *writer) endClaim(c claim) {
	w.dropSuspender(c.name, c.feed)
	for _, user := range w.effects(c) {
		if w.isSameUser(user, c.name) {
			w.endCause(user, c)
		}
	}
}

func (w *writer) endCause(user string, c claim) {
	if !w.has(indexKey(causePrefix, user, c.String())) {
		return
	}
	w.delete(indexKey(causePrefix, user, c.String()))
	w.delete(indexKey(effectPrefix, c.String(), user))
	if len(w.causes(user)) == 0 {
		w.dropSuspender(user, keys.OtherNames)
	}
}

func (w *writer) dropSuspender(user, source string) {
	before := w.suspension(user)
	if !before.has(source) {
		return
	}
	after := before.clone()
	after.dropRequest(source)
	if after.dropSources(source); !after.present {
		after.pin = nil
		w.tx.Opens(after.key, user)
	}
	w.store(before, after)
}

// endLackedClaims comes before a feed resumes a name, and ends what holds there for rows that it no longer has.
// It reports whether that has resumed the name.
func (w *writer) endLackedClaims(user, feed string) (resumed bool) {
	if w.protocol3 || !w.mayLift || w.overtaken || w.req.Lift || !w.suspension(user).has(keys.OtherNames) {
		return false
	}
	for _, c := range w.causes(user) {
		switch {
		case c.feed != feed:
		case !w.isSameUser(c.name, user): // its row is now about somebody else
			for _, other := range w.effects(c) {
				if w.isSameUser(other, user) {
					w.endCause(other, c)
				}
			}
		case w.isLacked(c) && !w.req.KeepPins:
			w.endClaim(c)
		}
	}
	return !w.suspension(user).present
}

// followClaims ends, under the user's other names, the claims that an edit has ended.
func (w *writer) followClaims(before, after *slot, e edit) {
	if !e.spansNames {
		return
	}
	user := before.fact.Name()
	for _, c := range before.claims() {
		if !after.has(c.feed) {
			w.tx.Opens(confirmedKey(c.feed), user)
			w.endClaim(c)
		}
	}
	if !after.present {
		for _, c := range w.causes(user) {
			w.endCause(user, c)
		}
	}
	if lacked := (claim{e.source, user}); e.missing && after.has(e.source) {
		for _, other := range w.effects(lacked) {
			if later := (claim{e.source, other}); !w.isLacked(later) && w.isSameUser(other, user) {
				w.mergeClaim(lacked, later)
				return
			}
		}
	}
}
