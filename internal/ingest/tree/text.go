package tree

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/traces"
)

// Rule 2. A file that gains a trace which some file has lost gets the restrictions of the files that have or had it, unless
// the trace is open already. A trace that nobody has lost is a copy, and brings only expiry, retracted text and holds.
//
// The store records each link's traces as a transfer before any file is put. So a later import can finish a move that was
// interrupted, or made by a paste and a later cut. What leaves a file is recorded as a cut, since it may turn up later.

// manyFiles bounds the links for one trace or one text that restrict nothing now. They are made for what may close
// their givers later, and between all the files with one footer they would be millions.
const manyFiles = 16

// findSuccessors finds the new files with a trace that only one file ever had, which has vanished.
func (m *matcher) findSuccessors() {
	var found []Move
	shared := map[Move][]traceset.Trace{}
	for _, to := range m.newTexts() {
		if !m.hadNoFile(to) {
			continue
		}
		for _, t := range m.gainedAt(to) {
			if move := (Move{m.onlyHolder(t, to), to}); move.From != "" && m.hasVanished(move.From) {
				if shared[move] = append(shared[move], t); len(shared[move]) == 1 {
					found = append(found, move)
				}
			}
		}
	}
	for _, move := range found { // only now, since a file that is split has several
		// Of erased text only 32 bits are known, and one such match may be chance.
		if len(shared[move]) == 1 && !m.had(move.From).HasExactly(shared[move][0]) {
			continue
		}
		b := wholly | succeeds
		if slices.ContainsFunc(m.linksTo[move.To], func(l *link) bool { return l.isSure && l.From != move.From }) {
			b = wholly // it is known to be another file, so the search for this one goes on
		}
		m.suspect(move.From, move.To, b, picketv1.Suspicion_REASON_MOVED_TEXT, shared[move]...)
	}
	m.findLost() // those outside the import lose their text too
}

// onlyHolder returns the last id of the one file that has or had a trace, or "" if there are others. The file that
// last had an arrival's id counts only if the trace was retracted from it.
func (m *matcher) onlyHolder(t traceset.Trace, arrival string) (id string) {
	for _, h := range m.whereabouts[t].holders {
		switch last := m.lastPlaceOf(h.ID); {
		case last == arrival && !m.whereabouts[t].retractors[h.ID]:
		case id != "" && last != id:
			return ""
		default:
			id = last
		}
	}
	return id
}

// followGained links a file to the documents whose restrictions come with the traces that it gains.
func (m *matcher) followGained(to string) {
	gained := m.gainedAt(to)
	predecessors := m.predecessorsOf(to, gained)
	for _, t := range gained {
		if len(m.whereabouts[t].holders) == 0 {
			continue
		}
		siblings := m.resumeTransfers(t, to)
		if i := slices.IndexFunc(predecessors, func(id string) bool { return m.isOwn(t, id, to) }); i < 0 {
			m.followTrace(t, to, siblings)
		} else if !m.vouchesFor(predecessors[i], to) && !m.isOpen(t, to, nil) {
			m.linkLosers(slices.Concat(m.whereabouts[t].losers, m.whereabouts[t].formerLosers), t, to)
		}
		if len(m.linksTo[to]) > mostListed && m.mustWait(to) {
			return
		}
	}
	if !m.cutShort[to] {
		m.passOverRelays(to)
	}
}

// predecessorsOf returns the documents that a file has taken over from. One that is deleted and comes back is its own.
func (m *matcher) predecessorsOf(id string, gained traceset.Set) (ids []string) {
	for _, l := range m.linksTo[id] {
		if l.is(succeeds) {
			ids = append(ids, l.From)
		}
	}
	if doc := m.stored[id]; doc.GetWithdrawn() && doc.GetMovedTo() == "" {
		if m.isUnchanged(id) || slices.ContainsFunc(gained, func(t traceset.Trace) bool { return m.onlyHolder(t, "") == id }) {
			ids = append(ids, id)
		}
	}
	return ids
}

// isOwn reports whether a file has a trace from its predecessor. While that was away, it got no restrictions from the
// files that it had the trace from, or that took it.
func (m *matcher) isOwn(t traceset.Trace, predecessor, id string) bool {
	doc := m.stored[predecessor]
	if !m.had(predecessor).Has(t) || predecessor != id && !isVacant(m.stored[id]) && slices.Contains(m.whereabouts[t].formerLosers, id) {
		return false
	} else if !isVacant(doc) || doc.GetMovedTo() == id {
		return true
	}
	return !slices.ContainsFunc(m.whereabouts[t].holders, func(h Holder) bool {
		return slices.ContainsFunc(m.transfersOf(h.ID, t), func(transfer *picketv1.Transfer) bool {
			return transfer.GetTo() == predecessor || h.ID == predecessor && transfer.GetLeft() && transfer.GetTo() != id
		})
	})
}

// vouchesFor reports whether what others have lost of a predecessor's text is nothing new in a file: it is that very
// file, or all of its readers were the predecessor's until now.
func (m *matcher) vouchesFor(predecessor, id string) bool {
	if l := m.linked[Move{predecessor, id}]; l != nil && l.isSure {
		return true
	}
	doc := m.stored[predecessor]
	return (isServed(doc) || doc.GetMovedTo() == id) && isSubset(besides("", m.viewersToCome(id)), m.accessOf(predecessor).Viewers)
}

// resumeTransfers makes the links again that an interrupted import recorded for a file that it didn't put. It returns
// the other takers, which that import may have put: they are no more this file's givers than they were then.
func (m *matcher) resumeTransfers(t traceset.Trace, to string) (siblings []string) {
	w := m.whereabouts[t]
	if slices.Contains(w.formerLosers, to) {
		return nil // it has had the trace, so the transfers were finished
	}
	var givers []string
	for _, h := range m.activeHolders(t) {
		if h.Roles&traces.Given == 0 {
			continue
		}
		transfers := m.transfersOf(h.ID, t)
		i := slices.IndexFunc(transfers, func(transfer *picketv1.Transfer) bool { return transfer.GetTo() == to })
		if i < 0 {
			continue
		}
		if transfers[i].GetLeft() {
			m.suspect(h.ID, to, moved, picketv1.Suspicion_REASON_MOVED_TEXT, t)
		}
		for _, transfer := range transfers {
			if transfer.GetLostAt().AsTime().Equal(transfers[i].GetLostAt().AsTime()) {
				siblings = append(siblings, transfer.GetTo())
			}
		}
		givers = append(givers, h.ID)
	}
	return slices.DeleteFunc(siblings, func(id string) bool { return slices.Contains(givers, id) })
}

// followTrace is rule 2 for one trace.
func (m *matcher) followTrace(t traceset.Trace, to string, siblings []string) {
	w, isOpen := m.whereabouts[t], m.isOpen(t, to, nil)
	isSole := len(w.keepers)+len(w.losers) == 1
	if isSole || !isOpen && (w.isLost() || m.anyMayRestrict(w.keepers, to)) {
		m.checkOutside(t)
	}
	if !source.IsMessage(to) || !m.isForm(t, to) || !w.areLosersMessages() {
		m.linkLosers(w.losers, t, to) // open or not: the file that served it may be the one that loses it
	}
	for _, h := range m.activeHolders(t) {
		isPutAside := m.isRenamed(h.ID) && m.hasText(h.ID) && !m.has(h.ID).Has(t) // and its id rewritten
		if isPutAside && slices.Contains(w.keepers, h.ID) {
			m.linkLosers([]string{h.ID}, t, to)
		}
	}
	if !isOpen {
		m.linkLosers(w.formerLosers, t, to)
	}
	if isSole && len(w.keepers) == 1 && w.keepers[0] != to {
		m.link(w.keepers[0], to, 0, t) // the rest follows if that loses it
	}
	if !m.files[to].text.Short.Has(t) || w.isLost() {
		m.linkHolders(t, to, siblings, isOpen, isSole)
	} else if from := m.soleSource(t); from != "" && !isOpen && from != to && (w.retractors[from] || m.expiresSooner(from, to)) {
		// Files share short traces by chance. But one that a single file has is taken for a copy, if it is retracted or expires there.
		m.linkKeeper(from, t, to, isOpen, isSole)
	}
}

// linkHolders links a file to the holders of a trace that have something to pass on, though they don't lose it now.
func (m *matcher) linkHolders(t traceset.Trace, to string, siblings []string, isOpen, isSole bool) {
	w, isShort := m.whereabouts[t], m.files[to].text.Short.Has(t)
	if isOpen && isSole && !isShort && m.restrictsText(w.servers[0]) {
		// Retracted text is known in more forms than a trace is, so a copy takes its marks.
		m.suspect(w.servers[0], to, quotes, picketv1.Suspicion_REASON_COPIED_TEXT, t)
	}
	if isOpen && m.isOpen(t, to, func(id string) bool { return m.accessOf(id).Held }) {
		return
	}
	givers := slices.Concat(w.keepers, w.formerLosers)
	if !isOpen {
		givers = w.keepers // the others are linked
	}
	m.readAccess(givers)
	m.linkEach(givers, t, to, func(from string) {
		if from != to && !slices.Contains(siblings, from) {
			m.linkKeeper(from, t, to, isOpen, isSole)
		}
	})
}

func (m *matcher) anyMayRestrict(ids []string, to string) bool {
	m.readAccess(ids)
	return slices.ContainsFunc(ids, func(id string) bool { return m.isRestricted(id, to) })
}

func (m *matcher) linkLosers(losers []string, t traceset.Trace, to string) {
	if len(losers) > manyFiles {
		m.readAccess(losers)
	}
	m.linkEach(losers, t, to, func(from string) {
		isRetracted := m.whereabouts[t].retractors[from]
		if m.isForm(t, to) && areMessages(from, to) {
			return
		}
		if from != to && (len(losers) <= manyFiles || isRetracted || m.mayRestrict(from, to)) {
			m.suspect(from, to, moved, picketv1.Suspicion_REASON_MOVED_TEXT, t).count(isRetracted || m.isStricter(from, to))
		}
	})
}

// linkKeeper links a file to one that still has a trace, if that has something to pass on.
func (m *matcher) linkKeeper(from string, t traceset.Trace, to string, isOpen, isSole bool) {
	w := m.whereabouts[t]
	isRetracted, isUnchecked := w.retractors[from], slices.Contains(w.unchecked, from)
	switch {
	case !isOpen && w.isLost() && (isRetracted || m.mayRestrict(from, to)):
		reason := picketv1.Suspicion_REASON_MOVED_TEXT
		if isUnchecked {
			reason = picketv1.Suspicion_REASON_UNCHECKED_FILE
		}
		m.suspect(from, to, quotes|closes, reason, t).count(isRetracted || m.isStricter(from, to))
	case !isOpen && (isRetracted || m.expiresSooner(from, to) || isSole && m.restrictsText(from)):
		m.suspect(from, to, quotes, picketv1.Suspicion_REASON_COPIED_TEXT, t).count(true)
	case m.accessOf(from).Held:
		m.link(from, to, 0, t)
	}
}

// followCopies links each document that loses traces to the files that copied them from it, and still have them.
func (m *matcher) followCopies() {
	for _, from := range slices.Sorted(maps.Keys(m.lost)) {
		kept := map[string][]traceset.Trace{}
		for _, place := range m.familyOf(from) {
			if len(m.stored[place].GetTransfers()) == 0 {
				continue
			}
			// Another place that still has a trace is a copy, and its takers are its own.
			for _, t := range m.lost[from].Without(m.has(place)).Without(m.has(m.lastPlaceOf(place))).Without(m.Stock.Traces) {
				for _, taker := range m.takersOf(place, t) {
					for _, to := range m.keepersAfter(taker, t) {
						kept[to] = append(kept[to], t)
					}
				}
			}
		}
		hasVanished := m.hasVanished(from)
		for _, to := range besides(from, slices.Collect(maps.Keys(kept))) {
			b := moved
			if text := sketchOf(m.stored[from]); hasVanished && (m.hasTextOf(to, m.stored[from]) || !m.hasText(to) && sketchOf(m.stored[to]) == text) {
				b = wholly | succeeds // it was moved in two steps
			}
			m.suspect(from, to, b, picketv1.Suspicion_REASON_MOVED_TEXT, kept[to]...)
		}
	}
}

// keepersAfter returns where a stored document's trace is once the import is done: with it, or with those that it goes to.
func (m *matcher) keepersAfter(id string, t traceset.Trace) (ids []string) {
	if m.has(id).Has(t) || m.tracesOf(id).Unread && !m.isCovered(id) {
		ids = append(ids, id)
	}
	for _, l := range m.linksFrom[id] {
		if l.is(left) && m.has(l.To).Has(t) {
			ids = append(ids, l.To)
		}
	}
	return ids
}
