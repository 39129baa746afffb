package sockets

import (
	"crypto/tls"

	"larkmoor.example/picket/internal/base/admission"
)

// LimitHandshakes keeps TLS handshakes to a quarter of the processors.
//
// An HTTP/1.1 client opens a connection for each request that finds none idle, and a handshake costs
// several searches. Unchecked, a step in load feeds itself: handshakes slow the searches, so more
// requests find no idle connection. A turn lasts from the client's hello to the server's first write,
// which is all computing, so a slow client can't hold one.
func LimitHandshakes(config *tls.Config) {
	turns := make(chan struct{}, max(1, admission.Threads()/4))
	endTurn := func() { <-turns }
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		select {
		case turns <- struct{}{}:
			hello.Conn.(*Cork).beforeWrite.Store(&endTurn)
			return nil, nil
		case <-hello.Context().Done():
			return nil, hello.Context().Err()
		}
	}
}
