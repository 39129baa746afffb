package tree

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// Whatever text a file gains is compared with all that is retracted from other files, as a later version of those would be.
// It needs no trace in common with them. A match is a quotation: that passage is held back, as a question, and nothing else
// passes between the two files. Only stock is spared, and a short phrase that may be there by chance.

// A quotation is the passages that a file repeats of one other's retracted text.
type quotation struct {
	Move
	matches []fingerprint.Match
}

// findQuotations comes after every link has been made, since a link brings all of its giver's marks.
func (m *matcher) findQuotations() {
	ids := slices.DeleteFunc(m.newTexts(), func(id string) bool { return m.stored[id].GetRetracted() && !m.stored[id].GetWithdrawn() })
	if len(ids) == 0 || len(m.retracted.Of) == 0 || m.err != nil {
		return
	}
	m.unread = append(m.unread, m.retracted.Unread...)
	m.compareWithRetracted(ids)
	m.lookUpPassages(ids)
	for _, id := range ids {
		for _, q := range m.quotationsOf(id) {
			if m.retracted.TakesQuotations {
				m.quotations = append(m.quotations, q)
			} else if slices.ContainsFunc(q.matches, m.isOnlyRetracted) { // so it is a copy, and may take all that one does
				m.suspect(q.From, id, quotes, picketv1.Suspicion_REASON_COPIED_TEXT, q.traces()...)
			}
		}
	}
}

// A passage says how many files have some matched text as a sentence or cell.
type passage struct{ served, retracted int }

func (m *matcher) lookUpPassages(ids []string) {
	var wanted traceset.Set
	for _, id := range ids {
		wanted = append(wanted, quotation{matches: m.retracted.matches[id]}.traces()...)
	}
	if len(wanted) == 0 || m.err != nil {
		return
	}
	var found map[traceset.Trace][]Holder
	found, _, m.err = m.catalog.Holders(m.ctx, wanted.Tidy())
	m.passages = map[traceset.Trace]passage{}
	for t, holders := range found {
		var p passage
		for _, h := range holders {
			if h.Roles&traces.Served != 0 && h.Exact && !isVacant(m.stored[h.ID]) {
				p.served++
			} else if m.stored[h.ID].GetHasRetractions() {
				p.retracted++
			}
		}
		m.passages[t] = p
	}
}

func (m *matcher) passageOf(match fingerprint.Match) passage {
	return m.passages[traces.OfFolded(match.Folded)]
}

func (m *matcher) isOnlyRetracted(match fingerprint.Match) bool {
	p := m.passageOf(match)
	return p.served == 0 && (p.retracted > 0 || match.IsAnsweredSubject)
}

// quotationsOf names as few documents as have all of a file's matches, so that one answer frees a passage that many have.
func (m *matcher) quotationsOf(id string) (found []quotation) {
	r := &m.retracted
	if len(r.matches[id]) == 0 {
		return nil
	}
	settled := []string{id}
	for _, l := range m.linksTo[id] {
		if l.bond&(quotes|derives) != 0 {
			settled = append(settled, l.From)
		}
	}
	isQuoted := map[string]bool{} // the file surely has text of these
	for _, match := range r.matches[id] {
		has := func(from string) bool { return r.Of[from].Has(match) }
		from, isSettled := r.owners[match.Owner], slices.ContainsFunc(settled, has)
		if i := slices.IndexFunc(found, func(q quotation) bool { return has(q.From) }); i >= 0 {
			from = found[i].From
		}
		isQuoted[from] = isQuoted[from] || !match.IsShort() && m.isOnlyRetracted(match)
		if isSettled || from == id || match.IsShort() && !m.isTelling(match, id, isQuoted[from]) {
			continue
		}
		i := slices.IndexFunc(found, func(q quotation) bool { return q.From == from })
		if i < 0 {
			i, found = len(found), append(found, quotation{Move: Move{from, id}})
		}
		found[i].matches = append(found[i].matches, match)
	}
	return m.withoutReleased(found)
}

// isTelling reports whether a short phrase is more than chance. No file may serve it. It must also stand beside a long
// passage of its owner, or be a sentence or cell of the file, or be a sentence that ends one of the file's.
func (m *matcher) isTelling(match fingerprint.Match, id string, isBesideLong bool) bool {
	if isBesideLong {
		return m.passageOf(match).served == 0
	}
	standsAlone := m.files[id].text.All.Has(traces.OfFolded(match.Folded)) || match.IsSentence() && match.EndsSentence
	return standsAlone && m.isOnlyRetracted(match)
}

// withoutReleased also leaves out what the file repeats of others, if a person has released the same text in it.
func (m *matcher) withoutReleased(all []quotation) (open []quotation) {
	for _, q := range all {
		q.matches = slices.DeleteFunc(q.matches, func(match fingerprint.Match) bool {
			return slices.ContainsFunc(m.releasedGivers(q.To), func(from string) bool { return from == q.From || m.retracted.Of[from].Has(match) })
		})
		if len(q.matches) > 0 {
			open = append(open, q)
		}
	}
	return open
}

func (m *matcher) releasedGivers(id string) []string {
	if m.released == nil {
		m.released = map[string][]string{}
		for pair, verdict := range m.Verdicts {
			if verdict == picketv1.Verdict_VERDICT_RELEASE {
				m.released[pair.To] = append(m.released[pair.To], pair.From[len("doc:"):])
			}
		}
	}
	return m.released["doc:"+id]
}

func (q quotation) traces() (all traceset.Set) {
	for _, match := range q.matches {
		all = append(all, traces.OfFolded(match.Folded))
	}
	return all.Tidy()
}

// askOfQuotations fills in the plan's quotations, and reads the marks that Complete needs.
func (m *matcher) askOfQuotations(plan *Plan) {
	plan.quotations, plan.TooSlow = map[string][]*picketv1.Quotation{}, besides("", m.retracted.tooSlow)
	for _, q := range m.quotations {
		s := &picketv1.Suspicion{Giver: "doc:" + q.From, Taker: "doc:" + q.To, Reason: picketv1.Suspicion_REASON_COPIED_TEXT}
		shared := q.traces()
		for _, t := range shared[:min(len(shared), validate.MaxItems)] {
			files := max(1, m.passages[t].served+m.passages[t].retracted)
			s.Traces = append(s.Traces, &picketv1.SharedTrace{Hash: uint64(t), Files: uint32(files)})
		}
		plan.Suspicions = append(plan.Suspicions, s)
		plan.quotations[q.To] = append(plan.quotations[q.To], &picketv1.Quotation{From: q.From, Marks: fingerprint.QuotedMarks(q.matches)})
	}
	m.readMarks(slices.DeleteFunc(slices.Collect(maps.Keys(m.files)), func(id string) bool { return !m.hasText(id) || !isServed(m.stored[id]) }))
}

// Complete gives a file's document all that its put takes from the plan. It may be called for several files at once.
func (p *Plan) Complete(doc *picketv1.Document) {
	id, m := doc.GetId(), p.matcher
	doc.MovedFrom, doc.TextFrom, doc.Quotations = p.Inherits[id], p.TextFrom[id], p.quotations[id]
	if m == nil {
		return
	}
	var quoted fingerprint.Marks
	for _, from := range slices.Concat([]string{id}, doc.GetMovedFrom(), doc.GetTextFrom()) {
		quoted = fingerprint.Union(quoted, m.retracted.Of[from].Quoted())
	}
	if len(quoted) > 0 && len(m.Stock.Traces) > 0 {
		index := fingerprint.NewIndexOfQuoted(quoted)
		all, _ := index.Find(doc)
		doc.StockMarks = fingerprint.QuotedMarks(all).Without(fingerprint.QuotedMarks(withoutSpared(index, doc, all, nil, m.Stock.Traces)))
	}
	quoted = quoted.Without(doc.GetStockMarks())
	for _, q := range doc.GetQuotations() {
		quoted = fingerprint.Union(quoted, q.GetMarks())
	}
	quoted.SetApart(doc)
}
