package tree

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"time"

	"larkmoor.example/picket/internal/admin/importer/age"
	"larkmoor.example/picket/internal/fingerprint"
)

// Text that has gone from one file to another lives there. An old edition of the first file may bring it to any id, as
// when an archive is unpacked. That id then gets what the text would bring the first file, and nothing of that file's own.

// A Dater returns the history of an id's root.
type Dater func(ctx context.Context, id string) (age.History, error)

// matchOldEditions links each arrival that is an edition from before a departure to the places of that text.
func (m *matcher) matchOldEditions(ctx context.Context, historyOf Dater) error {
	if len(m.arrivals()) == 0 {
		return nil
	}
	x := m.findDepartures()
	for _, f := range m.Files {
		gained := x.gainedAt(f.ID)
		for _, whole := range x.undoneBy(f.ID, gained) {
			history, err := historyOf(ctx, whole.From)
			if err != nil {
				return err
			}
			d, date := departure{whole.Move, gained.Among(whole.passages), whole.isOutright}, history.ReplacedAt(whole.Digest())
			if (!f.Modified.After(date) || x.predatesCut(f.ID, d)) && !x.areForms(f.ID, whole, history) {
				m.linkOldEdition(f.ID, d, cmp.Or(date.UTC(), f.Modified))
			}
		}
	}
	return cmp.Or(x.matchBackups(ctx, historyOf), m.findRestored(ctx, historyOf))
}

// matchBackups links each moved file to its backups that turn up within the folder that it left, under other names.
// If a twin has stayed in service there, they may be copies of that.
func (x *departures) matchBackups(ctx context.Context, historyOf Dater) error {
	movedOut, inService := map[fingerprint.Sketch][]string{}, map[fingerprint.Sketch][]string{}
	for _, id := range slices.Sorted(maps.Keys(x.stored)) {
		switch sketch := sketchOf(x.stored[id]); {
		case x.twins[sketch] >= manyFiles:
		case isVacant(x.stored[id]) && path.Dir(x.lastName(id)) != path.Dir(id):
			movedOut[sketch] = append(movedOut[sketch], id)
		case isServed(x.stored[id]) && x.isUnchanged(id) && len(x.takenBack[id]) == 0:
			inService[sketch] = append(inService[sketch], path.Dir(id))
		}
	}
	for _, id := range x.newTexts() {
		f := x.files[id]
		if x.isUnchanged(id) || len(f.succeeds) > 0 || slices.Contains(inService[f.sketch], path.Dir(id)) {
			continue
		}
		for _, old := range movedOut[f.sketch] {
			if !isWithin(id, path.Dir(old)) || slices.Contains(inService[f.sketch], path.Dir(old)) {
				continue
			}
			history, err := historyOf(ctx, old)
			if err != nil {
				return err
			}
			date := history.ReplacedAt(versionDigest(old, f.sketch))
			if err := x.linkBackup(ctx, id, Move{old, x.lastName(old)}, date); err != nil {
				return err
			}
		}
	}
	return nil
}

// linkBackup links a file to a moved one, if it predates the move. After a move that cost no grant, it keeps its own.
func (m *matcher) linkBackup(ctx context.Context, id string, move Move, date time.Time) error {
	f := m.files[id]
	if !f.modified.Before(date) || 2*m.has(move.To).Count(f.passages) <= len(f.passages) {
		return nil
	}
	keepsGrants, err := m.catalog.KeepsGrants(ctx, move)
	if err != nil {
		return err
	}
	if keepsGrants {
		date = time.Time{}
	}
	m.linkPlaces([]string{move.To}, id, f.passages, date)
	return nil
}

// findRestored marks the links by which moved files are back at their old ids.
func (m *matcher) findRestored(ctx context.Context, historyOf Dater) error {
	for _, l := range m.links {
		if m.hasText(l.To) && l.From == m.homeOf(l.To) {
			history, err := historyOf(ctx, l.To)
			if err != nil {
				return err
			}
			l.restores = m.undoesMove(l, history)
		}
	}
	return nil
}

func (m *matcher) linkOldEdition(id string, d departure, date time.Time) {
	places := m.placesOf(d.passages, m.stored[d.From])
	if m.linked[d.Move] != nil {
		places = append(places, d.To)
	}
	m.linkPlaces(places, id, d.passages, date)
}

func (m *matcher) linkPlaces(places []string, id string, passages fingerprint.Passages, date time.Time) {
	for _, from := range besides(id, places) {
		l := m.link(from, id, left)
		l.passages = l.passages.Union(passages.Among(m.had(from).all))
		if len(m.keptBy(l, passages)) > 0 && date.After(l.predates) {
			l.predates = date
		}
	}
}

// undoneBy returns the departures of the text that a file gains, from the documents of which it is an edition.
func (x *departures) undoneBy(id string, gained fingerprint.Passages) (undone []*departure) {
	seen := map[*departure]bool{}
	for _, hash := range gained {
		for _, d := range x.bySentence[hash] {
			if !seen[d] && d.To != id && !x.hasKept(id, d) && x.isEdition(id, d) {
				undone = append(undone, d)
			}
			seen[d] = true
		}
	}
	return undone
}

// gainedAt leaves out the text that matchReturningText follows, and what a deleted file is back with.
func (m *matcher) gainedAt(id string) fingerprint.Passages {
	doc := m.stored[id]
	switch {
	case !m.hasText(id):
		return nil
	case wasMovedOutright(doc):
		return m.has(id)
	case m.isUnchanged(id):
		return nil
	case len(m.files[id].succeeds) > 0:
		return m.has(id).Without(m.had(id).all)
	}
	return m.has(id).Without(m.had(id).all).Without(cutFrom(doc)).Without(givenBy(doc))
}

// hasKept reports whether a renamed file just goes on having some departed text, as open or closed as it was. It doesn't
// if it is the giver's last version, nor if it takes another file's place, and grants, with text whose home is elsewhere.
func (x *departures) hasKept(id string, d *departure) bool {
	former := x.formerName(id)
	if former == "" || former == d.From && x.hasText(former) && x.takenBack[former].Count(d.passages) == 0 {
		return false
	}
	return isVacant(x.stored[id]) || !x.isPasted(d) && x.takenBack[former].Count(d.passages) == 0
}

// isPasted reports whether text was cut out of a file and pasted into one that is no edition of it.
func (m *matcher) isPasted(d *departure) bool {
	taker := m.lastName(d.To)
	return d.isOutright && !m.hasMostOf(taker, m.had(taker).all, m.had(d.From).all.Without(d.passages))
}

// predatesCut reports whether a file is a plain copy of the giver from before an edit that this import is the first to see.
// One in the giver's own folder is its author's backup.
func (m *matcher) predatesCut(id string, d departure) bool {
	isCutNow := m.hasText(d.From) && m.had(d.From).all.Count(d.passages) > m.has(d.From).Count(d.passages)
	return isCutNow && path.Dir(id) != path.Dir(d.From) && !m.files[id].modified.After(m.files[d.From].modified) &&
		len(m.ownText(m.has(id), d.From)) == 0 && m.hasMostOf(id, m.has(id), m.had(d.From).all.Without(d.passages))
}

// ownText returns those of some sentences that a document is not known to have ever had, there or under a later name.
func (m *matcher) ownText(text fingerprint.Passages, id string) fingerprint.Passages {
	for _, name := range m.namesOf(id) {
		text = text.Without(m.had(name).all).Without(cutFrom(m.stored[name])).Without(givenBy(m.stored[name]))
	}
	return text
}

// hasMostOf reports whether some text of a file is a copy of most of another text.
func (m *matcher) hasMostOf(id string, text, other fingerprint.Passages) bool {
	shared := text.Among(other)
	o := overlap{old: len(other), new: len(text), shared: len(shared)}
	if m.hasText(id) {
		o.twice = m.countedTwice(id, shared)
	}
	return len(shared) > 0 && o.isCopy()
}

// isEdition reports whether a file, apart from the departed text, has most of the giver, or is mostly what that once had.
func (m *matcher) isEdition(id string, d *departure) bool {
	if d.isOutright && m.hasMostOf(id, m.has(id), m.had(d.From).all) { // the giver may have taken all of the text back
		return true
	}
	rest := m.has(id).Without(d.passages)
	// A giver that ended as it was cut has had no rewriting since, and a copy of one of its parts is no edition.
	endedWithCut := isVacant(m.stored[d.From]) && !m.isSampled(d.From) && m.had(d.From).all.Count(d.passages) == len(d.passages)
	return m.hasMostOf(id, rest, m.had(d.From).all.Without(d.passages)) ||
		!endedWithCut && len(rest) > 0 && 3*len(m.ownText(rest, d.From)) <= len(rest)
}

// areForms reports whether a file and the taker were both made from the giver, as from a template. The file is filled
// in: it has text that neither is known to have had, and not just their own sentences with typos.
// The taker has half of the giver, and is filled in too, or else is a blank whose giver was reworded.
// One that was made as the text was cut may be the full copy of a redacted file.
func (m *matcher) areForms(id string, d *departure, history age.History) bool {
	now, taker := m.had(d.From).all, m.had(d.To).all.Without(d.passages)
	own, shared := m.ownText(m.has(id), d.From).Without(taker), taker.Among(now)
	o := overlap{old: len(now), new: len(taker), shared: len(shared), twice: m.countedTwice(id, shared)}
	return !d.isOutright && !m.isPartlyKnown(d.From) && len(own) > 0 && len(shared) > 0 && o.isTelling() && o.hasHalf() &&
		(len(m.ownText(taker, d.From)) > 0 || len(shared) < len(now)) &&
		(len(own) != len(shared.Without(m.has(id))) || m.wouldHaveBeenSeen(id, history) && m.hasOwnWord(id, m.lastName(d.To)))
}

// wouldHaveBeenSeen reports whether a file dates from when a root was being imported. Only then do sentences that no
// import has seen suggest that it was never an edition there.
func (m *matcher) wouldHaveBeenSeen(id string, history age.History) bool {
	began := history.Began()
	return !began.IsZero() && !m.files[id].modified.Before(began)
}

// homeOf returns where the file went that an arrival's id last had. One that was deleted beside a plain copy may have
// been moved in two steps, which counts if it is back as it left.
func (m *matcher) homeOf(id string) string {
	to := m.stored[id].GetMovedTo()
	if to != "" && !wasMovedOutright(m.stored[id]) && m.isUnchanged(id) && sketchOf(m.stored[to]) == m.files[id].sketch {
		return m.lastName(to)
	}
	return m.lastName(id)
}

// undoesMove reports whether a file is back at an id from which it was moved, while a link's giver keeps it.
// A later edition is not, and nor is a blank form.
func (m *matcher) undoesMove(l *link, history age.History) bool {
	if len(m.files[l.To].succeeds) > 0 {
		return false
	}
	kept := m.keptBy(l, m.has(l.To))
	return 2*len(kept) > len(m.has(l.To)) && m.twins[m.files[l.To].sketch] < manyFiles &&
		(m.isUnchanged(l.To) || !m.hasText(l.From) ||
			!m.files[l.To].modified.After(m.files[l.From].modified) && !m.replacesArchived(l, history))
}

// replacesArchived reports whether a recent file has sentences that no edition had, and the link's giver is a plain copy of the
// last one. Such a copy bears the date of the move, which says nothing of which edition is the later.
func (m *matcher) replacesArchived(l *link, history age.History) bool {
	archived := m.files[l.From]
	isRecent := m.wouldHaveBeenSeen(l.To, history) && archived.modified.Sub(m.files[l.To].modified) <= age.Memory
	return isRecent && archived.sketch == sketchOf(m.stored[l.To]) && len(m.ownText(m.has(l.To), l.To)) > 0 && wasWrittenAt(archived.path)
}
