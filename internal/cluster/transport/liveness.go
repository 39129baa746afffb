package transport

import (
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
)

// Each end of a link looks at it once a pulse. Pulses are counted, not timed, so waking from a pause doesn't blame the
// peer. Most of a large cluster's links are idle, so an idle one has few heartbeats.
const (
	pulse = time.Second
	// A caller that has been owed a word for missedPulses hangs up.
	missedPulses = 5
	// A server that gets any bytes speaks at every other pulse, so after stuckPulses without a word it is getting none.
	stuckPulses = 3
	// idlePulses is how long a caller that awaits nothing stays quiet.
	idlePulses = 8
)

// A liveness decides for one end of a link. At each pulse, it is told whether bytes have come and gone since the last.
type liveness interface {
	pulse(heard, spoke bool) (sendHeartbeat, dead bool)
}

// A callerLiveness expects the server to say something soon after it has been sent anything.
type callerLiveness struct {
	awaitsReply func() bool
	// quiet counts the pulses since this end last spoke, and missed those for which the server has owed a word.
	quiet, missed int
	// stuck says that missed has reached stuckPulses. Any goroutine may read it.
	stuck atomic.Bool
}

func (c *callerLiveness) pulse(heard, spoke bool) (sendHeartbeat, dead bool) {
	switch {
	case heard:
		c.missed = 0
	case spoke || c.missed > 0:
		c.missed++
	}
	c.stuck.Store(c.missed >= stuckPulses)
	if c.quiet++; spoke {
		c.quiet = 0
	}
	inDoubt := c.missed > 0 || c.quiet >= idlePulses || c.awaitsReply()
	return inDoubt && !spoke, c.missed >= missedPulses
}

// A serverLiveness speaks only when it has been spoken to.
type serverLiveness struct {
	// silent counts the pulses since the caller last spoke.
	silent int
}

func (s *serverLiveness) pulse(heard, spoke bool) (sendHeartbeat, dead bool) {
	if s.silent++; heard {
		s.silent = 0
	}
	return heard && !spoke, s.silent >= idlePulses+missedPulses
}

// watch sends the link's heartbeats, and closes it once it is dead or done is closed.
func (l *link) watch(life liveness, done <-chan struct{}) {
	defer l.socket.Close()
	for {
		select {
		case <-time.After(clock.OnBeat(pulse)):
		case <-done:
			return
		}
		sendHeartbeat, dead := life.pulse(l.heard.Swap(false), l.spoke.Swap(false))
		if dead {
			return
		}
		if sendHeartbeat {
			_ = l.send(frame{kind: kindHeartbeat}) // a full backlog speaks for itself
		}
	}
}
