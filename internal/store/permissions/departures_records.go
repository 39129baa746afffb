package permissions

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// These begin keys in the bucket keys.Derived. The digit is the format's version.
const (
	// bearerPrefix, a departure's name and an object say that the object has it.
	bearerPrefix = "Bearer1/"
	// holderPrefix, a document or folder and a record's name say that the record has some of its revocations or ends.
	holderPrefix = "Holder1/"
	// excludedPrefix and a group say that some frozen revocation or end names it.
	excludedPrefix = "Excluded1/"
	// listedPrefix and the name of some exclusions say that their rules have lines. The value has those that have none,
	// as a wire.FrozenRules.
	listedPrefix = "Listed1/"
	// epochKey counts the requests in which somebody has left such a group.
	epochKey = "Epoch1"
)

var bearerKeys = keys.Derived.Key(bearerPrefix)

// A frozenStore is the frozen records, as one request reads and writes them.
type frozenStore struct {
	w       *writer
	records map[string]*wire.Frozen
	// names has those of all the records, in order. It is nil until it is needed.
	names []string
	// listed has the exclusions that the request has seen to the listing of.
	listed map[string]bool
	// lifted has the exclusions that lifts have changed.
	lifted       map[string]bool
	currentEpoch *int64
	// ofHolder has the exclusions of the holders whose lines the request lifts. None is made until its changes have ended.
	ofHolder map[string][]string
	// ofOthers is exclusionsOfOthers, once a confined key's lift needs that.
	ofOthers map[string][]string

	// These are what departures_routes.go has worked out.
	borne     map[string]*borne
	causes    map[string]cause
	contained map[[2]string]bool
	surplus   map[[2]string][]*wire.FrozenRule
}

func (s *frozenStore) epoch() int64 {
	if s.currentEpoch == nil {
		value, _ := s.w.get(keys.Derived.Key(epochKey))
		epoch, _ := binary.Varint(value)
		s.currentEpoch = &epoch
	}
	return *s.currentEpoch
}

func (s *frozenStore) record(name string) *wire.Frozen {
	return memo(&s.records, name, func() *wire.Frozen {
		key := keys.FrozenKey(name)
		value, _ := s.w.get(key)
		return s.w.decodeFrozen(key, value)
	})
}

func (s *frozenStore) rules(name string) *wire.FrozenRules { return s.record(name).Rules }

// all returns the names of all the records, which is only for a confined key's lifts, and postponements at folders.
func (s *frozenStore) all() []string {
	if s.names == nil {
		s.w.scan(keys.AllFrozenPrefix, func(key, _ []byte) { s.names = append(s.names, s.w.parse(key, nil).Name()) })
	}
	return s.names
}

// put stores a record unless it is there, and returns its name. A lift changes a record, which then no longer serves.
func (s *frozenStore) put(record *wire.Frozen) (name string, isNew bool) {
	for record.Tracked = s.w.frozen != nil; s.w.err == nil; record.Edition++ {
		encoded, err := record.MarshalVT()
		s.w.fail(err)
		name = keys.FrozenName(encoded)
		stored, exists := s.w.get(keys.FrozenKey(name))
		if !exists {
			s.w.set(keys.FrozenKey(name), encoded)
			s.names = nil
			delete(s.records, name)
		}
		if !exists || bytes.Equal(stored, encoded) {
			return name, !exists
		}
	}
	return "", false
}

// putRules returns "" for none.
func (s *frozenStore) putRules(rules *wire.FrozenRules) string {
	if len(rules.Rules) == 0 {
		return ""
	}
	name, isNew := s.put(&wire.Frozen{Rules: rules})
	if !isNew || rules.Holder == "" {
		return name
	}
	s.w.setDerived(holderPrefix, rules.Holder, name, nil)
	for _, rule := range rules.Rules {
		if isGroup(rule.Principal) {
			s.w.setDerived(excludedPrefix, rule.Principal, "", nil)
		}
	}
	return name
}

func (s *frozenStore) putViewers(until map[string]int64) string {
	rules := slices.DeleteFunc(frozenRules(until), func(rule *wire.FrozenRule) bool { return rule.Until == 0 })
	return s.putRules(&wire.FrozenRules{Rules: rules})
}

// stands reports whether any of a departure's exclusions has not been lifted.
func (s *frozenStore) stands(departure string) bool {
	return slices.ContainsFunc(s.record(departure).GetDeparture().GetExclusions(), func(name string) bool { return !isEmpty(s.layers(name)) })
}

// withViewers returns a departure that also admits some more.
func (s *frozenStore) withViewers(name string, viewers []string) *wire.Departure {
	stored := s.record(name).GetDeparture()
	return &wire.Departure{Exclusions: stored.GetExclusions(), Viewers: nameSet(stored.GetViewers(), viewers), Epoch: stored.GetEpoch()}
}

// give adds a departure to an object, unless it has one that keeps out at least the same people.
func (s *frozenStore) give(object string, draft *wire.DraftDeparture) (changed bool) {
	w, wanted := s.w, draft.Departure
	if w.frozen != nil {
		wanted = s.unborne(object, wanted)
	} else if slices.ContainsFunc(w.departureSlots(object), func(has *slot) bool {
		return has.present && hasSameRecords(s.record(string(has.fact.Target)).GetDeparture(), wanted)
	}) {
		wanted = nil
	}
	switch {
	case wanted == nil:
		return false
	case len(draft.Paths) > 0:
		name, _ := s.put(&wire.Frozen{Departure: wanted})
		paths := place{name: object, paths: draft.Paths}.pathsFrom(draft.Giver)
		return w.restrict(keys.FactKey(object, keys.Departure, name), provisional.With(restrictionOf(keys.Departure, nil), paths))
	case w.frozen != nil:
		s.giveRoute(object, wanted)
	default:
		s.storeDeparture(object, wanted)
	}
	return true
}

func (s *frozenStore) storeDeparture(object string, departure *wire.Departure) (_ *slot, isNew bool) {
	name, _ := s.put(&wire.Frozen{Departure: departure})
	before := s.w.load(keys.FactKey(object, keys.Departure, name))
	after := before.clone()
	after.put(nil, keys.ByHand) // so that no load takes it for a row of its own
	s.w.store(before, after)
	s.w.tx.Closes(after.key)
	return after, !before.present
}

func isSubset(some, all []string) bool {
	return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
}

// adopt gives an object, and the ids that its text has gone to, a departure of another cluster. Every leaver counts in it.
func (s *frozenStore) adopt(object string, whole *wire.WholeDeparture) {
	if err := checkWhole(object, whole); err != nil {
		s.w.fail(err)
		return
	}
	var exclusions, viewers []string
	for _, rules := range whole.GetExclusions() {
		exclusions = append(exclusions, s.putRules(rules.Standing()))
	}
	for _, rules := range whole.GetViewers() {
		viewers = append(viewers, s.putRules(&wire.FrozenRules{Rules: rules.GetRules()}))
	}
	departure := &wire.Departure{Exclusions: nameSet(exclusions), Viewers: nameSet(viewers)}
	for _, at := range s.w.reach(object) {
		if len(departure.Exclusions) > 0 {
			s.give(at.name, &wire.DraftDeparture{Departure: departure, Paths: at.paths, Giver: object})
		}
	}
}

// checkWhole refuses a departure whose rules a reader could not find, or that picket lift could not list.
func checkWhole(object string, whole *wire.WholeDeparture) error {
	isPlace := func(name string) bool { return isDocument(name) || isFolder(name) }
	isSound := isPlace(object) && !slices.ContainsFunc(whole.GetExclusions(), func(rules *wire.FrozenRules) bool { return !isPlace(rules.GetHolder()) })
	for _, rules := range slices.Concat(whole.GetExclusions(), whole.GetViewers()) {
		for i, rule := range rules.GetRules() {
			isSound = isSound && isPrincipal(rule.GetPrincipal()) && (i == 0 || rules.Rules[i-1].GetPrincipal() < rule.Principal)
		}
	}
	if !isSound {
		return refusal.Invalid("the departure of %.200q is malformed: it must name documents or folders, and users or groups in their order", object)
	}
	return nil
}

// noteBearer follows the storing of a departure's slot. One that is only suspected is listed as its question's.
func (s *frozenStore) noteBearer(before, after *slot) {
	name, object := string(after.fact.Target), after.fact.Name()
	delete(s.borne, object)
	switch {
	case after.present:
		s.w.setDerived(bearerPrefix, name, object, nil)
	case before.present:
		s.w.delete(indexKey(bearerPrefix, name, object))
	}
	if len(after.others(keys.ReviewSource)) > 0 && len(before.others(keys.ReviewSource)) == 0 {
		for _, exclusions := range s.record(name).GetDeparture().GetExclusions() {
			s.list(exclusions)
		}
	}
}

// list gives picket lift one line for each revocation or end, however many departures have it.
func (s *frozenStore) list(exclusions string) {
	if s.listed[exclusions] {
		return
	}
	put(&s.listed, exclusions, true)
	layers, name := s.layers(exclusions), exclusions
	for _, layer := range layers {
		s.listLayer(name, layer, layers)
		name = layer.Base
	}
}

// listLayer goes through a large layer only once. Its rules that a later layer has replaced wait until they stand.
func (s *frozenStore) listLayer(name string, layer *wire.FrozenRules, of wire.Layers) {
	w, key, isLarge := s.w, indexKey(listedPrefix, name, ""), s.w.frozen != nil && len(layer.Rules)*exclusionWeight >= leastForHead
	unlisted, replaced := layer, &wire.FrozenRules{}
	if isLarge {
		w.tx.Closes(linesKey(layer.Holder))
		if value, isListed := w.get(key); isListed {
			unlisted = &wire.FrozenRules{}
			w.fail(unlisted.UnmarshalVT(value))
		}
	}
	for _, rule := range unlisted.Rules {
		if of.Find(rule.Principal) != nil {
			s.listLine(layer.Holder, rule.Principal)
		} else if !rule.Lifted {
			replaced.Rules = append(replaced.Rules, &wire.FrozenRule{Principal: rule.Principal})
		}
	}
	if isLarge {
		value, err := replaced.MarshalVT()
		w.fail(err)
		w.set(key, value)
	}
}

// linesKey is closed in place of all of a holder's lines.
func linesKey(holder string) []byte { return keys.LineKey(holder, "") }

func (s *frozenStore) listLine(holder, principal string) {
	w, key := s.w, keys.LineKey(holder, principal)
	w.tx.Closes(key)
	if w.has(keys.PinKey(key)) {
		return
	}
	line := &wire.PermissionPin_Wish{Source: cmp.Or(w.req.Source, keys.ByHand), Reason: uint32(kept)}
	pin, err := (&wire.PermissionPin{Wishes: []*wire.PermissionPin_Wish{line}}).MarshalVT()
	w.fail(err)
	w.set(keys.PinKey(key), pin)
	w.details.Held = append(w.details.Held, keys.Held(w.parse(key, nil), line))
}

// lift applies the removal of a line, which ends one revocation or end in all the departures that have it.
func (s *frozenStore) lift(line *picketv1.Relationship) (changed bool) {
	w, key := s.w, keys.LineKey(line.Object, line.Subject)
	if !w.has(keys.PinKey(key)) {
		return false
	}
	w.delete(keys.PinKey(key))
	w.tx.Opens(key, line.Object)
	if w.frozen != nil {
		w.tx.Opens(linesKey(line.Object), line.Object)
		w.frozen.tellHead(line.Object, viewerChange, line.Subject) // the next move freezes it anew if it stands at its holder
	}
	for _, name := range memo(&s.ofHolder, line.Object, func() []string { return w.suffixes(indexKey(holderPrefix, line.Object, "")) }) {
		if s.rules(name).Find(line.Subject) == nil {
			continue
		}
		if !s.lifted[name] {
			s.records[name] = proto.CloneOf(s.record(name))
			put(&s.lifted, name, true)
		}
		s.rules(name).Find(line.Subject).Lifted = true
	}
	s.contained = nil
	return true
}

// saveLifts writes each record once, however many of its rules the request has lifted.
func (s *frozenStore) saveLifts() {
	for _, name := range slices.Sorted(maps.Keys(s.lifted)) {
		encoded, err := s.record(name).MarshalVT()
		s.w.fail(err)
		s.w.set(keys.FrozenKey(name), encoded)
	}
}

// applyRemoval deals with the removal of a line. It reports false for that of a departure itself, which goes as a wall does.
func (s *frozenStore) applyRemoval(r *picketv1.Relationship, source string) (changed, isDone bool) {
	w := s.w
	switch {
	case !w.mayLift || !w.req.Lift && source != keys.ByHand:
		w.fail(errNoRight(fmt.Sprintf("lifting a departure of %q, which only a person does,", r.Object)))
	case isPrincipal(r.Subject) && w.confined && s.closesOthers(r):
		w.fail(refusal.New(connect.CodePermissionDenied, refusal.NoRight,
			"the departure from %.200q also closes ids that the confined key may not name: lift it with another key", r.Object))
	case isPrincipal(r.Subject):
		return s.lift(r), true
	case w.confined && w.load(keys.FactKey(r.Object, keys.Departure, r.Subject)).present:
		w.fail(errNoRight(fmt.Sprintf("a confined key's removal of a departure from %q", r.Object)))
	}
	return false, w.err != nil
}
