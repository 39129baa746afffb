package shard

import (
	"slices"
	"sync/atomic"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/sets"
)

// A view is what one search reads. It keeps its segments' vectors open.
type view struct {
	refs  atomic.Int32
	tree  *access.Tree
	parts []part
	// crowded joins what the parts' folder maps have by that name.
	crowded sets.Bitmap
	probed  []probedFolder
}

// A part is a segment with its index as of one view.
type part struct {
	*catalog.Catalog
	index
	segment *segment
}

// publish makes the writer's state the view of later searches. It needs s.mu.
func (s *Shard) publish() {
	filesFreed := false
	s.segments = slices.DeleteFunc(s.segments, func(seg *segment) bool {
		gone := seg.liveRows == 0 && !seg.loaded && !seg.busy
		if gone {
			delete(s.byNumber, seg.number)
			s.abandon(seg)
			filesFreed = filesFreed || seg.file != ""
		}
		return gone
	})
	// The largest goes first: it sets a high score to beat for the others.
	slices.SortStableFunc(s.segments, func(a, b *segment) int { return b.liveRows - a.liveRows })

	v := &view{tree: s.folders.Tree(), parts: make([]part, len(s.segments))}
	v.refs.Store(1)
	stats := &Stats{Segments: len(s.segments), Merging: s.merging(), PutOff: s.putOff(), EraseFailure: s.eraseFailure()}
	for i, seg := range s.segments {
		if seg.index.byFolder.Order != v.tree.Order {
			seg.index.byFolder, seg.index.strays = access.NewFolderMap(seg.index.groups, v.tree.Order), nil
		}
		if crowded := seg.index.byFolder.Crowded; crowded != nil {
			v.crowded = append(v.crowded, make(sets.Bitmap, max(0, len(crowded)-len(v.crowded)))...)
			v.crowded.Add(crowded)
		}
		seg.refs.Add(1)
		v.parts[i] = part{seg.Catalog, seg.index, seg}
		s.count(seg, stats)
	}
	v.probed = probeFolders(v)
	s.stats.Store(stats)
	if old := s.view.Swap(v); old != nil {
		old.release()
	}
	s.steady.endChange()
	s.wakeDue(filesFreed || len(s.abandoned) > 0)
}

// count adds a segment to the stats. It needs s.mu.
func (s *Shard) count(seg *segment, stats *Stats) {
	stats.Documents += seg.liveDocs
	stats.Rows += seg.liveRows
	stats.DeadRows += seg.Rows() - seg.liveRows
	w := seg.words()
	stats.PostingsBytes += w.size()
	if w.index.Load().InHeap() {
		stats.heapPostings += w.size()
	}
	if seg.damagedVectors.Load() {
		stats.DamagedRows += seg.liveRows
	}
	if w.format() < s.wordsFormat() {
		stats.TextlessRows, stats.UpgradeFailure = stats.TextlessRows+seg.liveRows, s.remakeFailure
	}
	if w.format() == inverted.Outdated {
		stats.OutdatedRows += seg.liveRows
	}
	if !w.usable() {
		stats.WordlessRows += seg.liveRows
		stats.WordsFailure = s.remakeFailure
	}
}

// acquire returns the current view, to be released, or nil if s is closed.
func (s *Shard) acquire() *view {
	for {
		v := s.view.Load()
		if v == nil {
			return nil
		}
		if n := v.refs.Load(); n > 0 && v.refs.CompareAndSwap(n, n+1) {
			return v
		}
	}
}

func (v *view) release() {
	if v.refs.Add(-1) > 0 {
		return
	}
	for i := range v.parts {
		v.parts[i].segment.release()
	}
}

func (seg *segment) release() {
	if seg.refs.Add(-1) == 0 {
		go seg.close() // a search must not wait for an unmap
	}
}
