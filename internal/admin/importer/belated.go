package importer

import (
	"bytes"
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/tree"
	"larkmoor.example/picket/internal/succession"
)

// findBelated is findChained for a chain whose later moves came in earlier imports. a's text comes to b only now, but c
// has named b and has that text already. It was compared with b when that still had the readers of other text.
func (l *loader) findBelated(
	ctx context.Context, stored map[string]*picketv1.StoredDocument, found []renumbering,
) (belated []renumbering, err error) {
	takers, err := l.earlierTakers(ctx, stored, found)
	if err != nil {
		return nil, err
	}
	involved, known := map[string]bool{}, map[tree.Move]bool{}
	for _, r := range found {
		if known[r.Move] = true; len(takers[r.To]) > 0 {
			for _, id := range append(postorder([]string{r.To}, takers), r.From) {
				involved[id] = true
			}
		}
	}
	if len(involved) == 0 {
		return nil, nil
	}
	texts, err := l.textChanges(ctx, involved)
	if err != nil {
		return nil, err
	}
	for _, r := range found {
		for _, to := range postorder(takers[r.To], takers) {
			move := tree.Move{From: r.From, To: to}
			if (r.bringsText || r.awaitsRows) && to != r.From && !known[move] && hasTakenEarly(texts[r.From], texts[r.To], texts[to]) {
				isStored := stored[r.From] != nil
				known[move], belated = true, append(belated, renumbering{
					Move: move, isInService: true, isRefilled: r.isRefilled, isFresh: r.isFresh, bringsText: isStored, awaitsRows: !isStored,
					awaitsRefiling: isStored && l.hasRowsFor(r),
				})
			}
		}
	}
	return belated, nil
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
func (l *loader) earlierTakers(
	ctx context.Context, stored map[string]*picketv1.StoredDocument, found []renumbering,
) (map[string][]string, error) {
	takers, asked := map[string][]string{}, map[string]bool{}
	var wanted []string
	ask := func(id string) {
		if !asked[id] {
			asked[id], wanted = true, append(wanted, id)
		}
	}
	add := func(from, to string) {
		takers[from] = append(takers[from], to)
		ask(to)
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
			return nil, err
		}
		for _, move := range resp.GetAwaited() {
			add(move.GetFrom(), move.GetTo())
		}
		for _, doc := range resp.GetDocuments() {
			for _, to := range nextIDs(doc) {
				add(doc.GetId(), to)
			}
		}
	}
	return takers, nil
}
