package tree

import (
	"maps"
	"os"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Moving a sentence to a folder with fewer readers restricts it, though no wall says so. An old edition of the file that
// lost it, as from an unpacked archive, would undo that. So it is withheld from the readers that the sentence's new home lacks.

// findOldEditions is the last part of rule 2.
func (m *matcher) findOldEditions() {
	renamed := m.renamedByText()
	for _, w := range m.whereabouts {
		w.active = nil // the links that have been made since count
	}
	for _, to := range m.arrivals {
		if m.isPlainRename(to) {
			continue
		}
		isEdition := map[Move]bool{}
		for _, t := range m.gainedAt(to) {
			m.checkEdition(t, to, isEdition)
		}
		if m.formerName(to) == "" {
			for _, old := range renamed[m.files[to].sketch] {
				m.checkBackup(old, to)
			}
		}
	}
}

// checkEdition withholds a file for a trace that it gains. isEdition remembers the pairs of losers and homes that are judged.
func (m *matcher) checkEdition(t traceset.Trace, to string, isEdition map[Move]bool) {
	w := m.whereabouts[t]
	for _, h := range m.activeHolders(t) {
		if !m.hasLost(h.ID, t, to) {
			continue
		}
		loser, homes := h.ID, m.homesOf(t, h.ID, to)
		hasDropped := func(id string) bool { return id == loser && !m.has(loser).Has(t) }
		for _, home := range homes {
			move := Move{loser, home}
			if _, isJudged := isEdition[move]; !isJudged {
				isEdition[move] = loser == to || m.hasMoreOf(to, move) || m.predates(to, move)
			}
			if isEdition[move] && !m.isOpen(t, to, hasDropped) {
				m.withhold(home, to, m.dateOfLoss(move), t).isHome = true
			} else if loser == to { // text that returns to a file brings the restrictions of where it has been
				m.suspect(home, to, quotes|closes, picketv1.Suspicion_REASON_OLD_EDITION, t).isHome = true
			}
		}
		// Two files may both have had it before the first import. Then nothing records that one has taken it from the other.
		if loser == to && len(homes) == 0 && !isVacant(m.stored[to]) && len(w.keepers) > 0 && !m.isOpen(t, to, nil) {
			for _, keeper := range besides(to, w.keepers[:min(len(w.keepers), manyFiles)]) {
				m.withhold(keeper, to, m.files[to].modified, t)
			}
		}
	}
}

// hasLost reports whether a trace has ever left an id, other than with a file that goes on under another.
func (m *matcher) hasLost(id string, t traceset.Trace, arrival string) bool {
	doc := m.stored[id]
	switch l := m.linked[Move{id, arrival}]; {
	case id == arrival:
		return true
	case len(doc.GetTransfers()) == 0 && len(m.linksFrom[id]) == 0:
		return false
	case !m.had(id).Has(t), !isVacant(doc) && slices.ContainsFunc(m.transfersOf(id, t), (*picketv1.Transfer).GetLeft):
		return true
	case l != nil && l.is(succeeds) && !m.hasText(id):
		return m.leftEarlier(id, t, arrival)
	}
	return !m.has(id).Has(t) && !m.wasRenamed(id) && (!m.isRenamed(id) || m.hasText(id))
}

// leftEarlier reports whether a trace went from a deleted file to another before the import that found its successor.
// Those of one import have one time, which tells them apart after an interruption.
func (m *matcher) leftEarlier(id string, t traceset.Trace, successor string) bool {
	transfers, found := m.transfersOf(id, t), m.Now
	for _, transfer := range transfers {
		if transfer.GetTo() == successor && transfer.GetLostAt() != nil {
			found = transfer.GetLostAt().AsTime()
		}
	}
	return isVacant(m.stored[id]) && slices.ContainsFunc(transfers, func(transfer *picketv1.Transfer) bool {
		return transfer.GetLeft() && transfer.GetTo() != successor && transfer.GetLostAt().AsTime().Before(found)
	})
}

// homesOf returns the files that a trace has gone to from a loser, and that keep it.
func (m *matcher) homesOf(t traceset.Trace, loser, arrival string) (homes []string) {
	for _, id := range m.takersOf(loser, t) {
		isCopyOfRenamed := m.isRenamed(loser) && m.had(loser).Has(t) // then the loser's file has lost nothing
		if !isCopyOfRenamed && (m.keeps(id, t) || m.tracesOf(id).Unread && !m.isCovered(id)) {
			homes = append(homes, id)
		}
	}
	for _, l := range m.linksFrom[loser] {
		if l.is(left) && m.hasText(l.To) && m.has(l.To).Has(t) {
			homes = append(homes, l.To)
		}
	}
	homes = slices.DeleteFunc(homes, func(id string) bool { return m.movedTo[id] == arrival })
	return besides(arrival, homes)
}

// hasMoreOf reports whether a file has text of a loser that the home of its trace lacks.
func (m *matcher) hasMoreOf(id string, move Move) bool {
	return len(m.has(id).Among(m.ever(move.From)).Without(m.has(move.To)).Without(m.has(m.movedTo[move.To]))) > 0
}

// predates reports whether a file is dated before a loss. One with sentences of its own must also be older than the
// home, or else the two were only filled in from one form. Of two editions that come together, neither is the later.
func (m *matcher) predates(id string, move Move) bool {
	modified := m.files[id].modified
	if isVacant(m.stored[move.To]) || modified.After(m.dateOfLoss(move)) {
		return false
	}
	name, _ := m.pathOf(move.To)
	home, err := os.Stat(name)
	hasOwnText := len(m.has(id).Without(m.ever(move.From)).Without(m.ever(move.To))) > 0
	return !hasOwnText || err != nil || modified.Before(home.ModTime())
}

// dateOfLoss returns when an import saw text leave a loser for a home. For this import, it is when the loser was edited.
func (m *matcher) dateOfLoss(move Move) time.Time {
	doc := m.stored[move.From]
	for _, transfer := range doc.GetTransfers() {
		if transfer.GetLeft() && transfer.GetLostAt() != nil && m.lastPlaceOf(transfer.GetTo()) == move.To {
			return transfer.GetLostAt().AsTime().Truncate(time.Second) // files' dates are coarser than the clock
		}
	}
	if l := m.linked[move]; l != nil && l.is(left) && m.hasText(move.From) {
		return m.files[move.From].modified
	}
	history := m.historyOf(move.From)
	if doc.GetMovedTo() != "" {
		return history.ReplacedAt(versionDigest(move.From, sketchOf(doc)))
	}
	return history.ReplacedAt(move.Digest())
}

// historyOf returns that of an id's root.
func (m *matcher) historyOf(id string) age.History {
	root := RootOf(id)
	if _, known := m.histories[root]; !known && m.err == nil {
		m.histories[root], m.err = m.HistoryOf(m.ctx, root)
	}
	return m.histories[root]
}

// renamedByText returns the ids that files have left by a rename.
func (m *matcher) renamedByText() map[fingerprint.Sketch][]string {
	ids := map[fingerprint.Sketch][]string{}
	for _, id := range slices.Sorted(maps.Keys(m.stored)) {
		if m.wasRenamed(id) {
			ids[sketchOf(m.stored[id])] = append(ids[sketchOf(m.stored[id])], id)
		}
	}
	return ids
}

// checkBackup withholds a file with the text of one that was moved, if it is dated before the move.
func (m *matcher) checkBackup(old, to string) {
	move := Move{old, m.lastPlaceOf(old)}
	date := m.dateOfLoss(move)
	if move.To == to || m.files[to].modified.After(date) {
		return
	}
	for _, t := range m.gainedAt(to) {
		if m.keeps(move.To, t) && !m.isOpen(t, to, nil) {
			m.withhold(move.To, to, date, t).isHome = true
		}
	}
}

// withhold gives a file a home's restrictions, and only its readers, unless the operator vouches for it as of a later time.
func (m *matcher) withhold(home, to string, lost time.Time, t traceset.Trace) *link {
	l := m.suspect(home, to, quotes|closes, picketv1.Suspicion_REASON_OLD_EDITION, t)
	l.reason = picketv1.Suspicion_REASON_OLD_EDITION
	l.withholds = l.withholds || m.AsOf.IsZero() || m.AsOf.Before(lost)
	return l
}
