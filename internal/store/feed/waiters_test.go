package feed

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func servingFeed() *Feed {
	f := New(time.Now)
	f.Reset(&wire.Lineage{History: 1}, 0)
	f.SetServing(true)
	return f
}

func TestEachWaiterWakesOnceAndExactlyWhenItIsDue(t *testing.T) {
	type naive struct {
		revision        uint64
		deadline, wakes int
		due             bool
	}
	f, random := servingFeed(), rand.New(rand.NewPCG(3, 4))
	var all []*naive
	var applied uint64
	ticks := 0
	for range 2000 {
		revision, patience, stopped := applied+1+random.Uint64N(20), 1+random.IntN(20), false
		w := &naive{revision: revision, deadline: ticks + patience}
		switch n := random.IntN(200); {
		case n < 50:
			all = append(all, w)
			f.Await(revision, patience, func() { w.wakes++ })
		case n < 100:
			all = append(all, w)
			f.AwaitRequest(fmt.Sprint(revision), patience, func() { w.wakes++ })
		case n < 150:
			applied++
			f.Publish(f.lineage, applied, nil)
			f.Served(fmt.Sprint(applied))
		case n < 199:
			ticks++
			f.Tick()
		default:
			stopped = true
			f.SetServing(false)
			f.SetServing(true)
		}
		for _, w := range all {
			w.due = w.due || stopped || w.revision <= applied || w.deadline <= ticks
			if w.wakes > 1 || w.due != (w.wakes == 1) {
				require.Failf(t, "wrong wakes", "%+v at revision %d and tick %d", w, applied, ticks)
			}
		}
	}
}

// BenchmarkCatchUp is a follower that has paused for 3 s, at 4,000 writes a second.
func BenchmarkCatchUp(b *testing.B) {
	const behind = 12_000
	for b.Loop() {
		f := servingFeed()
		for n := range uint64(behind) {
			f.AwaitRequest(fmt.Sprint(n), 5, func() {})
			f.Await(n+1, 100, func() {})
		}
		for n := range uint64(behind) {
			f.Publish(f.lineage, n+1, nil)
			f.Served(fmt.Sprint(n))
		}
	}
}
