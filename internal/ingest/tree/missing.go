package tree

import (
	"maps"
	"path"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/traceset"
)

// Rule 3. A restricted file vanishes, and rule 1 doesn't find it. Until it has a successor or a person answers, each new
// file that succeeds no other, and shares its name or a trace, gets its restrictions. So does each new file in its
// folder, in the import in which it vanishes: an edition may change the name and every sentence. Such a file is only a
// suspect, and never ends the search: the first to come may be innocent. textless.go has the same for a file without text.

// findMissing links the missing documents to the new files with text.
func (m *matcher) findMissing() {
	newFiles := slices.DeleteFunc(slices.Clone(m.arrivals), func(id string) bool { return !m.isNew(id) })
	if len(newFiles) == 0 {
		return
	}
	index := m.indexMissing(newFiles)
	byTrace := map[traceset.Trace][]string{}
	for _, to := range newFiles {
		candidates := slices.Concat(index.byName[stem(to)], index.byFolder[path.Dir(to)], index.erased)
		if !source.IsMessage(to) {
			candidates = append(candidates, index.messagesByFolder[path.Dir(to)]...)
		}
		for _, t := range m.gainedAt(to) {
			if _, known := byTrace[t]; !known {
				byTrace[t] = m.missingHolders(t)
			}
			if n := len(byTrace[t]); n > 0 && (n <= mostListedByTrace || !m.cutShort[to]) {
				candidates = append(candidates, m.suspectsBy(t, byTrace[t], to)...)
			}
		}
		candidates = besides(to, candidates)
		m.readAccess(candidates)
		for _, from := range candidates {
			if m.isRestricted(from, to) && (len(m.linksTo[to]) <= mostListed || !m.mustWait(to)) {
				m.compareMissing(from, to)
			}
		}
	}
}

// isNew reports whether an arrival's id had no file, and it is neither another file nor that id's own, come back.
func (m *matcher) isNew(id string) bool {
	if !m.hadNoFile(id) || m.isUnchanged(id) && m.stored[id].GetMovedTo() == "" {
		return false
	}
	return !slices.ContainsFunc(m.linksTo[id], func(l *link) bool {
		return l.isSure || l.is(succeeds) && (!l.isResumed || m.hasOwnTrace(l))
	})
}

// hasOwnTrace reports whether a link's file has a trace that no file but its giver has had.
func (m *matcher) hasOwnTrace(l *link) bool {
	return slices.ContainsFunc(l.traces, func(t traceset.Trace) bool {
		return m.whereabouts[t] != nil && m.onlyHolder(t, "") == m.lastPlaceOf(l.From)
	})
}

// isMissing reports whether a document has vanished, and nobody has answered for it since.
func (m *matcher) isMissing(id string) bool {
	doc := m.stored[id]
	return m.hasVanished(id) && (m.vanishesNow(id) || !m.isAnswered(id, doc.GetVersion(), lastCutAt(doc)))
}

func lastCutAt(doc *picketv1.StoredDocument) (at time.Time) {
	for _, cut := range doc.GetTransfers() {
		if cut.GetTo() == "" && cut.GetLostAt() != nil {
			at = cut.GetLostAt().AsTime()
		}
	}
	return at
}

// mayHaveReturned reports whether a retracted file that is gone was last cut by a release that recorded no returns. Nothing
// says that it has been away ever since, so it vanishes once more, unless a person has answered for it.
func (m *matcher) mayHaveReturned(id string) bool {
	doc := m.stored[id]
	if !m.gone[id] || m.isAnswered(id, doc.GetVersion(), lastCutAt(doc)) {
		return false
	}
	since := m.historyOf(id).ReturnsSince
	return since.IsZero() || lastCutAt(doc).Before(since)
}

// vanishesNow reports whether this import is the first to miss a document that has vanished, of those that have finished.
func (m *matcher) vanishesNow(id string) bool {
	return isServed(m.stored[id]) || len(m.lost[id]) > 0 || unfinishedCut(m.stored[id]) != nil
}

// unfinishedCut returns that of a withdrawn document whose import didn't get to the end of its puts, or nil.
func unfinishedCut(doc *picketv1.StoredDocument) *picketv1.Transfer {
	if cut := newestCut(doc); doc.GetWithdrawn() && cut != nil && isLastCut(doc, cut) && !endsInLoss(doc) {
		return cut
	}
	return nil
}

// finishCuts dates the unfinished cuts of the files that are still gone.
func (m *matcher) finishCuts(plan *Plan) {
	for _, id := range slices.Sorted(maps.Keys(m.gone)) {
		if cut := unfinishedCut(m.stored[id]); cut != nil && m.hasVanished(id) {
			plan.Transfers = append(plan.Transfers, &picketv1.Transfer{
				From: id, Passages: cut.GetPassages(), HighBits: cut.GetHighBits(), LostAt: timestamppb.New(m.Now),
			})
		}
	}
}

// PutOffCuts returns the cuts that must come last, since no import suspects a file by its folder once the loss is
// recorded. They are those of the documents that the register is to name, and of those with a retraction, an expiry or a
// hold for such a suspect, which pass with its put. The store needs a cut first all the same, to tell moved text from a
// copy, so Transfers keeps one that ends in no loss.
func (p *Plan) PutOffCuts() (late []*picketv1.Transfer) {
	m, named := p.matcher, map[string]bool{}
	for _, entry := range p.Register {
		if entry != nil {
			for _, id := range entry.Replaces {
				named[id] = true
			}
		}
	}
	isNeighbour := func(l *link) bool { return l.folder != "" }
	for _, t := range p.Transfers {
		from := t.GetFrom()
		if t.GetTo() == "" && (named[from] || slices.ContainsFunc(m.linksFrom[from], isNeighbour) && m.passesWithPut(from)) {
			late = append(late, proto.CloneOf(t))
			t.LostAt = timestamppb.New(returnDate)
		}
	}
	return late
}

// passesWithPut reports whether a document has a restriction that another file gets only when it is put.
func (m *matcher) passesWithPut(id string) bool {
	return m.stored[id].GetHasRetractions() || m.stored[id].GetExpiresAt() != nil || m.accessOf(id).Held
}

// returnDate is that of a cut whose text has come back, or whose import has yet to finish. It is earlier than any import,
// so that such a cut ends no answer.
var returnDate = time.Unix(1, 0)

// endsInLoss reports whether a document's newest cut was made in its latest version, and has not come back.
func endsInLoss(doc *picketv1.StoredDocument) bool {
	cut := newestCut(doc)
	return cut != nil && isLastCut(doc, cut) && !cut.GetLostAt().AsTime().Equal(returnDate)
}

func newestCut(doc *picketv1.StoredDocument) *picketv1.Transfer {
	for _, cut := range slices.Backward(doc.GetTransfers()) {
		if cut.GetTo() == "" {
			return cut
		}
	}
	return nil
}

// recordReturns notes the retracted files that have only text which they once lost. They get no new version, so nothing
// else would tell a later import that they have vanished anew.
func (m *matcher) recordReturns(plan *Plan) {
	var ids []string
	for id, doc := range m.stored {
		if !isServed(doc) && !isVacant(doc) && m.hasText(id) && m.movedTo[id] == "" && (endsInLoss(doc) || len(m.lost[id]) > 0) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	m.readTraces(ids)
	for _, id := range ids {
		if back := m.has(id).Among(m.had(id)); len(back) > 0 && len(m.has(id).Without(m.tracesOf(id).Cut)) == 0 {
			cut := back.Transfer(id, "")
			cut.LostAt = timestamppb.New(returnDate)
			plan.Transfers = append(plan.Transfers, cut)
		}
	}
}

func (m *matcher) missingHolders(t traceset.Trace) (ids []string) {
	for _, h := range m.whereabouts[t].holders {
		if id := m.lastPlaceOf(h.ID); m.isMissing(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// A missingIndex finds the missing documents that some new files may be, other than by a trace that isn't stock.
type missingIndex struct {
	byName, byFolder map[string][]string
	// messagesByFolder has the messages that vanished before this import. Their folder makes no other message a suspect.
	messagesByFolder map[string][]string
	// erased is those of whose text nothing is known.
	erased []string
}

func (m *matcher) indexMissing(newFiles []string) missingIndex {
	index := missingIndex{byName: map[string][]string{}, byFolder: map[string][]string{}, messagesByFolder: map[string][]string{}}
	names, folders := map[string]bool{}, map[string]bool{}
	for _, id := range newFiles {
		names[stem(id)], folders[path.Dir(id)] = true, true
	}
	for _, id := range slices.Sorted(maps.Keys(m.stored)) {
		isErased := len(m.stored[id].GetSketch()) == 0
		if !isErased && !names[stem(id)] && !folders[path.Dir(id)] || !m.isMissing(id) {
			continue
		}
		index.byName[stem(id)] = append(index.byName[stem(id)], id)
		byFolder := index.byFolder
		if source.IsMessage(id) && !m.vanishesNow(id) {
			byFolder = index.messagesByFolder
		}
		byFolder[path.Dir(id)] = append(byFolder[path.Dir(id)], id)
		if isErased {
			index.erased = append(index.erased, id)
		}
	}
	return index
}

// compareMissing links a missing document to a new file, if the two share anything that counts.
func (m *matcher) compareMissing(from, to string) {
	shared := m.has(to).Among(m.ever(from)).Without(m.sharedForms[to])
	evidence := evidence{traces: slices.DeleteFunc(shared.Without(m.Stock.Traces), func(t traceset.Trace) bool {
		return !m.goesByForms(from, to) && m.isForm(t, to)
	})}
	isNamesake, isBeside := stem(from) == stem(to), path.Dir(from) == path.Dir(to) && !m.Stock.Folders[path.Dir(to)]
	if isNamesake && !m.Stock.Names[stem(to)] && !m.isCommonName(from, to) {
		evidence.name = stem(to)
	}
	if evidence.isEmpty() && isBeside && (isNamesake || m.mayBeReplaced(from, to) || len(shared) > 0 && m.goesByForms(from, to)) {
		evidence.folder = path.Dir(to)
	}
	if !evidence.isEmpty() || len(m.stored[from].GetSketch()) == 0 && m.mayBeErased(from, to) {
		m.suspectOfMissing(from, to, wholly, evidence)
	} else if !areMessages(from, to) {
		m.suspectOfWalls(from, to, shared, isBeside)
	}
}

// mayBeReplaced reports whether sharing a folder is enough to link two files. A key that can't read rules takes every
// file for restricted, and can carry no wall anyway.
func (m *matcher) mayBeReplaced(from, to string) bool {
	return m.vanishesNow(from) && (!m.accessOf(from).Hidden || m.stored[from].GetHasRetractions() || m.expiresSooner(from, to))
}

func (m *matcher) suspectOfMissing(from, to string, b bond, e evidence) {
	l := m.suspect(from, to, b, picketv1.Suspicion_REASON_MISSING_FILE, e.traces...)
	l.name, l.folder = e.name, e.folder
	l.count(m.stored[from].GetHasRetractions() || m.isStricter(from, to))
}

// evidence is what a new file shares with a missing one.
type evidence struct {
	traces       traceset.Set
	name, folder string
}

func (e evidence) isEmpty() bool { return len(e.traces) == 0 && e.name == "" && e.folder == "" }
