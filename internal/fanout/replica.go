package fanout

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

const (
	// callTimeout bounds a call to a replica that is slow but alive.
	callTimeout = 5 * time.Second
	// A replica that has answered nothing for this many probes is down.
	silentProbes = 5
)

type replica struct {
	// bulk carries content, so that no search waits behind a load.
	quick, bulk *transport.Peer
	inFlight    atomic.Int32
	// unanswered counts the probes since its last reply of any kind.
	unanswered atomic.Int32
	// unready says that it answers, but refuses searches.
	unready  atomic.Bool
	progress atomic.Pointer[wire.Progress]
	// covered counts the partitions that it searches whole.
	covered atomic.Int32
}

func (r *replica) up() bool { return r.unanswered.Load() < silentProbes }

// send calls done on the connection's reader.
func (r *replica) send(peer *transport.Peer, pacer *transport.Pacer, m wire.Method, req []byte, timeout time.Duration, done func([]byte, error)) {
	peer.GoPaced(pacer, m, req, timeout, func(resp []byte, err error) {
		if refusal.ReasonOf(err) != refusal.Unreachable {
			r.unanswered.Store(0)
		} else if peer == r.quick {
			r.unanswered.Store(silentProbes)
		}
		done(resp, err)
	})
}

// askProgress signals news, if not nil, once the replica has answered.
func (r *replica) askProgress(req *wire.ProgressRequest, news chan<- struct{}) {
	body, _ := req.MarshalVT() // numbers always encode
	r.send(r.quick, nil, wire.MethodProgress, body, callTimeout, func(resp []byte, err error) {
		var p wire.Progress
		if err == nil && p.UnmarshalVT(resp) == nil {
			r.progress.Store(&p)
		}
		r.covered.Store(int32(count(p.Covers)))
		r.unready.Store(count(p.Covers) == 0)
		select {
		case news <- struct{}{}:
		default:
		}
	})
}

type shard struct {
	number   int
	replicas []*replica
	// bar is what the freshest replica had a moment ago, and nextBar what it has had since.
	bar     atomic.Pointer[wire.Progress]
	nextBar *wire.Progress // only probe touches it
	// chosen is a beat's number, shifted, with the replica that its searches go to.
	chosen atomic.Uint64
}

func (s *shard) probe(raiseBar bool) {
	if raiseBar {
		s.bar.Store(s.nextBar)
		s.nextBar = nil
	}
	for _, r := range s.replicas {
		if p := r.progress.Load(); raiseBar && r.up() && p.GetVersions()+p.GetPermissions() > s.nextBar.GetVersions()+s.nextBar.GetPermissions() {
			s.nextBar = p
		}
		if r.unanswered.Load() < silentProbes {
			r.unanswered.Add(1)
		}
		r.askProgress(&wire.ProgressRequest{}, nil)
	}
}

func (s *shard) answering() (n int) {
	for _, r := range s.replicas {
		if r.up() {
			n++
		}
	}
	return n
}

// reached counts the serving replicas that have the pair, and those that are not stale.
func (s *shard) reached(need token.Pair) (reached, fresh int) {
	for _, r := range s.replicas {
		if at := pairOf(r.progress.Load()); r.up() && !r.unready.Load() {
			if at.Covers(need) {
				reached++
			}
			if at.Covers(need) || at.Covers(pairOf(s.bar.Load())) {
				fresh++
			}
		}
	}
	return reached, fresh
}

// chooseForBeat is choose, made once for all the searches of one beat.
func (s *shard) chooseForBeat(beat uint64, need token.Pair) int {
	if c := s.chosen.Load(); c>>8 == beat+1 && need == (token.Pair{}) {
		return int(c & 0xff)
	}
	i := s.choose(0, need)
	if i >= 0 {
		s.chosen.Store((beat+1)<<8 | uint64(i))
	}
	return i
}

// mostCovered is what a replica that lacks no content covers, as far as can be told.
func (s *shard) mostCovered() (most int32) {
	for _, r := range s.replicas {
		if r.up() {
			most = max(most, r.covered.Load())
		}
	}
	return most
}

// choose returns the best replica outside the tried set, or -1: one that is up,
// ready, has what is needed and is fresh, and among those the least busy.
func (s *shard) choose(tried uint64, need token.Pair) int {
	best, bestCost, bar := -1, int64(0), pairOf(s.bar.Load())
	most := s.mostCovered()
	for n, start := 0, rand.IntN(max(1, len(s.replicas))); n < len(s.replicas); n++ {
		i := (start + n) % len(s.replicas)
		if tried>>i&1 != 0 {
			continue
		}
		r := s.replicas[i]
		at, cost := pairOf(r.progress.Load()), int64(r.inFlight.Load())
		for rank, flaw := range [...]bool{r.covered.Load() < most, !at.Covers(bar), !at.Covers(need), r.unready.Load(), !r.up()} {
			if flaw {
				cost += 16 << (8 * rank)
			}
		}
		if best < 0 || cost < bestCost {
			best, bestCost = i, cost
		}
	}
	return best
}
