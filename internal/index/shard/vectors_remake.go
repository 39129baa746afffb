package shard

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"larkmoor.example/picket/internal/index/segfile"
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
	if seg.file != "" && s.engine.readsFiles() && !s.hasMetDamage(seg) {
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

// remakeVectors makes from content, in their order, the vectors of the origins whose inputs are damaged.
func (s *Shard) remakeVectors(ctx context.Context, inputs []*segment, origins []ranked, damaged []bool) (vectorSet, error) {
	origins = slices.DeleteFunc(slices.Clone(origins), func(o ranked) bool { return !damaged[o.input] })
	builder := s.engine.newBuilder(len(origins), false)
	for _, o := range origins {
		key := inputs[o.input].key(o.slot)
		blob, err := s.source.Read(key)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, fmt.Errorf("making the vectors of %q again: %w", key.Doc, err)
		}
		builder.add(blob)
	}
	return builder.finish(ctx)
}
