package permissions

import (
	"bytes"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
)

// layers returns nil for the name "".
func (s *frozenStore) layers(name string) wire.Layers { return wire.LayersOf(name, s.record) }

// amend returns the name of some frozen rules in which some principals have new ones, or "" if no rule is left.
// ruleOf gets a principal's earlier rule, and both may be nil.
//
// It stores only the difference, and takes into that each layer beneath that is not twice as large. So n rules
// have at most log n layers, and a rule is stored again about log n times.
func (s *frozenStore) amend(name, holder string, principals []string, ruleOf func(principal string, was *wire.FrozenRule) *wire.FrozenRule) string {
	if len(principals) == 0 {
		return name
	}
	below, top := s.layers(name), &wire.FrozenRules{Holder: holder, Base: name}
	for _, principal := range nameSet(principals) {
		was := below.Find(principal)
		switch is := ruleOf(principal, was); {
		case is == nil && was != nil && holder == "":
			top.Rules = append(top.Rules, &wire.FrozenRule{Principal: principal, Lifted: true})
		case is == nil && was != nil: // its time still tells ends from revocations
			top.Rules = append(top.Rules, &wire.FrozenRule{Principal: principal, Until: was.Until, Lifted: true})
		case is != nil && (was == nil || !proto.Equal(is, was)):
			top.Rules = append(top.Rules, is)
		}
	}
	if len(top.Rules) == 0 {
		return name
	}
	for ; len(below) > 0 && len(below[0].Rules) <= 2*len(top.Rules); below = below[1:] {
		top.Rules, top.Base = slices.Concat(top.Rules, below[0].Rules), below[0].Base
		slices.SortStableFunc(top.Rules, wire.CompareRules)
		top.Rules = slices.CompactFunc(top.Rules, func(a, b *wire.FrozenRule) bool { return a.Principal == b.Principal })
	}
	if top.Base == "" {
		top = top.Standing()
	}
	if isEmpty(append(wire.Layers{top}, below...)) {
		return ""
	}
	return s.putRules(top)
}

func isEmpty(l wire.Layers) bool {
	for range l.All() {
		return false
	}
	return true
}

func sizeOf(l wire.Layers) (rules int) {
	for _, layer := range l {
		rules += len(layer.Rules)
	}
	return rules
}

func principalsOf(l wire.Layers) (principals []string) {
	for _, layer := range l {
		for _, rule := range layer.Rules {
			principals = append(principals, rule.Principal)
		}
	}
	return principals
}

func shareBase(a, b wire.Layers) bool { return len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] }

// rulesBeyond returns the rules that stand in a. If b has the same base, it leaves out those that both have from a shared layer.
func rulesBeyond(a, b wire.Layers) (rules []*wire.FrozenRule) {
	if !shareBase(a, b) {
		return a.Flat().Rules
	}
	i := slices.IndexFunc(a, func(layer *wire.FrozenRules) bool { return slices.Contains(b, layer) })
	for _, principal := range nameSet(principalsOf(a[:i]), principalsOf(b[:slices.Index(b, a[i])])) {
		if rule := a.Find(principal); rule != nil {
			rules = append(rules, rule)
		}
	}
	return rules
}

const (
	// leastCachedBytes take about 100 µs to decode.
	leastCachedBytes = 16 << 10
	// mostCachedBytes take about six times as much memory. Once they are reached, the cache starts afresh.
	mostCachedBytes = 32 << 20
)

// decodedFrozen spares each move the decoding of its folder's large records. It changes no outcome, since an entry
// serves only for the very bytes that it was made from.
var decodedFrozen struct {
	sync.Mutex
	byKey map[string]decodedRecord
	bytes int
}

type decodedRecord struct {
	encoded []byte
	record  *wire.Frozen
}

// decodeFrozen returns a record that its caller must not change.
func (k *records) decodeFrozen(key, value []byte) *wire.Frozen {
	record := &wire.Frozen{}
	if len(value) < leastCachedBytes {
		k.fail(record.UnmarshalVT(value))
		return record
	}
	cache := &decodedFrozen
	cache.Lock()
	known := cache.byKey[string(key)]
	cache.Unlock()
	if bytes.Equal(known.encoded, value) {
		return known.record
	}
	if err := record.UnmarshalVT(value); err != nil {
		k.fail(err)
		return record
	}
	cache.Lock()
	defer cache.Unlock()
	if cache.bytes += len(value); cache.byKey == nil || cache.bytes > mostCachedBytes {
		cache.byKey, cache.bytes = map[string]decodedRecord{}, len(value)
	}
	cache.byKey[string(key)] = decodedRecord{bytes.Clone(value), record}
	return record
}
