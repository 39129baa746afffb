package store

import (
	"context"
	"sync/atomic"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// An IDCheck finds out whether a store has served the request id of a command that is meant for the other store.
type IDCheck struct {
	client    *Client
	requestID string
	// lacking is how many more replicas must say no.
	lacking atomic.Int32
	// settled is set by the answer that decides. That then sets used, and closes decided.
	settled atomic.Bool
	used    bool
	decided chan struct{}
}

// CheckID asks each replica along with its next poll, and doesn't wait for their answers.
// Call it before the write's stamp is begun, so that the stamp's round takes the question.
func (c *Client) CheckID(author, requestID string) *IDCheck {
	k := &IDCheck{client: c, requestID: requestID, decided: make(chan struct{})}
	k.lacking.Store(int32(c.Replicas()/2 + 1))
	req, _ := (&wire.GetRequest{RequestId: requestID, Author: author}).MarshalVT() // only a short buffer fails
	for _, link := range c.quick {
		link.add(rider{&k.settled, func() transport.Call { return link.Queue(wire.MethodCheckID, req, pollTimeout, k.hear) }})
	}
	return k
}

func (k *IDCheck) hear(reply []byte, err error) {
	var resp wire.GetResponse
	if err != nil || resp.UnmarshalVT(reply) != nil {
		return
	}
	if (resp.RequestIdUsed || k.lacking.Add(-1) == 0) && !k.settled.Swap(true) {
		k.used = resp.RequestIdUsed
		close(k.decided)
	}
}

// Refusal returns an error if the store has served the id. It returns nil once a majority has said no, or
// ctx has ended. After the stamp the answers are nearly always in. If they aren't, the other replicas are asked too.
func (k *IDCheck) Refusal(ctx context.Context) error {
	if !k.settled.Load() {
		k.client.sendRiders()
		select {
		case <-k.decided:
		case <-ctx.Done():
		}
	}
	if !k.settled.Load() {
		return nil
	}
	if <-k.decided; k.used {
		return state.ErrRequestIDUsed(k.requestID)
	}
	return nil
}
