package sockets

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"larkmoor.example/picket/internal/cluster/transport/connlimit"
)

// Left to net/http and TLS, an answer between these sizes leaves in three or more
// writes. Each is a packet, which costs both ends more than the bytes in it.
const leastCorked, mostCorked = 2 << 10, 128 << 10

// InOneWrite is for unary calls. In the Connect protocol, their answer is one call of Write.
func InOneWrite(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	if r.ProtoMajor != 1 || strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
		return w
	}
	return corkedWriter{w, CorkOf(r)}
}

type corkedWriter struct {
	http.ResponseWriter
	cork *Cork
}

func (w corkedWriter) Write(body []byte) (int, error) {
	if len(body) < leastCorked || len(body) > mostCorked {
		return w.ResponseWriter.Write(body)
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.cork.hold()
	n, err := w.ResponseWriter.Write(body)
	return n, errors.Join(err, http.NewResponseController(w.ResponseWriter).Flush(), w.cork.release())
}

// A Cork is a connection, under any TLS, that can hold back what is written to it.
type Cork struct {
	*connlimit.Conn
	// beforeWrite, if set, is called once, at the next Write or Close.
	beforeWrite atomic.Pointer[func()]

	mu   sync.Mutex
	held *[]byte // nil unless it is holding
}

var corkBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (c *Cork) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = corkBuffers.Get().(*[]byte)
}

func (c *Cork) callBeforeWrite() {
	if hook := c.beforeWrite.Swap(nil); hook != nil {
		(*hook)()
	}
}

func (c *Cork) Close() error {
	c.callBeforeWrite()
	return c.Conn.Close()
}

func (c *Cork) Write(b []byte) (int, error) {
	c.callBeforeWrite()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.TCPConn.Write(b)
	}
	*c.held = append(*c.held, b...)
	return len(b), nil
}

func (c *Cork) release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.TCPConn.Write(*c.held)
	*c.held = (*c.held)[:0]
	corkBuffers.Put(c.held)
	if c.held = nil; err != nil { // net/http believes that all was sent, and would use the connection again
		_ = c.Close()
	}
	return err
}

// maxConnections bounds clients' connections. They also get at most half of the file descriptors.
const maxConnections = 10_000

type corkListener struct{ *connlimit.Listener }

// NewCorkListener makes each accepted connection a Cork.
func NewCorkListener(tcp net.Listener) corkListener {
	return corkListener{connlimit.Wrap(tcp, maxConnections, 0.5)}
}

func (l corkListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Cork{Conn: conn.(*connlimit.Conn)}, nil
}

type corkKey struct{}

// CorkOf returns a request's connection.
func CorkOf(r *http.Request) *Cork { return r.Context().Value(corkKey{}).(*Cork) }

// WithCork is the ConnContext of a server whose listener is a corkListener.
func WithCork(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, corkKey{}, conn)
}
