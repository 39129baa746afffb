package node

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/pages"
)

// keepHeapInHugePages spares searches most of their page walks. An index node's rules and catalogs, and a gateway's
// mirror, lie all over a large heap, and a search reads some hundreds of its lines, nearly all cold.
func keepHeapInHugePages(ctx context.Context) {
	const interval, restFactor = time.Minute, 30
	for clock.Sleep(ctx, interval) {
		duty := clock.DutyCycle{RestFactor: restFactor, LongestRest: 5 * time.Second}
		pages.CollapseHeap(func() bool { return duty.Rest(ctx) })
	}
}
