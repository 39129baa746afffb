package access

import (
	"cmp"
	"slices"
	"sync/atomic"

	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/sets"
)

// An Order gives each folder a position, depth first, so that a subtree is a
// span. Siblings go by key, so one tree has the same order after a restart.
type Order struct {
	subtree []sets.Span // by folderID; starts with the folder itself
	// leveled has the folders with levels of their own, by position.
	leveled    []FolderID
	levelMasks LevelMasks
	// byKey has the folders in the order of sortedKeys.
	byKey      []FolderID
	sortedKeys []uint64
	// detours counts the spans that grafts have added to searches of its trees.
	detours atomic.Int64
}

// spanOf returns the positions of a folder and of those that were below it. One that is newer than the order has
// its number as its position.
func (o *Order) spanOf(id FolderID) sets.Span {
	if int(id) < len(o.subtree) {
		return o.subtree[id]
	}
	return sets.Span{Start: uint32(id), End: uint32(id) + 1}
}

func (o *Order) Position(id FolderID) uint32 { return o.spanOf(id).Start }

func (o *Order) compare(a, b FolderID) int { return cmp.Compare(o.Position(a), o.Position(b)) }

// sortByKey takes new folders into byKey.
func (f *Folders) sortByKey() {
	var pace pace.Pacer
	compare := func(a, b FolderID) int {
		pace.Step(1)
		return cmp.Compare(atomic.LoadUint64(&f.Keys[a]), atomic.LoadUint64(&f.Keys[b]))
	}
	slices.SortFunc(f.Unsorted, compare)
	merged, rest := make([]FolderID, 0, len(f.ByKey)+len(f.Unsorted)), f.ByKey
	for _, id := range f.Unsorted {
		at, _ := slices.BinarySearchFunc(rest, id, compare)
		merged, rest = append(append(merged, rest[:at]...), id), rest[at:]
	}
	merged = append(merged, rest...)
	f.ByKey, f.Unsorted = merged, nil
}

func (f *Folders) newOrder() *Order {
	f.sortByKey()
	o := &Order{subtree: f.subtrees(), byKey: f.ByKey, sortedKeys: make([]uint64, len(f.ByKey))}
	var pace pace.Pacer
	for i, id := range f.ByKey {
		pace.Step(1)
		o.sortedKeys[i] = atomic.LoadUint64(&f.Keys[id])
	}
	for id, level := range f.Level {
		if level > 0 {
			o.leveled = append(o.leveled, FolderID(id))
		}
	}
	slices.SortFunc(o.leveled, o.compare)
	o.levelMasks = f.masksOf(o)
	return o
}

// subtrees returns each folder's span of positions. It computes them from the subtrees' sizes, because a walk of the
// tree would wait for one cache miss after another, and these loops let them overlap.
func (f *Folders) subtrees() []sets.Span {
	nodes, bottomUp := f.measure()
	var pace pace.Pacer
	// Position 0 is NoFolder's, and the free numbers come next.
	nodes[NoFolder].taken = uint32(len(f.Free))
	for _, id := range slices.Backward(f.ByKey) {
		pace.Step(1)
		node := &nodes[id]
		node.offset = nodes[node.parent].taken
		nodes[node.parent].taken += node.size
	}
	for i, id := range f.Free {
		nodes[id].offset = uint32(i)
	}
	spans := make([]sets.Span, len(nodes))
	spans[NoFolder].End = 1
	for _, id := range slices.Backward(bottomUp) {
		pace.Step(1)
		start := spans[nodes[id].parent].Start + 1 + nodes[id].offset
		spans[id] = sets.Span{Start: start, End: start + nodes[id].size}
	}
	return spans
}

// A node is a folder that is being ordered.
type node struct {
	parent FolderID
	// size counts the folders of its subtree, and offset those of its earlier siblings' subtrees.
	size, offset uint32
	// taken counts the positions that its children have been given so far.
	taken uint32
}

// measure returns a node with its size for each folder, and the folders in an order that has each before its parent.
func (f *Folders) measure() (nodes []node, bottomUp []FolderID) {
	var pace pace.Pacer
	nodes, bottomUp = make([]node, len(f.Parent)), make([]FolderID, 0, len(f.Parent))
	unmeasured := make([]int32, len(nodes)) // each folder's children that have no size yet, or -1 once it has its own
	for id, parent := range f.Parent {
		pace.Step(1)
		nodes[id] = node{parent: parent, size: 1}
		unmeasured[parent]++
	}
	climb := func(id FolderID) {
		for ; id != NoFolder && unmeasured[id] == 0; id = nodes[id].parent {
			pace.Step(1)
			unmeasured[id], bottomUp = -1, append(bottomUp, id)
			nodes[nodes[id].parent].size += nodes[id].size
			unmeasured[nodes[id].parent]--
		}
	}
	for id := range FolderID(len(nodes)) {
		climb(id)
	}
	// Only cycles are left. No revision holds one, but part of one's changes might. Cut each anywhere.
	for id := FolderID(1); len(bottomUp) < len(nodes)-1; id++ {
		if unmeasured[id] > 0 {
			parent := nodes[id].parent
			nodes[id].parent = NoFolder
			unmeasured[parent]--
			climb(parent)
			f.graft(id) // so that it has its parent again once the cycle is gone
		}
	}
	return nodes, bottomUp
}
