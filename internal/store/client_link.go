package store

import (
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// A quickLink is the connection to one replica for small messages. A packet costs both ends far more
// than its bytes, so a write's questions ride in the same packet as the next poll of a fence.
type quickLink struct {
	*transport.Peer
	// silent says that the latest poll got no answer.
	silent atomic.Bool

	mu     sync.Mutex
	riders []rider
}

// A rider is a call that waits for a poll to be sent to its replica.
type rider struct {
	// settled is set once other replicas have said enough. The call is then never made.
	settled *atomic.Bool
	queue   func() transport.Call
}

func (l *quickLink) add(r rider) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.riders = append(l.riders, r)
}

// board queues the riders for the connection's next write. It returns the last of their calls, or nil.
func (l *quickLink) board() (last transport.Call) {
	l.mu.Lock()
	riders := l.riders
	l.riders = nil
	l.mu.Unlock()
	for _, r := range riders {
		if !r.settled.Load() {
			last = r.queue()
		}
	}
	return last
}

// ShareRounds has a write's questions ride on the rounds of a fence. begin must see to it that one begins
// soon. Call it before the first write. Without it, each question goes to every replica at once.
func (c *Client) ShareRounds(begin func()) { c.beginRound = begin }

// sendRiders sends every replica's riders without waiting for a poll.
func (c *Client) sendRiders() {
	for _, link := range c.quick {
		link.sendRiders()
	}
}

func (l *quickLink) sendRiders() {
	if call := l.board(); call != nil {
		call.Flush()
	}
}

// commandGap is about how far apart the commands are of writes that have shared a stamp.
const commandGap = 200 * time.Microsecond

// sendCommand sends a command that has been queued. Unless it is the only write under way, it first lets the others
// of its stamp catch up. They then share a packet and the leader's batch, and their answers share packets too.
func (c *Client) sendCommand(command transport.Call) {
	if c.writing.Load() > 1 {
		time.AfterFunc(commandGap, command.Flush)
	} else {
		command.Flush()
	}
}

// riding is a Poller whose polls for a request are riders. Those that are never sent never end.
type riding struct {
	*Client
	settled atomic.Bool
	// sent is set once one of them has been.
	sent atomic.Bool
}

// leaveUnlessSent sends the followers' riders, if no round has taken this write's yet.
func (r *riding) leaveUnlessSent() {
	if r.sent.Load() {
		return
	}
	leader, _, _ := r.knownLeader()
	for replica, link := range r.quick {
		if replica != leader {
			link.sendRiders()
		}
	}
}

func (r *riding) Poll(replica int, req *wire.PollRequest, timeout time.Duration, done func(*wire.PollResponse, error)) {
	if req.AwaitRequest == "" {
		r.Client.Poll(replica, req, timeout, done)
		return
	}
	r.quick[replica].add(rider{&r.settled, func() transport.Call {
		r.sent.Store(true)
		return r.queuePoll(replica, req, timeout, done)
	}})
}
