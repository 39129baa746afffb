package nearest

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// Derive makes what a segment has only in memory. It follows Load, before any search or bundle. Without it searches are
// only slower. While idle reports that no searches are arriving it uses several cores, and otherwise a part of one.
func (s *Segment) Derive(ctx context.Context, idle func() bool) error {
	st := s.store.Load()
	defer runtime.KeepAlive(st)
	if st.file != nil {
		st.file.ReadAhead(true)
		defer st.file.ReadAhead(false)
	}
	return cmp.Or(segfile.Guard(func() error { return s.derive(job{ctx: ctx, idle: idle}) }), st.file.Damage())
}

func (s *Segment) derive(j job) error {
	if s.rows < minCellsRows {
		return s.centre(j)
	}
	j = j.resting()
	if err := s.centre(j); err != nil {
		return err
	}
	// Cells are never saved or sent, and their seed is drawn afresh. So no two copies of a shard have the same ones,
	// however they came by their segments, which Copies relies on.
	return s.addTable(j, nil, rand.Uint64())
}

// centre gives the segment a centring, if its rows need one, and the signs that go with it.
func (s *Segment) centre(j job) error {
	st := s.store.Load()
	defer runtime.KeepAlive(st)
	if s.scanned, s.centring = s.signs, centringFor(st.codes); s.centring == nil {
		return nil
	}
	s.scanned.tiles = pages.Allocate[kernel.Tile](s.memory, tilesFor(s.rows))
	if err := s.memory.Err(); err != nil {
		return err
	}
	return j.inParallel(s.rows, centredRows, func(start, end int) {
		var buffer [centredRows]kernel.Code
		var whole [centredRows]kernel.Residual // with nothing taken out
		codes := s.centring.apply(st.codes[start:end], &buffer)
		st.file.Verify(segfile.Bytes(st.codes[start:end]))
		kernel.SetResidualBits(codes, s.centring.mean[:], theMean[:], whole[:])
		for i := range codes {
			s.scanned.set(uint32(start+i), whole[i].Signs)
		}
	})
}
