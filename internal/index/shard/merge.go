package shard

import (
	"context"
	"math"
	"slices"
	"time"

	"larkmoor.example/picket/internal/index/nearest"
)

// startWorkers starts one worker for large merges and the disk, and one that
// keeps the tail and the backlogs short meanwhile.
func (s *Shard) startWorkers() {
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.wakes = []chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}
	s.workers.Go(func() {
		work(ctx, s.wakes[0], func() bool { return s.merge(ctx, s.tuning.minorRows) || s.trimBacklog(ctx) })
	})
	s.workers.Go(func() {
		disk := disk{shard: s}
		work(ctx, s.wakes[1], func() bool { return s.merge(ctx, math.MaxInt) || disk.tidy() })
	})
}

func (s *Shard) wake() {
	for _, wake := range s.wakes {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// work repeats a step, resting whenever it reports that it did nothing.
func work(ctx context.Context, wake <-chan struct{}, step func() bool) {
	for ctx.Err() == nil {
		if !step() {
			select {
			case <-ctx.Done():
			case <-wake:
			case <-time.After(time.Second): // the inflow decays without a wake
			}
		}
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// trimBacklog makes one overdue index again.
func (s *Shard) trimBacklog(ctx context.Context) bool {
	s.mu.Lock()
	start := time.Now()
	i := slices.IndexFunc(s.segments, func(seg *segment) bool {
		return !seg.loaded && seg.index.backlog() > min(s.tuning.backlog, 8+int(seg.size())/8)
	})
	if i >= 0 {
		s.reindex(s.segments[i])
		s.publish()
	}
	s.mu.Unlock()
	if i >= 0 {
		pause(ctx, 4*time.Since(start)) // leave most of the mutex to a flood of rules
	}
	return i >= 0
}

// merge runs one merge of fewer than limit rows, if one is due.
func (s *Shard) merge(ctx context.Context, limit int) bool {
	s.mu.Lock()
	inputs := s.dueMerge(s.tuning.ratio(s.inflow.rate()), limit)
	for _, seg := range inputs {
		seg.busy = true
	}
	s.mu.Unlock()
	if len(inputs) == 0 {
		return false
	}
	start := time.Now()
	origins := s.survivors(inputs)
	merged, err := build(ctx, inputs, origins)
	if err != nil && ctx.Err() == nil {
		s.log.Error("cannot merge segments", "error", err)
		pause(ctx, 5*time.Second)
	}
	if merged != nil && merged.rows() >= s.tuning.minorRows {
		s.log.Info("merged segments", "segments", len(inputs), "rows", merged.rows(), "took", time.Since(start))
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range inputs {
		seg.busy = false
	}
	if merged != nil {
		s.install(merged, inputs, origins)
	}
	s.publish()
	return true
}

// An origin is a slot that a merge copies.
type origin struct {
	rank
	input, slot uint32
}

// survivors lists the live slots of the inputs in access order. It takes no
// lock: rules that change meanwhile only make the order less good.
func (s *Shard) survivors(inputs []*segment) []origin {
	size := 0
	for _, seg := range inputs {
		size += len(seg.slots)
	}
	origins, order := make([]origin, 0, size), s.view.Load().tree.order
	for i, seg := range inputs {
		for at := range seg.size() {
			if slot := &seg.slots[at]; slot.state().is(live) {
				origins = append(origins, origin{s.rankOf(slot.key, slot.state(), order), uint32(i), at})
			}
		}
	}
	slices.SortFunc(origins, func(a, b origin) int { return a.compare(b.rank) })
	return origins
}

// build copies slots into a new segment, in which they are all dead. It returns
// nil if there are none.
func build(ctx context.Context, inputs []*segment, origins []origin) (*segment, error) {
	if len(origins) == 0 {
		return nil, nil
	}
	builder := newCatalogBuilder(len(origins))
	for _, o := range origins {
		from := inputs[o.input]
		rows := from.rowsOf(o.slot)
		builder.add(from.key(o.slot), rows.End-rows.Start, from.pairsOf(o.slot))
	}
	catalog := builder.finish()
	vectors := nearest.NewBuilder(catalog.rows())
	for _, o := range origins {
		vectors.AddFrom(inputs[o.input].vectors, inputs[o.input].rowsOf(o.slot))
	}
	built, err := vectors.Finish(ctx)
	if err != nil {
		return nil, err
	}
	return newSegment(catalog, built), nil
}

// install moves the documents that are still live into a merged segment. Their
// old slots stay as they are, for searches of earlier views. It needs s.mu.
func (s *Shard) install(merged *segment, inputs []*segment, origins []origin) {
	s.adopt(merged)
	for i, o := range origins {
		old := &inputs[o.input].slots[o.slot]
		if st := old.state(); st.is(live) {
			merged.fill(uint32(i), st, old.expires.Load())
			s.docs[o.key] = doc{place{merged.number, uint32(i)}, st.folder(), st.level()}
		}
	}
	for _, seg := range inputs {
		seg.liveDocs, seg.liveRows = 0, 0
	}
	s.reindex(merged)
}
