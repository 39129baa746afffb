package tree

import (
	"bytes"
	"cmp"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// retractedText is what a tree has learned of the text that is retracted from files. It serves each of the tree's plans.
type retractedText struct {
	Marked
	// owners has the ids of the sets in the index, which is nil until the first comparison.
	owners []string
	index  *fingerprint.Index
	// subjects has the marks that the cluster lacks of retracted messages, since an earlier release made none.
	subjects map[string]fingerprint.Marks
	// matches has those of each file that has been compared, and tooSlow the files that may have more.
	matches map[string][]fingerprint.Match
	tooSlow []string
}

// readMarks fetches those of the documents among some that have retractions.
func (m *matcher) readMarks(ids []string) {
	r := &m.retracted
	ids = slices.DeleteFunc(ids, func(id string) bool { _, known := r.Of[id]; return known || !m.stored[id].GetHasRetractions() })
	if len(ids) == 0 || m.err != nil {
		return
	}
	var found Marked
	if found, m.err = m.catalog.Marks(m.ctx, ids); r.Of == nil {
		r.Of = map[string]fingerprint.Marks{}
	}
	for _, id := range ids {
		r.Of[id] = found.Of[id]
	}
	r.Unread, r.TakesQuotations = append(r.Unread, found.Unread...), found.TakesQuotations
}

// restrictsText reports whether a document has retracted text to pass on. What it only quotes is its owner's to pass on.
func (t *Tree) restrictsText(id string) bool {
	doc := t.stored[id]
	return doc.GetHasRetractions() && (doc.GetRetracted() && !doc.GetWithdrawn() || !t.retracted.Of[id].AreAllQuoted())
}

// indexRetracted puts the documents that text was retracted from before those that took it from them, so that a thread is one question.
func (m *matcher) indexRetracted() {
	r := &m.retracted
	isTaker := map[string]int{}
	for id := range r.Of {
		isTaker[m.stored[id].GetMovedTo()] = 1
		for _, transfer := range m.stored[id].GetTransfers() {
			isTaker[transfer.GetTo()] = 1
		}
	}
	r.owners = slices.SortedFunc(maps.Keys(r.Of), func(a, b string) int { return cmp.Or(isTaker[a]-isTaker[b], cmp.Compare(a, b)) })
	r.subjects, r.matches = map[string]fingerprint.Marks{}, map[string][]fingerprint.Match{}
	sets := make([]fingerprint.Marks, len(r.owners))
	for i, id := range r.owners {
		if f := m.files[id]; f != nil {
			r.subjects[id] = r.Of[id].Subjects(f.envelopes)
		}
		sets[i] = fingerprint.Union(r.Of[id], r.subjects[id])
	}
	r.index = fingerprint.NewIndex(sets)
}

// compareWithRetracted finds the retracted text that some files gain. It reads them again, since no import keeps their text.
func (m *matcher) compareWithRetracted(ids []string) {
	r := &m.retracted
	if r.index == nil {
		m.indexRetracted()
	}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { _, known := r.matches[id]; return known || r.index.IsEmpty() })
	matches, complete := make([][]fingerprint.Match, len(ids)), make([]bool, len(ids))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, id := range ids {
		own := m.ownTraces(id)
		group.Go(func() error {
			doc, err := m.readAgain(id)
			if err != nil {
				return err
			}
			if matches[i], complete[i] = r.index.Find(doc); len(matches[i]) > 0 {
				matches[i] = withoutSpared(r.index, doc, matches[i], own, m.Stock.Traces)
			}
			return m.ctx.Err()
		})
	}
	m.err = cmp.Or(m.err, group.Wait())
	for i, id := range ids {
		if r.matches[id] = matches[i]; !complete[i] {
			r.tooSlow = append(r.tooSlow, id)
		}
	}
}

// ownTraces returns those that a file had at the last import, under whatever name. A retraction elsewhere leaves it those.
func (m *matcher) ownTraces(id string) (own traceset.Set) {
	if !isVacant(m.stored[id]) {
		own = m.had(id)
	}
	for _, l := range m.linksTo[id] {
		if l.is(succeeds) && !isVacant(m.stored[l.From]) {
			own = own.Union(m.had(l.From))
		}
	}
	return own
}

// withoutSpared takes all the matches of a document, and leaves out those in its own sentences and in stock.
func withoutSpared(index *fingerprint.Index, doc *picketv1.Document, all []fingerprint.Match, own, stock traceset.Set) []fingerprint.Match {
	if len(own)+len(stock) == 0 {
		return all
	}
	var spared [][]byte // a sentence that is wrapped anew has no trace in the document
	for _, match := range all {
		if stock.Has(traces.OfFolded(match.Folded)) {
			spared = append(spared, match.Folded)
		}
	}
	matches, complete := index.Find(fingerprint.WithoutSentences(doc, func(folded []byte) bool {
		t := traces.OfFolded(folded)
		return own.Has(t) || stock.Has(t)
	}))
	if !complete {
		matches = slices.Clone(all)
	}
	return slices.DeleteFunc(matches, func(match fingerprint.Match) bool {
		rest := match.Folded
		for _, text := range spared {
			if bytes.Contains(text, match.Folded) {
				return true
			}
			rest = bytes.ReplaceAll(rest, text, nil)
		}
		return len(rest) < markset.ShortSentence
	})
}
