package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
)

// A run is a spell of faults, and then as long as recovery takes.
const (
	faultsFor     = 12 * time.Second
	recoveryLimit = 60 * time.Second
	// One seed in floodEvery has a flood too.
	floodEvery = 5
)

// Counts says how much a run did.
type Counts struct {
	Events, Faults, BadDisks, Elections, Transfers             int
	Replacements, Setbacks, Holds, HistoryRefusals, Rehearsals int
	Repairs, BuildChanges, Raises, Floods                      int
	Acknowledged, Answered, Refused, Resumed                   int
}

// Add adds another run's counts.
func (c *Counts) Add(o Counts) {
	*c = Counts{c.Events + o.Events, c.Faults + o.Faults, c.BadDisks + o.BadDisks, c.Elections + o.Elections, c.Transfers + o.Transfers,
		c.Replacements + o.Replacements, c.Setbacks + o.Setbacks, c.Holds + o.Holds,
		c.HistoryRefusals + o.HistoryRefusals, c.Rehearsals + o.Rehearsals,
		c.Repairs + o.Repairs, c.BuildChanges + o.BuildChanges, c.Raises + o.Raises, c.Floods + o.Floods,
		c.Acknowledged + o.Acknowledged, c.Answered + o.Answered, c.Refused + o.Refused, c.Resumed + o.Resumed}
}

// A Result is the end of one run.
type Result struct {
	Counts
	// Digest covers when everything happened, and every message. Replays have the same.
	Digest uint64
	// Violation is the first promise broken, if any.
	Violation error
}

// Run simulates one seed. If trace isn't nil, it gets an account of the run.
func Run(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	return w.play(drawShape(w.rand), func() {
		w.startWorkload()
		w.startFaults()
		if seed%floodEvery == 0 {
			w.after(faultsFor/4, w.overwhelm)
		}
		w.runFor(faultsFor)
		w.recover()
	})
}

// play starts a cluster, runs a script on it, and takes it down.
func (w *world) play(s shape, script func()) (result Result) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case violation:
			result.Violation = fmt.Errorf("at %v: %s", w.now, failure)
			w.say("%s", w.problems())
		default:
			result.Violation = fmt.Errorf("at %v: panic: %v\n%s", w.now, failure, debug.Stack())
		}
		for _, n := range slices.Concat(w.nodes, w.replaced) {
			n.kill()
		}
		result.Counts, result.Digest = w.counts, w.digest
	}()
	w.build(s)
	script()
	return result
}

// recover ends all faults, and demands that the cluster comes back by itself.
func (w *world) recover() {
	w.calm = true
	w.heal()
	w.await("every replica is caught up", w.allReady)
	for _, s := range token.Stores {
		last := w.submit(w.gateways[0], w.drawWrite(s))
		w.await("a write to the "+s.String()+" is settled", func() bool { return last.settled })
	}
	for _, g := range w.gateways {
		before := g.answered
		w.await(g.name+" answers", func() bool {
			w.ask(g)
			return g.answered > before
		})
	}
	w.await("all replicas have the same state", w.converged)
	for _, s := range token.Stores {
		w.checkNoneWaits(s)
	}
}

func (w *world) await(what string, done func() bool) {
	for limit := w.now + recoveryLimit; !done(); w.runFor(100 * time.Millisecond) {
		if w.now > limit {
			w.violate("no recovery: waited in vain until %s%s", what, w.problems())
		}
	}
}
