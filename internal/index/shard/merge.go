package shard

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector"
	"larkmoor.example/picket/internal/text/metadata"
)

// merge runs one merge of fewer than limit rows, if one is due.
func (s *Shard) merge(ctx context.Context, limit int) bool {
	s.mu.Lock()
	inputs := s.dueMerge(s.ratio(), min(limit, s.mergeLimit()))
	for _, seg := range inputs {
		seg.busy = true
	}
	onDisk := s.roomToMerge(bulkOf(inputs...)) > 0
	s.mu.Unlock()
	if len(inputs) == 0 {
		return false
	}
	start := time.Now()
	merged, origins, err := s.build(ctx, inputs, s.survivors(inputs))
	if !errors.Is(err, errWordsLost) && ctx.Err() == nil {
		s.noteMerge(ctx, onDisk, err)
	}
	if merged == nil {
		s.release(inputs)
		return true
	}
	if merged.Rows() >= s.tuning.minorRows {
		s.log.Info("merged segments", "segments", len(inputs), "rows", merged.Rows(), "took", time.Since(start))
	}
	h := handover{shard: s, merged: merged, inputs: inputs, origins: origins}
	h.run()
	return true
}

// noteMerge takes a merge's outcome, and sees that one which failed is not tried again at once.
func (s *Shard) noteMerge(ctx context.Context, onDisk bool, err error) {
	if err != nil {
		s.log.Error("cannot merge segments, so the merge is put off", "error", err)
	}
	if onDisk {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.room.note(err, s.tuning.retryPause)
	} else if err != nil {
		clock.Sleep(ctx, s.tuning.retryPause)
	}
}

// survivors lists the live slots of the inputs in access order. It takes no
// lock: rules that change meanwhile only make the order less good.
func (s *Shard) survivors(inputs []*segment) []ranked {
	size := 0
	for _, seg := range inputs {
		size += len(seg.slots)
	}
	origins := make([]ranked, 0, size)
	var pace pace.Pacer
	for i, seg := range inputs {
		for at := range seg.Size() {
			if slot := &seg.slots[at]; slot.state().is(live) {
				origins = append(origins, ranked{rank{key: slot.key}, uint32(i), at})
			}
			pace.Step(1)
		}
	}
	var terms []uint64
	s.sortByRank(origins, s.view.Load().tree.Order, func(o *ranked) (state, []uint64) {
		terms = terms[:0]
		for _, number := range inputs[o.input].TermsOf(o.slot) {
			terms = append(terms, inputs[o.input].Dictionary.Term(number).Hash())
		}
		return inputs[o.input].slots[o.slot].state(), terms
	})
	return origins
}

// build copies slots into a new segment, in which they are all dead, and returns it with their origins. It may leave
// out slots that have died meanwhile. The segment is nil if none are left.
func (s *Shard) build(ctx context.Context, inputs []*segment, slots []ranked) (*segment, []ranked, error) {
	if len(slots) == 0 {
		return nil, nil, nil
	}
	remade, origins, err := s.remakeVectors(ctx, inputs, slots)
	if remade.vectors != nil {
		defer remade.vectors.Close()
	}
	if err != nil || len(origins) == 0 {
		return nil, nil, err
	}
	merged, err := s.assemble(ctx, inputs, origins, remade)
	return merged, origins, err
}

// assemble makes the segment that has the origins' slots, and saves it if its vectors are in a file.
func (s *Shard) assemble(ctx context.Context, inputs []*segment, origins []ranked, remade remadeVectors) (*segment, error) {
	var pace pace.Pacer
	builder := catalog.NewBuilder(len(origins))
	nameBytes, termCount := 0, 0
	for _, seg := range inputs {
		nameBytes, termCount = nameBytes+len(seg.Names), termCount+len(seg.Terms)
	}
	builder.Reserve(nameBytes, termCount)
	var terms []metadata.Term
	for _, o := range origins {
		pace.Step(8)
		from := inputs[o.input]
		rows := from.RowsOf(o.slot)
		terms = from.AppendTerms(terms[:0], o.slot)
		builder.Add(from.Key(o.slot), rows.End-rows.Start, terms)
		pace.Step(2 * len(terms))
	}
	catalog := builder.Finish()
	merged, name, err := s.mergeParts(ctx, catalog, inputs, origins, remade)
	if err != nil {
		return nil, err
	}
	if name == "" {
		return merged, nil
	}
	path := filepath.Join(s.dir, name)
	if err := merged.save(path); err != nil {
		merged.close() // it maps files that no erasure would reach
		for _, suffix := range suffixes() {
			err = errors.Join(err, removeFiles(path+suffix))
		}
		return nil, err
	}
	merged.file = name
	return merged, nil
}

// mergeParts merges the vectors and the sections, side by side if the merge is large and no searches are arriving.
// The name is that of the vectors' file, if they have one.
func (s *Shard) mergeParts(
	ctx context.Context, c *catalog.Catalog, inputs []*segment, origins []ranked, remade remadeVectors,
) (merged *segment, name string, err error) {
	tasks, ctx := errgroup.WithContext(ctx)
	if c.Rows() < s.tuning.costlyRows || !s.idle() {
		tasks.SetLimit(1)
	}
	var sections []section
	tasks.Go(func() error {
		for _, kind := range sectionKinds {
			made, err := kind.merge(ctx, s, c, inputs, origins)
			if err != nil {
				return err
			}
			sections = append(sections, made)
		}
		return nil
	})
	tasks.Go(func() (err error) {
		merged, name, err = s.mergeVectors(ctx, c, inputs, origins, remade)
		return err
	})
	if err = tasks.Wait(); err == nil {
		merged.setSections(sections)
		return merged, name, nil
	}
	for _, made := range sections {
		made.Close()
	}
	if merged != nil {
		merged.close()
	}
	if name != "" {
		_ = removeFiles(filepath.Join(s.dir, name) + vectorsSuffix) // or else a later sweep will
	}
	return nil, "", err
}

// mergeVectors returns a segment with the catalog and its vectors. Those of a large one go straight to a file, whose
// name it also returns, so that memory holds the inputs or the result, but never both. Only the worker that owns the
// disk makes segments of that size.
func (s *Shard) mergeVectors(
	ctx context.Context, c *catalog.Catalog, inputs []*segment, origins []ranked, remade remadeVectors,
) (merged *segment, name string, err error) {
	rows := func(yield func(vector.Set, sets.Run) bool) {
		var next sets.Run // in remade
		for _, o := range origins {
			from, rows := inputs[o.input].vectors, inputs[o.input].RowsOf(o.slot)
			if remade.replaced[o.input] {
				next = sets.Run{Start: next.End, End: next.End + rows.End - rows.Start}
				from, rows = remade.vectors, next
			}
			if !yield(from, rows) {
				return
			}
		}
	}
	var path string
	if c.Rows() >= s.tuning.onDiskRows() {
		name = rand.Text()
		path = filepath.Join(s.dir, name) + vectorsSuffix
		_ = os.MkdirAll(s.dir, 0o700) // the merge reports it
	}
	vectors, err := s.engine.Merge(ctx, rows, path, s.idle)
	if err != nil {
		return nil, "", err
	}
	for i, seg := range inputs {
		if !remade.replaced[i] && s.hasDamagedVectors(ctx, seg) {
			err = errVectorsLost
		}
	}
	return newSegment(c, vectors), name, cmp.Or(err, ctx.Err()) // the caller frees them
}

// idle reports whether searches have stopped arriving.
func (s *Shard) idle() bool {
	return time.Since(time.Unix(0, s.searched.Load())) > 100*time.Millisecond
}

// warm reads into memory the vectors that a merge or a load has left in their files. Only the worker that owns the
// disk may call it.
func (s *Shard) warm() {
	v := s.acquire()
	defer v.release()
	for i := range v.parts {
		seg := v.parts[i].segment
		if s.hasMetDamage(seg) {
			continue
		}
		if err := seg.vectors.Warm(); err != nil && !s.hasMetDamage(seg) {
			s.log.Warn("cannot read a segment into memory, so searches will be slower", "error", err)
		}
	}
}
