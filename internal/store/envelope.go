package store

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// Each replica sends its messages on two connections of its own. TCP acknowledges one that gets no reply with a
// packet of its own, so a message that Raft will answer goes as a call, and the answer as its reply.

// A peerCall is such a message's call.
type peerCall struct {
	from  int
	reply transport.Reply
}

// Send implements replica.Host.
func (l *incarnation) Send(to int, m *wire.Envelope) {
	encoded, err := m.MarshalVT()
	isHeartbeat := replica.IsHeartbeat(m)
	if err != nil || isHeartbeat && l.withholdsHeartbeat(to) || len(m.Raft) > 0 && l.server.isGivingWay.Load() {
		return
	}
	// A heartbeat overtakes the entries only while those are getting through. Otherwise it shares their fate.
	peer := l.server.peers[to]
	if m.Greeting != nil || isHeartbeat && peer.Flowing() {
		peer = l.server.heartbeats[to]
	}
	call := slices.IndexFunc(l.calls, func(c peerCall) bool { return c.from == to })
	switch {
	case m.ExpectsAnswer:
		peer.Go(wire.MethodEnvelope, encoded, 0, func(answer []byte, err error) {
			if err == nil && len(answer) > 0 {
				l.server.receive(to, answer, nil)
			}
		})
	case call >= 0 && len(m.Raft) > 0:
		l.calls[call].reply(l.server.withReport(to, encoded), nil)
		l.calls = slices.Delete(l.calls, call, call+1)
	default:
		peer.Send(wire.MethodEnvelope, encoded)
	}
}

// endCalls replies to the calls that Raft had no answer to.
func (l *incarnation) endCalls() {
	for _, call := range l.calls {
		call.reply(nil, nil)
	}
	l.calls = nil
}

// envelope takes the sender from its certificate, so only a voter can speak as one.
func (s *server) envelope(ctx context.Context, req []byte, reply transport.Reply) {
	from := slices.Index(s.cfg.Voters, transport.Caller(ctx).Name)
	if from < 0 || !s.receive(from, req, reply) {
		reply(nil, nil)
	}
}

// receive passes a peer's message to the loop, if there is room. It reports whether the loop will call reply,
// which is nil for a message that is itself a reply.
func (s *server) receive(from int, encoded []byte, reply transport.Reply) (willReply bool) {
	l, m := s.incarnation.Load(), new(wire.Envelope)
	if l == nil || m.UnmarshalVT(encoded) != nil {
		return false
	}
	if m.Undelivered != 0 {
		s.countUndelivered(s.cfg.Voters[from], m.Undelivered)
	}
	release, ok := s.budgets.envelopes.take(len(encoded))
	if !ok {
		return false
	}
	isCall := m.ExpectsAnswer && reply != nil
	posted := l.post(func() {
		if isCall {
			l.calls = append(l.calls, peerCall{from, reply})
		}
		l.replica.Receive(from, m)
		release()
	})
	if !posted {
		release()
	}
	return posted && isCall
}
