package shard

import (
	"slices"
	"sync/atomic"
	"time"
)

// A folderID numbers a folder until nothing refers to it.
type folderID uint32

// noFolder is the parent of what has none. It has no rules.
const noFolder folderID = 0

// A folderRule says that a principal is a viewer of a folder, or walled from it.
type folderRule uint64

func newFolderRule(id folderID, wall bool) folderRule {
	if wall {
		return folderRule(id)<<1 | 1
	}
	return folderRule(id) << 1
}

func (r folderRule) folder() folderID { return folderID(r >> 1) }
func (r folderRule) wall() bool       { return r&1 != 0 }

// folders is the writer's record of the folder tree.
//
// Ordering all folders is costly, so it is done only now and then. A folder that is made, is moved or changes its level
// in between is grafted: it keeps its positions, and inherits from its present parent.
type folders struct {
	ids    map[uint64]folderID // by key in Shard.folderNames
	keys   []uint64            // shared with trees, so its elements are atomic
	parent []folderID
	level  []uint8
	free   []folderID
	// nested counts the folders that have a parent.
	nested int
	// wallsOnly has the walls-only parents, which are not in parent. wallsOnlyByParent is made from it on demand.
	wallsOnly         map[folderID]folderID
	wallsOnlyByParent []wallsOnlyChildren

	// byKey is sorted, and never changed in place. unsorted has the folders that are yet to join it.
	byKey, unsorted []folderID

	order   *order
	grafted map[folderID]bool // nil while all are being loaded, to be ordered afterwards
	// graftedSince has the grafts since a reordering began. It is nil if none is running, or its result is of no use.
	graftedSince map[folderID]bool
	// graftWork is what the trees of this order have cost to make, and mostWork how much they may cost for each folder.
	graftWork, mostWork int
	// nextReorder keeps reordering from taking much of a core.
	nextReorder time.Time
	// latest is made on demand, and is nil when out of date.
	latest *tree
}

func newFolders(mostWork int) *folders {
	f := &folders{
		ids: map[uint64]folderID{}, keys: []uint64{0}, parent: []folderID{noFolder}, level: []uint8{0},
		wallsOnly: map[folderID]folderID{}, mostWork: mostWork,
	}
	f.reorder()
	return f
}

// id returns the number of a folder, which exists by being named.
func (f *folders) id(key uint64) folderID {
	id, ok := f.ids[key]
	if ok {
		return id
	}
	if last := len(f.free) - 1; last >= 0 {
		id, f.free = f.free[last], f.free[:last]
		atomic.StoreUint64(&f.keys[id], key)
	} else {
		id = folderID(len(f.keys))
		f.keys, f.parent, f.level = append(f.keys, key), append(f.parent, noFolder), append(f.level, 0)
	}
	f.ids[key], f.unsorted = id, append(f.unsorted, id)
	f.graft(id)
	return id
}

func (f *folders) setParent(id, parent folderID) {
	switch old := f.parent[id]; {
	case old == parent:
		return
	case old == noFolder:
		f.nested++
	case parent == noFolder:
		f.nested--
	}
	f.parent[id] = parent
	f.graft(id)
}

func (f *folders) setLevel(id folderID, level uint8) {
	if f.level[id] != level {
		f.level[id] = level
		f.graft(id)
	}
}

func (f *folders) graft(id folderID) {
	if f.grafted == nil {
		return
	}
	f.grafted[id], f.latest = true, nil
	if f.graftedSince != nil {
		f.graftedSince[id] = true
	}
}

const (
	// graftCost is about how many folders can be ordered in the time that one graft adds to the making of a tree.
	graftCost = 2
	// floodFactor is how far grafts may pass their allowance before the writer stops to order the folders itself.
	// Only a flood of changes outruns the worker by that much.
	floodFactor = 4
	// reorderRest is how many times as long as a reordering took the next one waits, unless grafts cost more.
	reorderRest = 50
)

func (f *folders) tree() *tree {
	if f.latest != nil {
		return f.latest
	}
	f.graftWork += graftCost * len(f.grafted)
	if f.graftWork > floodFactor*f.mostWork*len(f.keys) {
		f.reorder()
	}
	f.latest = f.newTree()
	return f.latest
}

// reorderDue reports whether grafts have cost as much as ordering does, or have been left to slow each change and the
// searches of those who see them.
func (f *folders) reorderDue() bool {
	const fewGrafts, manyGrafts = 64, 4096
	costly := f.mostWork > 0 && f.graftWork > f.mostWork*len(f.keys)
	return costly || len(f.grafted) > manyGrafts || len(f.grafted) > fewGrafts && time.Now().After(f.nextReorder)
}

func (f *folders) reorder() {
	began := time.Now()
	f.grafted, f.graftedSince, f.graftWork, f.latest = map[folderID]bool{}, nil, 0, nil
	f.order = f.newOrder()
	f.nextReorder = began.Add(reorderRest * time.Since(began))
}

// sweep frees the folders that have no parent, child or level, unless used says that something else refers to them.
func (f *folders) sweep(used []bool) {
	for _, parent := range f.parent {
		used[parent] = true
	}
	for id, parent := range f.wallsOnly {
		used[id], used[parent] = true, true
	}
	gone := func(id folderID) bool { return !used[id] && f.parent[id] == noFolder && f.level[id] == 0 }
	free := len(f.free)
	for key, id := range f.ids {
		if gone(id) {
			delete(f.ids, key)
			f.free = append(f.free, id)
		}
	}
	if len(f.free) > free {
		f.byKey, f.unsorted = slices.DeleteFunc(slices.Clone(f.byKey), gone), slices.DeleteFunc(f.unsorted, gone)
		f.graftedSince = nil
	}
}
