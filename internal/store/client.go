package store

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// pollTimeout is how long the client's own polls wait.
const pollTimeout = time.Second

// A Client reaches one store. It is safe for concurrent use.
type Client struct {
	// Each replica has a connection for small messages, and one for those
	// that a fence must not wait behind.
	quick []*quickLink
	bulk  []*transport.Peer
	// relayFirst is the replica that a write tries first if it can't reach the leader.
	relayFirst atomic.Int32
	detour     detour
	clocks     *Clocks
	// voucher is nil unless VouchForTime has been called.
	voucher atomic.Pointer[voucher]
	// reader is the replica that the next read asks first.
	reader  atomic.Int32
	witness Witness
	// beginRound has the replicas polled soon: see ShareRounds.
	beginRound func()
	// writing counts the calls of Write that are under way.
	writing atomic.Int32
	// slowWrites says whether the last write of each urgency waited for longer than a replica keeps a poll for a request.
	slowWrites [urgencies]atomic.Bool

	mu sync.Mutex
	// What polls have shown: the newest point, and who leads the newest term.
	newest  *wire.Point
	heard   time.Time
	leader  int
	term    uint64
	moved   chan struct{} // closed and replaced when a new term's leader is learned of
	askedAt time.Time
	doubted bool // the leader has failed a write
}

// NewClient returns a client of the named replicas. dial is called twice for each, and may return one connection.
func NewClient(voters []string, dial func(name string) *transport.Peer) *Client {
	c := &Client{moved: make(chan struct{}), witness: Witness{changed: make(chan struct{}, 1)}}
	for _, name := range voters {
		c.quick, c.bulk = append(c.quick, &quickLink{Peer: dial(name)}), append(c.bulk, dial(name))
	}
	c.beginRound, c.clocks = c.sendRiders, NewClocks(len(voters))
	c.reader.Store(rand.Int32N(int32(len(voters))))
	return c
}

// Close ends the connections, and fails all calls.
func (c *Client) Close() {
	for i := range c.quick {
		c.quick[i].Close()
		c.bulk[i].Close()
	}
}

// Replicas returns how many replicas the store has.
func (c *Client) Replicas() int { return len(c.quick) }

// Poll asks one replica how far it has applied. done runs exactly once, and must not block.
func (c *Client) Poll(replica int, req *wire.PollRequest, timeout time.Duration, done func(*wire.PollResponse, error)) {
	c.quick[replica].board()
	c.queuePoll(replica, req, timeout, done).Flush()
}

// queuePoll is Poll, except that the poll need not leave until its Flush. A poll that loses its connection is
// made once more, since replicas hang up on a node that has stood still for long.
func (c *Client) queuePoll(
	replica int, req *wire.PollRequest, timeout time.Duration, done func(*wire.PollResponse, error),
) transport.Call {
	return c.queueOnePoll(replica, req, timeout, func(resp *wire.PollResponse, err error) {
		if transport.LostConnection(err) {
			c.queueOnePoll(replica, req, timeout, done).Flush()
		} else {
			done(resp, err)
		}
	})
}

func (c *Client) queueOnePoll(
	replica int, req *wire.PollRequest, timeout time.Duration, done func(*wire.PollResponse, error),
) transport.Call {
	attested, witness := c.witness.Attest(req)
	encoded, _ := attested.MarshalVT() // only a short buffer fails
	sent := elapsed()
	return c.quick[replica].Queue(wire.MethodPoll, encoded, timeout, func(reply []byte, err error) {
		c.quick[replica].notePoll(req, err)
		resp := new(wire.PollResponse)
		if err == nil {
			err = resp.UnmarshalVT(reply)
		}
		if err != nil {
			done(nil, err)
			return
		}
		if !witness(resp) {
			c.Poll(replica, req, timeout, done)
			return
		}
		c.clocks.Hear(replica, resp, sent, elapsed())
		c.learn(resp)
		done(resp, nil)
	})
}

// Seen returns the newest point that the store has shown, with its term, or nil.
func (c *Client) Seen() *wire.Point { return c.witness.Seen() }

// learn takes a reply that the witness has let count.
func (c *Client) learn(resp *wire.PollResponse) {
	if resp.Point.GetHistory() != c.Seen().GetHistory() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if resp.Point.GetHistory() != c.newest.GetHistory() {
		c.newest, c.term = resp.Point, 0
	} else if resp.Point.GetRevision() > c.newest.GetRevision() {
		c.newest = resp.Point
	}
	if resp.Leader == 0 || int(resp.Leader) > len(c.quick) {
		return
	}
	c.heard = time.Now()
	doubted := c.doubted
	if c.doubted = false; resp.Term > c.term || doubted && resp.Term < c.term {
		c.leader, c.term = int(resp.Leader)-1, resp.Term
		close(c.moved)
		c.moved = make(chan struct{})
	}
}

// Fence returns a point that covers every write acknowledged before the call.
func (c *Client) Fence(ctx context.Context) (*wire.Point, error) { return awaitMajority(ctx, c, nil) }

// An answer is the end of a call made on another goroutine.
type answer[T any] struct {
	value T
	err   error
}

// Confirm returns nil if the store has all the points, or has been put on hold for their loss.
func (c *Client) Confirm(ctx context.Context, witnessed ...*wire.Point) error {
	_, err := awaitPoint(ctx, func(done func(*wire.Point, error)) { Confirm(c, witnessed, pollTimeout, done) })
	return err
}

func awaitMajority(ctx context.Context, p Poller, atLeast *wire.Point) (*wire.Point, error) {
	return awaitPoint(ctx, func(done func(*wire.Point, error)) { Majority(p, atLeast, pollTimeout, done) })
}

func awaitPoint(ctx context.Context, ask func(done func(*wire.Point, error))) (*wire.Point, error) {
	answered := make(chan answer[*wire.Point], 1)
	ask(func(point *wire.Point, err error) { answered <- answer[*wire.Point]{point, err} })
	select {
	case a := <-answered:
		return a.value, a.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
