package tree

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A matcher applies the four rules to one import: same.go, text.go, missing.go and folders.go have one each. They only add
// links, from which links.go derives every write. Nothing here may depend on how alike two files are.
//
// An arrival is a file whose text is new at its id. A new file is an arrival at an id that had none.
type matcher struct {
	*Tree
	Circumstances
	*facts
	// gone has the stored documents that the import covers, and has no text for.
	gone map[string]bool
	// arrivals is in the order of Files.
	arrivals []string
	// lost is, by document that the import covers, the traces that leave its file in this import.
	lost map[string]traceset.Set
	// uncut is the documents whose files were deleted without a record of their traces.
	uncut []string
	// whereabouts has each trace that an arrival gains.
	whereabouts map[traceset.Trace]*whereabouts
	// sharedForms has the forms among them, by arrival, if the import is of a share.
	sharedForms map[string]traceset.Set

	links              []*link
	linked             map[Move]*link
	linksFrom, linksTo map[string][]*link
	// cutShort has the files whose givers weren't all sought, and which therefore wait.
	cutShort map[string]bool
	// movedTo is the first file that succeeds each stored document in this import.
	movedTo map[string]string
	// unread is the documents of whose traces only some are known, since their shards are down.
	unread []string
	// vanishedElsewhere has the files without text that another host's import has found gone.
	vanishedElsewhere map[string]bool

	quotations []quotation
	// putLast is the plan's.
	putLast []string

	// These are filled in as they are needed.
	released  map[string][]string
	namesakes map[string]int
	families  map[string][]string
	transfers map[string]map[traceset.Trace][]*picketv1.Transfer
	outside   map[string]*outsideFile
	histories map[string]age.History
	// twinLinks has the links between the paths of one file.
	twinLinks []*link
}

func (t *Tree) newMatcher(ctx context.Context, c Circumstances) *matcher {
	return &matcher{
		Tree: t, Circumstances: c, facts: newFacts(ctx, t), lost: map[string]traceset.Set{},
		linked: map[Move]*link{}, linksFrom: map[string][]*link{}, linksTo: map[string][]*link{}, movedTo: map[string]string{},
		transfers: map[string]map[traceset.Trace][]*picketv1.Transfer{}, outside: map[string]*outsideFile{},
		vanishedElsewhere: map[string]bool{}, histories: map[string]age.History{}, cutShort: map[string]bool{},
	}
}

// matchTexts applies the first two rules to the files that have or had text.
func (m *matcher) matchTexts(ctx context.Context) error {
	m.gone, m.arrivals = m.findGone(), m.findArrivals()
	anyLeaves := false
	for id := range m.gone {
		anyLeaves = anyLeaves || !isVacant(m.stored[id]) || m.isLooseEnd(id)
	}
	if len(m.arrivals) == 0 && !anyLeaves || len(m.stored) == 0 && !m.roots.anyRecorded {
		return nil
	}
	if err := m.readAllRecords(ctx); err != nil {
		return err
	}
	m.chooseReadings()
	if m.arrivals = m.findArrivals(); len(m.arrivals) > 0 {
		m.readMarks(slices.Collect(maps.Keys(m.stored)))
	}
	m.matchSame()
	m.tieLooseEnds()
	m.findLost()
	m.findWhereabouts()
	m.findSharedForms()
	m.findSuccessors()
	for _, id := range m.arrivals {
		if m.formerName(id) == "" || len(m.stored[id].GetTransfers()) > 0 {
			m.followGained(id)
		}
	}
	m.followCopies()
	m.linkByForms()
	m.findOldEditions()
	return m.err
}

func (t *Tree) findArrivals() (ids []string) {
	for _, f := range t.Files {
		if t.hasText(f.ID) && (isVacant(t.stored[f.ID]) || !t.isUnchanged(f.ID)) {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

// newTexts returns the arrivals that are more than a rename.
func (m *matcher) newTexts() []string {
	return slices.DeleteFunc(slices.Clone(m.arrivals), func(id string) bool { return m.formerName(id) != "" })
}

// formerName returns the id that a file had at the last import, if it has only been renamed since.
func (m *matcher) formerName(id string) string {
	for _, l := range m.linksTo[id] {
		doc := m.stored[l.From]
		if l.is(succeeds) && m.hasTextOf(id, doc) && (!isVacant(doc) || doc.GetMovedTo() == id) {
			return l.From
		}
	}
	return ""
}

// had returns the traces of a document's latest version, served or not.
func (m *matcher) had(id string) traceset.Set { return m.tracesOf(id).latest }

// ever returns all the traces that a document is known to have had.
func (m *matcher) ever(id string) traceset.Set {
	s := m.tracesOf(id)
	return s.latest.Union(s.Cut).Union(s.Given)
}

// has returns the traces that are at an id once the import is done. A file outside the import counts as it is stored.
func (m *matcher) has(id string) traceset.Set {
	switch {
	case m.hasText(id) && (isVacant(m.stored[id]) || !m.isUnchanged(id)):
		return m.files[id].text.All
	case !m.hasText(id) && (m.gone[id] || m.movedTo[id] != "" || isVacant(m.stored[id])):
		return nil
	}
	return m.had(id)
}

// keeps reports whether a stored document's file has a trace once the import is done, under whatever name.
func (m *matcher) keeps(id string, t traceset.Trace) bool {
	return m.has(id).Has(t) || m.isRenamed(id) && m.has(m.movedTo[id]).Has(t)
}

// findLost fills in lost. A retracted document can't be withdrawn, so only its cut says that its loss has been seen.
func (m *matcher) findLost() {
	var ids []string
	m.uncut = nil
	for id, doc := range m.stored {
		hasChanged := m.gone[id] || m.movedTo[id] != "" || m.hasText(id) && !m.isUnchanged(id)
		if hasChanged && !isVacant(doc) && !m.isRenamed(id) {
			ids = append(ids, id)
		}
		if doc.GetWithdrawn() && len(doc.GetTransfers()) == 0 && m.hasVanished(id) {
			m.uncut = append(m.uncut, id)
		}
	}
	m.readTraces(slices.Concat(ids, m.uncut))
	for _, id := range ids {
		if m.tracesOf(id).Unread {
			m.recoverUnread(id)
		}
		if lost := m.unseenLoss(id, m.had(id).Without(m.has(id))); len(lost) > 0 {
			m.lost[id] = lost
		}
	}
}

func (m *matcher) unseenLoss(id string, lost traceset.Set) traceset.Set {
	if isServed(m.stored[id]) || m.hasText(id) || !endsInLoss(m.stored[id]) || m.mayHaveReturned(id) {
		return lost
	}
	return lost.Without(m.tracesOf(id).Cut)
}

// hasVanished reports whether a document's file has gone, and no import has found it elsewhere.
func (m *matcher) hasVanished(id string) bool {
	doc := m.stored[id]
	to := doc.GetMovedTo() // an import that was interrupted may have named a place that the file has left since
	isUnfound := to == "" || m.stored[to] == nil && !m.hasText(to) && m.isOffDisk(to)
	return doc != nil && isUnfound && m.movedTo[id] == "" && !m.hasText(id) && (m.gone[id] || m.HasLeft(id) || m.hasLeftAnotherShare(id))
}

// isCovered reports whether the import knows what has become of a document's file.
func (m *matcher) isCovered(id string) bool { return m.hasText(id) || m.gone[id] }

// isRenamed reports whether a document's file goes to another id in this import, with the same text.
func (m *matcher) isRenamed(id string) bool { return m.hasTextOf(m.movedTo[id], m.stored[id]) }

// wasRenamed is isRenamed for earlier imports. Any other move leaves a transfer or a cut.
func (t *Tree) wasRenamed(id string) bool {
	doc := t.stored[id]
	return t.stored[doc.GetMovedTo()] != nil && !slices.ContainsFunc(doc.GetTransfers(), func(transfer *picketv1.Transfer) bool {
		return transfer.GetTo() == doc.GetMovedTo() && transfer.GetLeft() || isLastCut(doc, transfer)
	})
}

// hadNoFile reports whether an id was vacant. It wasn't if an import found its file renamed and another in its place, and
// was interrupted before it put that one. Only then does a move leave a transfer and no cut.
func (t *Tree) hadNoFile(id string) bool {
	doc := t.stored[id]
	var hasTransfer, hasCut bool
	for _, transfer := range doc.GetTransfers() {
		hasTransfer = hasTransfer || transfer.GetTo() == doc.GetMovedTo() && transfer.GetLeft() && transfer.GetLostAt() != nil
		hasCut = hasCut || isLastCut(doc, transfer)
	}
	return isVacant(doc) && (!hasTransfer || hasCut)
}

func hasLastCut(doc *picketv1.StoredDocument) bool {
	return slices.ContainsFunc(doc.GetTransfers(), func(transfer *picketv1.Transfer) bool { return isLastCut(doc, transfer) })
}

func isLastCut(doc *picketv1.StoredDocument, transfer *picketv1.Transfer) bool {
	return transfer.GetTo() == "" && transfer.GetLastVersion() == doc.GetVersion()
}

// placesOf returns a document's id, and then each that earlier imports saw its file move to.
func (t *Tree) placesOf(id string) []string {
	places := []string{id}
	for next := t.stored[id].GetMovedTo(); t.stored[next] != nil && !slices.Contains(places, next); next = t.stored[next].GetMovedTo() {
		places = append(places, next)
	}
	return places
}

func (t *Tree) lastPlaceOf(id string) string {
	places := t.placesOf(id)
	return places[len(places)-1]
}

// familyOf returns all the ids that a document's file has had. Unlike placesOf, it knows those that are in use again.
func (m *matcher) familyOf(id string) []string {
	if m.families == nil {
		m.families = map[string][]string{}
		for _, id := range slices.Sorted(maps.Keys(m.stored)) {
			if first := m.stored[id].GetFirstId(); first != "" && first != id {
				m.families[first] = append(m.families[first], id)
			}
		}
	}
	first := cmp.Or(m.stored[id].GetFirstId(), id)
	return append([]string{first}, m.families[first]...)
}

// transfersOf returns the records of a trace's having gone, or been copied, from a document to others.
func (m *matcher) transfersOf(id string, t traceset.Trace) []*picketv1.Transfer {
	byTrace, known := m.transfers[id]
	if !known && len(m.stored[id].GetTransfers()) > 0 {
		byTrace = map[traceset.Trace][]*picketv1.Transfer{}
		for _, transfer := range m.stored[id].GetTransfers() {
			if transfer.GetTo() == "" {
				continue
			}
			for _, moved := range traceset.OfTransfer(transfer) {
				byTrace[moved.Inexact()] = append(byTrace[moved.Inexact()], transfer)
			}
		}
		m.transfers[id] = byTrace
	}
	return byTrace[t.Inexact()] // among one document's traces, the low half tells well enough
}

// takersOf returns the documents that earlier imports saw a trace go to from one, and from those in turn. It leaves out
// the ids that files have moved on from, since their restrictions have moved too, and may have been lifted since.
func (m *matcher) takersOf(start string, t traceset.Trace) (ids []string) {
	if len(m.transfersOf(start, t)) == 0 && m.stored[start].GetMovedTo() == "" {
		return nil
	}
	seen := map[string]bool{start: true}
	for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		next := []string{m.stored[id].GetMovedTo()}
		if id != start && m.stored[next[0]] == nil {
			ids = append(ids, id)
		}
		for _, transfer := range m.transfersOf(id, t) {
			next = append(next, transfer.GetTo())
		}
		for _, to := range next {
			if !seen[to] && m.stored[to] != nil {
				seen[to], queue = true, append(queue, to)
			}
		}
	}
	return ids
}

func sketchOf(doc *picketv1.StoredDocument) fingerprint.Sketch {
	return fingerprint.ParseSketch(doc.GetSketch())
}

// hasTextOf reports whether one of the import's files has a document's very text.
func (t *Tree) hasTextOf(id string, doc *picketv1.StoredDocument) bool {
	return doc != nil && t.hasText(id) && t.files[id].sketch == sketchOf(doc)
}

func (t *Tree) isUnchanged(id string) bool { return t.hasTextOf(id, t.stored[id]) }

// isVacant reports whether a place had no file when it was last imported.
func isVacant(doc *picketv1.StoredDocument) bool {
	return doc == nil || doc.GetWithdrawn() || doc.GetMovedTo() != ""
}

// stem is a file's name without its folder, format, letter case and Unicode form.
func stem(id string) string { return loose(strings.TrimSuffix(path.Base(id), path.Ext(id))) }

// besides returns some ids in order, each once, and without one of them.
func besides(id string, ids []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(other string) bool { return other == id })
}
