package transport

import (
	"math/rand/v2"
	"time"
)

const (
	// dialTimeout bounds making a connection, and at first its handshake too.
	dialTimeout      = 3 * time.Second
	longestHandshake = 4 * dialTimeout
	// After a dial has failed, calls fail at once for a pause between these.
	redialPause, longestRedialPause = 50 * time.Millisecond, 500 * time.Millisecond
)

// A backoff is what a peer has learnt from the dials that have failed since its last connection.
type backoff struct {
	failingSince time.Time
	// slowHandshakes counts those in a row that timed out although the node's machine took the connection.
	slowHandshakes int
}

// failed returns the pause, which is about a tenth of the outage so far. So a node that restarts is soon found again.
// It is random, so that those who wait for a node don't all greet it at once.
func (b *backoff) failed(now time.Time, handshakeTimedOut bool) time.Duration {
	if b.failingSince.IsZero() {
		b.failingSince = now
	}
	if b.slowHandshakes++; !handshakeTimedOut {
		b.slowHandshakes = 0
	}
	if handshakeTimedOut { // it has waited already, and a paused node that wakes should find a connection waiting
		return redialPause
	}
	longest := min(now.Sub(b.failingSince)/10, longestRedialPause)
	return max(redialPause, longest-rand.N(1+longest/2))
}

// timeout gives a handshake longer once two have timed out. When hundreds of nodes start together, their handshakes
// share the processors. If each were given up after the same time and begun again, none would ever end.
func (b *backoff) timeout() time.Duration {
	return min(time.Duration(max(1, b.slowHandshakes))*dialTimeout, longestHandshake)
}
