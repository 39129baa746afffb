package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/cluster/transport/connlimit"
	"larkmoor.example/picket/internal/schema/wire"
)

// Reply answers one call. Call it once, from any goroutine. It copies resp and never blocks.
type Reply func(resp []byte, err error)

// InlineHandler runs on the connection's reader, in order of arrival, and must not block.
type InlineHandler func(ctx context.Context, req []byte, reply Reply)

type callerKey struct{}

// Caller returns who made the call that a handler is serving.
func Caller(ctx context.Context) Identity {
	id, _ := ctx.Value(callerKey{}).(Identity)
	return id
}

// A Server answers other nodes. Handlers may be added while it serves.
type Server struct {
	// Allow, if set before Serve, says who may make which call.
	Allow func(Identity, Method) bool
	// MayAllowLater, if set before Serve, says whether a refusal of Allow's may pass, so that the caller should try again.
	MayAllowLater func(Identity) bool
	// Amend, if set before Serve, rewrites the successful replies of some methods.
	Amend map[Method]func(resp []byte) []byte
	// Cancellable, if set before Serve, is a method whose handler's ctx also ends when the caller cancels the call.
	Cancellable Method
	// OnRefused, if set before Serve, hears of each connection whose calls are all refused.
	OnRefused func(caller Identity, why error)

	trust    Trust
	handlers [256]atomic.Pointer[InlineHandler]
	ctx      context.Context // ends with Close
	end      context.CancelFunc

	mu sync.Mutex
	// sessions holds the open connections, and whether each has been asked to redial.
	sessions map[*session]bool

	heldMu sync.Mutex
	// holders counts the calls of Together that are under way, and held has the links that they must flush.
	holders int
	held    []*link
}

// NewServer returns a server that requires a certificate from config.ClientCAs.
func NewServer(config *tls.Config) *Server { return NewServerWith(fixedTrust{config}) }

// NewServerWith is NewServer for certificates that can be replaced and revoked.
func NewServerWith(trust Trust) *Server {
	s := &Server{trust: trust, sessions: map[*session]bool{}}
	s.ctx, s.end = context.WithCancel(context.Background())
	return s
}

// HandleInline sets the handler of a method. Its ctx ends with the connection.
func (s *Server) HandleInline(m Method, h InlineHandler) { s.handlers[m].Store(&h) }

// Handle is HandleInline for a handler that may block: each call gets a goroutine.
func (s *Server) Handle(m Method, h func(ctx context.Context, req []byte) ([]byte, error)) {
	s.HandleInline(m, func(ctx context.Context, req []byte, reply Reply) {
		go func() { reply(h(ctx, req)) }()
	})
}

// Handler adapts a typed function for Handle.
func Handler[Req any, P interface {
	*Req
	Message
}, Resp Message](h func(context.Context, P) (Resp, error)) func(context.Context, []byte) ([]byte, error) {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		req := P(new(Req))
		if err := req.UnmarshalVT(body); err != nil {
			return nil, refusal.Invalid("malformed message: %v", err)
		}
		resp, err := h(ctx, req)
		if err != nil {
			return nil, err
		}
		return resp.MarshalVT()
	}
}

// maxHandshakes bounds the connections that have yet to show a certificate.
const maxHandshakes = 2048

// Serve accepts connections until Close, or until the listener is closed.
func (s *Server) Serve(listener net.Listener) error {
	// Accept wakes before the socket is gone, and the port must be free on return.
	closed := make(chan struct{})
	keepOpen := context.AfterFunc(s.ctx, func() { _ = listener.Close(); close(closed) })
	defer func() {
		if !keepOpen() {
			<-closed
		}
	}()
	limited := connlimit.Wrap(listener, maxHandshakes, 0.125)
	for {
		raw, err := limited.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil
		case err != nil: // out of descriptors, say, which passes
			time.Sleep(redialPause)
		default:
			go s.serve(raw.(*connlimit.Conn))
		}
	}
}

// Close ends Serve and every connection.
func (s *Server) Close() { s.end() }

func (s *Server) serve(raw *connlimit.Conn) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	c := &session{link: newLink(), server: s, hangUp: cancel, cancels: map[uint64]context.CancelFunc{}}
	defer s.track(c)() // before the handshake, so that Redial misses no old certificate
	greeting, greeted := context.WithTimeout(ctx, longestHandshake)
	under, conn, err := secure(greeting, raw.TCPConn, tls.Server, &tls.Config{GetConfigForClient: c.negotiate})
	greeted()
	if err != nil {
		return
	}
	raw.Exempt()
	c.caller = resolve(s.trust, IdentityOf(conn.ConnectionState().PeerCertificates[0]))
	ctx = context.WithValue(ctx, callerKey{}, c.caller)
	_ = c.run(under, conn, new(serverLiveness), func(f frame) { c.receive(ctx, f) }) // the caller sees the failure, and dials again
}

func (s *Server) track(c *session) (forget func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions[c] = false
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.sessions, c)
	}
}

// Redial asks every caller to replace its connection, so that both ends show their
// present certificates. Calls that are under way finish on the old connections.
func (s *Server) Redial() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.sessions {
		s.sessions[c] = true
		if c.send(frame{kind: kindRedial}) != nil {
			c.hangUp()
		}
	}
}

// OldConnections counts the connections that are still open after a Redial.
func (s *Server) OldConnections() (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, old := range s.sessions {
		if old {
			count++
		}
	}
	return count
}

// A session answers the calls of one connection.
type session struct {
	*link
	server *Server
	hangUp func()
	caller Identity
	// protocol is the newest that both ends speak.
	protocol uint32
	// mismatch is set if the caller speaks no protocol of ours, or has other terms.
	mismatch error
	// reported is set once OnRefused has heard of the connection.
	reported atomic.Bool
	// told is the Gossiper's list that the caller was last sent.
	told atomic.Pointer[[]byte]

	// batch is the latest, or nil. Only the reader uses this field.
	batch *batch

	cancelsMu sync.Mutex
	// cancels has the unanswered calls of the Cancellable method, by id.
	cancels map[uint64]context.CancelFunc
}

// negotiate lets any caller with a certificate finish its handshake, so that its calls
// can be refused in words. TLS itself would only send it an alert.
func (c *session) negotiate(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	config := c.server.trust.TLS().Clone()
	c.protocol, c.mismatch = agree(protocol.Own, hello.SupportedProtos, config.NextProtos)
	config.NextProtos = []string{protocolName(c.protocol)}
	if c.mismatch != nil {
		config.NextProtos = hello.SupportedProtos
	}
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.DynamicRecordSizingDisabled = true
	return config, nil
}

func (c *session) receive(ctx context.Context, f frame) {
	reply := func([]byte, error) {}
	switch f.kind {
	case kindCancel:
		c.cancel(f.id)
		return
	case kindCall:
		reply = c.replyTo(f.method, f.id)
		if f.method == c.server.Cancellable {
			ctx = c.withCancel(ctx, f.id)
		}
	default:
	}
	refused, handler := c.refusal(f.method), c.server.handlers[f.method].Load()
	switch {
	case resolve(c.server.trust, c.caller) != c.caller: // a spare has been given a place, and dials again as that node
		c.hangUp()
	case refused != nil:
		// This end may have gone back to before the caller was added. It gets no answer, but what it has witnessed counts.
		if f.method == wire.MethodPoll && handler != nil && c.mismatch == nil && errors.Is(c.server.trust.Admit(c.caller), ErrUnheardOf) {
			(*handler)(ctx, f.body, func([]byte, error) {})
		}
		reply(nil, refused)
	case c.server.Allow != nil && !c.server.Allow(c.caller, f.method):
		reply(nil, c.notAllowed(f.method))
	case handler == nil:
		reply(nil, refusal.Unavailable(refusal.CatchingUp, "call %d is not served yet", f.method))
	default:
		(*handler)(ctx, f.body, reply)
	}
}

func (c *session) notAllowed(m Method) error {
	if c.server.MayAllowLater != nil && c.server.MayAllowLater(c.caller) {
		return refusal.Unavailable(refusal.CatchingUp, "%s may not make call %d yet", c.caller.Name, m)
	}
	return refusal.New(connect.CodePermissionDenied, refusal.NoRight, "%s may not make call %d", c.caller.Name, m)
}

// refusal returns an error if the caller may make no call now. One whose certificate
// is revoked may still ask for the revocations and the membership, which is how it finds that out.
func (c *session) refusal(m Method) error {
	err := c.mismatch
	if err == nil {
		err = checkAgreed(c.protocol, protocol.Current(), m)
	}
	if err == nil && m != wire.MethodRevocations && m != wire.MethodMembership {
		err = c.server.trust.Admit(c.caller)
	}
	if err == nil {
		return nil
	}
	if c.server.OnRefused != nil && !c.reported.Swap(true) {
		c.server.OnRefused(c.caller, err)
	}
	return refusal.Unavailable(refusal.Unreachable, "%v", err)
}

// queueRevocations tells the caller of any that it has not been told of. Two replies may both do so, which is harmless.
func (c *session) queueRevocations() error {
	gossiper, ok := c.server.trust.(Gossiper)
	if !ok {
		return nil
	}
	revoked := gossiper.Revoked()
	if revoked == c.told.Load() {
		return nil
	}
	defer c.told.Store(revoked)
	return c.queue(frame{kind: kindRevocations, body: *revoked})
}

func (c *session) withCancel(ctx context.Context, id uint64) context.Context {
	c.cancelsMu.Lock()
	defer c.cancelsMu.Unlock()
	ctx, c.cancels[id] = context.WithCancel(ctx)
	return ctx
}

// cancel ends the context of a call, if it still has one.
func (c *session) cancel(id uint64) {
	c.cancelsMu.Lock()
	defer c.cancelsMu.Unlock()
	if cancel := c.cancels[id]; cancel != nil {
		delete(c.cancels, id)
		cancel()
	}
}

// checkRoom refuses a large read while the caller is far behind. That keeps room for
// the connection's other replies, so that it needn't be closed.
func (c *session) checkRoom(m Method, size int) error {
	isRead := m == wire.MethodSearch || m == wire.MethodFetch || m == wire.MethodCopy
	if isRead && size > quickWrite && c.backlogSize() >= maxBacklog/2 {
		return refusal.Overloaded("%s has too many large replies on their way to it", c.caller.Name)
	}
	return nil
}

// replyTo hangs up rather than lose a reply, so that no caller waits for ever.
func (c *session) replyTo(m Method, id uint64) Reply {
	var with *batch
	if m == c.server.Cancellable || m == wire.MethodFetch {
		with = c.joinBatch()
	}
	return func(resp []byte, err error) {
		if m == c.server.Cancellable {
			defer c.cancel(id)
		}
		f := frame{kind: kindReply, id: id, body: resp}
		if err == nil {
			err = c.refusal(m) // the caller may have been revoked while it waited
		}
		if err == nil {
			err = c.checkRoom(m, len(resp))
		}
		if err != nil {
			f.kind, f.body = kindError, encodeError(err)
		} else if amend := c.server.Amend[m]; amend != nil {
			f.body = amend(resp)
		}
		if c.queueRevocations() != nil || c.queue(f) != nil {
			c.hangUp()
		}
		if with == nil || with.answered() {
			c.server.flushReply(c.link)
		}
	}
}
