package write

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/write/inflow"
	"larkmoor.example/picket/internal/schema/wire"
)

// A retraction withholds its document's title and values at once, and costs a shard next to nothing. The notes that follow
// bring the verdict on those. Nearly always that costs nothing either, but otherwise a shard indexes the whole document again
// (index/shard/title.go). Such a verdict restricts nothing that isn't restricted already, so it goes at the pace of the index.

// verdicts are the notes of some documents, of which costly names those that will be indexed again.
type verdicts struct {
	notes  []*wire.VersionCommand_Note
	costly []string
}

// split returns the notes of the other documents, and those of the costly ones.
func (v verdicts) split() (free, costly []*wire.VersionCommand_Note) {
	slices.Sort(v.costly)
	for _, note := range v.notes {
		if _, isCostly := slices.BinarySearch(v.costly, note.Id); isCostly {
			costly = append(costly, note)
		} else {
			free = append(free, note)
		}
	}
	return free, costly
}

// admitVerdicts waits for the turn of a caller's costly verdicts, and reports whether it came before ctx ended. With a context that
// has ended, it admits those that needn't wait. leave must then be told where they were committed, if they were.
//
// Verdicts wait only for their own shards, and for earlier ones of the same shard, so a slow shard withholds no other's titles.
func (p *pacing) admitVerdicts(
	ctx context.Context, caller string, costly []string, homeOf func(id string) int,
) (leave func(committed token.Point), ok bool) {
	if len(costly) == 0 {
		return func(token.Point) {}, true
	}
	var shards []int
	for _, id := range costly {
		shards = append(shards, homeOf(id))
	}
	slices.Sort(shards)
	flow := inflow.Flow{Caller: caller, Relabels: true}
	if shards = slices.Compact(shards); len(shards) == 1 {
		flow.Caller = fmt.Sprint(caller, " on shard ", shards[0])
	}
	turn := p.Enter(time.Now(), flow, putOverhead+p.workToReindex(costly))
	if turn == nil {
		return nil, false
	}
	select {
	case <-turn.Admitted:
	case <-ctx.Done():
	}
	select {
	case <-turn.Admitted:
	default:
		p.Leave(time.Now(), turn, nil)
		return nil, false
	}
	return func(committed token.Point) {
		put := &pacedPut{Put: turn, committed: committed}
		if committed != (token.Point{}) {
			put.homes = shards
		}
		p.leave(put)
	}, true
}

// homeOf returns a function that gives a document's shard. Without a layout that is 0 for all, which only makes more wait together.
func (svc *Service) homeOf(ctx context.Context) func(id string) int {
	layout := sync.OnceValues(func() (*fanout.Layout, error) { return svc.CurrentLayout(ctx) })
	return func(id string) int {
		if l, err := layout(); err == nil {
			return l.Home(id)
		}
		return 0
	}
}
