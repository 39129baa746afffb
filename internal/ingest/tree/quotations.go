package tree

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// Whatever text a file gains is compared with all that is retracted from other files, as a later version of those would be.
// It needs no trace in common with them. A match is a quotation: that passage is held back, as a question, and nothing else
// passes between the two files. Stock and a form's sentences are spared, and a short phrase that may be there by chance.

// A quotation is the passages that a file repeats of one other's retracted text.
type quotation struct {
	Move
	matches []fingerprint.Match
}

// findQuotations comes after every link has been made, since a link brings all of its giver's marks.
func (m *matcher) findQuotations() {
	ids := slices.DeleteFunc(m.newTexts(), func(id string) bool { return isWhollyRetracted(m.stored[id]) })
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
				m.suspect(q.From, id, quotes, picketv1.Suspicion_REASON_COPIED_TEXT, tracesOfMatches(q.matches)...)
				if slices.ContainsFunc(q.matches, func(match fingerprint.Match) bool { return !m.retracted.Of[q.From].Has(match) }) {
					m.putLast = append(m.putLast, id)
				}
			}
		}
	}
}

// lookUpPassages finds the whereabouts of the text that some files' matches have, as a sentence or as a subject.
func (m *matcher) lookUpPassages(ids []string) {
	var wanted traceset.Set
	for _, id := range ids {
		wanted = append(wanted, tracesOfMatches(m.retracted.compared[id].matches)...)
	}
	wanted = wanted.Tidy()
	var found map[traceset.Trace][]Holder
	if len(wanted) > 0 && m.err == nil {
		found, _, m.err = m.catalog.Holders(m.ctx, wanted)
	}
	for _, t := range wanted {
		m.whereabouts[t] = m.sortHolders(t, found[t])
		m.whereabouts[t].servers = append(m.whereabouts[t].servers, m.retracted.starters[t]...)
	}
}

func (m *matcher) isServedAnywhere(match fingerprint.Match) bool {
	return m.lastingServers(traces.OfFolded(match.Folded)) > 0
}

// isOnlyRetracted reports whether a match is a whole sentence, cell or subject that no file serves.
func (m *matcher) isOnlyRetracted(match fingerprint.Match) bool {
	return !m.isServedAnywhere(match) && (len(m.whereabouts[traces.OfFolded(match.Folded)].retractors) > 0 || match.IsAnySubject())
}

// settledFor returns the documents whose marks a file has or gets anyway, or that a person has freed it from.
func (m *matcher) settledFor(id string) []string {
	settled := append([]string{id}, m.releasedGivers(id)...)
	for _, l := range m.linksTo[id] {
		if l.bond&(quotes|derives) != 0 {
			settled = append(settled, l.From)
		}
	}
	if m.isUnchanged(id) { // it is loaded again, as after the release of a whole retraction
		settled = append(settled, m.retracted.givers[id]...)
	}
	return settled
}

// quotationsOf names as few documents as have all of a file's matches, so that one answer frees a passage that many have.
func (m *matcher) quotationsOf(id string) (found []quotation) {
	r := &m.retracted
	matches := r.compared[id].matches
	if len(matches) == 0 {
		return nil
	} else if !r.compared[id].isReply {
		matches = withoutPassages(matches, m.sparedAmong(tracesOfMatches(matches), id))
	}
	settled, isQuoted := m.settledFor(id), map[string]bool{}
	for _, match := range matches {
		has := func(from string) bool { return r.Of[from].Has(match) }
		from := r.owners[match.Owner]
		i := slices.IndexFunc(found, func(q quotation) bool { return q.From == from || has(q.From) })
		if i >= 0 {
			from = found[i].From
		}
		isQuoted[from] = isQuoted[from] || !match.IsShort() && m.isOnlyRetracted(match)
		if from == id || slices.Contains(m.releasedGivers(id), from) || slices.ContainsFunc(settled, has) ||
			match.IsShort() && !m.isTelling(match, id, isQuoted[from]) {
			continue
		}
		if i < 0 {
			i, found = len(found), append(found, quotation{Move: Move{from, id}})
		}
		found[i].matches = append(found[i].matches, match)
	}
	return found
}

// isTelling reports whether a short phrase is more than chance. No file may serve it. It must also stand beside a long
// passage of its owner, or be a sentence or cell of the file, or be a sentence that ends one of the file's.
func (m *matcher) isTelling(match fingerprint.Match, id string, isBesideLong bool) bool {
	t := traces.OfFolded(match.Folded)
	standsAlone := match.IsBounded || match.IsAnySubject() || m.files[id].text.All.Has(t) || match.IsSentence() && match.EndsSentence
	return isBesideLong && !m.isServedAnywhere(match) || standsAlone && (m.isOnlyRetracted(match) || m.isRetractedFromMissing(t))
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

func tracesOfMatches(matches []fingerprint.Match) (all traceset.Set) {
	for _, match := range matches {
		all = append(all, traces.OfFolded(match.Folded))
	}
	return all.Tidy()
}

// askOfQuotations fills in the plan's quotations, and reads the marks that Complete needs.
func (m *matcher) askOfQuotations(plan *Plan) {
	plan.quotations, plan.PutLast = map[string][]*picketv1.Quotation{}, m.putLast
	for _, id := range m.arrivals {
		if c, isCompared := m.retracted.compared[id]; isCompared && !c.complete {
			plan.TooSlow = append(plan.TooSlow, id)
		}
	}
	for _, q := range m.quotations {
		asked := &link{Move: q.Move, traces: tracesOfMatches(q.matches), reason: picketv1.Suspicion_REASON_COPIED_TEXT}
		plan.Suspicions = append(plan.Suspicions, m.suspicionOf(asked, false))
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
