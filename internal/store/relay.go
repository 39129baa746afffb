package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// A client that can't reach the leader gives its write to a follower, which passes it on and returns the reply. The
// write is acknowledged as any other, once the client itself has heard that a majority has applied it.
//
// The fault may be at the leader's end, as when only small packets reach it. It can't tell, since it gets nothing of
// the others and its followers' answers are small. So a follower that can't deliver a write says so, on a connection
// that has only ever carried small messages. The leader gives way once a majority has said that: they have shown that
// they get what it doesn't. A relay has no time limit, so a slow link, disk or loop deposes nobody.
//
// A leader whose port is closed gets nothing but the replies on its own connections, so one of those has the report too.

const (
	// reportLife is how long a follower's report counts. It covers a client's tries at each of five replicas.
	reportLife = 30 * time.Second
	// reportTimeout is how long a report may take.
	reportTimeout = 3 * time.Second
	// givingWay is how long a leader says nothing to Raft, so that the others elect one of themselves.
	givingWay = 3 * time.Second
	// givingWayEvery bounds how often it does so, since writes stop for nothing if they can't.
	givingWayEvery = time.Minute
)

// relays are a replica's connections for its clients' writes. Small ones never wait behind large ones.
type relays struct{ small, large *transport.Peers }

// relay passes a client's write on to the replica that it names.
func (s *server) relay(req *wire.WriteRequest, reply transport.Reply) {
	to, status := int(req.RelayTo)-1, s.current()
	if to >= len(s.cfg.Voters) || to == s.self {
		reply(nil, refusal.Invalid("%s can't relay to replica %d", s.cfg.Name, to))
		return
	}
	if status.Problem != "" { // it could not help to elect another leader, so it must report nothing
		reply(nil, refusal.Unavailable(refusal.NoMajority, "%s: %s", s.cfg.Name, status.Problem))
		return
	}
	release, ok := s.budgets.relayed.take(len(req.Command))
	if !ok {
		reply(nil, refusal.Overloaded("%s has too many writes to pass on: retry later", s.cfg.Name))
		return
	}
	peers := s.relays.small
	if len(req.Command) > quickBytes {
		peers = s.relays.large
	}
	peer := peers.To(s.cfg.Voters[to])
	before := peer.Losses()
	req.RelayTo = 0
	encoded, _ := req.MarshalVT() // only a short buffer fails
	peer.Go(wire.MethodWrite, encoded, 0, func(answer []byte, err error) {
		release()
		// A connection that was only reset proves nothing.
		if refusal.ReasonOf(err) == refusal.Unreachable && (!transport.LostConnection(err) || peer.Losses().Stuck > before.Stuck) {
			report, _ := (&wire.Point{Term: status.Term}).MarshalVT()
			s.unreported[to].Store(status.Term)
			s.heartbeats[to].Go(wire.MethodUndelivered, report, reportTimeout, func([]byte, error) {})
		}
		reply(answer, err)
	})
}

// undelivered has the followers' reports of writes that did not reach this replica.
type undelivered struct {
	mu sync.Mutex
	// at has the time of each follower's latest report in the term.
	term uint64
	at   map[string]time.Time
	// gaveWay is when the replica last did.
	gaveWay time.Time
}

// add counts a report, and says whether the leader should give way now.
func (u *undelivered) add(from string, term uint64, replicas int, now time.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.at == nil || term != u.term {
		u.term, u.at = term, map[string]time.Time{}
	}
	u.at[from] = now
	recent := 0
	for _, at := range u.at {
		if now.Sub(at) <= reportLife {
			recent++
		}
	}
	if 2*recent <= replicas || now.Sub(u.gaveWay) < givingWayEvery {
		return false
	}
	u.gaveWay = now
	return true
}

// withReport adds to an encoded wire.Envelope the report that its receiver has yet to be given, if there is one.
func (s *server) withReport(to int, envelope []byte) []byte {
	report, _ := (&wire.Envelope{Undelivered: s.unreported[to].Swap(0)}).MarshalVT() // only a short buffer fails
	return append(envelope, report...)                                               // encodings merge when joined
}

func (s *server) hearUndelivered(ctx context.Context, report *wire.Point) (*wire.Empty, error) {
	s.countUndelivered(transport.Caller(ctx).Name, report.Term)
	return &wire.Empty{}, nil
}

// countUndelivered takes a follower's report. One from another term is of another leader.
func (s *server) countUndelivered(from string, term uint64) {
	status := s.current()
	if status.Leading && status.Term == term && slices.Contains(s.cfg.Voters, from) &&
		s.undelivered.add(from, term, len(s.cfg.Voters), time.Now()) {
		s.cfg.Log.Warn("giving up the lead, since writes reach the other replicas but not this one: check its network's MTU, and its firewall")
		s.isGivingWay.Store(true)
		time.AfterFunc(givingWay, func() { s.isGivingWay.Store(false) })
	}
}
