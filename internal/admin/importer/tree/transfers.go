package tree

import (
	"context"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/validate"
)

// Likeness can't tell that a stale folder has taken one clause back out of a long file. So whenever sentences
// leave one file for another, however few, the store records that transfer. If they ever come back, they
// bring the restrictions of every file that they have been in, whatever the folder's age.

// matchTransfers records the transfers of this import, and follows those that it undoes.
func (m *matcher) matchTransfers(ctx context.Context, gone map[string]bool) error {
	arrivals := m.arrivals()
	if len(arrivals) == 0 {
		return nil
	}
	had, err := m.readPassages(ctx, arrivals, gone)
	if err != nil {
		return err
	}
	m.recordTransfers(arrivals, had, gone)
	for _, id := range arrivals {
		if len(transfersOf(m.stored[id])) == 0 {
			continue
		}
		if err := m.readOtherRoots(ctx); err != nil {
			return err
		}
		regained := m.files[id].passages.Without(had[id])
		for _, from := range m.placesOf(regained, m.stored[id]) {
			m.takePart(m.stored[from], id, gone[from])
		}
	}
	return nil
}

// readPassages returns the stored sentences of the documents whose files have changed or gone.
// It leaves out those whose files have only been renamed.
func (m *matcher) readPassages(
	ctx context.Context, arrivals []string, gone map[string]bool,
) (map[string]fingerprint.Passages, error) {
	var ids []string
	for _, id := range slices.Concat(arrivals, slices.Collect(maps.Keys(gone))) {
		if !isVacant(m.stored[id]) && !m.isRenamed(id) {
			ids = append(ids, id)
		}
	}
	docs, err := m.catalog.WholeSketches(ctx, ids)
	had := map[string]fingerprint.Passages{}
	for _, doc := range docs {
		retracted := fingerprint.RetractedPassages(m.stored[doc.GetId()].GetSketch())
		had[doc.GetId()] = fingerprint.ParsePassages(doc.GetSketch()).Union(retracted)
	}
	return had, err
}

// recordTransfers fills in the plan's Transfers. The text needn't have left its file yet, which it may do any night.
func (m *matcher) recordTransfers(arrivals []string, had map[string]fingerprint.Passages, gone map[string]bool) {
	gained, givers := m.gains(arrivals, had), map[uint32][]string{}
	for _, passages := range gained {
		for _, hash := range passages {
			givers[hash] = nil
		}
	}
	for id, doc := range m.stored {
		passages, changed := had[id]
		if !changed && !isVacant(doc) {
			passages = m.passagesOf(id)
		}
		for _, hash := range passages {
			if known, sought := givers[hash]; sought && len(known) < boilerplateDocuments {
				givers[hash] = append(known, id)
			}
		}
	}
	for _, to := range slices.Sorted(maps.Keys(gained)) {
		taken := map[string]fingerprint.Passages{}
		for _, hash := range gained[to] {
			if len(givers[hash]) == 1 { // any other is new, or boilerplate
				taken[givers[hash][0]] = append(taken[givers[hash][0]], hash)
			}
		}
		for _, from := range slices.Sorted(maps.Keys(taken)) {
			// Unrelated files often share a clause, so one that is only copied links none.
			if len(taken[from]) >= severalSentences || m.hasLost(from, taken[from], gone[from]) {
				passages := taken[from][:min(len(taken[from]), validate.MaxTransferred)]
				m.plan.Transfers = append(m.plan.Transfers, &picketv1.Transfer{From: from, To: to, Passages: passages})
			}
		}
	}
}

// gains returns, by arrival, the sentences that are new to it. It leaves out files that are only renamed or back.
func (m *matcher) gains(arrivals []string, had map[string]fingerprint.Passages) map[string]fingerprint.Passages {
	renamed := map[string]bool{}
	for from, to := range m.movedTo {
		renamed[to] = renamed[to] || m.isRenamed(from)
	}
	gained := map[string]fingerprint.Passages{}
	for _, id := range arrivals {
		if own := m.stored[id].GetSketch(); !renamed[id] && m.ownLikeness(id) < 1 {
			known := had[id].Union(fingerprint.ParsePassages(own)).Union(fingerprint.RetractedPassages(own))
			gained[id] = m.files[id].passages.Without(known)
		}
	}
	return gained
}

// isRenamed reports whether a document's file has left its place for another, with the same text.
func (m *matcher) isRenamed(id string) bool {
	to := m.movedTo[id]
	return !m.hasText(id) && m.hasText(to) && m.files[to].sketch == sketchOf(m.stored[id])
}

// transfersOf counts a move as the transfer of all that is known of the file.
func transfersOf(doc *picketv1.StoredDocument) []*picketv1.Transfer {
	if doc.GetMovedTo() == "" {
		return doc.GetTransfers()
	}
	passages := fingerprint.ParsePassages(doc.GetSketch()).Union(fingerprint.RetractedPassages(doc.GetSketch()))
	return append(slices.Clone(doc.GetTransfers()), &picketv1.Transfer{To: doc.GetMovedTo(), Passages: passages})
}

// placesOf returns the documents that some sentences have been in since they left one. It leaves out those whose
// files have moved on, since their restrictions have moved too, and may have been lifted since.
func (m *matcher) placesOf(sentences fingerprint.Passages, left *picketv1.StoredDocument) (ids []string) {
	seen := map[string]bool{left.GetId(): true}
	for queue := []*picketv1.StoredDocument{left}; len(queue) > 0; queue = queue[1:] {
		doc := queue[0]
		var next []string
		for _, transfer := range transfersOf(doc) {
			if sentences.Count(transfer.GetPassages()) > 0 {
				next = append(next, transfer.GetTo())
			}
		}
		switch movedOn := m.stored[doc.GetMovedTo()] != nil; {
		case doc == left:
		case !movedOn:
			ids = append(ids, doc.GetId())
		case len(next) == 0:
			next = []string{doc.GetMovedTo()}
		}
		for _, id := range next {
			if !seen[id] && m.stored[id] != nil {
				seen[id], queue = true, append(queue, m.stored[id])
			}
		}
	}
	return ids
}
