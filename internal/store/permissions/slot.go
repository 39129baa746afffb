package permissions

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// A slot is all that the store holds about one key.
type slot struct {
	key []byte
	// fact is the key, parsed.
	fact    keys.Fact
	present bool
	// target is the parent, the level, or an end's keys.EndValue.
	target []byte
	// wallsOnly says that the membership or parent grants nothing.
	wallsOnly bool
	// sources is sorted, and is replaced, never changed in place. It is empty only if there is no fact.
	sources []string
	// relays has the loads that speak for some of them. No rule but those of relayed.go reads it.
	relays keys.Relays
	// inherited says that release 0.1.0 stored the fact, so that its sources are only presumed.
	inherited bool
	// pin is nil or empty if there is none.
	pin *wire.PermissionPin
	// provisional lies over the rest, which is as it would be without that. See provisional.go.
	provisional provisional.Restrictions
	// keepsPins is the request's: its source's agreement to a pin counts for nothing.
	keepsPins bool
	// protocol3 says that release 0.1.2 or an earlier one logged the entry that reads the slot.
	protocol3 bool
}

func (k *records) load(key []byte) *slot {
	own, restrictions := k.loadProvisional(key, k.valuesOf(key))
	s, err := parseSlot(key, own)
	k.fail(err)
	s.provisional, s.protocol3 = restrictions, k.tx.Protocol() < 4
	return s
}

func (k *records) valuesOf(key []byte) (v values) {
	v.fact, v.present = k.get(key)
	v.pin, _ = k.getPin(key)
	return v
}

func parseSlot(key []byte, v values) (s *slot, err error) {
	s = &slot{key: key, present: v.present}
	if s.fact, err = keys.ParseFact(key, v.fact); s.present {
		var sources string
		sources, s.relays = keys.SplitRelays(s.fact.SourcesAndRelays())
		s.sources, s.inherited = strings.Split(sources, ","), !s.fact.NamesSources()
		s.wallsOnly = s.fact.WallsOnly
		if s.fact.Relation == keys.Parent || s.fact.Relation == keys.Level {
			s.target = s.fact.Target
		} else if s.fact.Relation.IsEnd() {
			s.target = keys.EndValue(s.fact.Until)
		}
	}
	if len(v.pin) > 0 && err == nil {
		s.pin = &wire.PermissionPin{}
		err = s.pin.UnmarshalVT(v.pin)
	}
	return s, err
}

// value returns that of a fact which is present.
func (s *slot) value() []byte {
	if s.wallsOnly {
		return keys.WallsOnlyValue(s.target, s.statedSources())
	}
	return keys.FactValue(s.target, s.statedSources())
}

func (s *slot) statedSources() []string { return s.relays.Name(s.sources) }

func (s *slot) clone() *slot {
	c := *s
	c.pin = proto.CloneOf(s.pin)
	return &c
}

func (s *slot) sameFact(other *slot) bool {
	return s.present == other.present && bytes.Equal(s.target, other.target) && s.wallsOnly == other.wallsOnly
}

// describe names the lifting of a restriction.
func (s *slot) describe() string {
	switch s.fact.Relation {
	case keys.Blocked:
		return fmt.Sprintf("removing the wall between %q and %q", s.fact.Target, s.fact.Name())
	case keys.Requires, keys.NoInherit:
		return fmt.Sprintf("removing %q from %q", s.fact.DescribeLimit(), s.fact.Name())
	case keys.ViewerEnd, keys.MemberEnd:
		r := s.fact.Relationship()
		return fmt.Sprintf("postponing the until of %q in %q", r.Subject, r.Object)
	case keys.Level:
		return fmt.Sprintf("lowering the level of %q", s.fact.Name())
	default:
		return fmt.Sprintf("resuming %q", s.fact.Name())
	}
}

// store writes what differs between two states of a slot, and reports whether anything does.
func (w *writer) store(before, after *slot) (differs bool) {
	if w.overrulesConnector(before, after) {
		w.fail(errConnectors(after.fact))
	}
	return w.storeUnchecked(before, after)
}

// storeUnchecked also takes what readers get of a slot with provisional restrictions.
func (w *writer) storeUnchecked(before, after *slot) (differs bool) {
	delete(w.walls.others, string(after.fact.Target))
	after.takeKeptLevels(before)
	w.listIfOnlyKept(before, after)
	if before.fact.Relation == keys.Blocked && before.present && !after.present {
		defer w.leaveWallToLeavers(before)
	}
	if len(before.provisional)+len(after.provisional) > 0 {
		return w.storeProvisional(before, after)
	}
	w.access.forget(after.fact)
	defer w.updateIndex(before, after)
	if w.departures != nil {
		defer w.departures.noteSlot(before, after)
	}
	if !after.sameFact(before) || !slices.Equal(before.statedSources(), after.statedSources()) {
		differs = true
		w.storeFact(before, after)
	}
	if before.pin == nil && after.pin == nil {
		return differs
	}
	old, _ := w.getPin(after.key)
	w.noPins = false
	value, err := after.pin.MarshalVT()
	w.fail(err)
	if len(value) == 0 {
		w.delete(keys.PinKey(after.key))
	} else {
		w.set(keys.PinKey(after.key), value)
	}
	if len(after.pin.GetAgreed()) > len(before.pin.GetAgreed()) || after.keepsFewerOut(before) {
		w.tx.Opens(after.key, after.fact.Name())
	}
	return differs || !bytes.Equal(old, value)
}

func (w *writer) storeFact(before, after *slot) {
	name := after.fact.Name()
	w.countTempWall(before, after)
	w.revoked.forget(name, after.fact.Relation)
	if relation := after.fact.Relation; isIndexed(relation) || relation == keys.NoInherit {
		w.walls.update(after)
	}
	if !after.present {
		w.markDocument(name)
		w.delete(after.key)
		return
	}
	if after.sameFact(before) {
		w.delete(after.key) // followers take each op for a change of the fact, so new sources are two of them
	}
	w.mark(name)
	switch after.fact.Relation {
	case keys.Parent:
		w.mark("folder:" + string(after.target))
	case keys.Viewer, keys.Blocked, keys.MemberOf, keys.Requires, keys.ViewerEnd, keys.MemberEnd:
		w.mark(string(after.fact.Target))
	default:
	}
	w.set(after.key, after.value())
}

// The rest of this file is the small steps that decide.go is written in.

func (s *slot) put(target []byte, sources ...string) {
	s.present, s.target, s.sources, s.wallsOnly = true, target, sources, false
}

func (s *slot) remove() { s.present, s.target, s.sources, s.wallsOnly = false, nil, nil, false }

func (s *slot) grants() bool { return s.present && !s.wallsOnly }

func (s *slot) has(source string) bool { return slices.Contains(s.sources, source) }

// others returns the fact's sources, less those given.
func (s *slot) others(except ...string) []string {
	return slices.DeleteFunc(slices.Clone(s.sources), func(source string) bool { return slices.Contains(except, source) })
}

func (s *slot) addSource(source string) {
	s.sources = append(s.others(source), source)
	slices.Sort(s.sources)
}

// dropSources removes the fact with its last source.
func (s *slot) dropSources(sources ...string) {
	if s.sources = s.others(sources...); len(s.sources) == 0 {
		s.remove()
	}
}

func (s *slot) ensurePin() *wire.PermissionPin {
	if s.pin == nil {
		s.pin = &wire.PermissionPin{}
	}
	return s.pin
}

func (s *slot) requestOf(source string) *wire.PermissionPin_Wish {
	for _, request := range s.pin.GetWishes() {
		if request.Source == source {
			return request
		}
	}
	return nil
}

func (s *slot) dropRequests(drop func(*wire.PermissionPin_Wish) bool) {
	if s.pin != nil {
		s.pin.Wishes = slices.DeleteFunc(s.pin.Wishes, drop)
	}
}

func (s *slot) dropRequest(source string) {
	s.dropRequests(func(request *wire.PermissionPin_Wish) bool { return request.Source == source })
}

// deferEdit records what a source has requested of the slot, and why it must wait.
func (s *slot) deferEdit(e edit, why reason) {
	request := s.requestOf(e.source)
	if request == nil {
		request = &wire.PermissionPin_Wish{Source: e.source}
		pin := s.ensurePin()
		pin.Wishes = append(pin.Wishes, request)
	}
	request.Reason, request.Present, request.Target = uint32(why), e.present, e.target
}
