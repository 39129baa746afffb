package replica

import "larkmoor.example/picket/internal/base/refusal"

// Callers repeat a write that is slow, so if repeats were logged, a small backlog would feed itself. A leader therefore
// has one copy of a request under way. The others wait until that has been applied, and are then answered from its
// receipt. If it left none, as after a stale basis, the next copy has a turn of its own.

// ErrOverload refuses a write that there is no room for. Nothing was done, by this copy or an earlier one.
var ErrOverload = refusal.Overloaded("the store has too many writes waiting, and nothing was done: retry later")

// ErrOverloadInDoubt takes the place of ErrOverload where an earlier copy of the write may take effect.
var ErrOverloadInDoubt = refusal.Unavailable(refusal.Overload,
	"the store has too many writes waiting, and an earlier attempt may yet take effect: retry later with the same request_id")

type requestKey struct{ author, id string }

func (w *Write) key() requestKey { return requestKey{w.request.Author, w.request.RequestId} }

// isFirstCopy notes that a write is under way, unless it is a repeat. That is answered, or waits for the first copy.
func (r *Replica) isFirstCopy(w *Write) bool {
	if w.request.RequestId == "" {
		return true
	}
	if first := r.underWay[w.key()]; first != nil {
		first.repeats = append(first.repeats, w)
		return false
	}
	if r.answerRepeat(w) {
		return false
	}
	if r.underWay == nil {
		r.underWay = map[requestKey]*Write{}
	}
	r.underWay[w.key()] = w
	return true
}

// release ends a first copy, and returns its repeats.
func (r *Replica) release(w *Write) []*Write {
	delete(r.underWay, w.key())
	return w.repeats
}

// releaseApplied has the repeats of the writes that have been applied arrive again.
func (r *Replica) releaseApplied() {
	for len(r.logged) > 0 && r.logged[0].index <= r.applied {
		r.arrived = append(r.arrived, r.release(r.logged[0])...)
		r.logged[0], r.logged = nil, r.logged[1:]
	}
}

// isServed answers a first copy whose turn has come, if an earlier leader's entry has served it meanwhile.
func (r *Replica) isServed(w *Write) bool {
	if !r.answerRepeat(w) {
		return false
	}
	for _, repeat := range r.release(w) {
		r.Refuse(repeat) // which finds the same receipt
	}
	return true
}

// answerRepeat answers a write from its receipt, and reports whether it did. In any doubt, the log decides.
func (r *Replica) answerRepeat(w *Write) bool {
	if w.request.RequestId == "" || !r.serving || r.RequestIDIsNew(w.request.RequestId) {
		return false
	}
	effect, found, err := r.state.Load().Repeat(w.request, r.history)
	if err != nil || !found || effect.Outcome.GetPoint().GetRevision() > r.applied {
		return false
	}
	if outcome := effect.Outcome; outcome != nil {
		outcome.Term = r.feed.TermOf(outcome.Point.Revision)
	}
	w.reply(effect.Outcome, effect.Rejection)
	return true
}

// Refuse answers a write that there is no room for. Only a leader that has applied all that earlier leaders left,
// and has no other copy under way, can tell that nothing was done.
func (r *Replica) Refuse(w *Write) {
	r.queueArrived()
	switch {
	case r.leading == 0 || r.node == nil:
		w.reply(nil, ErrNotLeader)
	case r.answerRepeat(w):
	case r.underWay[w.key()] != nil || r.applied <= r.foundIndex || !r.serving || r.isDeaf():
		w.reply(nil, ErrOverloadInDoubt)
	default:
		w.reply(nil, ErrOverload)
	}
}

// refuseExcess refuses the writes that have waited too long, with their repeats.
func (r *Replica) refuseExcess(q *fairQueue) {
	for _, w := range q.shed(r.cfg.Host.Elapsed()) {
		repeats := r.release(w)
		r.Refuse(w)
		for _, repeat := range repeats {
			r.Refuse(repeat)
		}
	}
}
