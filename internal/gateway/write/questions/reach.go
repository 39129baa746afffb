package questions

import (
	"iter"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// An answer for one holder also settles whatever has passed on from that holder. So the holder's listing, its state and the
// answer's outcome all have those rows too.

// A row is what a question lists for one object and one hop.
type row struct{ giver, taker, object string }

func rowOf(held *picketv1.HeldItem) row {
	return row{held.Suspicion.Giver, held.Suspicion.Taker, held.Object}
}

// An entryPath is one way by which an entry has come.
type entryPath struct {
	entry *entry
	hops  []provisional.Hop
}

// indexHops must follow the last change to the entries.
func (q *queue) indexHops() {
	q.byHop, q.hopsInto = map[provisional.Hop][]entry{}, map[string][]provisional.Hop{}
	q.pathsByHop, q.reaching = map[provisional.Hop][]entryPath{}, map[string]map[string][]provisional.Hop{}
	for i, e := range q.entries {
		for _, hop := range e.hops() {
			if len(q.byHop[hop]) == 0 {
				q.hopsInto[hop.Taker] = append(q.hopsInto[hop.Taker], hop)
			}
			q.byHop[hop] = append(q.byHop[hop], e)
		}
		for _, stored := range e.Paths {
			path := make([]provisional.Hop, len(stored.Hops))
			for j, hop := range stored.Hops {
				path[j] = provisional.HopOf(hop)
			}
			for _, hop := range path {
				q.pathsByHop[hop] = append(q.pathsByHop[hop], entryPath{&q.entries[i], path})
			}
		}
	}
}

// pathsOver yields each path that has one of the hops, with its entry. A path that has several is repeated.
func (q *queue) pathsOver(hops []provisional.Hop) iter.Seq2[entry, []provisional.Hop] {
	return func(yield func(entry, []provisional.Hop) bool) {
		for _, hop := range hops {
			for _, path := range q.pathsByHop[hop] {
				if !yield(*path.entry, path.hops) {
					return
				}
			}
		}
	}
}

// rowsOver returns all that an answer to some hops would change.
func (q *queue) rowsOver(hops []provisional.Hop) map[row]bool {
	rows := map[row]bool{}
	for e, path := range q.pathsOver(hops) {
		for _, hop := range path {
			rows[row{hop.Giver, hop.Taker, e.object}] = true
		}
	}
	return rows
}

// idsOf returns a holder, and the ids that it has surely had before.
func (q *queue) idsOf(holder string) []string {
	ids := []string{holder}
	for i := 0; i < len(ids); i++ {
		for _, old := range q.renamedFrom[ids[i]] {
			if len(q.byHop[provisional.Sure(old, ids[i])]) > 0 && !slices.Contains(ids, old) {
				ids = append(ids, old)
			}
		}
	}
	return ids
}

// hopsTo returns all that lead to a holder, under any of its ids.
func (q *queue) hopsTo(holder string) (hops []provisional.Hop) {
	for _, id := range q.idsOf(holder) {
		hops = append(hops, q.hopsInto[id]...)
	}
	return hops
}

// hopsFrom returns those by which one question reaches a holder. Earlier hops also lead to other holders, so the one that
// counts in each path is the first to reach this one. A holder may be in thousands of questions, so one pass serves them all.
func (q *queue) hopsFrom(question, holder string) []provisional.Hop {
	if known, ok := q.reaching[holder]; ok {
		return known[question]
	}
	type reach struct {
		question string
		hop      provisional.Hop
	}
	ids, byQuestion, found := q.idsOf(holder), map[string][]provisional.Hop{}, map[reach]bool{}
	for _, path := range q.pathsOver(q.hopsTo(holder)) {
		var asked []string
		for at, hop := range path {
			name := nameOfHop(hop)
			if hop.Kind == wire.Hop_KIND_SURE || slices.Contains(asked, name) {
				continue
			}
			asked = append(asked, name)
			i := slices.IndexFunc(path[at:], func(later provisional.Hop) bool { return slices.Contains(ids, later.Taker) })
			if i >= 0 && !found[reach{name, path[at+i]}] {
				found[reach{name, path[at+i]}], byQuestion[name] = true, append(byQuestion[name], path[at+i])
			}
		}
	}
	q.reaching[holder] = byQuestion
	return byQuestion[question]
}

func indexOfQuestion(path []provisional.Hop, name string) int {
	return slices.IndexFunc(path, func(hop provisional.Hop) bool { return hop.Kind != wire.Hop_KIND_SURE && nameOfHop(hop) == name })
}

// answerForHolder narrows a question to one of its objects. It returns the rows that the answer would change.
func (q *queue) answerForHolder(name, holder string) ([]*picketv1.Question, *wire.Answer, error) {
	hops := q.hopsFrom(name, holder)
	for e, path := range q.pathsOver(hops) {
		if indexOfQuestion(path, name) < 0 {
			return nil, nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%q got this through another, together with "+
				"what %q has given it, so nothing was done; answer the whole question, or see all with picket review %q", e.object, path[0].Giver, holder)
		}
	}
	rows := q.rowsOver(hops)
	listed := slices.DeleteFunc(q.questions(name), func(question *picketv1.Question) bool {
		question.Held = slices.DeleteFunc(question.Held, func(held *picketv1.HeldItem) bool { return held.Object != holder && !rows[rowOf(held)] })
		return len(question.Held) == 0
	})
	return listed, q.answerOver(name, hops), nil
}

// answerTo returns the answer that a name stands for. A question stands for the hops that it lists, and a holder for all that
// lead to it.
func (q *queue) answerTo(name string) *wire.Answer {
	if !isQuestionName(name) {
		return q.answerOver(name, q.hopsTo(name))
	}
	var hops []provisional.Hop
	isListed, found, giver := q.listedUnder(name), map[provisional.Hop]bool{}, ""
	for _, e := range q.entries {
		for _, hop := range e.hops() {
			if found[hop] || !isListed(e, hop) {
				continue
			}
			found[hop], hops = true, append(hops, hop)
			if id, ok := strings.CutPrefix(hop.Giver, "doc:"); ok && hop.Giver != hop.Taker {
				giver = id
			}
		}
	}
	answer := q.answerOver(name, hops)
	answer.Giver = giver
	return answer
}

// answerOver returns an answer to some hops, with all that has come over them, whether or not that is in effect.
func (q *queue) answerOver(name string, hops []provisional.Hop) *wire.Answer {
	answer := &wire.Answer{Name: name}
	for _, hop := range hops {
		answer.Hops = append(answer.Hops, hop.Wire())
		for _, e := range q.byHop[hop] {
			if e.guess != nil { // which has only one hop
				answer.Guesses = append(answer.Guesses, e.guess)
			} else {
				answer.Objects = append(answer.Objects, e.object)
			}
		}
	}
	answer.Objects = distinct(answer.Objects)
	return answer
}
