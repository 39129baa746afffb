package importer

import (
	"bytes"
	"context"
	"slices"
	"sync"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/tree"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/succession"
)

// findBelated is findChained for a chain whose later moves came in earlier imports. a's text comes to b only now, but c
// has named b and has that text already. It was compared with b when that still had the readers of other text.
func (l *loader) findBelated(
	ctx context.Context, stored map[string]*picketv1.StoredDocument, found []renumbering,
) (belated []renumbering, err error) {
	present, ever, err := l.earlierTakers(ctx, stored, found)
	if err != nil {
		return nil, err
	}
	involved, known := map[string]bool{}, map[tree.Move]bool{}
	var bringing []renumbering
	var newIDs []string
	for _, r := range found {
		if known[r.Move] = true; (r.bringsText || r.awaitsRows) && len(ever[r.To]) > 0 {
			involved[r.From], bringing, newIDs = true, append(bringing, r), append(newIDs, r.To)
		}
	}
	if len(bringing) == 0 {
		return nil, nil
	}
	for _, id := range postorder(newIDs, ever) {
		involved[id] = true
	}
	texts, err := l.textChanges(ctx, involved)
	if err != nil {
		return nil, err
	}
	moves, err := l.lateMoves(ctx, bringing, texts)
	for i, r := range bringing {
		takers := slices.DeleteFunc(postorder(present[r.To], present), func(to string) bool {
			return !hasTakenEarly(texts[r.From], texts[r.To], texts[to])
		})
		if len(moves[i].Passages) > 0 && !stored[r.To].GetRetracted() { // such an id records neither text nor moves
			takers = append(takers, slices.DeleteFunc(postorder(ever[r.To], ever), func(to string) bool {
				return !texts[to].mayKeep(moves[i])
			})...)
		}
		for _, to := range withoutLeftovers(takers, r.Move, texts, ever) {
			if move := (tree.Move{From: r.From, To: to}); to != r.From && !known[move] {
				isStored := stored[r.From] != nil
				known[move], belated = true, append(belated, renumbering{
					Move: move, isInService: true, isRefilled: r.isRefilled, isFresh: r.isFresh, bringsText: isStored, awaitsRows: !isStored,
					awaitsRefiling: isStored && l.hasRowsFor(r),
				})
			}
		}
	}
	return belated, err
}

// withoutLeftovers drops the takers whose share in a move's text is older than the only link by which it could have come.
func withoutLeftovers(takers []string, move tree.Move, texts map[string]textChange, next map[string][]string) []string {
	if len(takers) == 0 {
		return nil
	}
	givers := map[string][]string{}
	for _, from := range postorder([]string{move.To}, next) {
		for _, to := range next[from] {
			givers[to] = append(givers[to], from)
		}
	}
	origin, via := texts[move.From], texts[move.To]
	brought := via.Gains().Union(origin.Before.Passages).Union(origin.After.Passages.Among(via.After.Passages))
	return slices.DeleteFunc(takers, func(to string) bool {
		from := slices.Compact(slices.Clone(givers[to]))
		return len(from) == 1 && !origin.isUnreachable && texts[to].SharesOnlyLeftover(from[0], brought)
	})
}

// lateMoves returns the text of each move, or none if no other document can have it.
// That lacks the sentences which many other documents have, unless there are no others.
func (l *loader) lateMoves(ctx context.Context, bringing []renumbering, texts map[string]textChange) ([]succession.LateMove, error) {
	keepers, holders, anyUnreachable := map[uint32]int{}, map[uint32]int{}, false
	for _, text := range texts {
		anyUnreachable = anyUnreachable || text.isUnreachable
		for _, sentence := range text.kept() {
			keepers[sentence]++
		}
	}
	moves, oldIDs := make([]succession.LateMove, len(bringing)), map[string]bool{}
	for i, r := range bringing {
		oldIDs[r.From] = true
		isNamedAnew := !r.isUnnamed && texts[r.To].Namings[r.From] == succession.Unheard && slices.Contains(l.input.movedFrom[r.To], r.From)
		origin, via := texts[r.From], texts[r.To]
		if !isNamedAnew && via.isUnreachable { // it would seem to gain all that it has, on any night
			continue
		}
		if isNamedAnew && origin.isUnreachable {
			origin.Before.Passages = via.After.Passages
		}
		m := succession.NewLateMove(origin.Change, via.Change, isNamedAnew)
		if anyUnreachable || slices.ContainsFunc(m.Passages, func(sentence uint32) bool { return keepers[sentence] > 0 }) {
			moves[i] = m
			for _, sentence := range m.Passages {
				holders[sentence] = 0
			}
		}
	}
	if len(holders) == 0 {
		return moves, nil
	}
	isNoTaker := func(id string) bool { _, isInvolved := texts[id]; return !isInvolved || oldIDs[id] }
	err := l.eachText(ctx, isNoTaker, func(_ string, text succession.Text) {
		for _, sentence := range text.Passages {
			if _, ok := holders[sentence]; ok {
				holders[sentence]++
			}
		}
	})
	if err != nil {
		return nil, err
	}
	readStored := sync.OnceValue(func() map[uint32]int { return l.countStoredSentences(ctx, texts) })
	for i, m := range moves {
		via := texts[bringing[i].To]
		had, ofVia, ofOrigin := via.Before.Passages, via.kept(), texts[bringing[i].From].kept()
		isStock := func(s uint32) bool {
			// The new id may always have had it, and a feed of changes has too few documents to show that.
			one := fingerprint.Passages{s}
			mayBeOld := had.Count(one) > 0 && keepers[s] > ofOrigin.Count(one)+ofVia.Count(one)
			return holders[s] >= stockAmong || mayBeOld && holders[s]+readStored()[s] >= stockAmong
		}
		if rare := slices.DeleteFunc(slices.Clone(m.Passages), isStock); len(rare) > 0 {
			moves[i].Passages = rare
		}
	}
	return moves, nil
}

// countStoredSentences counts in a sample of the documents that are neither involved nor in the input, and haven't moved.
// What can't be read counts for nothing, which only closes more.
func (l *loader) countStoredSentences(ctx context.Context, involved map[string]textChange) map[uint32]int {
	resp, _ := patiently(ctx, l.cluster.DescribeDocuments, &picketv1.DescribeDocumentsRequest{Sample: true, WholeSketches: true})
	sketches, holders := map[string][]byte{}, map[uint32]int{}
	for _, doc := range resp.GetDocuments() {
		if _, isInvolved := involved[doc.GetId()]; !isInvolved && doc.GetMovedTo() == "" && !doc.GetRetracted() {
			sketches[doc.GetId()] = doc.GetSketch()
		}
	}
	for _, id := range l.input.ids {
		delete(sketches, id)
	}
	for _, sketch := range sketches {
		for _, sentence := range fingerprint.ParsePassages(sketch) {
			holders[sentence]++
		}
	}
	return holders
}

// kept returns the stored sentences that the import leaves in a document.
func (c textChange) kept() fingerprint.Passages {
	if c.After.Digest == nil {
		return c.Before.Passages
	}
	return c.Before.Passages.Among(c.After.Passages)
}

// mayKeep reports whether a document has a move's text already. One that can't be read may have that of a merge.
func (c textChange) mayKeep(m succession.LateMove) bool {
	if c.isUnreachable && c.After.Digest != nil {
		return m.Reaches(c.After.Passages)
	}
	return m.Reaches(c.kept()) || c.isUnreachable && !m.Replaces()
}

// hasTakenEarly reports whether a taker has text of origin that via gains only now. It reports true where it can't tell.
func hasTakenEarly(origin, via, taker textChange) bool {
	has := taker.After
	if has.Digest == nil { // the input lacks it
		if has = taker.Before; taker.isUnreachable {
			return len(via.Gains()) > 0
		}
	}
	via.Givers = []string{"origin"}
	chain := succession.New(map[string]succession.Change{"origin": origin.Change, "via": via.Change, "taker": {After: has}})
	return via.Gains().Among(has.Passages).Count(taker.Before.Passages) > 0 && chain.Brings("origin", "via", "taker")
}

// earlierTakers returns, by id, the stored documents that have named it, beginning with the new ids of some moves.
// present has those that have named the version that it still has.
func (l *loader) earlierTakers(
	ctx context.Context, stored map[string]*picketv1.StoredDocument, found []renumbering,
) (present, ever map[string][]string, _ error) {
	present, ever = map[string][]string{}, map[string][]string{}
	asked := map[string]bool{}
	var wanted []string
	ask := func(id string) {
		if !asked[id] {
			asked[id], wanted = true, append(wanted, id)
		}
	}
	addEarlier := func(from, to string) {
		ever[from] = append(ever[from], to)
		ask(to)
	}
	add := func(from, to string) {
		present[from] = append(present[from], to)
		addEarlier(from, to)
	}
	for _, r := range found {
		if r.isInService && bytes.Equal(stored[r.To].GetDigest(), l.input.digests[r.To]) {
			add(r.From, r.To)
		} else if r.bringsText || r.awaitsRows {
			ask(r.To)
		}
	}
	for len(wanted) > 0 {
		ids := wanted[:min(len(wanted), batchItems)]
		wanted = wanted[len(ids):]
		resp, err := patiently(ctx, l.cluster.DescribeDocuments, &picketv1.DescribeDocumentsRequest{DocumentIds: ids})
		if err != nil {
			return nil, nil, err
		}
		for _, move := range resp.GetAwaited() {
			add(move.GetFrom(), move.GetTo())
		}
		for _, move := range resp.GetAwaitedEarlier() {
			addEarlier(move.GetFrom(), move.GetTo())
		}
		for _, doc := range resp.GetDocuments() {
			for _, to := range nextIDs(doc) {
				add(doc.GetId(), to)
			}
			for _, to := range doc.GetEarlierMovedTo() {
				addEarlier(doc.GetId(), to)
			}
		}
	}
	return present, ever, nil
}
