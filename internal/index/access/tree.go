package access

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"larkmoor.example/picket/internal/index/sets"
)

// A Tree is an immutable picture of the folders: an order, and the grafts since it was made.
//
// A graft's positions are those of its span, less those of other grafts inside it. A rule covers the positions below
// its folder as far as the next grafts, and then each graft inherits from the position of its parent.
type Tree struct {
	*Order
	keys       []uint64 // by folderID
	LevelMasks LevelMasks
	links      []uint32 // by folderID
	// Limits is nil if no folder is limited.
	Limits *Limits
	// Departed has the folders with departures, in any order.
	Departed []FolderID
	// pieces cut all positions, in order, into spans of one graft or of none. It is empty if there are no grafts.
	pieces []piece
	// firstPieces has the piece of the first position in each block. It spares a search a binary one for each rule.
	firstPieces []int32
	// grafts are in the order of their parents.
	grafts []graft
	// Grafted has their folders, which include all that are newer than the order.
	Grafted []FolderID
	// isSearched is false while the tree is being made.
	isSearched bool
}

type piece struct {
	sets.Span
	// next is the following piece of the same graft, or 0 if there is none.
	next int32
	// children is the range of tree.grafts whose parents lie in this piece.
	children sets.Span
}

type graft struct {
	parent uint32 // a position
	first  int32  // a piece
}

func (t *Tree) Size() int { return len(t.keys) }

func (t *Tree) Key(id FolderID) uint64 { return atomic.LoadUint64(&t.keys[id]) }

func (t *Tree) pieceAt(position uint32) int32 {
	at := t.firstPieces[position/blockPositions]
	for t.pieces[at].End <= position {
		at++
	}
	return at
}

// blockPositions makes blocks that have a few pieces each, among a million folders.
const blockPositions = 512

// indexPieces follows cut.
func (t *Tree) indexPieces() {
	t.firstPieces = make([]int32, 0, t.Size()/blockPositions+1)
	for i, p := range t.pieces {
		for len(t.firstPieces)*blockPositions < int(p.End) {
			t.firstPieces = append(t.firstPieces, int32(i))
		}
	}
}

// link makes the grafts, given the first piece of each, and tells the pieces their children.
func (t *Tree) link(grafted, parents []FolderID, firsts []int32) {
	t.grafts = make([]graft, len(grafted))
	for i, id := range grafted {
		t.grafts[i] = graft{t.Position(parents[id]), firsts[i+1]}
	}
	slices.SortFunc(t.grafts, func(a, b graft) int { return cmp.Compare(a.parent, b.parent) })
	next := uint32(0)
	for i := range t.pieces {
		p := &t.pieces[i]
		p.children.Start = next
		for int(next) < len(t.grafts) && t.grafts[next].parent < p.End {
			next++
		}
		p.children.End = next
	}
}

func (f *Folders) newTree() *Tree {
	t := &Tree{Order: f.Order, keys: f.Keys, LevelMasks: f.Order.levelMasks, links: f.links, Limits: f.listLimits(), Departed: f.listDeparted()}
	if len(f.Grafted) == 0 {
		return t
	}
	t.Grafted = t.sorted(f.Grafted)
	t.link(t.Grafted, f.Parent, t.cut(t.Grafted))
	t.indexPieces()
	t.LevelMasks = f.graftedMasks(t, t.Grafted)
	t.isSearched = true
	return t
}

// sorted returns folders in the order of their positions, each of which it looks up only once.
func (t *Tree) sorted(set map[FolderID]bool) []FolderID {
	packed := make([]uint64, 0, len(set))
	for id := range set {
		packed = append(packed, uint64(t.Position(id))<<32|uint64(id))
	}
	slices.Sort(packed)
	ids := make([]FolderID, len(packed))
	for i, p := range packed {
		ids[i] = FolderID(p)
	}
	return ids
}

// cut makes the pieces from folders in the order of their positions. It returns the first piece of each graft.
func (t *Tree) cut(grafted []FolderID) (firsts []int32) {
	type open struct {
		graft int32 // counts from 1 in the order of positions, and is 0 outside grafts
		last  int32 // its latest piece, or -1
		end   uint32
	}
	firsts, t.pieces = make([]int32, len(grafted)+1), make([]piece, 0, 2*len(grafted)+1)
	stack, at := []open{{0, -1, uint32(t.Size())}}, uint32(0)
	advance := func(to uint32) {
		for at < to {
			top := &stack[len(stack)-1]
			if top.end <= at {
				stack = stack[:len(stack)-1]
				continue
			}
			if top.last < 0 {
				firsts[top.graft] = int32(len(t.pieces))
			} else {
				t.pieces[top.last].next = int32(len(t.pieces))
			}
			end := min(top.end, to)
			top.last = int32(len(t.pieces))
			t.pieces, at = append(t.pieces, piece{Span: sets.Span{Start: at, End: end}}), end
		}
	}
	for i, id := range grafted {
		s := t.spanOf(id)
		advance(s.Start)
		stack = append(stack, open{int32(i + 1), -1, s.End})
	}
	advance(uint32(t.Size()))
	return firsts
}

// WithKeys yields the folders that have some keys. A number that has been freed may be among them, but holds nothing.
func (t *Tree) WithKeys(keys *sets.HashSet) iter.Seq[FolderID] {
	return func(yield func(FolderID) bool) {
		for _, key := range keys.Members {
			i, found := slices.BinarySearch(t.sortedKeys, key)
			if found && t.Key(t.byKey[i]) == key && !yield(t.byKey[i]) {
				return
			}
		}
		for _, id := range t.Grafted {
			if keys.Has(t.Key(id)) && !yield(id) {
				return
			}
		}
	}
}
