package access

import (
	"slices"
	"sync/atomic"
	"time"
)

// A FolderID numbers a folder until nothing refers to it.
type FolderID uint32

// NoFolder is the parent of what has none. It has no rules.
const NoFolder FolderID = 0

// A FolderRule says what one folder has to do with a principal. Those of a folder sort by their kind.
type FolderRule uint64

// A RuleKind is what a FolderRule says.
type RuleKind uint64

// The principal is a viewer, its being a viewer has an end, or it is walled off.
const (
	Grant RuleKind = iota
	End
	Wall
)

const kindBits = 2

// NewFolderRule returns a rule on a folder.
func NewFolderRule(id FolderID, kind RuleKind) FolderRule {
	return FolderRule(id)<<kindBits | FolderRule(kind)
}

func (r FolderRule) Folder() FolderID { return FolderID(r >> kindBits) }
func (r FolderRule) Kind() RuleKind   { return RuleKind(r & (1<<kindBits - 1)) }

// Folders is the writer's record of the folder tree.
//
// Ordering all folders is costly, so it is done only now and then. A folder that is made, is moved or changes its level
// in between is grafted: it keeps its positions, and inherits from its present parent.
type Folders struct {
	IDs    map[uint64]FolderID // by key in Shard.folderNames
	Keys   []uint64            // shared with trees, so its elements are atomic
	Parent []FolderID
	Level  []uint8
	Free   []FolderID
	// Nested counts the folders that have a parent.
	Nested int
	// links has each folder's Link. It is shared with trees, so its elements are atomic.
	links []uint32
	// Limited has the folders whose link has one of limitFlags. limits is made from it on demand.
	Limited map[FolderID]bool
	limits  *Limits
	// departed has the folders with departures. departedList is made from it on demand.
	departed     map[FolderID]bool
	departedList []FolderID

	// ByKey is sorted, and never changed in place. unsorted has the folders that are yet to join it.
	ByKey, Unsorted []FolderID

	Order   *Order
	Grafted map[FolderID]bool // nil while all are being loaded, to be ordered afterwards
	// GraftedSince has the grafts since a reordering began. It is nil if none is running, or its result is of no use.
	GraftedSince map[FolderID]bool
	// GraftWork is what the trees of this order have cost to make, and mostWork how much they may cost for each folder.
	GraftWork, mostWork int
	// NextReorder keeps reordering from taking much of a core, and reorderTook is how long the last one took.
	NextReorder time.Time
	reorderTook time.Duration
	// Latest is made on demand, and is nil when out of date.
	Latest *Tree
}

// NewFolders returns a tree with no folders.
func NewFolders(mostWork int) *Folders {
	f := &Folders{
		IDs: map[uint64]FolderID{}, Keys: []uint64{0}, Parent: []FolderID{NoFolder}, Level: []uint8{0},
		links: []uint32{0}, Limited: map[FolderID]bool{}, departed: map[FolderID]bool{}, mostWork: mostWork,
	}
	f.Reorder()
	return f
}

// ID returns the number of a folder, which exists by being named.
func (f *Folders) ID(key uint64) FolderID {
	id, ok := f.IDs[key]
	if ok {
		return id
	}
	if last := len(f.Free) - 1; last >= 0 {
		id, f.Free = f.Free[last], f.Free[:last]
		atomic.StoreUint64(&f.Keys[id], key)
	} else {
		id = FolderID(len(f.Keys))
		f.Keys, f.Parent, f.Level = append(f.Keys, key), append(f.Parent, NoFolder), append(f.Level, 0)
		f.links = append(f.links, 0)
	}
	f.IDs[key], f.Unsorted = id, append(f.Unsorted, id)
	f.graft(id)
	return id
}

func (f *Folders) SetParent(id, parent FolderID) {
	switch old := f.Parent[id]; {
	case old == parent:
		return
	case old == NoFolder:
		f.Nested++
	case parent == NoFolder:
		f.Nested--
	}
	f.Parent[id] = parent
	f.graft(id)
}

func (f *Folders) SetLevel(id FolderID, level uint8) {
	if f.Level[id] != level {
		f.Level[id] = level
		f.graft(id)
	}
}

func (f *Folders) graft(id FolderID) {
	if f.Grafted == nil {
		return
	}
	f.Grafted[id], f.Latest = true, nil
	if f.GraftedSince != nil {
		f.GraftedSince[id] = true
	}
}

const (
	// graftCost is about how many folders can be ordered in the time that one graft adds to the making of a tree.
	graftCost = 8
	// floodFactor is how far grafts may pass their allowance before the writer stops to order the folders itself.
	// Only a flood of changes outruns the worker by that much.
	floodFactor = 4
	// detourCost is half of what a span that grafts add costs a search, since a reordering leaves garbage too.
	detourCost = 80 * time.Nanosecond
	// reorderRest is how many times as long as a reordering took the next one waits, unless grafts cost more.
	reorderRest = 400
)

func (f *Folders) Tree() *Tree {
	if f.Latest != nil {
		return f.Latest
	}
	f.GraftWork += graftCost * len(f.Grafted)
	if f.GraftWork > floodFactor*f.mostWork*len(f.Keys) {
		f.Reorder()
	}
	f.Latest = f.newTree()
	return f.Latest
}

// ReorderDue reports whether grafts have cost changes or searches as much as ordering does, or have been left for long.
func (f *Folders) ReorderDue() bool {
	const fewGrafts, manyGrafts = 64, 4096
	costly := f.mostWork > 0 && f.GraftWork > f.mostWork*len(f.Keys)
	slowSearches := time.Duration(f.Order.detours.Load())*detourCost > f.reorderTook
	return costly || len(f.Grafted) > manyGrafts || len(f.Grafted) > fewGrafts && (slowSearches || time.Now().After(f.NextReorder))
}

// Reordered notes that a reordering has ended.
func (f *Folders) Reordered(began time.Time) {
	f.reorderTook = time.Since(began)
	f.NextReorder = began.Add(reorderRest * f.reorderTook)
}

func (f *Folders) Reorder() {
	began := time.Now()
	f.Grafted, f.GraftedSince, f.GraftWork, f.Latest = map[FolderID]bool{}, nil, 0, nil
	f.Order = f.newOrder()
	f.Reordered(began)
}

// Sweep frees the folders that have no parent, child or level, unless used says that something else refers to them.
func (f *Folders) Sweep(used []bool) {
	for _, parent := range f.Parent {
		used[parent] = true
	}
	for id := range f.Limited {
		used[id], used[f.link(id).Parent()] = true, true
	}
	for id := range f.departed {
		used[id] = true
	}
	gone := func(id FolderID) bool { return !used[id] && f.Parent[id] == NoFolder && f.Level[id] == 0 }
	free := len(f.Free)
	for key, id := range f.IDs {
		if gone(id) {
			delete(f.IDs, key)
			f.Free = append(f.Free, id)
		}
	}
	if len(f.Free) > free {
		f.ByKey, f.Unsorted = slices.DeleteFunc(slices.Clone(f.ByKey), gone), slices.DeleteFunc(f.Unsorted, gone)
		f.GraftedSince = nil
	}
}
