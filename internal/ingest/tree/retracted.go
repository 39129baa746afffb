package tree

import (
	"bytes"
	"cmp"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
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
	// givers has, by file, the owners that an earlier import has linked it to.
	givers map[string][]string
	// threads has the subjects of the owners that are messages.
	threads map[string]bool
	// starters is what findStarters returns.
	starters map[traceset.Trace][]string
	// compared has each file that has been.
	compared map[string]comparison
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
		r.Of, r.Titles = map[string]fingerprint.Marks{}, map[string]fingerprint.Marks{}
	}
	for _, id := range ids {
		r.Of[id], r.Titles[id] = found.Of[id], found.Titles[id]
	}
	r.Unread, r.TakesQuotations = append(r.Unread, found.Unread...), found.TakesQuotations
}

func isWhollyRetracted(doc *picketv1.StoredDocument) bool {
	return doc.GetRetracted() && !doc.GetWithdrawn()
}

// restrictsText reports whether a document has retracted text to pass on. What it only quotes is its owner's to pass on.
func (t *Tree) restrictsText(id string) bool {
	doc := t.stored[id]
	return doc.GetHasRetractions() && (isWhollyRetracted(doc) || !t.retracted.Of[id].AreAllQuoted())
}

// indexRetracted puts the documents that text was retracted from before those that took it from them, so that a thread is one question.
func (m *matcher) indexRetracted() {
	r := &m.retracted
	r.givers, r.threads, r.compared = map[string][]string{}, map[string]bool{}, map[string]comparison{}
	isTaker := map[string]int{}
	for id := range r.Of {
		isTaker[m.stored[id].GetMovedTo()] = 1
		for _, transfer := range m.stored[id].GetTransfers() {
			isTaker[transfer.GetTo()], r.givers[transfer.GetTo()] = 1, append(r.givers[transfer.GetTo()], id)
		}
	}
	r.owners = slices.SortedFunc(maps.Keys(r.Of), func(a, b string) int { return cmp.Or(isTaker[a]-isTaker[b], cmp.Compare(a, b)) })
	sets := make([]fingerprint.Marks, len(r.owners))
	for i, id := range r.owners {
		if sets[i] = r.Of[id]; !m.restrictsText(id) {
			continue
		}
		if m.files[id] == nil {
			if source.IsMessage(id) && len(r.givers[id]) == 0 { // release 0.4.0 marked its subject only as a title
				sets[i] = fingerprint.Union(sets[i], r.Titles[id].AsSubjects())
			}
			continue
		}
		sets[i] = fingerprint.Union(sets[i], sets[i].Subjects(m.files[id].envelopes))
		for _, envelope := range m.files[id].envelopes {
			r.threads[string(fingerprint.SubjectIn(envelope).Folded)] = true
		}
	}
	r.index, r.starters = fingerprint.NewIndex(sets), m.findStarters()
}

// compareWithRetracted finds the retracted text that some files gain. It reads them again, since no import keeps their text.
func (m *matcher) compareWithRetracted(ids []string) {
	r := &m.retracted
	if r.index == nil {
		m.indexRetracted()
	}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { _, known := r.compared[id]; return known || r.index.IsEmpty() })
	results := make([]comparison, len(ids))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, id := range ids {
		own, forms := m.ownTraces(id), m.sparedAmong(m.broughtTo(id), id)
		group.Go(func() error {
			doc, err := m.readAgain(id)
			if err == nil {
				results[i] = r.compare(doc, own, forms, m.Stock.Traces)
			}
			return cmp.Or(err, m.ctx.Err())
		})
	}
	m.err = cmp.Or(m.err, group.Wait())
	for i, id := range ids {
		r.compared[id] = results[i]
	}
}

// A comparison is the retracted text that one file gains.
type comparison struct {
	matches []fingerprint.Match
	// complete is false if it took too long to find all. isReply says that the file answers a message with retracted text.
	complete, isReply bool
}

// compare spares some of a document's sentences. In a reply to a message with retracted text, none is a form's.
func (r *retractedText) compare(doc *picketv1.Document, own, forms, stock traceset.Set) (c comparison) {
	if c.matches, c.complete = r.index.Find(doc); len(c.matches) == 0 {
		return c
	}
	if c.isReply = r.isReply(doc, c.matches); !c.isReply {
		own = own.Union(forms)
	}
	c.matches = withoutSpared(r.index, doc, c.matches, own, stock)
	return c
}

// ownTraces returns those that a file had when it was last loaded, under whatever name. A retraction elsewhere leaves it those.
// A vacant record without a cut is that of a file which a question kept from being loaded, or compared.
func (m *matcher) ownTraces(id string) (own traceset.Set) {
	before := m.predecessorsOf(id, m.gainedAt(id))
	if !isVacant(m.stored[id]) {
		before = append(before, id)
	}
	for _, from := range before {
		if doc := m.stored[from]; !isVacant(doc) || hasLastCut(doc) {
			own = own.Union(m.had(from))
		}
	}
	return own
}

// withoutSpared takes all the matches of a document, and leaves out those in some of its sentences, and in stock.
func withoutSpared(index *fingerprint.Index, doc *picketv1.Document, all []fingerprint.Match, own, stock traceset.Set) []fingerprint.Match {
	if len(own)+len(stock) == 0 {
		return all
	}
	matches, complete := index.Find(fingerprint.WithoutSentences(doc, func(folded []byte) bool {
		t := traces.OfFolded(folded)
		return own.Has(t) || stock.Has(t)
	}))
	if !complete {
		matches = all
	}
	return withoutPassages(matches, stock)
}

// withoutPassages leaves out the matches whose text has one of some traces, or lies in such a text, or is made of several.
// A sentence that is wrapped anew has no trace in its document, and only its match tells which it is.
func withoutPassages(matches []fingerprint.Match, spared traceset.Set) []fingerprint.Match {
	var texts [][]byte
	for _, match := range matches {
		if spared.Has(traces.OfFolded(match.Folded)) {
			texts = append(texts, match.Folded)
		}
	}
	return slices.DeleteFunc(slices.Clone(matches), func(match fingerprint.Match) bool {
		rest := match.Folded
		for _, text := range texts {
			if bytes.Contains(text, match.Folded) {
				return true
			}
			rest = bytes.ReplaceAll(rest, text, nil)
		}
		return len(rest) < min(len(match.Folded), markset.ShortSentence)
	})
}
