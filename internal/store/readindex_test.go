package store

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// The usual fence, Raft's ReadIndex at the leader. It exists only for BenchmarkFence.

const methodReadIndex wire.Method = 39

// RunWithReadIndex is Run, for a replica that also serves Client.ReadIndex.
func RunWithReadIndex(ctx context.Context, cfg Config) error {
	s, err := newServer(cfg)
	if err != nil {
		return err
	}
	cfg.Server.HandleInline(methodReadIndex, func(_ context.Context, _ []byte, reply transport.Reply) {
		l := s.incarnation.Load()
		if l == nil {
			reply(nil, replica.ErrNotLeader)
			return
		}
		l.post(func() {
			l.replica.ReadIndex(func(index uint64) {
				replyWith(reply, &wire.PollResponse{Point: &wire.Point{History: l.status.Load().History, Revision: index}}, nil)
			})
		})
	})
	return s.serve(ctx)
}

// ReadIndex asks the leader, and asks again as soon as there is another.
func (c *Client) ReadIndex(done func(*wire.PollResponse, error)) {
	answered := make(chan []byte, 1)
	for {
		leader, _, moved := c.knownLeader()
		c.quick[leader].Go(methodReadIndex, nil, pollTimeout, func(reply []byte, err error) {
			if err == nil {
				select {
				case answered <- reply:
				default:
				}
			}
		})
		select {
		case reply := <-answered:
			resp := new(wire.PollResponse)
			done(resp, resp.UnmarshalVT(reply))
			return
		case <-moved:
		case <-time.After(retryPause):
			c.askWhoLeads()
		}
	}
}
