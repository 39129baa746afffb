package permissions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A document or folder has one level, the highest that any source has set. Its pin remembers the lower
// ones, so that lifting one feed's level uncovers the next, and ends nothing that wasn't listed.
// An end is kept in the same way. Its "level" is its keys.Strength, which is higher the earlier it is.

// raise makes a wall, suspension or level stricter. What was listed before no longer speaks for lifting it.
func (s *slot) raise(target []byte, source string) {
	for _, other := range s.others(source) {
		s.keepBeneath(other, s.strength())
	}
	s.put(target, source)
	s.dropBeneath(source)
	beneath := s.pin.GetBeneath()
	if s.pin = nil; len(beneath) > 0 {
		s.ensurePin().Beneath = beneath
	}
}

// keepBeneath records that a source wants at least a level, which is lower than the present one.
func (s *slot) keepBeneath(source string, level int) {
	if s.protocol3 || s.fact.Relation != keys.Level && !s.fact.Relation.IsEnd() || level == 0 {
		return
	}
	if s.has(source) && source != keys.Kept { // its claim is the present level, so an earlier request of its own was none
		s.dropBeneath(source)
	}
	s.addBeneath(source, level, notSentSince)
}

// addBeneath takes the reason kept for a folder's level, and none for the source's own.
func (s *slot) addBeneath(source string, level int, why reason) {
	pin := s.ensurePin()
	for _, claim := range pin.Beneath {
		if claim.Source == source && reason(claim.Reason) == why {
			claim.Target = keys.ValueOfStrength(max(keys.Strength(claim.Target), level))
			return
		}
	}
	pin.Beneath = append(pin.Beneath, &wire.PermissionPin_Wish{
		Source: source, Reason: uint32(why), Present: true, Target: keys.ValueOfStrength(level),
	})
}

// dropBeneath spares a folder's level, which only a lift ends.
func (s *slot) dropBeneath(source string) {
	if s.pin != nil {
		s.pin.Beneath = slices.DeleteFunc(s.pin.Beneath, func(claim *wire.PermissionPin_Wish) bool {
			return claim.Source == source && reason(claim.Reason) != kept
		})
	}
}

// keepHiddenLevel keeps a folder's level beneath an object's own. It counts as the moving feed's, so that a lift of
// that feed's own level ends both. Once another's lift has uncovered it, the feed's next sync lists it.
func (w *writer) keepHiddenLevel(object string, level uint8, source string) {
	before := w.load(keys.FactKey(object, keys.Level, ""))
	if len(before.others(keys.Kept)) == 0 {
		return
	}
	after := before.clone()
	if source == keys.ByHand || source == keys.FolderSource || source == keys.Kept { // which never sync
		after.keepBeneath(keys.Kept, int(level))
	} else {
		after.addBeneath(source, int(level), kept)
	}
	w.store(before, after)
}

// lower lifts a level to what a feed has requested, or to the highest beneath it if that is more.
func (s *slot) lower(e edit, why reason) {
	claims := s.pin.Beneath
	if why != kept { // otherwise the request only names the level that was there before
		claims = slices.DeleteFunc(claims, func(claim *wire.PermissionPin_Wish) bool { return claim.Source == e.source })
	}
	s.remove()
	s.pin = nil
	for _, claim := range claims {
		s.claimLevel(claim.Target, claim.Source)
		if reason(claim.Reason) == kept { // another feed may yet share it
			s.addBeneath(claim.Source, keys.Strength(claim.Target), kept)
		}
	}
	if e.present && (why != kept || e.strength() > s.strength()) {
		s.claimLevel(e.target, e.source)
	}
	if s.has(keys.Kept) && len(s.sources) == 1 {
		s.deferEdit(edit{source: e.source}, kept)
	}
}

// lowerOwn weakens a restriction that only the edit's source has. No person has looked, so a folder's level that
// lies beneath it in that source's name stays, as a kept one.
func (s *slot) lowerOwn(e edit) {
	for _, claim := range s.ensurePin().Beneath {
		if reason(claim.Reason) == kept {
			claim.Source, claim.Reason = keys.Kept, uint32(notSentSince)
		}
	}
	s.lower(e, lowerLevel)
}

func (s *slot) claimLevel(target []byte, source string) {
	switch level := keys.Strength(target); {
	case level > s.strength():
		s.raise(target, source)
	case level == s.strength():
		s.addSource(source)
	default:
		s.keepBeneath(source, level)
	}
}

// claimLevelsBeneath gives a new id the levels that lifting its old id's kept one would uncover.
func (s *slot) claimLevelsBeneath(original *slot) {
	claims := original.pin.GetBeneath()
	if len(claims) == 0 { // release 0.1.2 noted the earlier level only in the request
		claims = original.pin.GetWishes()
	}
	for _, claim := range claims {
		switch {
		case strength(claim.Present, claim.Target) == 0:
		case claim.Source == keys.Kept:
			s.claimLevel(claim.Target, keys.Kept)
		default:
			s.claimLevel(claim.Target, keys.ByHand) // as in carrySlot
		}
	}
}
