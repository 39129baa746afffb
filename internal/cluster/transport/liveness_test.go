package transport

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// A pulsing is a link whose ends have their pulses in turn.
type pulsing struct {
	ends         [2]liveness // the caller's, and the server's
	heard, spoke [2]bool
	awaiting     bool
	cut          bool
	heartbeats   int
}

func newPulsing() *pulsing {
	p := &pulsing{}
	p.ends = [2]liveness{&callerLiveness{awaitsReply: func() bool { return p.awaiting }}, &serverLiveness{}}
	return p
}

func (p *pulsing) say(end int) { p.spoke[end], p.heard[1-end] = true, p.heard[1-end] || !p.cut }

// run calls each before every pulse. It returns the pulse at which each end hangs up, or 0.
func (p *pulsing) run(pulses int, each func()) (hungUp [2]int) {
	for n := 1; n <= pulses; n++ {
		for end, life := range p.ends {
			each()
			sendHeartbeat, dead := life.pulse(p.heard[end], p.spoke[end])
			p.heard[end], p.spoke[end] = false, false
			if dead && hungUp[end] == 0 {
				hungUp[end] = n
			}
			if sendHeartbeat {
				p.heartbeats++
				p.say(end)
			}
		}
	}
	return hungUp
}

func TestALiveLinkIsKept(t *testing.T) {
	for name, each := range map[string]func(*pulsing){
		"it is idle":         func(*pulsing) {},
		"a call takes long":  func(p *pulsing) { p.awaiting = true },
		"a request is long":  func(p *pulsing) { p.say(0) },
		"a reply is long":    func(p *pulsing) { p.awaiting = true; p.say(1) },
		"nobody awaits that": func(p *pulsing) { p.say(1) },
	} {
		p := newPulsing()
		require.Zero(t, p.run(100, func() { each(p) }), name)
	}
}

func TestALinkWithOddMessagesIsKept(t *testing.T) {
	p, random := newPulsing(), rand.New(rand.NewPCG(1, 0))
	require.Zero(t, p.run(10_000, func() {
		if end := random.IntN(10); end < len(p.ends) {
			p.say(end)
		}
	}))
}

func TestAnIdleLinkHasFewHeartbeats(t *testing.T) {
	p := newPulsing()
	p.run(10*(idlePulses+1), func() {})
	require.Equal(t, 2*10, p.heartbeats)
}

func TestBothEndsGiveUpOnALinkThatIsCut(t *testing.T) {
	for before := range 2 * idlePulses {
		for awaiting, limit := range map[bool]int{true: missedPulses + 2, false: idlePulses + missedPulses + 1} {
			p := newPulsing()
			p.awaiting = awaiting
			p.run(before, func() {})
			p.cut = true
			hungUp := p.run(100, func() {})
			require.NotContains(t, hungUp, 0)
			require.LessOrEqual(t, hungUp[0], limit)
			require.LessOrEqual(t, hungUp[1], idlePulses+missedPulses)
		}
	}
}

func TestALinkIsStuckOnlyIfNothingArrives(t *testing.T) {
	p := newPulsing()
	p.awaiting = true
	caller := p.ends[0].(*callerLiveness)
	p.run(100, func() {
		require.False(t, caller.stuck.Load())
		p.say(0)
	})
	p.cut = true
	require.Zero(t, p.run(stuckPulses+1, func() {}), "it is known before either end hangs up")
	require.True(t, caller.stuck.Load())
}
