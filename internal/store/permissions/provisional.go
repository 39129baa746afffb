package permissions

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// A provisional restriction lies over its slot, and never enters it. The rest of this package reads and decides the
// slot as it would be without any, and only the keys that others read have both. So a release has nothing to work
// out: it takes the restriction off, and what shows is what people and feeds have said, before or since.

// loadProvisional returns the values that a slot's keys would have without its provisional restrictions, and those.
func (k *records) loadProvisional(key []byte, shown values) (values, provisional.Restrictions) {
	if !k.anyProvisional() {
		return shown, nil
	}
	encoded, ok := k.get(keys.ProvisionalFactKey(key))
	if !ok {
		return shown, nil
	}
	var record wire.ProvisionalFact
	if k.fail(record.UnmarshalVT(encoded)); record.Shown != shown.digest() {
		return shown, nil // a catch-up has written the keys themselves, so all that they close stays
	}
	return values{fact: record.Fact, present: record.Fact != nil, pin: record.Pin}, record.Restrictions
}

// anyProvisional spares most stores a second read for each slot.
func (k *records) anyProvisional() bool {
	if k.hasProvisional == nil {
		k.hasProvisional = new(k.tx.Protocol() >= 5 && k.hasPrefix(keys.InReviewPrefix))
	}
	return *k.hasProvisional
}

// values are those of a fact's key and of its pin's.
type values struct {
	fact    []byte
	present bool
	pin     []byte
}

func (v values) digest() uint64 { return keys.HashBytes(v.fact)*31 + keys.HashBytes(v.pin) }

// storeProvisional is store for a slot that has, or had, provisional restrictions.
func (w *writer) storeProvisional(before, after *slot) (differs bool) {
	differs = w.storeUnchecked(before.shown(), after.shown())
	key := keys.ProvisionalFactKey(after.key)
	defer w.indexSuspected(before, after)
	if len(after.provisional) == 0 {
		w.delete(key)
		return true
	}
	record := &wire.ProvisionalFact{Restrictions: after.provisional, Shown: w.valuesOf(after.key).digest()}
	if after.present {
		record.Fact = after.value()
	}
	var err error
	record.Pin, err = after.pin.MarshalVT()
	w.fail(err)
	encoded, err := record.MarshalVT()
	w.fail(err)
	old, _ := w.get(key)
	w.set(key, encoded)
	w.hasProvisional = new(true)
	if len(after.pin.GetAgreed()) > len(before.pin.GetAgreed()) || after.keepsFewerOut(before) {
		w.tx.Opens(after.key, after.fact.Name())
	}
	return differs || !bytes.Equal(old, encoded)
}

// shown returns the slot as readers get it. What its provisional restrictions change is listed as a guess, for picket lift.
func (s *slot) shown() *slot {
	shown := s.clone()
	shown.provisional = nil
	for _, r := range s.provisional {
		if shown.isClosedFurtherBy(r) {
			shown.impose(r, keys.ReviewSource)
		}
	}
	if !shown.sameFact(s) {
		shown.deferEdit(edit{source: keys.ByHand, present: s.present, target: s.target}, guessed)
	}
	return shown
}

// isClosedFurtherBy reports whether a restriction would change the fact.
func (s *slot) isClosedFurtherBy(r *wire.Restriction) bool {
	switch r.Kind {
	case wire.Restriction_KIND_WALL, wire.Restriction_KIND_LEVEL, wire.Restriction_KIND_LIMIT:
		return keys.Strength(targetOf(r)) > s.strength()
	case wire.Restriction_KIND_REVOCATION:
		return s.present
	default:
		return s.grants() && !bytes.Equal(s.target, r.Value)
	}
}

// impose puts a restriction into the slot. A feed's grant that it ends stays as that feed's request, so that a sync
// still says when the row has gone.
func (s *slot) impose(r *wire.Restriction, source string) {
	switch target := targetOf(r); {
	case target != nil:
		s.claimLevel(target, source)
	case r.Kind == wire.Restriction_KIND_WALL, r.Kind == wire.Restriction_KIND_LIMIT:
		s.decideRestriction(edit{source: source, present: true})
	case r.Kind == wire.Restriction_KIND_REVOCATION:
		s.carryRevocation()
	default:
		if s.present && bytes.Equal(s.target, r.Value) {
			return
		}
		if s.close(edit{source: keys.ByHand}); s.present {
			s.put(s.target, source)
			s.wallsOnly = true
		}
	}
}

// InEffect returns those of a record's restrictions that change its fact. The others matter only once that changes.
func InEffect(key []byte, record *wire.ProvisionalFact) (provisional.Restrictions, error) {
	s, err := parseSlot(key, values{fact: record.Fact, present: record.Fact != nil})
	return provisional.Restrictions(record.Restrictions).Without(func(r *wire.Restriction) bool { return !s.isClosedFurtherBy(r) }), err
}

// restrict lays a restriction over a slot, and reports whether that closes it further.
func (w *writer) restrict(key []byte, r *wire.Restriction) (changed bool) {
	before := w.load(key)
	if w.isGate(before.fact.Name(), before.fact.Relation, string(before.fact.Target)) { // a share would rely on it, and a release end it
		return w.putGate(before)
	}
	after := before.clone()
	after.provisional = before.provisional.Add(r, w.now)
	w.noteFormer(before, after)
	w.store(before, after)
	w.tx.Closes(key)
	return !after.shown().sameFact(before.shown())
}

// restrictAll gives one slot the provisional restrictions of another slot of the same object.
func (w *writer) restrictAll(key []byte, original *slot) (changed bool) {
	for _, r := range original.provisional {
		changed = w.restrict(key, r) || changed
	}
	return changed
}

// passOn gives a hop's taker the provisional restrictions of one of its giver's slots.
func (w *writer) passOn(original *slot, hop provisional.Hop) (changed bool) {
	for _, r := range original.provisional {
		changed = w.restrict(original.keyAt(hop.Taker), provisional.Passed(r, hop)) || changed
	}
	return changed
}

// keyAt returns the key of the same slot of another object.
func (s *slot) keyAt(object string) []byte {
	return slices.Concat(keys.FactPrefix(object), s.key[len(keys.FactPrefix(s.fact.Name())):])
}

// provisionalSlots returns those of an object's slots that have a record of provisional restrictions.
func (w *writer) provisionalSlots(object string) (slots []*slot) {
	if !w.anyProvisional() {
		return nil
	}
	prefix := keys.FactPrefix(object)
	for _, suffix := range w.suffixes(keys.ProvisionalFactKey(prefix)) {
		slots = append(slots, w.load(slices.Concat(prefix, []byte(suffix))))
	}
	return slots
}

// liftsProvisional reports whether a change is the one that picket lift lists for a slot's provisional restrictions.
func (w *writer) liftsProvisional(s *slot, e edit) bool {
	return w.req.Lift && e.byHand() && len(s.provisional) > 0 && !s.shown().sameFact(s) &&
		e.present == s.present && (!e.present || bytes.Equal(e.target, s.target))
}

// overrule ends the provisional restrictions that a person's own change contradicts. Like any other wall or level,
// those need the scope lift. A change that is only forwarded from an old id is no word on them.
func (s *slot) overrule(e edit) (allowed bool) {
	if !e.byHand() || e.lift || len(s.provisional) == 0 {
		return true
	}
	before := len(s.provisional)
	s.provisional = s.provisional.Without(func(r *wire.Restriction) bool {
		if s.fact.Restricts() {
			return e.strength() < keys.Strength(targetOf(r))
		}
		return e.present && !e.wallsOnly
	})
	return e.mayLift || !s.fact.Restricts() || len(s.provisional) == before
}
