package shard

import (
	"hash/maphash"
	"slices"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/keys"
)

// ends has the times at which viewers end, for folders or for documents. A search reads it without a lock.
//
// It keeps only a seeded hash of each pair of an owner and a principal. Two pairs with one hash would share a time,
// which could cost a result, and never show one: the gateway rechecks.
type ends struct {
	times *sets.Multimap
	seed  maphash.Seed
}

func newEnds() ends { return ends{sets.NewMultimap(), maphash.MakeSeed()} }

// key has the partition of a document's, so that Forget can drop it.
func (e ends) key(owner, principal uint64) uint64 {
	return maphash.Comparable(e.seed, [2]uint64{owner, principal})*keys.Partitions + owner%keys.Partitions
}

func (e ends) set(owner, principal uint64, until int64, present bool) {
	var times []uint64
	if present {
		times = []uint64{uint64(until)}
	}
	e.times.Put(e.key(owner, principal), times)
}

func (e ends) hasPassed(owner, principal uint64, time int64) bool {
	until := e.times.Get(e.key(owner, principal))
	return len(until) > 0 && time >= int64(until[0])
}

// dropEndedGrants takes one of q.grants away for each of the user's grants that has ended. A folder that another of
// their principals may still view is in the list again, and so stays.
func (q *searcher) dropEndedGrants() {
	ended := map[access.FolderID]int{}
	for _, principal := range q.principals.Members {
		rules := q.shard.folderRules.Get(principal)
		for i := 1; i < len(rules); i++ {
			rule := access.FolderRule(rules[i])
			if rule.Kind() == access.End && rules[i-1] == uint64(access.NewFolderRule(rule.Folder(), access.Grant)) &&
				q.shard.folderEnds.hasPassed(uint64(rule.Folder()), principal, q.req.Time) {
				ended[rule.Folder()]++
			}
		}
	}
	q.grants = slices.DeleteFunc(q.grants, func(folder access.FolderID) bool {
		if ended[folder] == 0 {
			return false
		}
		ended[folder]--
		return true
	})
}

// wallWidestLimits adds the widest limited folders that are closed to q.walled, so that plans leave them out.
func (q *searcher) wallWidestLimits() {
	t := q.view.tree
	if q.lastLimited.Store(2 * uint64(access.NoFolder)); t.Limits == nil {
		return
	}
	q.walls = q.walls[:0]
	for _, folder := range t.Limits.Widest {
		if q.isLimitedAway(folder) {
			q.walls = append(q.walls, folder)
		}
	}
	q.walled.Add(t, q.walls)
}

// isLimitedAway reports whether a folder's chain is closed to the user in a way that isClosed can't see: by a required group,
// or by a wall or level beyond a parent that passes down no grants. Rows come folder by folder, so it remembers one answer.
func (q *searcher) isLimitedAway(folder access.FolderID) bool {
	last := q.lastLimited.Load()
	if last/2 != uint64(folder) {
		if last = 2 * uint64(folder); q.walkLimits(folder) {
			last++
		}
		q.lastLimited.Store(last)
	}
	return last%2 == 1
}

func (q *searcher) walkLimits(folder access.FolderID) (closed bool) {
	t := q.view.tree
	for range t.Size() { // links that change meanwhile could lead in a circle
		link := t.Link(folder)
		if link.Requires() && q.lacksAny(q.shard.folderRequires.Get(uint64(folder))) {
			return true
		}
		if folder = link.Parent(); folder == access.NoFolder || int(folder) >= t.Size() {
			return false
		}
		if link.IsCut() && q.isClosed(t.Position(folder)) {
			return true
		}
	}
	return false
}

func (q *searcher) lacksAny(groups []uint64) bool {
	return slices.ContainsFunc(groups, func(group uint64) bool { return !q.principals.Has(group) })
}

// allowsLimited ends allowsDocument for a document that requires a group, or has a viewer with an end.
func (q *searcher) allowsLimited(doc docKey, inheritsGrant bool) bool {
	s := q.shard
	if q.lacksAny(s.required.Get(doc)) {
		return false
	}
	return inheritsGrant || slices.ContainsFunc(s.viewers.Get(doc), func(viewer uint64) bool {
		return q.principals.Has(viewer) && !s.docEnds.hasPassed(doc, viewer, q.req.Time)
	})
}
