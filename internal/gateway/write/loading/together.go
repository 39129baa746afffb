package loading

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// A feed's request may put a document and its giver together. Unless the giver's id goes to another document, the giver is
// planned first, and the document takes what that one is about to have, just as if it had come in a later request.

// giversPutFirst returns, by a document's position in the request, the positions of such givers.
func giversPutFirst(req *picketv1.PutDocumentsRequest, moves *feedmoves.Load) map[int][]int {
	if !isFeed(req.GetLoad()) || req.GetLoad().GetOnlyExpiries() {
		return nil
	}
	docs, position, first := req.GetDocuments(), map[string]int{}, map[int][]int{}
	for i, doc := range docs {
		position[doc.GetId()] = i
	}
	for i, doc := range docs {
		id := doc.GetId()
		for _, from := range append(moves.UnappliedFrom(id), doc.GetTextFrom()...) {
			if j, ok := position[from]; ok && i != j && moves.Follows(from, id) {
				first[i] = append(first[i], j)
			}
		}
	}
	return first
}

// inRounds returns the positions of some documents, each in a later round than the givers that are put first.
// Documents that name each other in text_from have no such order. Then all takers come again, so that each gets what any has taken.
func inRounds(documents int, first map[int][]int) (rounds [][]int) {
	const underWay = -1
	after, hasRing := make([]int, documents), false // after counts the rounds up to a document's own
	var place func(i int) int
	place = func(i int) int {
		if hasRing = hasRing || after[i] == underWay; after[i] != 0 {
			return after[i]
		}
		round := 0
		after[i] = underWay
		for _, giver := range first[i] {
			round = max(round, place(giver))
		}
		if after[i] = round + 1; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], i)
		return after[i]
	}
	for i := range documents {
		place(i)
	}
	if hasRing {
		for _, round := range rounds {
			rounds = append(rounds, slices.DeleteFunc(slices.Clone(round), func(i int) bool { return len(first[i]) == 0 }))
		}
	}
	return rounds
}
