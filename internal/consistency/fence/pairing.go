package fence

import (
	"errors"
	"slices"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// ErrGone means that a reader can't continue from where it is, and must scan both stores again.
var ErrGone = errors.New("the history that was being followed is gone")

// A Pairing holds back the changes of both stores, and releases them only up to
// a closed pair: one in which no change has a stamp outside the pair. A write's
// stamp covers all that the other store had acknowledged when the write was
// sent, so a closed pair never has the later of two writes without the earlier.
//
// It is not safe for concurrent use.
type Pairing struct{ logs [2]backlog }

type backlog struct {
	history uint64
	// Changes through released are with the reader, and those in (released, received] are held.
	released, received uint64
	held               []held
	ops                int
	// lastUnstamped is the newest held change that awaits the reader's stamp, or 0.
	lastUnstamped uint64
	// announced is the latest stamp with a term.
	announced *wire.Point
	// scanned is the revision of the reader's scan, which waits in held like one great change.
	scanned uint64
}

type held struct {
	revision uint64
	stamp    token.Point
	// unstamped says that stamp is not yet the whole of it.
	unstamped bool
	// claims are stamps that the other store must confirm before the reader stamps the change.
	claims []*wire.Point
	change *wire.Change // nil for the scan
}

// NewPairing continues from a scan of each store.
func NewPairing(scans [2]*wire.Position) *Pairing {
	p := &Pairing{}
	for s, scan := range scans {
		at := token.PointOf(scan.Point)
		p.logs[s] = backlog{history: at.History, received: at.Revision, scanned: at.Revision, announced: scan.Announced}
		whole := held{revision: at.Revision, stamp: token.PointOf(scan.HighestStamp), unstamped: scan.LastUnstamped > 0}
		for _, claim := range []*wire.Point{scan.HighestStamp, scan.Announced} {
			if claim != nil {
				whole.claims = append(whole.claims, claim)
			}
		}
		p.logs[s].hold(whole)
	}
	return p
}

func (b *backlog) hold(h held) {
	h.unstamped = h.unstamped || len(h.claims) > 0
	b.held = append(b.held, h)
	b.ops += h.size()
	if h.unstamped {
		b.lastUnstamped = h.revision
	}
}

func (h held) size() int { return 1 + len(h.change.GetOps()) }

// Received returns the point that the store's next batch should follow.
func (p *Pairing) Received(s token.Store) token.Point {
	return token.Point{History: p.logs[s].history, Revision: p.logs[s].received}
}

// Held counts the changes and ops that are held back.
func (p *Pairing) Held() int { return p.logs[0].ops + p.logs[1].ops }

// Offer takes a batch, and returns those of its changes that are new. Batches
// may come twice, overlap, or leave a gap; one that leaves a gap is ignored.
func (p *Pairing) Offer(s token.Store, batch *wire.Batch) ([]*wire.Change, error) {
	b := &p.logs[s]
	if batch.Gone || batch.History != b.history {
		return nil, ErrGone
	}
	if batch.After > b.received || batch.Through <= b.received {
		return nil, nil
	}
	fresh := batch.Changes
	for len(fresh) > 0 && fresh[0].Revision <= b.received {
		fresh = fresh[1:]
	}
	for _, c := range fresh {
		h := held{revision: c.Revision, stamp: token.PointOf(c.Stamp), unstamped: c.Stamp == nil, change: c}
		if c.Stamp.GetTerm() != 0 {
			b.announced = c.Stamp
		}
		if c.Stamp.GetTerm() != 0 || h.stamp.History != 0 && h.stamp.History != p.logs[s.Other()].history {
			h.claims = []*wire.Point{c.Stamp}
		}
		b.hold(h)
	}
	b.received = batch.Through
	return fresh, nil
}

// Unstamped returns the newest change that went in without a stamp. The reader
// must then begin a fence of the other store, and give it to Stamp.
func (p *Pairing) Unstamped(s token.Store) (revision uint64, ok bool) {
	return p.logs[s].lastUnstamped, p.logs[s].lastUnstamped != 0
}

// Claims returns points of the other store that unstamped changes depend on. They may be
// of writes that it has lost, or that only another copy of it has, so it must confirm them.
func (p *Pairing) Claims(s token.Store) (claims []*wire.Point) {
	for _, h := range p.logs[s].held {
		for _, claim := range h.claims {
			sameLeader := func(c *wire.Point) bool { return c.History == claim.History && c.Term == claim.Term }
			if i := slices.IndexFunc(claims, sameLeader); i < 0 {
				claims = append(claims, claim)
			} else if claim.Revision > claims[i].Revision {
				claims[i] = claim
			}
		}
	}
	return claims
}

// Announced returns the latest point of the other store that was announced in this one, or nil.
func (p *Pairing) Announced(s token.Store) *wire.Point { return p.logs[s].announced }

// Stamp gives the unstamped changes through a revision a fence of the other store,
// which must have begun after Unstamped returned that revision and Claims were confirmed.
func (p *Pairing) Stamp(s token.Store, through uint64, stamp token.Point) {
	b := &p.logs[s]
	for i := range b.held {
		if h := &b.held[i]; h.unstamped && h.revision <= through {
			h.unstamped, h.claims = false, nil
			if !h.stamp.Covers(stamp) {
				h.stamp = stamp
			}
		}
	}
	if b.lastUnstamped <= through {
		b.lastUnstamped = 0
	}
}

// Pair returns the pair released so far. It is a snapshot only if closed is
// true, which it is from the first pair that includes both scans.
func (p *Pairing) Pair() (pair token.Pair, closed bool) {
	closed = true
	for s := range p.logs {
		b := &p.logs[s]
		pair[s] = token.Point{History: b.history, Revision: b.released}
		closed = closed && b.released >= b.scanned
	}
	return pair, closed
}

// Release moves to a later closed pair, and returns the changes that lead
// there: about ops of them from each store, or more where no nearer pair is closed.
func (p *Pairing) Release(ops int) (changes [2][]*wire.Change, moved bool, err error) {
	counts, err := p.closed(ops)
	for err == nil && counts == [2]int{} && ops < p.Held() {
		ops *= 2
		counts, err = p.closed(ops)
	}
	if err != nil {
		return changes, false, err
	}
	for s := range p.logs {
		b := &p.logs[s]
		reach := b.reach(counts[s])
		moved = moved || reach > b.released
		b.released = reach
		for _, h := range b.held[:counts[s]] {
			b.ops -= h.size()
			if h.change != nil {
				changes[s] = append(changes[s], h.change)
			}
		}
		clear(b.held[:counts[s]])
		b.held = b.held[counts[s]:] // moving the rest down would make a long backlog quadratic
	}
	return changes, moved, nil
}

// closed returns how many held changes of each store make the latest closed
// pair. It starts from all of them, and cuts each store before its first change
// whose stamp lies outside, until neither is cut.
func (p *Pairing) closed(ops int) (counts [2]int, err error) {
	for s := range p.logs {
		other := p.logs[1-s].history
		for left := ops; counts[s] < len(p.logs[s].held) && left > 0; counts[s]++ {
			h := p.logs[s].held[counts[s]]
			if h.unstamped && !planted.On(planted.NoStamps) {
				break
			}
			if h.stamp.History != 0 && h.stamp.History != other {
				return counts, ErrGone
			}
			left -= h.size()
		}
	}
	for cut := !planted.On(planted.NoStamps) && !planted.On(planted.NoWitnesses); cut; {
		cut = false
		for s := range p.logs {
			limit := p.logs[1-s].reach(counts[1-s])
			outside := func(h held) bool { return h.stamp.Revision > limit }
			if i := slices.IndexFunc(p.logs[s].held[:counts[s]], outside); i >= 0 {
				counts[s], cut = i, true
			}
		}
	}
	return counts, nil
}

// reach returns the highest revision that includes only the first n held changes.
func (b *backlog) reach(n int) uint64 {
	switch {
	case n == len(b.held):
		return b.received
	case b.held[n].change == nil: // nothing before the scan is known
		return 0
	}
	return b.held[n].revision - 1
}
