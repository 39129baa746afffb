package shard

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"larkmoor.example/picket/internal/index/segfile"
)

// hasDamagedVectors reports whether a busy segment reads vectors from a damaged file. A merge must not copy those,
// since its new checksums would vouch for the damage.
func (s *Shard) hasDamagedVectors(ctx context.Context, seg *segment) bool {
	if seg.file == "" {
		return false
	}
	err := s.engine.check(ctx, filepath.Join(s.dir, seg.file)+vectorsSuffix)
	if !errors.Is(err, segfile.ErrDamaged) && !errors.Is(err, segfile.ErrFormat) {
		return false // a file that has gone is still mapped
	}
	s.log.Warn("a segment's vectors will be made again from content", "rows", seg.rows(), "cause", err)
	return true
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
