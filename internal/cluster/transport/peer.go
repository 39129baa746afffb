package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
)

const (
	// drainLinger lets the last one-way messages leave a link that has been replaced.
	drainLinger = 100 * time.Millisecond
	// expiryStep is how often calls with deadlines are looked at, at least. A stall of this process that
	// outlasts it shows as a late timer.
	expiryStep = 100 * time.Millisecond
)

// A Peer is one connection to another node, dialled on first use and again after it fails.
type Peer struct {
	name  string
	addr  func() string
	trust Trust
	ctx   context.Context // ends with Close
	end   context.CancelFunc

	mu       sync.Mutex
	link     *dialled // nil while down
	calls    map[uint64]*call
	lastID   uint64
	downErr  error
	redialAt time.Time
	backoff  backoff
	losses   Losses
	// expiry runs expire at expiresAt, which no call's deadline is before. That is zero while it isn't set.
	// Most calls are answered in time, and this way they cost no timer.
	expiry    *time.Timer
	expiresAt time.Time
}

// A dialled is a link at the caller's end. Its own fields need Peer.mu.
type dialled struct {
	*link
	// remote is set after the handshake.
	remote *Identity
	// life is set once the connection has been made.
	life *callerLiveness
	// generation is that of this end's certificate when the link was made. The handshake shows no older one.
	generation uint64
	// pending counts the calls that await a reply on it.
	pending int
	// draining is set once the link has been replaced.
	draining bool
	hangUp   context.CancelCauseFunc
}

// A Call is one that has been queued, and may have ended.
type Call interface {
	// Flush sends it, in one write with all else that is queued on its connection.
	Flush()
	// Cancel tells the server that the reply is of no use, if it has yet to come. The call still ends as usual.
	Cancel()
}

type call struct {
	peer *Peer
	id   uint64
	link *dialled // nil if the call failed at once
	done func([]byte, error)
	// timeout is 0 if the call has no deadline.
	timeout  time.Duration
	deadline time.Time
	// isPatient says that the timeout starts again if a message is arriving at the deadline.
	isPatient bool
}

func (c *call) Flush() {
	if c.link != nil {
		c.link.flush()
	}
}

func (c *call) Cancel() {
	c.peer.mu.Lock()
	_, unanswered := c.peer.calls[c.id]
	c.peer.mu.Unlock()
	if unanswered {
		_ = c.link.send(frame{kind: kindCancel, id: c.id}) // at worst, the server does needless work
	}
}

// NewPeer returns a peer that must prove that it is the named node.
func NewPeer(name string, addr func() string, config *tls.Config) *Peer {
	return NewPeerWith(name, addr, fixedTrust{config})
}

// NewPeerWith is NewPeer for certificates that can be replaced and revoked.
func NewPeerWith(name string, addr func() string, trust Trust) *Peer {
	p := &Peer{name: name, addr: addr, trust: trust, calls: map[uint64]*call{}}
	p.ctx, p.end = context.WithCancel(context.Background())
	return p
}

// Name returns the name of the node at the other end.
func (p *Peer) Name() string { return p.name }

// Flowing reports whether the connection is made, and what is sent on it arrives, however slowly.
func (p *Peer) Flowing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.link != nil && p.link.life != nil && !p.link.life.stuck.Load()
}

// Losses counts a peer's connections that were made, and ended while in use.
type Losses struct {
	// Stuck are those on which nothing arrived any more, and Reset the others.
	Stuck, Reset int
}

// Losses returns the counts so far.
func (p *Peer) Losses() Losses {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.losses
}

// Close fails all calls, now and later.
func (p *Peer) Close() { p.end() }

// Call sends req and waits for resp. Ending ctx abandons the call, which the other node may still carry out.
func (p *Peer) Call(ctx context.Context, m Method, req, resp Message) error {
	body, err := req.MarshalVT()
	if err != nil {
		return err
	}
	failed := make(chan error, 1)
	c := p.queue(m, body, 0, func(reply []byte, err error) {
		body = reply
		failed <- err
	})
	c.Flush()
	select {
	case err := <-failed:
		if err != nil {
			return err
		}
		return resp.UnmarshalVT(body)
	case <-ctx.Done():
		p.finish(c.id, nil, ctx.Err())
		return ctx.Err()
	}
}

// Go sends req without waiting. done runs exactly once, perhaps before Go
// returns and usually on the connection's reader, so it must not block. A
// timeout of 0 is none. Time in which this process stands still doesn't count toward it.
func (p *Peer) Go(m Method, req []byte, timeout time.Duration, done func(resp []byte, err error)) {
	p.queue(m, req, timeout, done).Flush()
}

// Queue is Go, except that the call need not leave until its Flush.
func (p *Peer) Queue(m Method, req []byte, timeout time.Duration, done func(resp []byte, err error)) Call {
	return p.queue(m, req, timeout, done)
}

// QueuePatiently is Queue for a reply that may be large for its link. The timeout starts again if it ends while
// a message is arriving, which is that reply or is ahead of it.
func (p *Peer) QueuePatiently(m Method, req []byte, timeout time.Duration, done func(resp []byte, err error)) Call {
	c := p.queue(m, req, timeout, done)
	p.mu.Lock()
	defer p.mu.Unlock()
	c.isPatient = true
	return c
}

// Send queues a message that gets no reply, and reports whether it could.
// Messages arrive in order, or are lost.
func (p *Peer) Send(m Method, req []byte) bool {
	p.mu.Lock()
	l, err := p.connect()
	p.mu.Unlock()
	return err == nil && l.send(frame{kind: kindOneWay, method: m, body: req}) == nil
}

func (p *Peer) queue(m Method, req []byte, timeout time.Duration, done func([]byte, error)) *call {
	p.mu.Lock()
	l, err := p.connect()
	if err != nil {
		p.mu.Unlock()
		done(nil, err)
		return &call{peer: p}
	}
	p.lastID++
	id := p.lastID
	c := &call{peer: p, id: id, link: l, done: done, timeout: timeout}
	l.pending++
	if timeout > 0 {
		now := time.Now()
		c.deadline = now.Add(timeout)
		p.expireBy(c.deadline, now)
	}
	p.calls[id] = c
	p.mu.Unlock()
	if err := l.queue(frame{kind: kindCall, method: m, id: id, body: req}); err != nil {
		p.finish(id, nil, err)
	}
	return c
}

func (p *Peer) finish(id uint64, resp []byte, err error) {
	p.mu.Lock()
	c, ok := p.calls[id]
	if ok {
		delete(p.calls, id)
		c.link.pending--
		c.link.closeIfDrained()
	}
	p.mu.Unlock()
	if ok {
		c.done(resp, err)
	}
}

// expireBy needs p.mu.
func (p *Peer) expireBy(deadline, now time.Time) {
	if deadline.Sub(now) > expiryStep {
		deadline = now.Add(expiryStep)
	}
	if !p.expiresAt.IsZero() && !deadline.Before(p.expiresAt) {
		return
	}
	p.expiresAt = deadline
	if p.expiry == nil {
		p.expiry = time.AfterFunc(time.Until(deadline), p.expire)
	} else {
		p.expiry.Reset(time.Until(deadline))
	}
}

// expire fails the calls that are past their deadlines. It first puts those off by as long as it is late itself,
// since their replies may have been waiting for this process all that time.
func (p *Peer) expire() {
	var late []*call
	var stall time.Duration
	p.mu.Lock()
	now := time.Now()
	if !p.expiresAt.IsZero() {
		stall = max(0, now.Sub(p.expiresAt))
	}
	p.expiresAt = time.Time{}
	for _, c := range p.calls {
		if c.timeout <= 0 {
			continue
		}
		if c.deadline = c.deadline.Add(stall); !c.deadline.After(now) && c.isPatient && c.link.receiving.Load() {
			c.deadline = now.Add(c.timeout)
		}
		if c.deadline.After(now) {
			p.expireBy(c.deadline, now)
		} else {
			late = append(late, c)
		}
	}
	p.mu.Unlock()
	for _, c := range late {
		p.finish(c.id, nil, refusal.Unavailable(refusal.Unreachable, "%s did not answer in %v", p.name, c.timeout))
	}
}

// connect needs p.mu.
func (p *Peer) connect() (*dialled, error) {
	if p.link != nil && p.link.hangUpIfRevoked(p.trust) != nil {
		p.link = nil
	}
	// A server refuses a revoked certificate but keeps its connection, and may never have asked for a redial.
	generation := p.trust.Generation()
	if p.link != nil && p.link.generation != generation {
		p.drain(p.link)
	}
	if p.link == nil {
		if time.Now().Before(p.redialAt) {
			return nil, p.downErr
		}
		ctx, hangUp := context.WithCancelCause(p.ctx)
		p.link = &dialled{link: newLink(), generation: generation, hangUp: hangUp}
		go p.run(ctx, p.link)
	}
	return p.link, nil
}

// hangUpIfRevoked keeps a node whose certificate is revoked from being told or believed anything.
func (l *dialled) hangUpIfRevoked(trust Trust) error {
	if l.remote == nil {
		return nil
	}
	err := trust.Admit(*l.remote)
	if err != nil {
		l.hangUp(err)
	}
	return err
}

func (l *dialled) closeIfDrained() {
	if l.draining && l.pending == 0 {
		time.AfterFunc(drainLinger, func() { l.hangUp(nil) })
	}
}

func (p *Peer) dial(ctx context.Context, l *dialled) (*socket, *tls.Conn, error) {
	p.mu.Lock()
	ctx, cancel := context.WithTimeout(ctx, p.backoff.timeout())
	p.mu.Unlock()
	defer cancel()
	tcp, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", p.addr())
	if err != nil {
		return nil, nil, err
	}
	config := p.trust.TLS().Clone()
	config.ServerName = certifiedName(p.trust, p.name)
	config.NextProtos = slices.Concat(offerOf(protocol.Own), config.NextProtos)
	config.DynamicRecordSizingDisabled = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		l.remote = new(resolve(p.trust, IdentityOf(state.PeerCertificates[0])))
		return p.trust.Admit(*l.remote)
	}
	under, conn, err := secure(ctx, tcp, tls.Client, config)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, nil, fmt.Errorf("%w: %w", errSlowHandshake, err)
	}
	return under, conn, explainAlert(err)
}

var errSlowHandshake = errors.New("no handshake")

func (p *Peer) run(ctx context.Context, l *dialled) {
	defer l.hangUp(nil)
	under, conn, err := p.dial(ctx, l)
	connected, wasSlow := err == nil, errors.Is(err, errSlowHandshake)
	if connected {
		context.AfterFunc(ctx, func() { _ = under.Close() })
		life := &callerLiveness{awaitsReply: func() bool { return p.awaitsReply(l) }}
		p.mu.Lock()
		l.life, p.backoff = life, backoff{}
		p.mu.Unlock()
		err = l.run(under, conn, life, func(f frame) { p.receive(l, f) })
	}
	if cause := context.Cause(ctx); cause != nil {
		err = cause
	}
	err = refusal.Unavailable(refusal.Unreachable, "can't reach %s: %v", p.name, err)
	if connected {
		err = lostConnection{err}
	}
	var failed []*call
	p.mu.Lock()
	for id, c := range p.calls {
		if c.link == l {
			failed = append(failed, c)
			delete(p.calls, id)
		}
	}
	if p.link == l {
		switch p.link, p.downErr = nil, err; {
		case !connected:
			p.redialAt = time.Now().Add(p.backoff.failed(time.Now(), wasSlow))
		case l.life.stuck.Load():
			p.losses.Stuck++
		default:
			p.losses.Reset++
		}
	}
	p.mu.Unlock()
	for _, c := range failed {
		c.done(nil, err)
	}
}

// A lostConnection is the refusal of a call whose connection had been made, and ended.
type lostConnection struct{ error }

func (l lostConnection) Unwrap() error { return l.error }

// LostConnection reports whether a call failed because its connection ended. The other node may be well,
// and have hung up because this one was silent for long.
func LostConnection(err error) bool { return errors.As(err, &lostConnection{}) }

func (p *Peer) awaitsReply(l *dialled) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return l.pending > 0
}

// receive runs on the goroutine that set l.remote, so it reads that without the lock.
func (p *Peer) receive(l *dialled, f frame) {
	switch {
	case l.hangUpIfRevoked(p.trust) != nil:
	case f.kind == kindReply:
		p.finish(f.id, f.body, nil)
	case f.kind == kindRevocations:
		if gossiper, ok := p.trust.(Gossiper); ok {
			gossiper.Hear(f.body)
		}
	case f.kind == kindRedial:
		p.mu.Lock()
		p.drain(l)
		p.mu.Unlock()
	default:
		p.finish(f.id, nil, decodeError(f.body))
	}
}

// drain leaves a link to finish its calls. The next call dials a new one. It needs p.mu.
func (p *Peer) drain(l *dialled) {
	if p.link == l {
		p.link = nil
	}
	l.draining = true
	l.closeIfDrained()
}
