package backup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
)

const reportEvery = 10 * time.Second

// An index reaches the index nodes as a gateway does.
type index struct {
	*fanout.Index
	session *operator.Session
	sealer  *content.Sealer
	// done counts documents, for the operator.
	done atomic.Int64
}

// withIndex runs work, and meanwhile says how far it has got of total documents.
func withIndex(ctx context.Context, s *operator.Session, total int64, work func(*index) error) error {
	nodes, sealer, err := s.Index(ctx)
	if err != nil {
		return err
	}
	x := &index{Index: nodes, session: s, sealer: sealer}
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() { x.Run(ctx) })
	workers.Go(func() {
		for clock.Sleep(ctx, reportEvery) {
			s.Say("  %d of about %d documents", x.done.Load(), total)
		}
	})
	return work(x)
}

func (x *index) layout(ctx context.Context) (operator.Placed, *fanout.Layout, error) {
	stored, err := x.session.ReadPlacement(ctx)
	if err != nil {
		return stored, nil, err
	}
	layout, err := x.Layout(stored.Encoded)
	return stored, layout, err
}
