package audit

import (
	"context"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/wire"
)

const witnessEvery = 100 * time.Millisecond

// A witness knows a floor: a point of each store that a majority has applied.
// A query that begins afterwards must have a snapshot that covers it. The floor
// comes from the witness's own polls and from the tokens of this gateway's
// writes, never from a fence, and so proves freshness without comparing clocks.
type witness struct {
	stores [2]*store.Client

	mu    sync.Mutex
	floor token.Pair
	// asked is when the latest round of polls that a majority answered began.
	asked [2]time.Time
}

func newWitness(stores [2]*store.Client) *witness {
	now := time.Now()
	return &witness{stores: stores, asked: [2]time.Time{now, now}}
}

func (w *witness) run(ctx context.Context) {
	for {
		for _, of := range token.Stores {
			w.poll(of)
		}
		if !clock.Sleep(ctx, witnessEvery) {
			return
		}
	}
}

func (w *witness) poll(of token.Store) {
	client, asked := w.stores[of], time.Now()
	heard := map[uint64][]uint64{} // revisions by history; mu guards it
	for replica := range client.Replicas() {
		client.Poll(replica, &wire.PollRequest{}, time.Second, func(resp *wire.PollResponse, err error) {
			if err != nil {
				return
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			history := resp.Point.GetHistory()
			heard[history] = append(heard[history], resp.Point.GetRevision())
			if spare := len(heard[history]) - (client.Replicas()/2 + 1); spare >= 0 {
				slices.Sort(heard[history])
				w.raise(of, token.Point{History: history, Revision: heard[history][spare]})
				if asked.After(w.asked[of]) {
					w.asked[of] = asked
				}
			}
		})
	}
}

func (w *witness) raise(of token.Store, to token.Point) {
	if to.History != 0 && !w.floor[of].Covers(to) {
		w.floor[of] = to
	}
}

// acknowledge takes in a write's token, before its writer gets it.
func (w *witness) acknowledge(t token.Token) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, of := range token.Stores {
		w.raise(of, t.Pair[of])
	}
}

// testify returns the floor, and how long ago it was asked for.
func (w *witness) testify() (token.Pair, time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	return w.floor, max(now.Sub(w.asked[0]), now.Sub(w.asked[1]))
}

// revision returns a recent revision of the version store, or 0 before the first is known.
func (w *witness) revision() uint64 {
	floor, _ := w.testify()
	return floor[token.Versions].Revision
}
