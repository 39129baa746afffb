package store

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

// A fault may stop only large packets on their way to the leader. It can't tell, since it gets nothing of them and its
// followers' answers are small. So a client whose write is late sends probes, and asks the leader to give way if it
// alone is deaf. The leader's probes have no time limit: a slow link, disk or loop deposes nobody.

const (
	// probeAfter is how long a write waits before the leader is probed, and the pause between probes.
	probeAfter = time.Second
	// probeBytes is more than a jumbo frame holds.
	probeBytes = 10 << 10
	// A link that loses packets of every size makes a probe stick now and then. So the leader must be deaf for deafRounds
	// in a row, and in each the others must answer probesInARow within probeLimit, which such a link doesn't allow.
	deafRounds   = 2
	probesInARow = 16
	probeLimit   = 3 * time.Second
	// roundPause outlasts the time for which calls fail at once after a failed handshake.
	roundPause = 100 * time.Millisecond
	// givingWay is how long a leader says nothing to Raft, so that the others elect one of themselves.
	givingWay = 3 * time.Second
	// givingWayEvery bounds how often it does so, since writes stop for nothing if they can't.
	givingWayEvery = time.Minute
)

// suspect probes a leader in the background, unless that is under way.
func (c *Client) suspect(leader int, term uint64) {
	if c.Replicas() == 1 || c.isProbing.Swap(true) {
		return
	}
	go func() {
		defer time.AfterFunc(probeAfter, func() { c.isProbing.Store(false) })
		for range deafRounds {
			time.Sleep(roundPause)
			if !isDeaf(c.probes[leader]) || !c.majorityHearsWithout(leader) {
				return
			}
		}
		askToGiveWay(c.probes, term)
	}()
}

// isDeaf reports whether a connection carries small packets, and sticks at the large ones that follow.
func isDeaf(peer *transport.Peer) bool {
	before := peer.Losses()
	return isAnswered(peer, 0, 0) && !isAnswered(peer, probeBytes, 0) && peer.Losses().Stuck > before.Stuck
}

// majorityHearsWithout reports whether another leader would do better. It wouldn't if the fault is at this end.
func (c *Client) majorityHearsWithout(leader int) bool {
	hearing := 0
	for i, peer := range c.probes {
		if i != leader && hearsWell(peer) {
			hearing++
		}
	}
	return 2*hearing > c.Replicas()
}

func hearsWell(peer *transport.Peer) bool {
	deadline := time.Now().Add(probeLimit)
	for range probesInARow {
		if left := time.Until(deadline); left <= 0 || !isAnswered(peer, probeBytes, left) {
			return false
		}
	}
	return true
}

func isAnswered(peer *transport.Peer, size int, limit time.Duration) bool {
	ended := make(chan error, 1)
	peer.Go(wire.MethodProbe, make([]byte, size), limit, func(_ []byte, err error) { ended <- err })
	return <-ended == nil
}

func askToGiveWay(replicas []*transport.Peer, term uint64) {
	req, _ := (&wire.Point{Term: term}).MarshalVT() // only a short buffer fails
	for _, peer := range replicas {
		peer.Go(wire.MethodGiveWay, req, probeLimit, func([]byte, error) {})
	}
}

// answerProbe refuses if the replica can't be counted on to elect a leader and store its entries.
func (s *server) answerProbe(_ context.Context, _ []byte, reply transport.Reply) {
	if status := s.current(); status.Problem != "" && !status.Leading {
		reply(nil, refusal.Unavailable(refusal.NoMajority, "%s: %s", s.cfg.Name, status.Problem))
		return
	}
	reply(nil, nil)
}

// giveWay does nothing once the term whose leader was found deaf is over. A follower passes a client's request on,
// since only connections that were made before the fault may reach the leader.
func (s *server) giveWay(ctx context.Context, found *wire.Point) (*wire.Empty, error) {
	switch status, from := s.current(), transport.Caller(ctx).Name; {
	case status.Term != found.Term:
	case !status.Leading && !slices.Contains(s.cfg.Voters, from):
		s.cfg.Log.Info("asking the leader to give way, since a client's large packets don't reach it", "client", from)
		askToGiveWay(s.heartbeats, found.Term)
	case status.Leading && !s.hasGivenWay.Swap(true):
		s.cfg.Log.Warn("giving up the lead, since large packets reach the other replicas but not this one: check its network's MTU",
			"from", from)
		s.isGivingWay.Store(true)
		time.AfterFunc(givingWay, func() { s.isGivingWay.Store(false) })
		time.AfterFunc(givingWayEvery, func() { s.hasGivenWay.Store(false) })
	}
	return &wire.Empty{}, nil
}
