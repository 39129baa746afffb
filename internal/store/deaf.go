package store

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

// A fault may stop only large packets on their way to the leader. It can't tell, since it gets nothing of them and its
// followers' answers are small. So a client whose write is late sends probes, and asks the leader to give way if it
// alone is deaf. The leader's large probe has no time limit: a slow link, disk or loop deposes nobody.

const (
	// probeAfter is how long a write waits before the leader is probed, and the pause between probes.
	probeAfter = time.Second
	// probeBytes is more than a jumbo frame holds.
	probeBytes = 10 << 10
	// probeLimit is how long the other probes may take.
	probeLimit = 3 * time.Second
	// givingWay is how long a leader says nothing to Raft, so that the others elect one of themselves.
	givingWay = 3 * time.Second
)

// suspect probes a leader in the background, unless that is under way.
func (c *Client) suspect(leader int, term uint64) {
	if c.Replicas() == 1 || c.isProbing.Swap(true) {
		return
	}
	go func() {
		if isDeaf(c.probes[leader]) && c.majorityHearsWithout(leader) {
			req, _ := (&wire.Point{Term: term}).MarshalVT() // only a short buffer fails
			isAnswered(c.probes[leader], wire.MethodGiveWay, req, probeLimit)
		}
		time.AfterFunc(probeAfter, func() { c.isProbing.Store(false) })
	}()
}

// isDeaf reports whether a connection carries a small message, and sticks at the large one that follows.
func isDeaf(peer *transport.Peer) bool {
	if !isAnswered(peer, wire.MethodProbe, nil, probeLimit) {
		return false
	}
	before := peer.Losses()
	return !isAnswered(peer, wire.MethodProbe, make([]byte, probeBytes), 0) && peer.Losses().Stuck > before.Stuck
}

// majorityHearsWithout reports whether another leader would do better. It wouldn't if the fault is at this end.
func (c *Client) majorityHearsWithout(leader int) bool {
	hearing := 0
	for i, peer := range c.probes {
		if i != leader && isAnswered(peer, wire.MethodProbe, make([]byte, probeBytes), probeLimit) {
			hearing++
		}
	}
	return 2*hearing > c.Replicas()
}

func isAnswered(peer *transport.Peer, m wire.Method, req []byte, limit time.Duration) bool {
	ended := make(chan error, 1)
	peer.Go(m, req, limit, func(_ []byte, err error) { ended <- err })
	return <-ended == nil
}

func answerProbe(_ context.Context, _ []byte, reply transport.Reply) { reply(nil, nil) }

// giveWay does nothing unless the replica still leads the term in which it was found deaf.
func (s *server) giveWay(ctx context.Context, found *wire.Point) (*wire.Empty, error) {
	if status := s.current(); status.Leading && status.Term == found.Term && !s.isGivingWay.Swap(true) {
		s.cfg.Log.Warn("giving up the lead, since large packets reach the other replicas but not this one: check its network's MTU",
			"from", transport.Caller(ctx).Name)
		time.AfterFunc(givingWay, func() { s.isGivingWay.Store(false) })
	}
	return &wire.Empty{}, nil
}
