package access

import (
	"runtime"
	"slices"
	"sort"

	"larkmoor.example/picket/internal/index/sets"
)

// Subtrees are the positions of some folders of one tree, and of all folders below them. They are reused from search
// to search.
type Subtrees struct {
	sets.SpanSet
	// reached has the first piece of each graft that has been added whole. That also ends a passing cycle.
	reached sets.Bitmap
}

// Reset empties the set, for use with a tree.
func (s *Subtrees) Reset(t *Tree) {
	s.Spans, s.reached = s.Spans[:0], s.reached.Cleared(len(t.pieces))
}

// Add takes in some folders, all of which the tree must have, and leaves the set normal.
func (s *Subtrees) Add(t *Tree, folders []FolderID) {
	// Each of these loops is so tight that its cache misses overlap.
	before := len(s.Spans)
	var room [64]sets.Span
	for some := range slices.Chunk(folders, len(room)) {
		spans := room[:len(some)]
		for i, id := range some {
			spans[i] = t.spanOf(id)
		}
		if len(t.pieces) == 0 {
			s.Spans = append(s.Spans, spans...)
			continue
		}
		var touched uint32
		for _, span := range spans {
			touched |= t.pieces[t.firstPieces[span.Start/blockPositions]].End
		}
		runtime.KeepAlive(touched)
		for _, span := range spans {
			s.addPieces(t, t.pieceAt(span.Start), span)
		}
	}
	if detours := len(s.Spans) - before - len(folders); detours > 0 && t.isSearched {
		t.detours.Add(int64(detours))
	}
	s.Normalize(t.Size())
}

// addPieces adds a piece and the later ones of its graft, as far as they lie within a span, and the grafts below those.
func (s *Subtrees) addPieces(t *Tree, first int32, within sets.Span) {
	for p := &t.pieces[first]; p.Start < within.End; p = &t.pieces[p.next] {
		span := sets.Span{Start: max(p.Start, within.Start), End: min(p.End, within.End)}
		s.Spans = append(s.Spans, span)
		children := t.grafts[p.children.Start:p.children.End]
		if span.Start > p.Start {
			children = children[sort.Search(len(children), func(i int) bool { return children[i].parent >= span.Start }):]
		}
		for ; len(children) > 0 && children[0].parent < span.End; children = children[1:] {
			if child := children[0].first; !s.reached.Has(uint32(child)) {
				s.reached.Set(uint32(child))
				s.addPieces(t, child, sets.Span{End: uint32(t.Size())})
			}
		}
		if p.next == 0 || p.End >= within.End {
			return
		}
	}
}
