package permissions

import (
	"slices"
	"strings"

	"larkmoor.example/picket/internal/keys"
)

// A feed's suspension holds under a user's other names for as long as it does under the one that the feed gave.
// There it is not the feed's, whose next sync would lack the row, nor a person's, which the feed could not end.

// otherNames is the source of such a suspension.
const otherNames = "other-names"

// causePrefix, a name and a cause, in the bucket keys.Derived, say why otherNames suspends that name.
// A cause is a feed, a comma, and the name that the feed has suspended.
const causePrefix = "u"

// causes returns why otherNames has a suspension. Those of one that a person has ended are stale.
func (w *writer) causes(s *slot) []string {
	if !s.has(otherNames) {
		return nil
	}
	return w.suffixes(indexKey(causePrefix, s.fact.Name(), ""))
}

// forwardSuspension is for the edit of a feed or the directory.
func (w *writer) forwardSuspension(user string, e edit) (changed bool) {
	if e.source == keys.DirectorySource {
		return w.suspendSpellings(user, e.present)
	}
	if !e.present || e.source == otherNames { // a catch-up copies the latter, and their causes' rows too
		return false
	}
	for _, other := range w.reach(user)[1:] {
		changed = w.suspendFor(other.name, e.source+","+user) || changed
	}
	return changed
}

func (w *writer) suspendFor(user, cause string) (changed bool) {
	before := w.load(keys.FactKey(user, keys.Suspended, ""))
	if !before.has(otherNames) {
		for _, stale := range w.suffixes(indexKey(causePrefix, user, "")) {
			w.delete(indexKey(causePrefix, user, stale))
		}
	}
	w.set(indexKey(causePrefix, user, cause), nil)
	after := before.clone()
	after.decideRestriction(edit{source: otherNames, present: true})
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
		s.has(otherNames) == (len(w.causes(s)) > 0)
}

// carrySuspension leaves out what came from the name that it goes to.
func (w *writer) carrySuspension(s *slot, to string) (changed bool) {
	causes := w.causes(s)
	for _, feed := range s.others(otherNames, keys.DirectorySource) {
		causes = append(causes, feed+","+s.fact.Name())
	}
	for _, cause := range causes {
		if _, origin, _ := strings.Cut(cause, ","); origin != to {
			changed = w.suspendFor(to, cause) || changed
		}
	}
	return changed
}

// resumeOtherNames follows a resumption, which may have been held back for the sake of the name's other sources.
func (w *writer) resumeOtherNames(s *slot, e edit) {
	if s.fact.Relation != keys.Suspended || e.present {
		return
	}
	user := s.fact.Name()
	others := w.reach(user)[1:]
	givesUp := !e.missing && e.mayLift && !w.overtaken
	if givesUp && len(s.others(e.source)) > 0 && (len(others) > 0 || s.has(otherNames)) {
		after := s.clone()
		after.dropSources(e.source) // so the user's names are resumed together, with the last source
		w.store(s, after)
	}
	for _, other := range others {
		w.endCauses(other.name, e, func(cause string) bool {
			feed, origin, _ := strings.Cut(cause, ",")
			return origin == user && (!s.present || feed == e.source && (givesUp || e.missing && !s.has(feed)))
		})
	}
}

// endCauses ends a suspension by otherNames with its last cause. If a row is merely missing, it lists that instead.
func (w *writer) endCauses(user string, e edit, hasEnded func(cause string) bool) {
	before := w.load(keys.FactKey(user, keys.Suspended, ""))
	causes, after := w.causes(before), before.clone()
	ended := slices.DeleteFunc(slices.Clone(causes), func(cause string) bool { return !hasEnded(cause) })
	switch {
	case len(ended) == 0 || len(ended) < len(causes):
	case len(before.others(otherNames)) > 0:
		after.dropSources(otherNames)
	case e.missing && !e.lift:
		ended = nil
		after.deferEdit(e, kept)
		w.noteDeferred(after, e.source)
	default:
		after.remove()
		after.pin = nil
		w.tx.Opens(after.key, user)
	}
	for _, cause := range ended {
		w.delete(indexKey(causePrefix, user, cause))
	}
	w.store(before, after)
}
