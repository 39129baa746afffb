package tree

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// Sentence by sentence, what alike files share is either boilerplate or everyone's own, by the order in which they came.
// So links among them are settled here, from whole files: see kinship.

// matchAlike links the arrivals to those of several alike documents that they are made from, and to no others.
func (m *matcher) matchAlike(index passageIndex) {
	takers := map[string][]string{}
	for id, doc := range m.stored {
		if m.hasArrived(doc) && !m.wasGuessed(doc) || !isRestricted(doc) && (m.isUnchanged(id) || m.isRenamed(id)) {
			continue
		}
		if ids := m.takersOf(id, index, isRestricted(doc)); len(ids) > 0 {
			takers[id] = ids
		}
	}
	x := m.newCrowd(slices.AppendSeq(slices.Collect(maps.Keys(takers)), maps.Keys(m.linksFrom)))
	x.dropForms(m.links, func(c *comparison) bool { return m.stored[c.To] == nil })
	var ties []*comparison
	claimed, found := map[string]bool{}, map[string]bool{}
	for _, from := range slices.Sorted(maps.Keys(takers)) {
		for _, to := range takers[from] {
			if x.isOneOfMany(Move{from, to}) {
				continue
			}
			c := x.compare(Move{from, to})
			lost := m.hasLost(from, c.shared, m.gone[from])
			justLost := lost && x.isFresh(c)
			switch kin := x.kinshipOf(c, justLost); {
			case !x.isAmongAlike(c):
			case lost && kin == evident:
				m.takePart(from, to)
				claimed[to], found[from] = true, true
			case justLost && kin == likely:
				ties = append(ties, c)
			case !m.hasArrived(m.stored[from]):
				x.copyAmongAlike(c, kin)
			}
		}
	}
	x.breakTies(slices.DeleteFunc(ties, func(c *comparison) bool {
		return claimed[c.To] && len(c.shared) < len(c.old) || !found[c.From] && lastMove(m.stored[c.From]).GetOutright()
	}))
}

func isRestricted(doc *picketv1.StoredDocument) bool {
	return doc.GetHasRetractions() || doc.GetRetracted() || doc.GetExpiresAt() != nil
}

// lastMove returns the transfer of a document's recorded move, which has none if it was to the same text.
func lastMove(doc *picketv1.StoredDocument) *picketv1.Transfer {
	for _, t := range doc.GetTransfers() {
		if t.GetLeft() && t.GetTo() == doc.GetMovedTo() {
			return t
		}
	}
	return nil
}

// wasGuessed reports whether a document's recorded move may have been to another file, while its own was on its way.
func (m *matcher) wasGuessed(doc *picketv1.StoredDocument) bool {
	return lastMove(doc) != nil || m.firstID(doc.GetId()) != m.firstID(doc.GetMovedTo()) || m.twins[sketchOf(doc)] >= fewestPeers
}

// isOneOfMany spares the comparison with a document that loses nothing now, and for which enough others stand.
func (x crowd) isOneOfMany(move Move) bool {
	root, _, _ := strings.Cut(move.To, "/")
	isSettled := x.isUnchanged(move.From) || !x.isCovered(move.From) && !x.HasLeft(move.From) ||
		x.wasGone(move.From) && isWithin(move.From, root) && commonEnd(move.From, move.To) < 2
	return isSettled && !slices.ContainsFunc(x.known(move.From).Among(x.has(move.To)), func(hash uint32) bool {
		return len(x.holders[hash]) < mostHolders || slices.Contains(x.holders[hash], move.From)
	})
}

// takersOf returns the arrivals that would be parts or copies of a document if no other had its text.
func (m *matcher) takersOf(from string, index passageIndex, withCopies bool) (ids []string) {
	old, seen := m.known(from), map[string]bool{from: true}
	for _, hash := range old {
		for _, id := range index.arrivals[hash] {
			if seen[id] {
				continue
			}
			seen[id] = true
			shared := old.Among(m.files[id].passages)
			if !isVacant(m.stored[id]) {
				shared = shared.Without(m.had(id).all)
			}
			if o := m.overlapOf(Move{from, id}, old, shared); withCopies && o.isCopy() || o.isPart() && m.hasLost(from, shared, m.gone[from]) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func (m *matcher) overlapOf(move Move, old, shared fingerprint.Passages) overlap {
	return overlap{
		old: len(old), new: len(m.files[move.To].passages), shared: len(shared),
		twice: m.countedTwice(move.To, shared), retracted: m.stored[move.From].GetRetracted(),
	}
}

// isAmongAlike reports whether other files have the shared text, and not as a footer that unrelated ones have.
func (x crowd) isAmongAlike(c *comparison) bool {
	doc := x.stored[c.From]
	if c.added > 0 && len(c.shared.Without(fingerprint.RetractedPassages(doc.GetSketch()))) == 0 {
		return false // retracted sentences are no evidence
	}
	if areMostlySame(c.old, x.has(c.To)) {
		return len(c.peers) > 0 || x.hasArrived(doc)
	}
	if 2*len(c.shared) > max(len(c.old), len(x.has(c.To))) && len(c.peers) > 0 && x.gone[c.From] && x.keepsTitle(c.Move) {
		return true // a short draft is mostly figures
	}
	alike := countOf(c.peers, func(id string) bool { return areMostlySame(x.had(id).all, c.old) })
	return alike > 0 && len(c.peers)-alike < boilerplateDocuments || c.added == 0 && len(c.peers) > 0
}

func areMostlySame(a, b fingerprint.Passages) bool { return 3*a.Count(b) >= 2*max(len(a), len(b)) }

// isFresh reports whether a document loses its text in this import, or may be on its way from one imported folder to another,
// or back to its own.
func (x crowd) isFresh(c *comparison) bool {
	root, _, _ := strings.Cut(c.To, "/")
	isThere := func(id string) bool { return isWithin(id, root) }
	return !x.wasGone(c.From) || !isThere(c.From) && !slices.ContainsFunc(c.peers, isThere) || c.added == 0 && !x.hasArrived(x.stored[c.From]) ||
		x.mayReturnAs(c.Move) && len(c.peers) > 0 && x.takesPlace(c, x.contrastOf(c))
}

// breakTies gives each document's text to the arrivals that add least to it, unless it has evidently gone to another.
func (x crowd) breakTies(ties []*comparison) {
	slices.SortStableFunc(ties, func(a, b *comparison) int { return cmp.Compare(a.added, b.added) })
	added := map[Move]int{}
	for _, c := range ties {
		added[c.Move] = c.added
		rest := c.shared
		for _, l := range x.linksFrom[c.From] {
			if n, isTie := added[l.Move]; l.is(left) && (!isTie || n < c.added) && c.isRefilled() {
				rest = rest.Without(x.has(l.To))
			}
		}
		if 2*len(rest) > len(c.shared) {
			x.takePart(c.From, c.To)
		}
	}
}

// copyAmongAlike gives a copy that may be of any of several documents what it would get from each of them.
func (x crowd) copyAmongAlike(c *comparison, kin kinship) {
	if !x.overlapOf(c.Move, c.old, c.shared).isCopy() {
		return
	}
	doc := x.stored[c.From]
	retracted := c.shared
	if !doc.GetRetracted() {
		retracted = retracted.Among(fingerprint.RetractedPassages(doc.GetSketch()))
	}
	outlasts := func(id string) bool {
		expiry := x.stored[id].GetExpiresAt()
		return !x.stored[id].GetRetracted() &&
			(expiry == nil || expiry.AsTime().After(time.Now()) && !expiry.AsTime().Equal(doc.GetExpiresAt().AsTime()))
	}
	serves := func(id string) bool {
		return !x.stored[id].GetRetracted() && x.had(id).kept.Count(retracted) == len(retracted)
	}
	switch {
	case kin == evident, (kin == likely || !c.isCrowded()) && !slices.ContainsFunc(c.peers, outlasts):
		x.link(c.From, c.To, derives)
	case len(retracted) == 0:
	case !slices.ContainsFunc(c.peers, serves), kin == likely && isServed(doc):
		x.link(c.From, c.To, quotes)
	}
}

// dropFormsSince is dropForms for the links from a position on. A particular that has gone over one keeps it.
func (m *matcher) dropFormsSince(first int) {
	var givers []string
	for _, l := range m.links[first:] {
		if l.is(left) {
			givers = append(givers, l.From)
		}
	}
	m.newCrowd(givers).dropForms(m.links[first:], func(c *comparison) bool {
		return c.kept == 0 && (m.stored[c.To] == nil || m.isUnchanged(c.To))
	})
}

// dropForms takes back those of some links that lead to another file from a document's form, unless its folder has moved there.
func (x crowd) dropForms(links []*link, mayBeForm func(*comparison) bool) {
	var forms []*link
	paired := maps.Clone(x.paired)
	for _, l := range links {
		if l.bond&(derives|left) != 0 && !x.isExact(l) && x.stored[l.From].GetMovedTo() != l.To {
			c := x.compare(l.Move)
			if mayBeForm(c) && 3*len(c.shared) > len(c.old) && x.kinshipOf(c, l.is(left) && x.isFresh(c)) == another {
				forms = append(forms, l)
				continue
			}
		}
		if l.is(succeeds) && x.twins[sketchOf(x.stored[l.From])] < manyFiles {
			for _, pair := range x.above(l.Move) {
				paired[pair] = true
			}
		}
	}
	for _, l := range forms {
		if !l.is(succeeds) || !paired[Move{x.Parent(l.From), x.Parent(l.To)}] {
			x.unlink(l)
		}
	}
	x.links = slices.DeleteFunc(x.links, func(l *link) bool { return x.linked[l.Move] != l })
}

// unlink leaves the link in the list of all.
func (m *matcher) unlink(l *link) {
	delete(m.linked, l.Move)
	rest := slices.DeleteFunc(m.linksFrom[l.From], func(other *link) bool { return other == l })
	m.linksFrom[l.From] = rest
	if f := m.files[l.To]; f != nil {
		f.succeeds = slices.DeleteFunc(f.succeeds, func(id string) bool { return id == l.From })
	}
	if m.movedTo[l.From] == l.To {
		delete(m.movedTo, l.From)
		if i := slices.IndexFunc(rest, func(other *link) bool { return other.is(succeeds) }); i >= 0 {
			m.movedTo[l.From] = rest[i].To
		}
	}
}
