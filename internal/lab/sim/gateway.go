package sim

import (
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/replica"
)

const (
	callTimeout = 500 * time.Millisecond
	idlePoll    = 250 * time.Millisecond
	retryPause  = 30 * time.Millisecond
	// reloadPause is what mirror.Follower leaves between one mirror and the next.
	reloadPause = 100 * time.Millisecond
)

// A gateway is the production fencer and mirror, fed as mirror.Follower feeds them.
type gateway struct {
	process
	fencer *fence.Fencer
	clocks [2]*store.Clocks
	// floors has the time floor in each store's latest reply.
	floors    [2]int64
	mirror    *mirror.Mirror // nil while loading
	following [2]bool
	waiting   []*query // for the mirror
	leader    [2]int   // a guess
	answered  int
	// saved has every mirror that it has saved, oldest first. It outlasts a crash.
	saved [][]byte
}

func (g *gateway) start() {
	if g.up {
		return
	}
	g.up, g.mirror, g.following, g.waiting = true, nil, [2]bool{}, nil
	g.fencer = fence.New(fence.Config{Replicas: g.w.voters, Poll: g.pollForFence, After: g.after,
		Now: func() fence.Instant { return fence.Instant{Wall: g.Now().UnixMicro(), Elapsed: g.w.now} }})
	g.clocks = [2]*store.Clocks{store.NewClocks(g.w.voters[0]), store.NewClocks(g.w.voters[1])}
	g.resumeOrLoad()
	g.keepSaved()
	for _, s := range token.Stores {
		g.keepFresh(s)
	}
}

// A poller is a store.Poller.
type poller struct {
	*gateway
	store token.Store
}

func (p poller) Replicas() int { return p.w.voters[p.store] }

func (p poller) Poll(index int, req *wire.PollRequest, timeout time.Duration, done func(*wire.PollResponse, error)) {
	attested, witness := p.witnesses[p.store].Attest(req)
	to, sent := p.w.address(&p.process, p.store, index), p.w.now
	call(&p.process, to, timeout, func(r *replica.Replica, reply func(*wire.PollResponse, error)) {
		r.Poll(attested, reply)
	}, func(resp *wire.PollResponse, err error) {
		if err == nil && !witness(resp) {
			p.Poll(index, req, timeout, done)
			return
		}
		if err == nil {
			p.clocks[p.store].Hear(index, resp, sent, p.w.now)
			p.floors[p.store] = resp.TimeFloor
		}
		if resp.GetLeader() > 0 {
			p.leader[p.store] = int(resp.Leader) - 1
		}
		done(resp, err)
	})
}

func (g *gateway) leaderOf(s token.Store) *node { return g.w.address(&g.process, s, g.leader[s]) }

// confirm is store.Confirm, with done run outside its lock. No points need no poll.
func (g *gateway) confirm(s token.Store, points []*wire.Point, done func(error)) {
	if len(points) == 0 {
		done(nil)
		return
	}
	store.Confirm(poller{g, s}, points, callTimeout, func(_ *wire.Point, err error) { g.after(0, func() { done(err) }) })
}

func (g *gateway) pollForFence(s token.Store, index int, done func(*wire.PollResponse, error)) {
	m, req := g.mirror, &wire.PollRequest{}
	if m != nil && g.w.chance(0.7) { // otherwise, as if the changes were too large to bring
		req.BringAfter = m.Progress().Received[s].Wire()
	}
	poller{g, s}.Poll(index, req, callTimeout, func(resp *wire.PollResponse, err error) {
		if err == nil { // as if other gateways were busy, or idle
			resp.PaceUs = pick[uint32](g.w.rand, 0, 0, 3_000, 50_000)
		}
		done(resp, err)
		if m == nil || err != nil || resp.Point.History != m.Progress().Received[s].History {
			return
		}
		if resp.Batch != nil {
			g.offer(m, s, resp.Batch)
		}
		if resp.Point.Revision > m.Progress().Received[s].Revision && !g.following[s] {
			g.follow(m, g.w.address(&g.process, s, index))
		}
	})
}

func (g *gateway) follow(m *mirror.Mirror, from *node) {
	s := from.store
	g.following[s] = true
	req := &wire.FollowRequest{After: m.Progress().Received[s].Wire(), Abridged: true}
	call(&g.process, from, callTimeout, func(r *replica.Replica, reply func(*wire.Batch, error)) {
		reply(r.Changes(req))
	}, func(batch *wire.Batch, err error) {
		g.following[s] = false
		if err == nil && batch.Through > batch.After && g.witnesses[s].Accept(batch.History, batch.Through, batch.Term) {
			g.offer(m, s, batch)
			g.follow(m, from)
		}
	})
}

func (g *gateway) offer(m *mirror.Mirror, s token.Store, batch *wire.Batch) {
	m.Offer(s, batch)
	g.checkMirror()
	g.serveWaiting()
}

// checkMirror replaces a mirror whose history is gone, which only going back may cause.
func (g *gateway) checkMirror() {
	if g.mirror == nil {
		return
	}
	err := g.mirror.Progress().Err
	if errors.Is(err, fence.ErrGone) {
		if g.w.model.setback == nil {
			g.w.violate("%s finds that a store has another history, though it has not gone back", g.name)
		}
		g.mirror, err = nil, nil
		g.after(reloadPause, g.resumeOrLoad)
	}
	g.w.must(err)
}

// stamp is the fencer's, with done run outside its lock.
func (g *gateway) stamp(s token.Store, done func(token.Point, error)) {
	g.fencer.Stamp(s, func(point token.Point, err error) { g.after(0, func() { done(point, err) }) })
}

// keepFresh fences a store now and then, and stamps the other's unstamped changes with it.
func (g *gateway) keepFresh(s token.Store) {
	m, through, unstamped := g.mirror, uint64(0), false
	var claims []*wire.Point
	if m != nil {
		through, unstamped = m.Unstamped(s.Other())
		claims = m.Claims(s.Other())
		g.announce(m, s)
	}
	g.confirm(s, claims, func(unconfirmed error) {
		g.stamp(s, func(point token.Point, err error) {
			switch {
			case err != nil || m == nil:
			case point.History != m.Progress().Received[s].History:
				m.Fail(fence.ErrGone)
			case unstamped && unconfirmed == nil:
				m.Stamp(s.Other(), through, point)
			}
			g.checkMirror()
			g.serveWaiting()
			g.after(g.w.about(idlePoll), func() { g.keepFresh(s) })
		})
	})
}

// announce tells the other store of a new term of s, if that is due. If the command is lost, it will be due again.
func (g *gateway) announce(m *mirror.Mirror, s token.Store) {
	if command, _ := m.Announcement(s, g.witnesses[s].Seen()); command != nil {
		to := g.leaderOf(s.Other())
		g.w.send(&g.process, &to.process, func() { to.propose(command) })
	}
}

// load scans one store and then the other, from any replicas, however stale.
func (g *gateway) load() {
	m, all := mirror.New(), keys.Through(keys.Control)
	g.scan(token.Permissions, all, func(first *wire.ScanResponse) {
		g.w.must(m.Load(token.Permissions, first.Ops))
		g.scan(token.Versions, all, func(second *wire.ScanResponse) {
			g.w.must(m.Load(token.Versions, second.Ops))
			m.Start([2]*wire.Position{first.Position, second.Position})
			g.mirror = m
			g.checkMirror()
		})
	})
}

func (g *gateway) scan(s token.Store, buckets keys.Set, done func(*wire.ScanResponse)) {
	from := g.w.address(&g.process, s, g.w.rand.IntN(g.w.voters[s]))
	call(&g.process, from, callTimeout, func(r *replica.Replica, reply func(*wire.ScanResponse, error)) {
		reply(scanAll(r, buckets))
	}, func(all *wire.ScanResponse, err error) {
		if at := all.GetPosition(); err != nil || !g.witnesses[s].Accept(at.Point.History, at.Point.Revision, at.Term) {
			g.after(g.w.about(4*retryPause), func() { g.scan(s, buckets, done) })
			return
		}
		done(all)
	})
}

func scanAll(r *replica.Replica, buckets keys.Set) (*wire.ScanResponse, error) {
	view, err := r.View(0)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	all, req := &wire.ScanResponse{Position: view.Position}, &wire.ScanRequest{Buckets: buckets}
	for {
		page, err := r.Page(view, req)
		if all.Ops, req.Start = append(all.Ops, page.Ops...), page.Next; err != nil || page.Next == nil {
			return all, err
		}
	}
}

// fence finds the oldest snapshot that a query may have.
func (g *gateway) fence(q *query, attempt int) {
	g.fencer.Query(attempt, func(f fence.Fence, again bool, err error) {
		if err == nil {
			g.w.checkClock(g)
		}
		g.after(0, func() {
			switch bound, ok := q.presented.Join(token.Token{Pair: f.Pair, Time: f.Time}); {
			case again:
				g.fence(q, attempt+1)
			case err == nil && ok:
				q.bound = bound
				g.waiting = append(g.waiting, q)
				g.serveWaiting()
			default:
				g.w.counts.Refused++
			}
		})
	})
	g.after(g.w.about(time.Millisecond), g.fencer.Hurry) // the shards have answered
}

func (g *gateway) serveWaiting() {
	waiting := g.waiting
	g.waiting = nil
	for _, q := range waiting {
		err := mirror.ErrBehind
		if g.mirror != nil {
			err = g.mirror.Read(q.bound, q.user, func(snapshot *mirror.Snapshot) { g.w.checkAnswer(g, q, snapshot) })
		}
		switch {
		case err == nil:
			g.answered++
		case refusal.ReasonOf(err) == refusal.Held:
			g.w.counts.Refused++
		case !errors.Is(err, mirror.ErrBehind):
			g.w.must(err)
		case g.w.now-q.began > 3*time.Second:
			g.w.counts.Refused++
		default:
			g.waiting = append(g.waiting, q)
		}
	}
}
