package versions

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// askAt is ask, and dates what is new in the question. More text may come to a file without any new restriction, and
// a person who listed the question before hasn't seen that text.
func (w *writer) askAt(s *picketv1.Suspicion, now int64) picketv1.Verdict {
	if w.tx.Protocol() < wire.RulesProtocol {
		return w.ask(s)
	}
	before := w.loadPair(s.Giver, s.Taker)
	verdict := w.ask(s)
	if verdict != picketv1.Verdict_VERDICT_UNSPECIFIED {
		return verdict
	}
	after := w.loadPair(s.Giver, s.Taker)
	if before.suspicion == nil || before.Verdict != 0 || provisional.HasMoreEvidence(after.suspicion, before.suspicion) {
		after.GrewAt = now
		w.savePair(after)
	}
	return verdict
}
