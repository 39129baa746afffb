package shard

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

// Once wide searches by vector arrive, large segments get further tables of cells, as far as there is memory to spare.
// journal/popular-tables.md has the figures.

func (s *Shard) keepCellTables(ctx context.Context) {
	for clock.Sleep(ctx, clock.OnBeat(keepInterval)) {
		s.tendCellTables(ctx, pages.Spare)
	}
}

// tendCellTables makes the tables that searches want. It holds one segment at a time.
func (s *Shard) tendCellTables(ctx context.Context, spare func() int) {
	for ctx.Err() == nil && s.tendOneTable(ctx, spare) {
		continue
	}
}

func (s *Shard) tendOneTable(ctx context.Context, spare func() int) (added bool) {
	var wanting *segment
	s.eachCells(func(seg *segment, vectors *nearest.Segment) {
		vectors.DropOutdatedTables()
		if bytes := vectors.WantedTableBytes(); wanting == nil && bytes > 0 && s.derived.MakeRoom(spare, worthOfTables(vectors, time.Now()), bytes) {
			wanting = seg
			seg.refs.Add(1)
		}
	})
	if wanting == nil {
		return false
	}
	defer wanting.release()
	return s.addTable(ctx, wanting)
}

// worthOfTables lets no copy of postings make way for the tables of a segment that is seldom searched by vector.
func worthOfTables(vectors *nearest.Segment, now time.Time) pages.Worth {
	if vectors.IsInDemand(now) {
		return pages.CellTables
	}
	return pages.Texts
}

// dropIdleTables is for searches by words. If they have run out of memory, they get that of the tables that are not in demand.
func (s *Shard) dropIdleTables(spare func() int, now time.Time) {
	s.eachCells(func(_ *segment, vectors *nearest.Segment) {
		if vectors.FurtherTableBytes() > 0 && !vectors.IsInDemand(now) && spare() <= pages.Margin {
			vectors.DropIdleTable(now)
		}
	})
}

// addTable gives up once nothing else holds the segment, whose memory a merge's result is then waiting for.
func (s *Shard) addTable(ctx context.Context, seg *segment) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := seg.vectors.(*nearest.Segment).AddTable(ctx, func() bool {
		if seg.refs.Load() == 1 {
			cancel()
		}
		return s.idle()
	})
	if err != nil && ctx.Err() == nil {
		s.log.Warn("cannot make a further table of cells, so wide searches by vector will be slower", "error", err)
	}
	return err == nil
}

func (s *Shard) cellTablesBytes() (bytes int) {
	s.eachCells(func(_ *segment, vectors *nearest.Segment) { bytes += vectors.FurtherTableBytes() })
	return bytes
}

// dropCellTables frees at least so many bytes of the further tables, or all of them.
func (s *Shard) dropCellTables(bytes int) (freed int) {
	s.eachCells(func(_ *segment, vectors *nearest.Segment) {
		for freed < bytes && vectors.FurtherTableBytes() > 0 {
			freed += vectors.DropTable()
		}
	})
	return freed
}

// eachCells visits the segments whose engine has cells.
func (s *Shard) eachCells(visit func(*segment, *nearest.Segment)) {
	v := s.acquire()
	if v == nil {
		return
	}
	defer v.release()
	for _, p := range v.parts {
		if vectors, ok := p.segment.vectors.(*nearest.Segment); ok {
			visit(p.segment, vectors)
		}
	}
}
