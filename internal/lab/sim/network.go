package sim

import (
	"math/rand/v2"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/store/replica"
)

// weather is how the network and the disks behave when nothing is broken. It
// is worse than TCP: messages also overtake each other, repeat, and outlive
// the process that sent them.
type weather struct {
	delay, diskDelay        time.Duration // means
	loss, repeats, straying float64
}

var fairWeather = weather{delay: 200 * time.Microsecond, diskDelay: 200 * time.Microsecond}

func drawWeather(r *rand.Rand) weather {
	return weather{
		delay:     pick(r, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond),
		diskDelay: pick(r, 100*time.Microsecond, 2*time.Millisecond, 30*time.Millisecond),
		loss:      pick(r, 0, 0, 0.01, 0.08),
		repeats:   pick(r, 0, 0.03),
		straying:  pick(r, 0, 0.003, 0.03),
	}
}

// send may deliver a message to whichever life the receiver has by then.
func (w *world) send(from, to *process, deliver func()) {
	if w.cuts[[2]*process{from, to}] || w.chance(w.weather.loss) || from.zone != to.zone && w.chance(from.loss+to.loss) {
		return
	}
	for again := true; again; again = w.chance(w.weather.repeats) {
		delay := w.about(w.weather.delay)
		if w.chance(w.weather.straying) {
			delay = w.about(time.Second)
		}
		w.after(delay, func() { to.step(deliver) })
	}
}

// recode passes a message through its encoding, so that no memory is shared.
func recode[M any, P interface {
	*M
	transport.Message
}](w *world, m P) P {
	encoded, err := m.MarshalVT()
	w.must(err)
	w.mix(encoded)
	decoded := P(new(M))
	w.must(decoded.UnmarshalVT(encoded))
	return decoded
}

var errTimeout = refusal.Unavailable(refusal.Unreachable, "no answer in time")

// call has a node serve a request. done runs exactly once, if the caller lives.
func call[M any, P interface {
	*M
	transport.Message
}](from *process, to *node, timeout time.Duration, serve func(*replica.Replica, func(P, error)), done func(P, error)) {
	w, life, open := from.w, from.life, true
	setback := w.model.setback
	finish := func(resp P, err error) {
		if open && from.life == life {
			// A call doesn't outlast the restart of a whole store.
			if open = false; err == nil && setback != w.model.setback {
				resp, err = nil, errTimeout
			}
			done(resp, err)
		}
	}
	if !to.up && w.chance(0.9) { // mostly, a dead process's port refuses at once
		timeout = w.about(w.weather.delay)
	}
	from.after(timeout, func() { finish(nil, errTimeout) })
	w.send(from, &to.process, func() {
		serve(to.replica, func(resp P, err error) {
			if !to.up {
				return
			}
			if err == nil {
				resp = recode(w, resp)
			}
			w.send(&to.process, from, func() { finish(resp, err) })
		})
	})
}
