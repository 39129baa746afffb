package audit

import (
	"context"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const (
	witnessEvery = 100 * time.Millisecond
	// Acknowledgments within sharedWithin of each other are recorded as one, at the time of the last.
	sharedWithin = 50 * time.Millisecond
	// maxUnanchored bounds the acknowledgments that wait for an anchor. Later ones cover the earlier.
	maxUnanchored = 100
)

// A witness knows a floor: a point of each store that a majority has applied.
// A query that begins afterwards must have a snapshot that covers it. The floor
// comes from the witness's own polls and from the tokens of this gateway's
// writes, never from a fence, and so proves freshness without comparing clocks.
//
// It also dates requests and acknowledgments by the stores' clocks, so that a
// query can be held to what another gateway had acknowledged.
type witness struct {
	stores [2]*store.Client

	mu    sync.Mutex
	floor token.Pair
	// served is the newest point of the version store that a response has had. It is no part of the floor.
	served token.Point
	// asked is when the latest round of polls that a majority answered began.
	asked  [2]time.Time
	clocks readings
	// undated acknowledgments wait for the next readings, and dated ones for the next anchor.
	undated []acknowledgment
	dated   []*wire.Moment
	// passed is the latest time that the clocks were known to have passed, at passedAt. No acknowledgment is dated
	// earlier, even if all the clocks are set back.
	passed   int64
	passedAt time.Time
}

// An acknowledgment is the floor just after one or more writes, which came between first and last.
type acknowledgment struct {
	floor       token.Pair
	first, last time.Time
}

// A testimony is what the witness knew when a request began.
type testimony struct {
	floor token.Pair
	// age is how long ago the floor was asked for.
	age time.Duration
	// after is a time that the stores' clocks had passed, or 0.
	after int64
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
	var clocks []reading           // and this
	for replica := range client.Replicas() {
		client.Poll(replica, &wire.PollRequest{}, time.Second, func(resp *wire.PollResponse, err error) {
			if err != nil {
				return
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			clocks = append(clocks, reading{clock: resp.Clock, asked: asked, heard: time.Now()})
			history := resp.Point.GetHistory()
			heard[history] = append(heard[history], resp.Point.GetRevision())
			if spare := len(heard[history]) - (client.Replicas()/2 + 1); spare >= 0 {
				slices.Sort(heard[history])
				w.raise(of, token.Point{History: history, Revision: heard[history][spare]})
				if !asked.Before(w.asked[of]) {
					w.asked[of], w.clocks[of] = asked, clocks
					w.date()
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
	now := time.Now()
	if n := len(w.undated); n > 0 && (now.Sub(w.undated[n-1].first) < sharedWithin || n == maxUnanchored) {
		w.undated[n-1].floor, w.undated[n-1].last = w.floor, now
	} else {
		w.undated = append(w.undated, acknowledgment{floor: w.floor, first: now, last: now})
	}
}

// date dates the acknowledgments that came before the latest readings were asked for.
func (w *witness) date() {
	for len(w.undated) > 0 {
		ack := w.undated[0]
		before, ok := w.clocks.before(ack.last)
		if !ok {
			break
		}
		if w.passed > 0 {
			before = max(before, w.passed+atLeast(ack.last.Sub(w.passedAt)))
		}
		w.undated, w.dated = w.undated[1:], append(w.dated, trail.Moment(token.Token{Pair: ack.floor, Time: before}))
	}
	w.dated = w.dated[max(0, len(w.dated)-maxUnanchored):]
	now := time.Now()
	if after := w.clocks.after(now); w.passed == 0 || after > w.passed+atLeast(now.Sub(w.passedAt)) {
		w.passed, w.passedAt = after, now
	}
}

// awaitDates polls for a little while, until the acknowledgments so far are dated. It works after run has ended.
func (w *witness) awaitDates(ctx context.Context) {
	for began := time.Now(); time.Since(began) < 5*witnessEvery; {
		w.mu.Lock()
		done := len(w.undated) == 0 || w.undated[0].first.After(began)
		w.mu.Unlock()
		if done {
			return
		}
		for _, of := range token.Stores {
			w.poll(of)
		}
		if !clock.Sleep(ctx, witnessEvery/5) {
			return
		}
	}
}

// takeDated returns the acknowledgments that have been dated since the last call.
func (w *witness) takeDated() (dated []*wire.Moment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	dated, w.dated = w.dated, nil
	return dated
}

func (w *witness) current() testimony {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	return testimony{floor: w.floor, age: max(now.Sub(w.asked[0]), now.Sub(w.asked[1])), after: w.clocks.after(now)}
}

// serve takes in a response's snapshot, before the trail does.
func (w *witness) serve(snapshot token.Token) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if at := snapshot.Pair[token.Versions]; !w.served.Covers(at) {
		w.served = at
	}
}

// revision returns the revision of the version store that dates the trail so far, or 0 before the first is known.
// The floor alone would let responses age out early: it stands still while one of a bare majority lags, and
// queries go on.
func (w *witness) revision() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	floor := w.floor[token.Versions]
	if w.served.History != floor.History {
		return floor.Revision
	}
	return max(floor.Revision, w.served.Revision)
}
