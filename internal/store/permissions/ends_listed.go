package permissions

import (
	"cmp"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A source that begins to grant a row after its end has passed asks for access that it doesn't get, as when a contractor is
// taken on as staff. So the lifting of that end is listed as its request, for as long as it has the row.
// A source that had the row before the end asks for nothing: that is how a person limits a feed's grant.

// listIfUnderPassedEnd comes before a change, and returns what is to follow that.
func (w *writer) listIfUnderPassedEnd(change *picketv1.PermissionChange) (follow func()) {
	row, source := cmp.Or(change.GetAdd(), change.GetRemove()), w.sourceOf(change)
	if endOf(row) == nil || !w.hasLimits() || w.req.Lift {
		return func() {}
	}
	endKey, _ := relationshipKey(endOf(row))
	if !w.has(endKey) {
		return func() {}
	}
	grantKey, _ := relationshipKey(row)
	was := w.load(grantKey)
	return func() {
		grant, before := w.load(grantKey), w.load(endKey)
		end := before.clone()
		for _, other := range was.sources {
			if !grant.has(other) {
				end.noteGrantDropped(other)
			}
		}
		hadRow := was.grants() && was.has(source)
		isNew := change.GetAdd() != nil && grant.grants() && grant.has(source) && !hadRow
		isSilent := row.Until == nil && !row.NeverEnds && !w.req.Exported && (!end.hasWordOf(source) || end.hasOutlastedGrantOf(source))
		if isNew && isSilent && source != keys.ByHand && w.hasEnded(grant.fact) {
			why := pinned
			if end.has(source) {
				why = missingRow
			}
			end.deferEdit(edit{source: source}, why)
			w.noteDeferred(end, source)
		}
		w.store(before, end)
	}
}

// noteGrantDropped ends a source's request to lift an end. Its own end gets an unlisted one, which lasts until it names that again.
func (s *slot) noteGrantDropped(source string) {
	switch request := s.requestOf(source); {
	case request.GetPresent() || source == keys.ByHand:
	case s.has(source):
		s.deferEdit(edit{source: source}, notSentSince)
	case reason(request.GetReason()) == pinned:
		s.dropRequest(source)
	}
}

func (s *slot) hasOutlastedGrantOf(source string) bool {
	request := s.requestOf(source)
	return s.has(source) && request != nil && !request.Present && reason(request.Reason) == notSentSince
}

// hasWordOf reports whether a source has named an end for the row. A load sends that apart from its grant.
func (s *slot) hasWordOf(source string) bool {
	isIts := func(claim *wire.PermissionPin_Wish) bool { return claim.Source == source }
	return s.has(source) || s.requestOf(source) != nil || slices.ContainsFunc(s.pin.GetBeneath(), isIts)
}

// asksPastEnd reports whether a change only says that its source lacks the row of an end, for which it has such a request.
// It has never had that row, and still asks for the grant.
func (w *writer) asksPastEnd(change *picketv1.PermissionChange) bool {
	row, source := change.GetRemove(), w.sourceOf(change)
	relation, isEnd := map[string]string{keys.ViewerUntil: "viewer", keys.MemberUntil: "member"}[row.GetRelation()]
	if !isEnd || !change.Missing {
		return false
	}
	endKey, _ := relationshipKey(row)
	grantKey, _ := relationshipKey(&picketv1.Relationship{Object: row.Object, Relation: relation, Subject: row.Subject})
	end, grant := w.load(endKey), w.load(grantKey)
	return !end.has(source) && reason(end.requestOf(source).GetReason()) == pinned && grant.has(source) && w.hasEnded(grant.fact)
}
