package shard

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/segment/segcopy"
)

const overtakenEvery = 250 * time.Millisecond

// Share makes the shard offer its saved segments to its peers, and adopt theirs in place of its own large merges.
func (s *Shard) Share(exchange *segcopy.Exchange) { s.exchange.Store(exchange) }

// Idle reports whether searches have stopped arriving.
func (s *Shard) Idle() bool { return s.idle() }

// LastSearched returns when the latest search began, or the start of 1970 if none has.
func (s *Shard) LastSearched() time.Time { return time.Unix(0, s.searched.Load()) }

// HasSaved reports whether a shard's directory holds any segment.
func HasSaved(dir string) bool {
	catalogs, _ := filepath.Glob(filepath.Join(dir, "*"+catalogSuffix))
	return len(catalogs) > 0
}

// mayErase reports whether segments' files may be changed now. They may not while a peer is copying them.
func (s *Shard) mayErase() bool {
	exchange := s.exchange.Load()
	return exchange == nil || exchange.Withdraw()
}

// mergeLarge runs a merge of any size, if one is due. A costly one is made by one replica, and copied by the others.
func (d *disk) mergeLarge(ctx context.Context) bool {
	s := d.shard
	exchange := s.exchange.Load()
	if exchange == nil {
		return s.merge(ctx, unlimited)
	}
	exchange.Offer(s.savedRows())
	due := s.dueSize()
	if due.Rows < s.tuning.costlyRows {
		exchange.Finish()
		return s.merge(ctx, s.tuning.costlyRows)
	}
	ctx, stop := s.untilOvertaken(ctx, due.Rows)
	defer stop()
	copied, mergeHere := exchange.Obtain(ctx, due)
	switch {
	case copied != "":
		if err := s.adoptCopied(ctx, copied); err != nil {
			s.log.Warn("cannot use a peer's segment, so it will be recomputed", "segment", copied, "error", err)
			exchange.Discard(copied)
		}
		d.swept = false
	case mergeHere:
		s.merge(ctx, unlimited)
		d.swept = false
		d.tidy() // it saves the largest first
	default:
		return false
	}
	exchange.Offer(s.savedRows())
	exchange.Finish()
	return true
}

// untilOvertaken returns a context for a merge of so many rows. It ends if a load that had only paused goes on, and
// brings so much that the merge would have to be made again.
func (s *Shard) untilOvertaken(ctx context.Context, rows int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	tooMany := s.Stats().Rows + int(float64(rows)/s.tuning.quietRatio)
	go clock.Every(ctx, overtakenEvery, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.Stats().Rows > tooMany && s.mergeLimit() <= s.tuning.costlyRows {
			s.log.Info("abandoning a merge until the load ends", "rows", rows)
			cancel()
		}
	})
	return ctx, cancel
}

// savedRows returns the live rows of each saved segment, by its name.
func (s *Shard) savedRows() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	rows := map[string]int{}
	for _, seg := range s.segments {
		if seg.file != "" && !seg.loaded && !seg.needsReplacing() && seg.words().usable() && !s.engine.IsOutdated(seg.vectors) {
			rows[seg.file] = seg.liveRows
		}
	}
	return rows
}

// dueSize measures the merge that is due. None is costly before Settle, since saved segments may make it
// needless.
func (s *Shard) dueSize() (due segcopy.Merge) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dormant != nil {
		return due
	}
	// The ratio is a lenient one, since the peer's may be lower than this replica's.
	due.Ratio, due.Searched = min(s.ratio(), s.tuning.quietRatio/2), !s.idle()
	for _, seg := range s.dueMerge(s.ratio(), s.mergeLimit()) {
		due.Rows += seg.liveRows
		due.Largest = max(due.Largest, seg.liveRows)
	}
	return due
}

// adoptCopied checks a peer's segment that is now in the directory, and puts it in place.
func (s *Shard) adoptCopied(ctx context.Context, name string) error {
	start := time.Now()
	copied, err := s.loadSegment(ctx, filepath.Join(s.dir, name))
	if err != nil {
		return err
	}
	copied.file, copied.words().cold = name, true
	var h *handover
	if err = copied.words().open(ctx, s.wordsFile(copied), copied.Rows()); err == nil {
		h, err = s.planAdoption(ctx, copied)
	}
	if err != nil {
		copied.close()
		return err
	}
	h.run()
	s.warm()
	s.log.Info("adopted a peer's segment", "segments", len(h.inputs), "rows", copied.Rows(), "took", time.Since(start))
	return nil
}

// planAdoption returns the handover from the segments whose documents a peer's segment has. Their other documents,
// which are usually few and new, are merged into a second segment. Slots whose documents aren't live here stay dead.
func (s *Shard) planAdoption(ctx context.Context, copied *segment) (*handover, error) {
	h := &handover{shard: s, merged: copied}
	others := h.match(s.takeIdle())
	s.sortByRank(others, s.view.Load().tree.Order, func(o *ranked) (state, []uint64) {
		return h.inputs[o.input].slots[o.slot].state(), nil // metadata waits for a merge
	})
	rest, others, err := s.build(ctx, h.inputs, others)
	if err != nil {
		s.release(h.inputs)
		return nil, err
	}
	if rest != nil {
		h.rest = &handover{shard: s, merged: rest, inputs: h.inputs, origins: others}
	}
	return h, nil
}

// takeIdle makes busy, and returns, the segments that no worker has.
func (s *Shard) takeIdle() (idle []*segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if !seg.busy && !seg.loaded {
			seg.busy = true
			idle = append(idle, seg)
		}
	}
	return idle
}

// take makes busy, and returns, the segment that due picks under the mutex, if any.
func (s *Shard) take(due func() *segment) *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg := due()
	if seg != nil {
		seg.busy = true
	}
	return seg
}

// release ends a worker's hold on segments.
func (s *Shard) release(segments []*segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range segments {
		seg.busy = false
	}
	s.publish()
}

// match sets the inputs and origins for a copied segment, and returns the inputs' live slots that it lacks. The inputs
// are those of the busy segments that have any of its documents, and the others are released.
func (h *handover) match(segments []*segment) (others []ranked) {
	var pace pace.Pacer
	byID := make(map[uint64]uint32, h.merged.Size())
	h.origins = make([]ranked, h.merged.Size())
	for slot := range h.merged.Size() {
		byID[h.merged.ID(slot)], h.origins[slot].slot = slot, noSlot
		pace.Step(4)
	}
	var unrelated []*segment
	for _, seg := range segments {
		before, related := len(others), false
		for slot := range seg.Size() {
			pace.Step(16)
			if !seg.slots[slot].state().is(live) {
				continue
			}
			origin := ranked{rank{key: seg.slots[slot].key}, uint32(len(h.inputs)), slot}
			if to, ok := byID[seg.ID(slot)]; ok && h.shard.hasSameRows(seg, slot, h.merged, to) {
				h.origins[to], related = origin, true
			} else {
				others = append(others, origin)
			}
		}
		if related {
			h.inputs = append(h.inputs, seg)
		} else {
			others, unrelated = others[:before], append(unrelated, seg)
		}
	}
	h.shard.release(unrelated)
	return others
}

// hasSameRows reports whether a slot of a peer's segment can stand for a live one. The peer may have erased rows that
// this replica still searches, if it has heard of a retraction first.
func (s *Shard) hasSameRows(own *segment, slot uint32, copied *segment, to uint32) bool {
	have, rows := own.RowsOf(slot), copied.RowsOf(to)
	if own.Key(slot) != copied.Key(to) || have.End-have.Start != rows.End-rows.Start ||
		own.omission(slot) != copied.omission(to) {
		return false
	}
	for row := rows.Start; row < rows.End; row++ {
		chunk := uint64(row - rows.Start)
		if copied.vectors.IsErased(row) && !slices.Contains(s.retracted.Get(own.slots[slot].key), chunk) {
			return false
		}
	}
	return true
}
