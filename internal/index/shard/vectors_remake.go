package shard

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector"
)

var errVectorsLost = errors.New("a segment's vectors were damaged while they were merged")

// WithVectors runs a search, and reports whether no vectors were known to be damaged. If some were, what it found by a
// vector is incomplete.
func (s *Shard) WithVectors(search func()) (complete bool) {
	v := s.acquire()
	if v == nil {
		return false
	}
	defer v.release()
	s.searchedByVector.Store(true)
	sound := func() bool {
		return !slices.ContainsFunc(v.parts, func(p part) bool { return s.hasMetDamage(p.segment) })
	}
	if !sound() {
		return false
	}
	return s.guard(search) == nil && sound()
}

// hasDamagedVectors reports whether a busy segment reads vectors from a damaged file. A merge must not copy those,
// since its new checksums would vouch for the damage.
func (s *Shard) hasDamagedVectors(ctx context.Context, seg *segment) bool {
	if seg.file != "" && s.engine.ReadsFiles() && !s.hasMetDamage(seg) {
		// A file that has gone is still mapped.
		if err := segfile.Scrub(filepath.Join(s.dir, seg.file)+vectorsSuffix, ctx.Err); segfile.IsUnsound(err) {
			s.spoil(seg, vectorsSuffix, err)
		}
	}
	return s.hasMetDamage(seg)
}

// hasMetDamage reports whether a scrub, or anything that read a segment's vectors, has found them damaged, and sees that
// they are then made again. The segment must be busy or in an acquired view.
func (s *Shard) hasMetDamage(seg *segment) bool {
	if err := seg.vectors.Damage(); err != nil && !seg.damagedVectors.Swap(true) {
		s.spoil(seg, vectorsSuffix, err)
	}
	return seg.damagedVectors.Load()
}

// remadeVectors stand in for those of a merge's damaged or outdated inputs.
type remadeVectors struct {
	replaced []bool // by input
	// vectors has the rows that come from those inputs, in the merge's order. It is nil if there are none.
	vectors vector.Set
}

// remakeVectors makes from content the vectors of the origins whose inputs can't be copied. It returns the origins without
// those that it found dead, whose content may have been erased. The caller closes the vectors, even after an error.
func (s *Shard) remakeVectors(ctx context.Context, inputs []*segment, origins []ranked) (remadeVectors, []ranked, error) {
	remade := remadeVectors{replaced: make([]bool, len(inputs))}
	for i, seg := range inputs {
		remade.replaced[i] = s.engine.IsOutdated(seg.vectors) || s.hasDamagedVectors(ctx, seg)
	}
	if !slices.Contains(remade.replaced, true) {
		return remade, origins, nil
	}
	var room uint32 // a builder that had to grow would need the memory twice
	for _, o := range origins {
		if old := inputs[o.input].RowsOf(o.slot); remade.replaced[o.input] {
			room += old.End - old.Start
		}
	}
	builder, kept := s.engine.NewBuilder(int(room), false), make([]ranked, 0, len(origins))
	var rows uint32
	var erased []sets.Run // content may still have their chunks
	for _, o := range origins {
		if !remade.replaced[o.input] {
			kept = append(kept, o)
			continue
		}
		from := inputs[o.input]
		blob, err := s.source.Read(from.Key(o.slot))
		if !from.slots[o.slot].state().is(live) {
			continue
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return remade, nil, fmt.Errorf("making the vectors of %q again: %w", from.Key(o.slot).Doc, err)
		}
		kept = append(kept, o)
		builder.Add(blob)
		old := from.RowsOf(o.slot)
		for row := old.Start; row < old.End; row++ {
			if from.vectors.IsErased(row) {
				erased = sets.AppendRun(erased, sets.Run{Start: rows, End: rows + 1})
			}
			rows++
		}
	}
	if rows == 0 {
		return remade, kept, nil
	}
	vectors, err := builder.Finish(ctx)
	if err != nil {
		return remade, nil, err
	}
	remade.vectors = vectors
	return remade, kept, vectors.Erase(erased, "")
}
