package sockets

import (
	"crypto/tls"
	"net"
	"sync"

	"larkmoor.example/picket/internal/base/admission"
)

// LimitHandshakes keeps TLS handshakes to a quarter of the processors.
//
// An HTTP/1.1 client opens a connection for each request that finds none idle, and a handshake costs
// several searches. Unchecked, a step in load feeds itself: handshakes slow the searches, so more
// requests find no idle connection. A turn lasts from the client's hello to the server's first write,
// which is all computing, so a slow client can't hold one.
//
// The newest hello goes first. In order of arrival, each would wait until its client had given up, so that the client
// never got the connections that would end its dialling. The older ones have their turns once it has them.
func LimitHandshakes(config *tls.Config) {
	turns := &turns{free: max(1, admission.Threads()/4)}
	endTurn := turns.end
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		conn := hello.Conn.(*Cork)
		if waited := turns.await(); waited && conn.hungUp() {
			endTurn()
			return nil, net.ErrClosed
		}
		conn.beforeWrite.Store(&endTurn)
		return nil, nil
	}
}

// turns is a semaphore that serves the last to come first.
type turns struct {
	mu      sync.Mutex
	free    int
	waiting []chan struct{}
}

func (t *turns) await() (waited bool) {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return false
	}
	turn := make(chan struct{})
	t.waiting = append(t.waiting, turn)
	t.mu.Unlock()
	<-turn
	return true
}

func (t *turns) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := len(t.waiting) - 1
	if last < 0 {
		t.free++
		return
	}
	close(t.waiting[last])
	t.waiting = t.waiting[:last]
}
