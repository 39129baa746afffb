package tree

import (
	"maps"
	"path"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// Rule 1. A file with the text, or the inode and birth, of one that has left is that file. Every restriction follows.
// textless.go has the same for the bytes of a file without text.

// matchSame finds the arrivals that are stored documents' files.
func (m *matcher) matchSame() {
	m.resumeMoves()
	m.matchIdentities()
	arrivals, twins := map[fingerprint.Sketch][]string{}, map[fingerprint.Sketch][]string{}
	for _, id := range m.arrivals {
		arrivals[m.files[id].sketch] = append(arrivals[m.files[id].sketch], id)
	}
	var texts []fingerprint.Sketch
	for _, id := range slices.Sorted(maps.Keys(m.stored)) {
		doc := m.stored[id]
		if text := sketchOf(doc); arrivals[text] != nil {
			if twins[text] = append(twins[text], id); len(twins[text]) == 1 {
				texts = append(texts, text)
			}
		}
		// A retracted document's record follows its file's edits, and a copy may be of the text that was retracted.
		if text := fingerprint.ParseSketch(doc.GetRetractedSketch()); doc.GetHasRetractions() && !m.wasRenamed(id) {
			for _, to := range besides(id, arrivals[text]) {
				m.suspect(id, to, quotes|derives, picketv1.Suspicion_REASON_COPIED_TEXT, m.has(to)...)
			}
		}
	}
	for _, text := range texts {
		m.matchText(twins[text], arrivals[text])
	}
}

// resumeMoves finishes what an interrupted import began: it withdrew the old id, and didn't put the new one.
func (m *matcher) resumeMoves() {
	for _, id := range slices.Sorted(maps.Keys(m.stored)) {
		doc := m.stored[id]
		if doc.GetMovedTo() == "" {
			continue
		}
		for _, to := range append([]string{doc.GetMovedTo()}, doc.GetAlsoMovedTo()...) {
			switch {
			case !m.isAwaited(doc, to):
			case m.hasTextOf(to, doc), m.hasIdentityOf(to, doc):
				m.move(id, to).isSure = true
			default:
				m.suspect(id, to, wholly|succeeds, picketv1.Suspicion_REASON_MOVED_TEXT, m.has(to).Among(m.had(id))...).isResumed = true
			}
		}
	}
}

// isLooseEnd reports whether a file that has moved before was withdrawn by something other than an import, which would have
// left a cut. A catch-up does that to a place which the file had only in the lost history.
func (m *matcher) isLooseEnd(id string) bool {
	doc := m.stored[id]
	return doc.GetWithdrawn() && doc.GetMovedTo() == "" && doc.GetFirstId() != "" && !hasLastCut(doc)
}

// tieLooseEnds links each loose end to the other places of its file that have all of its text.
func (m *matcher) tieLooseEnds() {
	for _, from := range slices.Sorted(maps.Keys(m.gone)) {
		if !m.isLooseEnd(from) || m.movedTo[from] != "" {
			continue
		}
		for _, to := range besides(from, m.familyOf(from)) {
			if text := m.had(from); m.stored[to].GetMovedTo() == "" && m.isUnchanged(to) && len(text) > 0 && len(text.Without(m.has(to))) == 0 {
				m.suspect(from, to, wholly|succeeds, picketv1.Suspicion_REASON_MOVED_TEXT, text...)
			}
		}
	}
}

// isAwaited reports whether the file that a document has moved to is on disk, and not yet stored.
func (m *matcher) isAwaited(doc *picketv1.StoredDocument, to string) bool {
	there := m.stored[to]
	if !m.hasText(to) || there == nil {
		return m.hasText(to)
	}
	// It may have gone over another file, whose document is then still there.
	isStored := there.GetFileIdentity() == doc.GetFileIdentity()
	// If the move changed the text, only a later edit can have made that the same again.
	return !m.isUnchanged(to) && (m.hasTextOf(to, doc) && !hasLastCut(doc) || !isStored && m.hasIdentityOf(to, doc))
}

func (m *matcher) hasIdentityOf(id string, doc *picketv1.StoredDocument) bool {
	return doc.GetFileIdentity() != 0 && !m.isOnOtherHost(doc.GetId()) && traces.Identity(m.identityOf(id)) == doc.GetFileIdentity()
}

// byIdentity returns the documents of this host's files by their identities on disk, without the ids that files have moved on from.
func (m *matcher) byIdentity() map[uint64][]string {
	ids := map[uint64][]string{}
	for id, doc := range m.stored {
		if identity := doc.GetFileIdentity(); identity != 0 && !m.isOnOtherHost(id) && m.stored[doc.GetMovedTo()].GetFileIdentity() != identity {
			ids[identity] = append(ids[identity], id)
		}
	}
	return ids
}

// matchIdentities needn't ask whether a file has left, unless a share has it under both names. On a disk, such a file has no identity.
func (m *matcher) matchIdentities() {
	known := m.byIdentity()
	if len(known) == 0 {
		return
	}
	for _, to := range m.arrivals {
		ids := known[traces.Identity(m.identityOf(to))]
		if slices.Contains(ids, to) && !isVacant(m.stored[to]) {
			continue // it is edited in place
		}
		for _, from := range besides(to, ids) {
			if m.wasRenamed(from) || m.identityOf(from) == m.identityOf(to) || m.isUnwritten(to) && !m.hasTextOf(to, m.stored[from]) {
				continue
			}
			l := m.move(from, to)
			l.isSure, l.byIdentity = true, true
		}
	}
}

// matchText takes the documents and the arrivals that have one text.
func (m *matcher) matchText(twins, arrivals []string) {
	var leavers, stayers []string
	for _, id := range twins {
		switch doc := m.stored[id]; {
		case m.isUnchanged(id) && isVacant(doc), m.wasRenamed(id):
		case m.gone[id] || m.hasText(id) && !m.isUnchanged(id) || m.movedTo[id] != "" || m.HasLeft(id):
			leavers = append(leavers, id)
		default:
			stayers = append(stayers, id)
		}
	}
	hasJustLeft := func(id string) bool { return !isVacant(m.stored[id]) || m.movedTo[id] != "" }
	// The arrival may as well be a copy of a stayer, if the other left earlier, or its server says that the two are not one file.
	moveText := func(from, to string, isNearest bool) {
		mayBeCopy := len(stayers) > 0 && (!hasJustLeft(from) || m.shareOf(from) != nil && m.shareOf(to) != nil)
		m.moveText(from, to, isNearest && (!mayBeCopy || !m.isRestricted(from, to)))
	}
	m.pairUp(slices.DeleteFunc(slices.Clone(leavers), func(id string) bool { return !hasJustLeft(id) }), arrivals, moveText)
	// A file that is only renamed has stood beside those that went earlier.
	fresh := slices.DeleteFunc(slices.Clone(arrivals), func(id string) bool { return m.formerName(id) != "" })
	m.pairUp(slices.DeleteFunc(leavers, hasJustLeft), fresh, moveText)
	fresh = slices.DeleteFunc(fresh, m.isUnchanged) // one that is back at its own id is no new copy
	m.recordCopies(slices.DeleteFunc(twins, func(id string) bool { return !slices.Contains(stayers, id) && !m.isRenamed(id) }), fresh)
}

func (m *matcher) moveText(from, to string, isNearest bool) {
	if isNearest && m.stored[m.stored[from].GetMovedTo()] == nil {
		m.move(from, to).isSure = true
	} else if m.isRestricted(from, to) {
		m.suspect(from, to, wholly, picketv1.Suspicion_REASON_MOVED_TEXT, m.has(to)...)
	}
}

// pairUp takes files that have left, and files that have come with the same content. Where identities don't tell which
// is which, each has become those whose paths end most like its own. But it may be any, so pair gets the others too.
func (m *matcher) pairUp(leavers, arrivals []string, pair func(from, to string, isNearest bool)) {
	isIdentified := func(links []*link) bool {
		return slices.ContainsFunc(links, func(l *link) bool { return l.byIdentity })
	}
	unknown := slices.DeleteFunc(slices.Clone(arrivals), func(id string) bool { return isIdentified(m.linksTo[id]) })
	if len(leavers) > 1 || len(arrivals) > 1 {
		m.readAccess(slices.Concat(leavers, arrivals))
	}
	for _, from := range leavers {
		candidates, nearest := arrivals, nearestTo(from, unknown)
		if isIdentified(m.linksFrom[from]) {
			candidates, nearest = unknown, nil
		} else if m.movedTo[from] != "" {
			nearest = nil
		}
		for _, to := range candidates {
			if l := m.linked[Move{from, to}]; to != from && (l == nil || !l.isSure) {
				pair(from, to, slices.Contains(nearest, to))
			}
		}
	}
}

// recordCopies links documents to their exact copies, which get the rest of their restrictions when they go. It passes over
// the documents that are copies themselves, and over a blank form that many have.
func (m *matcher) recordCopies(twins, copies []string) {
	if len(twins) > manyFiles {
		return
	}
	isCopy := map[string]bool{}
	for _, id := range twins {
		for _, transfer := range m.stored[id].GetTransfers() {
			isCopy[transfer.GetTo()] = true
		}
	}
	for _, from := range twins {
		for _, to := range besides(from, copies) {
			if !isCopy[from] {
				m.suspect(from, to, quotes|derives, picketv1.Suspicion_REASON_COPIED_TEXT, m.has(to)...)
			}
		}
	}
}

// nearestTo returns those of some ids that end most like another.
func nearestTo(from string, ids []string) (nearest []string) {
	most := 0
	for _, id := range ids {
		if n := commonEnd(id, from); n > most {
			nearest, most = []string{id}, n
		} else if n == most {
			nearest = append(nearest, id)
		}
	}
	return nearest
}

// commonEnd counts the names that two ids end with alike.
func commonEnd(a, b string) (n int) {
	for ; a != "." && b != "." && stem(a) == stem(b); n++ {
		a, b = path.Dir(a), path.Dir(b)
	}
	return n
}
