package access

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/wire"
)

// Frozen holds the records of all departures, for one writer and for judges that take no lock.
//
// Records and principals are kept as seeded hashes of their names. Two names with one hash could cost a result, and never
// show one: the gateway rechecks.
type Frozen struct {
	seed maphash.Seed
	// departures has a frozenDeparture for each record of a departure.
	departures *sets.Multimap
	// rules has a frozenRules for each other record, and one under granteesKey for each user who was revoked by name.
	rules *sets.Multimap
}

// NewFrozen returns a Frozen with no records.
func NewFrozen() *Frozen {
	return &Frozen{seed: maphash.MakeSeed(), departures: sets.NewMultimap(), rules: sets.NewMultimap()}
}

// Key returns what stands for the name of a record or a principal.
func (f *Frozen) Key(name []byte) uint64 { return maphash.Bytes(f.seed, name) }

func (f *Frozen) keyOf(name string) uint64 { return maphash.String(f.seed, name) }

func (f *Frozen) granteesKey(exclusions, user uint64) uint64 {
	return maphash.Comparable(f.seed, [2]uint64{exclusions, user})
}

// A frozenDeparture is an epoch, the number of exclusions, the keys of the exclusions, and the keys of the viewers.
type frozenDeparture []uint64

func (d frozenDeparture) epoch() int64         { return int64(d[0]) }
func (d frozenDeparture) exclusions() []uint64 { return d[2 : 2+d[1]] }
func (d frozenDeparture) viewers() []uint64    { return d[2+d[1]:] }

// A frozenRules is the sorted keys of some principals, the end of each, and the key of its base or 0. It is empty if it is missing.
type frozenRules []uint64

func (r frozenRules) principals() []uint64 { return r[:len(r)/2] }
func (r frozenRules) until(i int) int64    { return int64(r[len(r)/2+i]) }
func (r frozenRules) base() uint64         { return r[len(r)-1] }

// mostLayers is far more than the store makes.
const mostLayers = 256

// appendLayers appends some frozen rules, and those that they are a difference from. It reports false if any is missing.
func (f *Frozen) appendLayers(all layers, key uint64) (_ layers, isWhole bool) {
	for key != 0 {
		layer := frozenRules(f.rules.Get(key))
		if len(layer) == 0 || len(all) == mostLayers {
			return nil, false
		}
		all, key = append(all, layer), layer.base()
	}
	return all, true
}

// layers are one holder's frozen viewers, revocations or ends. The first that has a principal decides.
type layers []frozenRules

func (all layers) has(principal uint64) bool {
	return slices.ContainsFunc(all, func(layer frozenRules) bool { return sets.Holds(layer.principals(), principal) })
}

// until returns 0 for a principal that is no viewer.
func (all layers) until(principal uint64) int64 {
	for _, layer := range all {
		if i, found := slices.BinarySearch(layer.principals(), principal); found {
			return layer.until(i)
		}
	}
	return 0
}

// Free forgets a record.
func (f *Frozen) Free(name []byte) {
	f.departures.Put(f.Key(name), nil)
	f.replaceRules(f.Key(name), nil)
}

// Set stores an encoded wire.Frozen.
func (f *Frozen) Set(name, encoded []byte) error {
	var record wire.Frozen
	if err := record.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("the record %s: %w", name, err)
	}
	key := f.Key(name)
	if record.Departure != nil {
		f.departures.Put(key, f.encodeDeparture(record.Departure))
		return nil
	}
	rules := record.Rules.GetRules()
	for _, rule := range rules {
		if rule.Lifted && record.Rules.Holder != "" { // it still hides its base's rule
			rule.Until, rule.Grantees = math.MaxInt64, nil
		}
		var groups frozenRules
		if len(rule.Grantees) > 0 {
			groups = f.encodeRules(rule.Grantees, "")
		}
		f.rules.Put(f.granteesKey(key, f.keyOf(rule.Principal)), groups)
	}
	f.replaceRules(key, f.encodeRules(rules, record.Rules.GetBase()))
	return nil
}

func (f *Frozen) encodeDeparture(d *wire.Departure) frozenDeparture {
	encoded := frozenDeparture{uint64(d.Epoch), uint64(len(d.Exclusions))}
	for _, name := range slices.Concat(d.Exclusions, d.Viewers) {
		encoded = append(encoded, f.keyOf(name))
	}
	return encoded
}

// replaceRules keeps a user's frozen groups for as long as a judge can find the user's rule.
func (f *Frozen) replaceRules(key uint64, after frozenRules) {
	before := frozenRules(f.rules.Get(key))
	f.rules.Put(key, after)
	for _, principal := range before.principals() {
		if !sets.Holds(after.principals(), principal) {
			f.rules.Put(f.granteesKey(key, principal), nil)
		}
	}
}

func (f *Frozen) encodeRules(rules []*wire.FrozenRule, base string) frozenRules {
	pairs := make([][2]uint64, len(rules))
	for i, rule := range rules {
		pairs[i] = [2]uint64{f.keyOf(rule.Principal), uint64(rule.Until)}
	}
	slices.SortFunc(pairs, func(a, b [2]uint64) int { return cmp.Compare(a[0], b[0]) })
	encoded := make(frozenRules, 2*len(pairs)+1)
	if base != "" {
		encoded[2*len(pairs)] = f.keyOf(base)
	}
	for i, pair := range pairs {
		encoded[i], encoded[len(pairs)+i] = pair[0], pair[1]
	}
	return encoded
}
