package fence

import "time"

// leastStall is how long a round must have gone on, beyond being late, to count as stalled. That leaves the replicas
// that it polls second time to answer.
const leastStall = 15 * time.Millisecond

// Stalled reports whether a round has waited much longer for its majority than is usual, so that another gateway
// would probably answer its queries sooner. It is only advice.
func (f *Fencer) Stalled() bool { return f.rounds[0].stalled() || f.rounds[1].stalled() }

func (r *rounds) stalled() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.undecided) > 0 && r.cfg.Now().Elapsed > r.undecided[0].lateAt+leastStall
}
