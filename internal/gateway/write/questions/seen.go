package questions

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// An answer covers only what its reviewer saw. A question keeps its name while imports add to it, so a listing has a
// state, which the answer names.

// digestOf returns the state of some things, given theirs.
func digestOf(parts []string) string {
	sum := sha256.New()
	for _, part := range parts {
		sum.Write([]byte(part))
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}

// setStates needs all the traces of the questions. It returns the state of the whole listing, which for one question is that one's.
func setStates(questions []*picketv1.Question) string {
	var all []string
	for _, question := range questions {
		first, byObject := len(all), map[string][]string{}
		for _, held := range question.Held {
			shown := proto.CloneOf(held)
			for _, trace := range shown.Suspicion.Traces {
				trace.Files = 0 // other files may come and go
			}
			slices.SortFunc(shown.Suspicion.Traces, byHash)
			encoded, _ := shown.MarshalVT() // it can't fail
			state := digestOf([]string{string(encoded)})
			all, byObject[held.Object] = append(all, state), append(byObject[held.Object], state)
		}
		question.State = digestOf(all[first:])
		for _, held := range question.Held {
			held.State = digestOf(byObject[held.Object])
		}
	}
	return digestOf(all)
}

func byHash(a, b *picketv1.SharedTrace) int { return cmp.Compare(a.Hash, b.Hash) }

// checkState refuses an answer to other things than were listed. With nothing open, it may be a repeat, and does nothing.
func checkState(req *picketv1.AnswerQuestionRequest, open []*picketv1.Question) error {
	if state := setStates(open); req.ExpectedState != "" && len(open) > 0 && state != req.ExpectedState {
		return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict,
			"what %q holds has changed since it was listed, so nothing was done; look at it again", req.Name)
	}
	return nil
}

// answerForHolder narrows a question to one of its objects. It returns what is listed for that, and the hops that bring it.
func (q *queue) answerForHolder(name, holder string) ([]*picketv1.Question, *wire.Answer, error) {
	isAsked := func(hop provisional.Hop) bool { return hop.Kind != wire.Hop_KIND_SURE && nameOfHop(hop) == name }
	answer, hops, ids := &wire.Answer{Name: name}, map[provisional.Hop]bool{}, q.idsOf(holder)
	own := slices.DeleteFunc(slices.Clone(q.entries), func(e entry) bool { return e.object != holder })
	for _, e := range own {
		for _, path := range e.Paths {
			// Earlier hops also lead to other holders, so the one that counts is that which first reaches this one.
			hasPassed := false
			for _, stored := range path.Hops {
				hop := provisional.HopOf(stored)
				if hasPassed = hasPassed || isAsked(hop); hasPassed && slices.Contains(ids, hop.Taker) {
					if !hops[hop] {
						hops[hop], answer.Hops = true, append(answer.Hops, stored)
					}
					break
				}
			}
		}
	}
	for _, e := range own {
		for _, path := range e.Paths {
			isAnswered := slices.ContainsFunc(path.Hops, func(h *wire.Hop) bool { return hops[provisional.HopOf(h)] })
			if isAnswered && !slices.ContainsFunc(path.Hops, func(h *wire.Hop) bool { return isAsked(provisional.HopOf(h)) }) {
				return nil, nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%q got this through another, together with "+
					"what %q has given it, so nothing was done; answer the whole question, or see all with picket review %[1]q", holder, path.Hops[0].Giver)
			}
		}
	}
	q.addObjects(answer, hops)
	listed := slices.DeleteFunc(q.questions(name), func(question *picketv1.Question) bool {
		question.Held = slices.DeleteFunc(question.Held, func(held *picketv1.HeldItem) bool { return held.Object != holder })
		return len(question.Held) == 0
	})
	return listed, answer, nil
}
