package shard

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/vector"
	"larkmoor.example/picket/internal/text/embed"
)

// A model runs the merge policy on sizes alone.
type model struct {
	Shard
	rewritten, costly, most int
}

func newModel() *model {
	return &model{Shard: Shard{engine: vector.EngineFor(embed.DefaultSpace), tuning: defaultTuning}}
}

func (m *model) add(rows int) {
	m.room.free = unlimited
	m.segments = append(m.segments, &segment{
		sections: []section{newWords(&m.Shard, inverted.Empty(0))},
		Catalog:  &catalog.Catalog{Entries: []catalog.Entry{{}, {Rows: uint32(rows)}}}, liveRows: rows,
		index: index{byFolder: &access.FolderMap{Starts: []access.PieceRow{{}}}},
	})
	slices.SortFunc(m.segments, func(a, b *segment) int { return b.liveRows - a.liveRows })
	m.most = max(m.most, len(m.segments))
}

// merge does all that is due at an inflow, in rows a second.
func (m *model) merge(inflow float64) {
	for {
		m.inflow = meter{fast: inflow, slow: inflow, at: time.Now()}
		due, rows := m.dueMerge(m.ratio(), m.mergeLimit()), 0
		if len(due) == 0 {
			return
		}
		for _, seg := range due {
			rows += seg.liveRows
		}
		m.segments = m.segments[:len(m.segments)-len(due)]
		m.add(rows)
		if m.rewritten += rows; rows >= m.tuning.costlyRows {
			m.costly++
		}
	}
}

func TestLoadIsClusteredOnce(t *testing.T) {
	for _, inflow := range []float64{8_000, 25_000, 400_000} {
		m := newModel()
		for range 5000 {
			m.add(1500)
			m.merge(inflow)
		}
		require.Zero(t, m.costly)
		m.merge(0)
		require.Len(t, m.segments, 1)
		require.Equal(t, 1, m.costly)
		require.Less(t, m.most, 32)
		require.Less(t, m.rewritten, 16*7_500_000)
	}
}

func TestLargeShardIsClusteredOnce(t *testing.T) {
	for _, batch := range []int{500, 8000} {
		for _, inflow := range []float64{25_000, 100_000} {
			m := newModel()
			for range 25_000_000 / batch {
				m.add(batch)
				m.merge(inflow)
			}
			m.merge(0)
			require.Equal(t, 1, m.costly)
		}
	}
}

func TestEndlessLoadKeepsSegmentsBounded(t *testing.T) {
	m := newModel()
	for range 5000 {
		m.add(30_000)
		m.merge(25_000)
	}
	require.Less(t, m.most, 112)
}

func TestTrickleKeepsFewSegments(t *testing.T) {
	m := newModel()
	m.add(7_500_000)
	for range 36_000 { // an hour of a shard's share of new versions
		m.add(14)
		m.merge(140)
	}
	require.LessOrEqual(t, m.most, 6)
	require.LessOrEqual(t, m.costly, 2)
	require.Empty(t, m.dueMerge(m.tuning.quietRatio, math.MaxInt))
}

func TestEndlessNewVersionsAreNotTakenForALoad(t *testing.T) {
	m := newModel()
	m.add(10_000_000)
	for range 3600 { // an hour
		m.segments[0].liveRows -= 4000
		m.add(4000)
		m.merge(5000)
		require.Less(t, m.segments[0].Rows(), 2*m.segments[0].liveRows)
	}
	require.Less(t, m.costly, 12)
}
