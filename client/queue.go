package client

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
)

const (
	// readsPerGateway makes the default of Config.MaxReads.
	readsPerGateway = 256
	// readBacklog bounds the reads that wait in an overload.
	readBacklog = 2048
	// longestQueue is how long a read waits for its turn.
	longestQueue = time.Second
)

// A readQueue keeps a client from sending more reads than the cluster can answer. A gateway can't shed a queue that forms
// here, for want of connections, and a read that it refuses has already cost it much. So the client queues its reads as a
// gateway does: in order through a burst, and newest first, with fewer under way, once a backlog has lasted.
type readQueue struct {
	lane *admission.Lane
	// quickest is the least time that a read has taken. In an overload, the rest of a read's time counts as queueing.
	quickest atomic.Int64
}

func newReadQueue(most int) *readQueue {
	return &readQueue{lane: admission.NewLane(admission.Limits{
		Name: "reads", Open: math.MaxInt32, Busy: most, Cost: most, Share: math.MaxInt32,
		Timeout: longestQueue, Backlog: readBacklog,
	})}
}

// enter returns once a read may be sent. Call leave when it has ended.
func (q *readQueue) enter(ctx context.Context) (leave func(), _ error) {
	ticket, err := q.lane.Open("")
	if err != nil {
		return nil, err
	}
	if err = ticket.Begin(ctx, 1); err == nil {
		began := time.Now()
		return func() { q.leave(ticket, time.Since(began)) }, nil
	}
	ticket.Close()
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		err = refusal.Overloaded("this client has more reads than the cluster answers in time; nothing was done")
	}
	return nil, err
}

func (q *readQueue) leave(ticket *admission.Ticket, took time.Duration) {
	quickest := time.Duration(q.quickest.Load())
	if quickest == 0 || took < quickest {
		q.quickest.Store(int64(took))
	} else if ticket.InOverload() {
		ticket.NoteRound(admission.Round{Queueing: took - quickest, Timed: true})
	}
	ticket.Close()
}
