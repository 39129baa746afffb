package shard

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/pages"
)

// reliefInterval is short, since the system can't take derived data back as it would a cached page.
const reliefInterval = 250 * time.Millisecond

// registerDerived lists all that the shard gives up when memory is short.
func (s *Shard) registerDerived() {
	s.derived.Register(pages.Holder{Worth: pages.Texts, Held: s.copiedTextBytes, GiveBack: s.giveBackTexts})
	s.derived.Register(pages.Holder{Worth: pages.Copies, Held: s.copiedMainBytes, GiveBack: s.giveBackCopies})
	s.derived.Register(pages.Holder{Worth: pages.CellTables, Held: s.cellTablesBytes, GiveBack: s.dropCellTables})
	s.derived.Register(pages.Holder{Worth: pages.Bounds, Held: s.boundsBytes, GiveBack: s.dropBounds})
}

// relieveMemory gives back derived data whenever memory is short.
func (s *Shard) relieveMemory(ctx context.Context) {
	for clock.Sleep(ctx, clock.OnBeat(reliefInterval)) {
		s.derived.Relieve(pages.Spare)
	}
}

// MemoryPressure is 0 while the node has derived data to give back, or needn't. It is 1 once it has no memory left.
func (s *Shard) MemoryPressure() float64 { return s.derived.Pressure() }
