package store

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

const (
	// writePatience is how long a write goes on after its first failure: long
	// enough for several elections.
	writePatience = 10 * time.Second
	retryPause    = 20 * time.Millisecond
	// appliedLate is how long after the leader two followers have nearly always applied a write.
	appliedLate = 10 * time.Millisecond
	// roundLate is how long after its outcome a write waits for a round to take its polls. On a quick network the
	// outcome comes long before the next round.
	roundLate = time.Millisecond
	// watchEvery is how often a slow write asks who leads. A paused leader says nothing.
	watchEvery = 100 * time.Millisecond
	// attemptLimit ends the wait for a leader that doesn't answer and isn't replaced.
	attemptLimit = 30 * time.Second
	// quickBytes is the largest command that shares a connection with fences.
	quickBytes = 64 << 10
)

var errLeaderLost = refusal.Unavailable(refusal.NoMajority, "the leader has changed")

var errCarrierSilent = refusal.Unavailable(refusal.Unreachable, "the replica that was sent the write has stopped answering")

// Write returns once a majority of the replicas have applied the command. A
// rejection is an error, and so is overload: nothing was done. After an
// unavailable, the command may or may not take effect.
func (c *Client) Write(ctx context.Context, command *wire.Command) (*wire.Outcome, error) {
	return c.write(ctx, command, ordinary)
}

// Restrict is Write for a command that takes access away. It goes before the others that wait for the log.
func (c *Client) Restrict(ctx context.Context, command *wire.Command) (*wire.Outcome, error) {
	return c.write(ctx, command, restricting)
}

// OnlyRestrict is Restrict for a command that opens nothing. It doesn't wait for a date: without one the leader dates it,
// perhaps early but never late, and to have it too soon opens nothing.
func (c *Client) OnlyRestrict(ctx context.Context, command *wire.Command) (*wire.Outcome, error) {
	return c.write(ctx, command, onlyRestricting)
}

// Refuse is Write for a command that its sender has no room for. Only the leader can tell whether nothing was done, so that
// refuses it at once, or gives the answer of an earlier copy.
func (c *Client) Refuse(ctx context.Context, command *wire.Command) (*wire.Outcome, error) {
	return c.write(ctx, command, unwanted)
}

// An urgency is how a write waits for the log.
type urgency int

const (
	ordinary urgency = iota
	restricting
	onlyRestricting
	unwanted
	urgencies
)

func (c *Client) write(ctx context.Context, command *wire.Command, u urgency) (*wire.Outcome, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	requestID, added := command.RequestId, &wire.Command{}
	if requestID == "" { // retries need one
		requestID = rand.Text()
		added.RequestId = requestID
	}
	if v := c.voucher.Load(); v != nil {
		added.PastTime = v.pastTime()
	}
	tail, _ := added.MarshalVT()
	encoded = append(encoded, tail...) // encodings merge when joined
	c.writing.Add(1)
	defer c.writing.Add(-1)
	riders := &riding{Client: c}
	defer riders.settled.Store(true)
	replicas := c.pollAhead(riders, requestID, u)
	way := &route{Client: c}
	var outcome *wire.Outcome
	var giveUp <-chan time.Time
	for attempts := 0; ; {
		if err = c.findLeader(ctx); err == nil && outcome == nil {
			began := time.Now()
			outcome, err = c.offer(ctx, way, encoded, u, replicas)
			c.slowWrites[u].Store(time.Since(began) > replica.RequestLimit)
			attempts++
		}
		if outcome != nil {
			if err = c.awaitApplied(ctx, replicas, riders, outcome); err == nil {
				c.witness.awaitSync() // this node may be the only one outside the store that has seen the write
				return outcome, nil
			}
		}
		if attempts > 1 && connect.CodeOf(err) == connect.CodeResourceExhausted {
			return nil, replica.ErrOverloadInDoubt // an earlier attempt may have got in, and another would add to the load
		}
		if !transient(err) && ctx.Err() == nil {
			return nil, err
		}
		if giveUp == nil {
			giveUp = time.After(writePatience)
		}
		select {
		case <-time.After(retryPause):
			continue
		case <-giveUp:
		case <-ctx.Done():
		}
		return nil, inDoubt(err)
	}
}

// pollAhead spares an overloaded store the polls that would end before their write's turn came.
func (c *Client) pollAhead(riders *riding, requestID string, u urgency) *Ahead {
	if u == unwanted || c.slowWrites[u].Load() {
		return pollAfter(riders)
	}
	return PollAhead(riders, requestID, pollTimeout)
}

// awaitApplied waits until a majority has applied a write. The leader and the replicas that fences poll
// have been asked already. The others are asked only if those are late.
func (c *Client) awaitApplied(ctx context.Context, replicas Poller, riders *riding, outcome *wire.Outcome) error {
	noRound := time.AfterFunc(roundLate, riders.leaveUnlessSent)
	defer noRound.Stop()
	late := time.AfterFunc(appliedLate, c.sendRiders)
	defer late.Stop()
	_, err := awaitMajority(ctx, replicas, PointOf(outcome))
	return err
}

func inDoubt(cause error) error {
	return refusal.Unavailable(refusal.NoMajority,
		"the write may or may not have happened, so retry it with the same request_id: %s", refusal.Message(cause))
}

// transient tells the store's own troubles from a machine's rejection, which may be an unavailable too.
func transient(err error) bool {
	reason := refusal.ReasonOf(err)
	return reason == refusal.NoMajority || reason == refusal.Unreachable || reason == refusal.CatchingUp ||
		reason == quorum.AwaitingWitnesses
}

// knownLeader returns the leader of the newest term heard of, which is 0 if there is none.
func (c *Client) knownLeader() (leader int, term uint64, moved <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leader, c.term, c.moved
}

// findLeader polls the replicas if no leader has been heard of yet.
func (c *Client) findLeader(ctx context.Context) (err error) {
	if _, term, _ := c.knownLeader(); term == 0 {
		_, err = c.Fence(ctx)
	}
	return err
}

// doubt lets the next poll name another leader even in a lower term, as after
// all of a store's disks have been put back.
func (c *Client) doubt(term uint64) {
	c.mu.Lock()
	c.doubted = c.doubted || c.term == term
	c.mu.Unlock()
	c.askWhoLeads()
}

// offer sends a command to the leader once, and waits for as long as it leads.
func (c *Client) offer(ctx context.Context, way *route, command []byte, u urgency, ahead *Ahead) (*wire.Outcome, error) {
	date, err := c.date()
	if err != nil && u != onlyRestricting {
		return nil, err
	}
	leader, term, moved := c.knownLeader()
	poll, witness := c.witness.Attest(&wire.PollRequest{})
	req, carrier := &wire.WriteRequest{Command: command, Poll: poll, Date: date, Restricts: u == restricting || u == onlyRestricting, Unwanted: u == unwanted}, way.carrier(leader)
	if carrier != leader {
		req.RelayTo = uint32(leader + 1)
	}
	encoded, _ := req.MarshalVT() // only a short buffer fails
	answered := make(chan answer[[]byte], 1)
	hear := func(reply []byte, err error) { answered <- answer[[]byte]{reply, err} }
	large := len(encoded) > quickBytes
	if large {
		c.bulk[carrier].Go(wire.MethodWrite, encoded, attemptLimit, hear)
		c.sendRiders()
	} else {
		c.sendCommand(c.quick[carrier].Queue(wire.MethodWrite, encoded, attemptLimit, hear))
		c.beginRound()
	}
	watch := time.NewTicker(watchEvery)
	defer watch.Stop()
	for {
		select {
		case a := <-answered:
			if transient(a.err) {
				way.failed(carrier, leader, a.err)
				c.doubt(term)
			}
			resp, err := decodeWriteResponse(a)
			if err != nil {
				return nil, err
			}
			c.detour.note(term, len(command), carrier != leader, time.Now())
			if resp.Applied != nil && witness(resp.Applied) {
				c.learn(resp.Applied)
			} else {
				resp.Applied = nil
			}
			ahead.Hear(leader, resp.Applied)
			return resp.Outcome, nil
		case <-moved:
			way.misses = 0
			return nil, errLeaderLost
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-watch.C:
			c.askWhoLeadsEvery(watchEvery / 2)
			// A large write may itself be what keeps polls from a slow link. If it sticks, its connection says so.
			if !large && way.isBlocked(carrier, leader) {
				return nil, errCarrierSilent
			}
		}
	}
}

func decodeWriteResponse(a answer[[]byte]) (*wire.WriteResponse, error) {
	if a.err != nil {
		return nil, a.err
	}
	resp := new(wire.WriteResponse)
	if err := resp.UnmarshalVT(a.value); err != nil || resp.GetOutcome().GetPoint() == nil {
		return nil, errors.Join(errors.New("malformed outcome"), err)
	}
	return resp, nil
}

// askWhoLeads polls every replica, for learn to hear. Writes that wait together share the polls.
func (c *Client) askWhoLeads() { c.askWhoLeadsEvery(retryPause / 2) }

func (c *Client) askWhoLeadsEvery(gap time.Duration) {
	c.mu.Lock()
	due := time.Since(c.askedAt) >= gap
	if due {
		c.askedAt = time.Now()
	}
	c.mu.Unlock()
	for replica := 0; due && replica < c.Replicas(); replica++ {
		c.Poll(replica, &wire.PollRequest{}, pollTimeout, func(*wire.PollResponse, error) {})
	}
}
