package permissions

import (
	"bytes"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An export relays what people have said about parents in another cluster, so that a feed opens no more here than there.
// A parent that a person has set gets the source keys.ExportedHand. That holds feeds back as a person does, and
// gives way only to a feed that names the same folder, or to a later export.

// Any other row belongs to the sources that have it there, so that every later write is decided here as it would be there.
// Only the export's load sees such a row as its own: it may always drop it, and with a later export change it.

// decideAmongRelays is decide for a slot that may have, or get, sources that an export speaks for.
func (s *slot) decideAmongRelays(e edit) (deferred, allowed bool) {
	if len(s.relays)+len(e.exportedFrom) == 0 {
		return s.decide(e)
	}
	was := *s
	s.relays = s.relays.With(e.source, "")
	if !e.exported && (!e.missing || s.fact.Restricts()) {
		return s.decide(e)
	}
	s.sources = s.relays.ReclaimedBy(e.source, s.sources)
	deferred, allowed = s.decide(e)
	switch {
	case !s.has(e.source):
	case !deferred && e.present && bytes.Equal(s.target, e.target) && s.wallsOnly == e.wallsOnly:
		s.relay(e)
	case s.sameFact(&was):
		s.sources, s.relays = was.sources, was.relays
	}
	return deferred, allowed
}

// relay hands a load's row to the sources that have it in the other cluster, but for those that are held back from it here.
func (s *slot) relay(e edit) {
	if len(e.exportedFrom) == 0 {
		return
	}
	s.sources = s.others(e.source)
	for _, source := range e.exportedFrom {
		if s.has(source) || s.insists(edit{source: source, target: e.target}) {
			continue
		}
		if s.addSource(source); source != e.source {
			s.relays = s.relays.With(source, e.source)
		}
	}
	s.dropSources()
}

// reclaimExported returns a slot as a change is to find it: what an earlier export has relayed is a later one's own.
func (w *writer) reclaimExported(s *slot, source string) *slot {
	if !w.req.Exported || source != w.req.Source || !s.has(keys.ExportedHand) {
		return s
	}
	after := s.clone()
	after.sources = s.others(keys.ExportedHand)
	after.addSource(source)
	w.store(s, after)
	return after
}

// relayPlacement follows a load's edit that has a person's parent.
func (s *slot) relayPlacement(e edit) {
	if s.grants() && bytes.Equal(s.target, e.target) && s.has(e.source) {
		s.sources = s.others(e.source)
		s.addSource(keys.ExportedHand)
	}
}

// relayKeptMembership makes a membership what its member has kept in another cluster. As a source's own member_walls it would
// follow the group's walls, and free its member from one that the group loses. Only others' member_walls stay beside it.
func (s *slot) relayKeptMembership(e edit) {
	granted := s.grants()
	s.decideWallsOnly(e)
	if s.sources = s.others(e.source); granted {
		s.sources = nil
	}
	s.present = true
	s.addSource(keys.Kept)
}

// isPlacedByHand reports whether a person has set a parent, here or in the cluster of an export.
func (s *slot) isPlacedByHand() bool { return s.has(keys.ByHand) || s.has(keys.ExportedHand) }

// addExportedDepartures has a command give those of its request.
func addExportedDepartures(cmd *wire.PermissionCommand, exported *picketv1.Departures) error {
	parsed := map[string]*wire.WholeDeparture{}
	for name, rules := range exported.GetRules() {
		parsed[name] = &wire.WholeDeparture{}
		if parsed[name].UnmarshalVT(rules) != nil || keys.FrozenName(rules) != name {
			delete(parsed, name)
		}
	}
	if i := slices.IndexFunc(exported.GetTaken(), func(t *picketv1.Departures_Taken) bool { return parsed[t.GetName()] == nil }); i >= 0 {
		return refusal.Invalid("the rules of a departure of %.200q are missing or damaged: export them again", exported.Taken[i].GetObject())
	}
	for _, taken := range exported.GetTaken() {
		cmd.Departures = append(cmd.Departures, &wire.GivenDeparture{Object: taken.Object, Whole: parsed[taken.Name]})
	}
	for _, leaver := range exported.GetLeavers() {
		cmd.Leavers = append(cmd.Leavers, &wire.Leaver{Member: leaver.GetMember(), Group: leaver.GetGroup()})
	}
	return nil
}
