package shard

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"
)

// A tree is an immutable picture of the folders: an order, and the grafts since it was made.
//
// A graft's positions are those of its span, less those of other grafts inside it. A rule marks the positions below
// its folder as far as the next grafts, and then each graft inherits from the position of its parent.
type tree struct {
	*order
	keys       []uint64 // by folderID
	levelMasks levelMasks
	wallsOnly  []wallsOnlyChildren
	// pieces cut all positions, in order, into spans of one graft or of none. It is empty if there are no grafts.
	pieces []piece
	// firstPieces has the piece of the first position in each block. It spares a search a binary one for each rule.
	firstPieces []int32
	// grafts are in the order of their parents.
	grafts []graft
	// grafted has their folders, which include all that are newer than the order.
	grafted []folderID
}

type piece struct {
	span
	// next is the following piece of the same graft, or 0 if there is none.
	next int32
	// children is the range of tree.grafts whose parents lie in this piece.
	children span
}

type graft struct {
	parent uint32 // a position
	first  int32  // a piece
}

func (t *tree) size() int { return len(t.keys) }

func (t *tree) key(id folderID) uint64 { return atomic.LoadUint64(&t.keys[id]) }

func (t *tree) pieceAt(position uint32) int32 {
	at := t.firstPieces[position/blockPositions]
	for t.pieces[at].end <= position {
		at++
	}
	return at
}

// blockPositions makes blocks that have a few pieces each, among a million folders.
const blockPositions = 512

// indexPieces follows cut.
func (t *tree) indexPieces() {
	t.firstPieces = make([]int32, 0, t.size()/blockPositions+1)
	for i, p := range t.pieces {
		for len(t.firstPieces)*blockPositions < int(p.end) {
			t.firstPieces = append(t.firstPieces, int32(i))
		}
	}
}

// A spanSetter is a bitmap or a search's marks.
type spanSetter interface {
	has(position uint32) bool
	setSpan(span)
}

// mark sets the positions at and below a folder, other than those of the grafts below it.
func (t *tree) mark(b spanSetter, id folderID) {
	if s := t.spanOf(id); len(t.pieces) == 0 || s.end-s.start == 1 {
		b.setSpan(s)
	} else {
		t.markPieces(b, t.pieceAt(s.start), s)
	}
}

// markPieces sets a piece and the later ones of its graft, as far as they lie within a span.
func (t *tree) markPieces(b spanSetter, first int32, within span) {
	for p := &t.pieces[first]; p.start < within.end; p = &t.pieces[p.next] {
		b.setSpan(span{max(p.start, within.start), min(p.end, within.end)})
		if p.next == 0 {
			return
		}
	}
}

// inherit follows the marking, and sets each graft whose parent is set. It looks only at grafts whose parents lie in
// some sorted spans of words, outside which nothing is marked, or in the grafts that it sets.
func (t *tree) inherit(b spanSetter, words []span) {
	for _, w := range words {
		if len(t.grafts) == 0 || int(w.start)*64 >= t.size() {
			return
		}
		near := t.pieces[t.pieceAt(w.start*64)].children
		earlier := sort.Search(int(near.end-near.start), func(i int) bool { return t.grafts[int(near.start)+i].parent/64 >= w.start })
		for rest := t.grafts[int(near.start)+earlier:]; len(rest) > 0 && rest[0].parent/64 < w.end; rest = rest[1:] {
			if b.has(rest[0].parent) {
				t.markGraft(b, rest[0])
			}
		}
	}
}

// markGraft sets a graft and those below it.
func (t *tree) markGraft(b spanSetter, g graft) {
	if b.has(t.pieces[g.first].start) {
		return // its folder is set, so the whole of it is; this also ends a passing cycle
	}
	for p := &t.pieces[g.first]; ; p = &t.pieces[p.next] {
		b.setSpan(p.span)
		for _, child := range t.grafts[p.children.start:p.children.end] {
			t.markGraft(b, child)
		}
		if p.next == 0 {
			return
		}
	}
}

// link makes the grafts, given the first piece of each, and tells the pieces their children.
func (t *tree) link(grafted, parents []folderID, firsts []int32) {
	t.grafts = make([]graft, len(grafted))
	for i, id := range grafted {
		t.grafts[i] = graft{t.position(parents[id]), firsts[i+1]}
	}
	slices.SortFunc(t.grafts, func(a, b graft) int { return cmp.Compare(a.parent, b.parent) })
	next := uint32(0)
	for i := range t.pieces {
		p := &t.pieces[i]
		p.children.start = next
		for int(next) < len(t.grafts) && t.grafts[next].parent < p.end {
			next++
		}
		p.children.end = next
	}
}

func (f *folders) newTree() *tree {
	t := &tree{order: f.order, keys: f.keys, levelMasks: f.order.levelMasks, wallsOnly: f.groupWallsOnly()}
	if len(f.grafted) == 0 {
		return t
	}
	t.grafted = t.sorted(f.grafted)
	t.link(t.grafted, f.parent, t.cut(t.grafted))
	t.indexPieces()
	t.levelMasks = f.graftedMasks(t, t.grafted)
	return t
}

// sorted returns folders in the order of their positions, each of which it looks up only once.
func (t *tree) sorted(set map[folderID]bool) []folderID {
	packed := make([]uint64, 0, len(set))
	for id := range set {
		packed = append(packed, uint64(t.position(id))<<32|uint64(id))
	}
	slices.Sort(packed)
	ids := make([]folderID, len(packed))
	for i, p := range packed {
		ids[i] = folderID(p)
	}
	return ids
}

// cut makes the pieces from folders in the order of their positions. It returns the first piece of each graft.
func (t *tree) cut(grafted []folderID) (firsts []int32) {
	type open struct {
		graft int32 // counts from 1 in the order of positions, and is 0 outside grafts
		last  int32 // its latest piece, or -1
		end   uint32
	}
	firsts, t.pieces = make([]int32, len(grafted)+1), make([]piece, 0, 2*len(grafted)+1)
	stack, at := []open{{0, -1, uint32(t.size())}}, uint32(0)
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
			t.pieces, at = append(t.pieces, piece{span: span{at, end}}), end
		}
	}
	for i, id := range grafted {
		s := t.spanOf(id)
		advance(s.start)
		stack = append(stack, open{int32(i + 1), -1, s.end})
	}
	advance(uint32(t.size()))
	return firsts
}
