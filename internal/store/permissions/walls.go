package permissions

import (
	"encoding/binary"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// The keys in the bucket keys.Derived begin with one of these.
const (
	// builtKey holds the first bucket of facts whose walls have not been indexed yet.
	builtKey = "built"
	// wallsPrefix, a principal and an object say that the principal is walled off from the object. Ends are here too: see indexedAs.
	wallsPrefix = "w"
	// keptPrefix, a principal and an object say that a wall between them has the source keys.Kept.
	keptPrefix = "k"
	// heightsPrefix and a folder hold the heights of the folders in it.
	heightsPrefix = "h"
	// summaryPrefix and a group hold the feeds of the walls against it. See late_groups.go.
	summaryPrefix = "Walled/"
)

// indexStep is how many facts one command looks through for walls, rounded up to a bucket: milliseconds' worth.
const indexStep = 20_000

func indexKey(prefix, principal, object string) []byte {
	key := binary.AppendUvarint(keys.Derived.Key(prefix), uint64(len(principal)))
	return append(append(key, principal...), object...)
}

// A wallIndex finds walls by their principal. The facts themselves are stored by their object.
type wallIndex struct {
	*records
	// unindexed is the first bucket whose walls may be missing from the index.
	unindexed keys.Bucket
	// scanned counts the facts that this command has looked through.
	scanned int
	// rest has the objects of the walls in the unindexed buckets, by principal. It is nil until it is needed.
	rest  map[string][]string
	cache map[string][]string
	// others is the cache of othersWallsAgainst, by group.
	others map[string]othersWalls
	// anyKept is nil until it is needed.
	anyKept *bool
}

type othersWalls struct {
	owner   string
	objects []string
}

// openIndexes builds the indexes of a store that release 0.1.0 wrote, or goes on building them.
func openIndexes(k *records) *wallIndex {
	x := &wallIndex{records: k, cache: map[string][]string{}, others: map[string]othersWalls{}}
	if value, ok := k.get(keys.Derived.Key(builtKey)); ok {
		x.unindexed = keys.BucketOf(value)
	} else {
		buildHeights(k)
	}
	for ; x.unindexed <= keys.Folders && x.scanned < indexStep; x.unindexed++ {
		for _, wall := range x.wallsIn(x.unindexed) {
			k.set(indexKey(wallsPrefix, wall.principal, wall.object), nil)
		}
	}
	k.set(keys.Derived.Key(builtKey), x.unindexed.Key(""))
	return x
}

func (x *wallIndex) isWhole() bool { return x.unindexed > keys.Folders }

func isIndexed(relation keys.Relation) bool { return relation == keys.Blocked || relation.IsEnd() }

// indexedAs returns what stands for a fact's target in the indexes. A limit's relation sets it apart from the walls.
func indexedAs(relation keys.Relation, target string) string {
	if relation == keys.Blocked {
		return target
	}
	return string(relation) + target
}

type indexedWall struct{ principal, object string }

func (x *wallIndex) wallsIn(bucket keys.Bucket) (walls []indexedWall) {
	x.scan(bucket.Key(""), func(key, value []byte) {
		x.scanned++
		if fact := x.parse(key, value); isIndexed(fact.Relation) && !isTempWallGroup(string(fact.Target)) {
			walls = append(walls, indexedWall{indexedAs(fact.Relation, string(fact.Target)), fact.Name()})
		}
	})
	return walls
}

// update follows a change to a wall or a limit.
func (x *wallIndex) update(s *slot) {
	object, principal := s.fact.Name(), indexedAs(s.fact.Relation, string(s.fact.Target))
	if isIndexed(s.fact.Relation) && !isTempWallGroup(principal) {
		x.extendSummary(s)
		x.setIf(s.present, indexKey(wallsPrefix, principal, object))
		delete(x.cache, principal)
		if objects, ok := x.rest[principal]; ok && !s.present {
			x.rest[principal] = slices.DeleteFunc(objects, func(walled string) bool { return walled == object })
		}
	}
	isKept := s.has(keys.Kept)
	x.setIf(isKept, indexKey(keptPrefix, principal, object))
	if isKept {
		x.anyKept = &isKept
	}
}

func (x *wallIndex) setIf(present bool, key []byte) {
	if present {
		x.set(key, nil)
	} else {
		x.delete(key)
	}
}

// against returns the objects that a principal is walled off from, perhaps with repeats.
func (x *wallIndex) against(principal string) []string {
	if isTempWallGroup(principal) && x.tx.Protocol() >= 4 {
		return x.keptBy(principal) // its other walls are temporary
	}
	objects, cached := x.cache[principal]
	if cached {
		return objects
	}
	objects = append(x.suffixes(indexKey(wallsPrefix, principal, "")), x.unindexedAgainst(principal)...)
	x.cache[principal] = objects
	return objects
}

// countAgainst returns how many objects against would, but stops at most, and then reads no more than so many.
func (x *wallIndex) countAgainst(principal string, most int) int {
	if !x.isWhole() || isTempWallGroup(principal) || x.tx.Protocol() < wire.RulesProtocol {
		return min(most, len(x.against(principal)))
	}
	return x.count(indexKey(wallsPrefix, principal, ""), most)
}

// unindexedAgainst scans the unindexed buckets, once for all principals. They are gone seconds after an upgrade.
func (x *wallIndex) unindexedAgainst(principal string) []string {
	if x.rest == nil {
		x.rest = map[string][]string{}
		for bucket := x.unindexed; bucket <= keys.Folders; bucket++ {
			for _, wall := range x.wallsIn(bucket) {
				x.rest[wall.principal] = append(x.rest[wall.principal], wall.object)
			}
		}
	}
	return x.rest[principal]
}

// keptBy returns the objects that a principal has kept walls from.
func (x *wallIndex) keptBy(principal string) []string {
	if !x.hasKept() {
		return nil
	}
	return x.suffixes(indexKey(keptPrefix, principal, ""))
}

func (x *wallIndex) hasKept() bool {
	if x.anyKept == nil {
		x.anyKept = new(x.hasPrefix(keys.Derived.Key(keptPrefix)))
	}
	return *x.anyKept
}
