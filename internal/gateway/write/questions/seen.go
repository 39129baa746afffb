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
func (q *queue) setStates(questions []*picketv1.Question) string {
	var all []string
	for _, question := range questions {
		states := make([]string, len(question.Held))
		for i, held := range question.Held {
			states[i] = stateOf(held)
		}
		question.State, all = digestOf(states), append(all, states...)
		q.setHoldersStates(question, states)
	}
	return digestOf(all)
}

func stateOf(held *picketv1.HeldItem) string {
	shown := proto.CloneOf(held)
	for _, trace := range shown.Suspicion.Traces {
		trace.Files = 0 // other files may come and go
	}
	slices.SortFunc(shown.Suspicion.Traces, byHash)
	encoded, _ := shown.MarshalVT() // it can't fail
	return digestOf([]string{string(encoded)})
}

// setHoldersStates gives each holder the state of all rows that an answer for it alone would change. It takes each row's own.
func (q *queue) setHoldersStates(question *picketv1.Question, states []string) {
	byRow, byObject := map[row][]int{}, map[string][]int{}
	for i, held := range question.Held {
		byRow[rowOf(held)], byObject[held.Object] = append(byRow[rowOf(held)], i), append(byObject[held.Object], i)
	}
	for holder, own := range byObject {
		covered := slices.Clone(own)
		for reached := range q.rowsOver(q.hopsFrom(question.Name, holder)) {
			covered = append(covered, byRow[reached]...)
		}
		var parts, others []string
		for _, i := range slices.Compact(slices.Sorted(slices.Values(covered))) {
			parts = append(parts, states[i])
			if object := question.Held[i].Object; object != holder {
				others = append(others, object)
			}
		}
		for _, i := range own {
			question.Held[i].State, question.Held[i].PassedTo = digestOf(parts), distinct(others)
		}
	}
}

func byHash(a, b *picketv1.SharedTrace) int { return cmp.Compare(a.Hash, b.Hash) }

// checkState refuses an answer to other things than were listed. With nothing open, it may be a repeat, and does nothing.
func (q *queue) checkState(req *picketv1.AnswerQuestionRequest, open []*picketv1.Question) error {
	if state := q.setStates(open); req.ExpectedState != "" && len(open) > 0 && state != req.ExpectedState {
		return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict,
			"what %q holds has changed since it was listed, so nothing was done; look at it again", req.Name)
	}
	return nil
}
