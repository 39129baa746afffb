package sim

import (
	"time"

	"larkmoor.example/picket/internal/consistency/token"
)

// A flood is one author's writes, which may come faster than a slow majority applies them. Their callers repeat them,
// as all do here, after callTimeout.
type flood struct {
	store token.Store
	every time.Duration
	lasts time.Duration
	// draw makes the next write.
	draw func() *write
}

// startFlood returns the flood's writes, which are added as they are sent.
func (w *world) startFlood(f flood) *[]*write {
	w.say("a flood of the %s for %v", f.store, f.lasts)
	sent := new([]*write)
	for at := time.Duration(0); at < f.lasts; at += f.every {
		w.after(at, func() {
			wr := f.draw()
			wr.store, wr.author = f.store, "flood"
			*sent = append(*sent, w.submit(pick(w.rand, w.gateways...), wr))
		})
	}
	return sent
}

// overwhelm makes a majority of a store too slow for a flood.
func (w *world) overwhelm() {
	const applyTime, lasts = 50 * time.Millisecond, 3 * time.Second
	s := pick(w.rand, token.Stores[:]...)
	w.counts.Floods++
	for _, i := range w.rand.Perm(w.voters[s])[:w.voters[s]/2+1] {
		n := w.stores[s][i]
		n.applyTime = applyTime
		w.after(2*lasts, func() { n.applyTime = 0 })
	}
	w.startFlood(flood{store: s, every: applyTime / 2, lasts: lasts, draw: func() *write { return w.drawWrite(s) }})
}
