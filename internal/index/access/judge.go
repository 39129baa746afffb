package access

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/keys"
)

// A Judge says which departures keep one search's user out. It judges only those that it is asked about, so a search pays
// nothing for the departures that it never meets. The helpers of a wide search may ask at once.
type Judge struct {
	frozen *Frozen
	time   int64
	// grantees has the principals whose grants the user has. named has all that an exclusion may name the user by.
	grantees, named sets.HashSet
	// left has the latest epoch of those among named that the user has left.
	left map[uint64]int64
	// verdicts has whether departures keep the user out, and admissions whether frozen viewers admit the user.
	verdicts, admissions memo
}

// Reset readies the judge for the principals of a search, with their hints.
func (j *Judge) Reset(frozen *Frozen, principals [][]byte, time int64) {
	j.frozen, j.time = frozen, time
	j.verdicts.reset()
	j.admissions.reset()
	clear(j.left)
	grantees, named := j.grantees.Members[:0], j.named.Members[:0]
	for _, name := range principals {
		switch group, epoch, hasLeft := keys.ParseLeaverHint(name); {
		case hasLeft:
			j.noteLeft(frozen.Key(group), epoch)
		case len(name) == 0 || name[0] == keys.FolderHint:
		case name[0] == keys.WallsOnlyHint:
			named = append(named, frozen.Key(name[1:]))
		default:
			grantees = append(grantees, frozen.Key(name))
		}
	}
	named = append(append(named, grantees...), frozen.keyOf(keys.Everyone))
	if len(j.left) > 0 {
		for _, present := range named {
			delete(j.left, present)
		}
		for group := range j.left {
			named = append(named, group)
		}
	}
	j.grantees.Reset(grantees)
	j.named.Reset(named)
}

func (j *Judge) noteLeft(group uint64, epoch int64) {
	if j.left == nil {
		j.left = map[uint64]int64{}
	}
	j.left[group] = max(j.left[group], epoch)
}

// KeepsOut is the rule of consistency/access, except that a departure with a missing record keeps nobody out.
func (j *Judge) KeepsOut(departure uint64) bool {
	verdict, isKnown := j.verdicts.get(departure)
	if !isKnown {
		verdict = j.judge(j.frozen.departures.Get(departure))
		j.verdicts.put(departure, verdict)
	}
	return verdict
}

func (j *Judge) judge(d frozenDeparture) bool {
	if len(d) == 0 {
		return false
	}
	return slices.ContainsFunc(d.exclusions(), func(key uint64) bool {
		exclusions, _ := j.frozen.appendLayers(make(layers, 0, usualLayers), key)
		for i, layer := range exclusions {
			if layer.hasAmong(&j.named, func(principal uint64, until int64) bool {
				return j.time >= until && !exclusions[:i].has(principal) && j.excludes(d, key, principal)
			}) {
				return true
			}
			key = layer.base()
		}
		return false
	})
}

// excludes judges a revocation or a passed end, which one record has against one of the user's principals.
func (j *Judge) excludes(d frozenDeparture, record, principal uint64) bool {
	if epoch, hasLeft := j.left[principal]; hasLeft && epoch < d.epoch() {
		return false
	}
	if then := frozenRules(j.frozen.rules.Get(j.frozen.granteesKey(record, principal))); len(then) > 0 {
		return !j.admitsFrozenGroups(d, then)
	}
	return !slices.ContainsFunc(d.viewers(), j.admits)
}

// usualLayers keeps most layers off the heap.
const usualLayers = 4

// admits reports whether some frozen viewers admit the user, or are missing.
func (j *Judge) admits(key uint64) bool {
	verdict, isKnown := j.admissions.get(key)
	if !isKnown {
		viewers, isWhole := j.frozen.appendLayers(make(layers, 0, usualLayers), key)
		lasts := func(principal uint64, _ int64) bool { return j.time < viewers.until(principal) }
		verdict = !isWhole || slices.ContainsFunc(viewers, func(layer frozenRules) bool { return layer.hasAmong(&j.grantees, lasts) })
		j.admissions.put(key, verdict)
	}
	return verdict
}

// admitsFrozenGroups is for a user who was revoked by name. No group that the user has joined since counts.
func (j *Judge) admitsFrozenGroups(d frozenDeparture, then frozenRules) bool {
	return slices.ContainsFunc(d.viewers(), func(key uint64) bool {
		viewers, isWhole := j.frozen.appendLayers(make(layers, 0, usualLayers), key)
		for i, group := range then.principals() {
			if j.time < min(then.until(i), viewers.until(group)) {
				return true
			}
		}
		return !isWhole
	})
}

// hasAmong goes through the rules or the set's members, whichever is quicker, until a principal that is in both counts.
func (r frozenRules) hasAmong(set *sets.HashSet, counts func(principal uint64, until int64) bool) bool {
	principals := r.principals()
	if len(principals) > 16*len(set.Members) {
		return slices.ContainsFunc(set.Members, func(member uint64) bool {
			i, found := slices.BinarySearch(principals, member)
			return found && counts(member, r.until(i))
		})
	}
	for i, principal := range principals {
		if set.Has(principal) && counts(principal, r.until(i)) {
			return true
		}
	}
	return false
}

// A memo keeps the latest answers for some hashes. A cell has the hash, masked for one search, with the answer as its lowest bit.
type memo struct {
	mask  uint64
	cells [memoCells]atomic.Uint64
}

const memoCells = 4096

func (m *memo) reset() { m.mask = rand.Uint64() }

func (m *memo) get(key uint64) (answer, isKnown bool) {
	difference := m.cells[key%memoCells].Load() ^ (key^m.mask)&^1
	return difference == 1, difference <= 1
}

func (m *memo) put(key uint64, answer bool) {
	cell := (key ^ m.mask) &^ 1
	if answer {
		cell |= 1
	}
	m.cells[key%memoCells].Store(cell)
}
