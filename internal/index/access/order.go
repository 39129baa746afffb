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
	n := len(f.Keys)
	f.sortByKey()
	child, sibling := make([]FolderID, n), make([]FolderID, n)
	var pace pace.Pacer
	o := &Order{subtree: make([]sets.Span, n), byKey: f.ByKey, sortedKeys: make([]uint64, len(f.ByKey))}
	for i, id := range f.ByKey {
		pace.Step(1)
		o.sortedKeys[i] = atomic.LoadUint64(&f.Keys[id])
		sibling[id], child[f.Parent[id]] = child[f.Parent[id]], id
	}
	o.subtree[NoFolder] = sets.Span{Start: 0, End: 1}
	next := uint32(1)
	for _, id := range f.Free {
		o.subtree[id], next = sets.Span{Start: next, End: next + 1}, next+1
	}
	walk := func(root FolderID) {
		o.subtree[root].Start, next = next, next+1
		for at := root; ; {
			pace.Step(1)
			if c := child[at]; c != NoFolder {
				if child[at] = sibling[c]; c != root {
					o.subtree[c].Start, next, at = next, next+1, c
				}
				continue
			}
			if o.subtree[at].End = next; at == root {
				return
			}
			at = f.Parent[at]
		}
	}
	for root := child[NoFolder]; root != NoFolder; root = sibling[root] {
		walk(root)
	}
	// No revision holds a cycle, but part of one's changes might. Cut it anywhere.
	for id := 1; int(next) < n; id++ {
		if o.subtree[id].End == 0 {
			root := f.cycleAbove(FolderID(id))
			walk(root)
			f.graft(root) // so that it has its parent again once the cycle is gone
		}
	}
	for id, level := range f.Level {
		if level > 0 {
			o.leveled = append(o.leveled, FolderID(id))
		}
	}
	slices.SortFunc(o.leveled, o.compare)
	o.levelMasks = f.masksOf(o.leveled, n, func(b spanSetter, id FolderID) { b.SetSpan(o.subtree[id]) })
	return o
}

// cycleAbove returns a folder in the cycle that id's chain runs into.
func (f *Folders) cycleAbove(id FolderID) FolderID {
	slow, fast := id, f.Parent[id]
	for slow != fast {
		slow, fast = f.Parent[slow], f.Parent[f.Parent[fast]]
	}
	return slow
}
