package bench

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

const writesInFlight = 1024

// The random streams of a run. Those of its stages count up from firstStageStream.
const (
	folderStream = iota
	permissionStream
	documentStream
	readableStream
	handshakeStream
	pasteStream
	onlyReadsStream
	firstStageStream
	burstStream = 1 << 32
)

// keys hands out toggles, moves or volatile documents, each to one write at a time.
type keys struct {
	// Those from first up to end are drawn.
	first, end int
	weights    larkmoor.Weighted
	busy       []atomic.Bool
}

func newKeys(first, end int) *keys {
	return &keys{first: first, end: end, weights: larkmoor.Zipf(end - first), busy: make([]atomic.Bool, end)}
}

func (k *keys) take(key int) bool { return k.busy[key].CompareAndSwap(false, true) }
func (k *keys) release(key int)   { k.busy[key].Store(false) }

func (k *keys) releaseAll(keys []int) {
	for _, key := range keys {
		k.release(key)
	}
}

// awaitAll takes some keys, unless ctx ends first.
func (k *keys) awaitAll(ctx context.Context, keys []int) bool {
	for taken := 0; taken < len(keys); {
		switch {
		case ctx.Err() != nil:
			k.releaseAll(keys[:taken])
			return false
		case k.take(keys[taken]):
			taken++
		default:
			clock.Sleep(ctx, 10*time.Millisecond)
		}
	}
	return true
}

// draw takes a key, unless nearly all are busy.
func (k *keys) draw(random *rand.Rand) (key int, ok bool) {
	for range 100 {
		if key = k.first + k.weights.Draw(random.Float64()); k.take(key) {
			return key, true
		}
	}
	return 0, false
}

// untilStopped is the schedule of a kind of change.
func (r *run) untilStopped(stream uint64, rate float64) schedule {
	now := time.Now()
	return schedule{random: rand.New(rand.NewPCG(r.id, stream)), rate: rate, start: now, end: now.AddDate(1, 0, 0), inFlight: writesInFlight}
}

// churnPermissions flips toggles until more ends. Its writes run under ctx, so each is seen to its end.
func (r *run) churnPermissions(ctx, more context.Context) {
	s, toggles := r.untilStopped(permissionStream, r.PermissionRate), newKeys(larkmoor.FirstChurnToggle, len(r.world.Toggles))
	s.run(more, func(due time.Time) func() {
		toggle, ok := toggles.draw(s.random)
		if !ok {
			return nil
		}
		return func() {
			defer toggles.release(toggle)
			on, timing := !r.isOn(toggle), &r.grants
			if on == (r.world.Toggles[toggle].Relation == larkmoor.DocBlocked) {
				timing = &r.revocations
			}
			r.finish(timing, due, r.set(ctx, toggle, on))
		}
	})
}

// churnDocuments retracts a live document a fifth of the time, and otherwise puts a new edition.
func (r *run) churnDocuments(ctx, more context.Context) {
	s := r.untilStopped(documentStream, r.DocumentRate)
	s.run(more, func(due time.Time) func() {
		place, ok := r.documents.draw(s.random)
		if !ok {
			return nil
		}
		dice := s.random.IntN(100)
		return func() {
			defer r.documents.release(place)
			if dice < 20 && !r.latest(place).Retracted {
				r.finish(&r.retractions, due, r.retract(ctx, []int{place}, dice < 15))
				return
			}
			var expires int64
			if dice >= 95 { // expires during the run
				expires = due.Add(time.Duration(dice-94) * time.Second).UnixMicro()
			}
			r.finish(&r.puts, due, r.put(ctx, []int{place}, r.editions.Add(1), expires))
		}
	})
}

// finish times a write, or ends the run if it failed.
func (r *run) finish(timing *timings, due time.Time, err error) {
	if err != nil {
		r.abort(err)
		return
	}
	timing.add(due, time.Since(due))
}
