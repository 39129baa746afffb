package feedmoves

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A Renumbering is a move as the permission store must learn of it.
// With the same id on both sides, it says that the id stays in service through the moves up to its time.
type Renumbering struct {
	From, To string
	// At is when the text came to the new id, and EndsAt is as in picket.v1.Move.
	At, EndsAt int64
	// Stays says that the old id is in service after the move, as the rest of a split is.
	Stays bool
	// WillStay stands for Stays if the load has yet to store the line that keeps the id. See [Load.Stays].
	WillStay bool
	// IsHost says that the new id has had a document, and so may have rows that were written for other text.
	IsHost bool
	// IsServed says that the new id has a document in service, which may have the text already.
	IsServed bool
	// OwesCopy says that no copy has been made since the move took effect, if it has.
	OwesCopy bool
	// IsSole says that the document had the old id last, and is made of no other.
	IsSole bool
	// BringsText says that the old id has had a document.
	BringsText bool
	// IsAgain says that there has been another move between the two ids.
	IsAgain bool
	// IsUnnamed says that the feed doesn't name the old id, but only one that has moved to it.
	IsUnnamed bool
	// AwaitsRows stands for BringsText until the rows of an old id that this import first has are written.
	AwaitsRows bool
	// AwaitsRefiling says that the readers are compared once this import's rows have put the old id in its folder.
	// If the ids have had an earlier move, they are compared before that too.
	AwaitsRefiling bool
}

// A Setting is what else a load has, for [Load.Renumberings].
type Setting struct {
	// HasOtherText has the documents with text of ids that they don't name as moves.
	HasOtherText map[string]bool
	// HasRows says that the load writes permissions too. Placed has the documents that those give a viewer or a folder.
	HasRows bool
	Placed  map[string]bool
}

// Renumberings returns what the permission store must learn of the load's moves, in order.
func (l *Load) Renumberings(setting Setting) (found []Renumbering) {
	for _, id := range slices.Sorted(maps.Keys(l.lines)) {
		if before, after := l.StandingOf(id), l.standingAfter(id); before.HasEnded() && !after.HasEnded() && l.records[id].GetLeftAt() != 0 {
			found = append(found, Renumbering{From: id, To: id, At: after.LineAt, EndsAt: after.LineAt, WillStay: true})
		}
	}
	for _, m := range l.inOrder() {
		direct := l.renumbering(m, m.To, m.At, setting)
		direct.IsSole = l.isSole(m) && !setting.HasOtherText[m.To]
		found = append(found, direct)
		// A later move of the same load takes the copy further, but compares a host with the readers from before them both.
		isDone := map[string]bool{m.From: true, m.To: true}
		for _, a := range Graph(l.MovesFrom).Follow(m) {
			isLate := a.IsLate || !slices.Contains(l.due[a.To], a.Move)
			if a.IsReplaced || isDone[a.To] || !isLate && !direct.IsHost && !l.hasHadText(a.To) {
				continue
			}
			further := l.renumbering(m, a.To, a.Since, setting)
			if direct.IsHost && !further.IsHost { // it is about to take the host's place, and so its readers
				further.IsHost, further.AwaitsRows, further.AwaitsRefiling = true, direct.AwaitsRows, direct.AwaitsRefiling
			}
			isDone[a.To], further.IsAgain = true, true
			found = append(found, further)
		}
		found = append(found, l.unnamed(m)...)
	}
	return found
}

// A Describer calls DescribeDocuments.
type Describer func(*picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error)

// Stays returns what the permission store must learn once the load's lines are stored: which ids that text has left are
// in service. That stops closings from following their moves, so it comes last, and from the stored records.
// A repeat of the load says it again, since the first may have ended before this.
func (l *Load) Stays(describe Describer) (copies []*picketv1.CopyRestrictions, _ error) {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(l.lines)), func(id string) bool {
		after := l.standingAfter(id)
		return l.lines[id].At == Undated || after.LeftAt == 0 || after.HasEnded()
	})
	for some := range slices.Chunk(ids, describedAtOnce) {
		resp, err := describe(&picketv1.DescribeDocumentsRequest{DocumentIds: some})
		if err != nil {
			return nil, err
		}
		for _, doc := range resp.GetDocuments() {
			if s := StandingIn(doc); s.LeftAt != 0 && !s.HasEnded() {
				copies = append(copies, Renumbering{From: doc.GetId(), To: doc.GetId(), At: s.LineAt, EndsAt: s.LineAt, Stays: true}.Copy(false))
			}
		}
	}
	return copies, nil
}

// standingAfter leaves source_version out, which never serves an id that has ended.
func (l *Load) standingAfter(id string) Standing {
	if _, ok := l.lines[id]; !ok {
		return l.StandingOf(id)
	}
	_, after := l.Judge(id, false)
	return after
}

func (l *Load) hasHadText(id string) bool {
	return l.records[id] != nil && !l.records[id].GetPlaceholder()
}

func (l *Load) isServed(id string) bool { return l.hasHadText(id) && !l.stored(id).HasEnded() }

func (l *Load) owesCopy(m *picketv1.Move) bool { return l.isNew[m] || m.OwesCopy }

func (l *Load) renumbering(m *picketv1.Move, to string, at int64, setting Setting) Renumbering {
	_, isInLoad := l.lines[m.From]
	r := Renumbering{
		From: m.From, To: to, At: at, EndsAt: m.EndsAt, Stays: l.stored(m.From).Outlasts(m.EndsAt),
		IsServed: l.isServed(to), OwesCopy: l.owesCopy(m), IsHost: l.hasHadText(to), BringsText: l.hasHadText(m.From),
		IsAgain: slices.ContainsFunc(l.from[to], func(back *picketv1.Move) bool { return back.To == m.From }) ||
			slices.ContainsFunc(l.from[m.From], func(other *picketv1.Move) bool { return other != m && other.To == to }),
	}
	r.WillStay = !r.Stays && l.standingAfter(m.From).Outlasts(m.EndsAt)
	// A document that returns to its id with rows has no other text's readers there.
	if l.isBack(m.From, to) && setting.Placed[to] {
		r.IsHost = false
	}
	r.AwaitsRows = r.IsHost && !r.BringsText && isInLoad
	r.AwaitsRefiling = r.IsHost && r.BringsText && setting.HasRows
	return r
}

// isBack reports whether an id has ended, and its text has gone to another, from which some now returns.
func (l *Load) isBack(from, id string) bool {
	s := l.stored(id)
	return l.lines[id].At > s.LeftAt && slices.Contains(IDsOf(Graph(l.MovesFrom).StandsFor(id, s), id), from)
}

// isSole passes over a document's earlier ids, which a feed may go on naming.
func (l *Load) isSole(m *picketv1.Move) bool {
	line := l.lines[m.To]
	isEarlier := func(id string) bool {
		return slices.ContainsFunc(l.from[id], func(next *picketv1.Move) bool { return next.To != m.To && slices.Contains(line.From, next.To) })
	}
	return slices.Equal(slices.DeleteFunc(l.OldIDs(m.To), isEarlier), []string{m.From}) && len(l.unnamed(m)) == 0
}

// Unnamed returns the ids that a line's document may have had last, and that its moved_from lacks.
func (l *Load) Unnamed(to string) (ids []string) {
	for _, m := range l.due[to] {
		for _, r := range l.unnamed(m) {
			ids = append(ids, r.From)
		}
	}
	return ids
}

// unnamed is for a move from an id that had ended before. The feed may know the document by its first id, and have skipped
// the ones that it has had since. An id that the load still has is another part of a split.
func (l *Load) unnamed(m *picketv1.Move) (found []Renumbering) {
	if l.dating[m] {
		return nil
	}
	isEarlier := func(other *picketv1.Move) bool {
		return other.To != m.To && other.Until == Undated && !slices.Contains(l.due[other.To], other) &&
			!l.StandingOf(m.From).Outlasts(other.EndsAt) && (m.At == Undated || other.At < m.At)
	}
	earlier := slices.DeleteFunc(slices.Clone(l.from[m.From]), func(other *picketv1.Move) bool { return !isEarlier(other) })
	later := append(IDsOf(Graph(l.MovesFrom).Follow(earlier...), m.From), m.From)
	for i := 0; i < len(later); i++ {
		for _, skipper := range l.records[later[i]].GetSkippedBy() {
			for _, id := range append(IDsOf(Graph(l.MovesFrom).StandsFor(skipper, l.stored(skipper)), skipper), skipper) {
				if !slices.Contains(later, id) {
					later = append(later, id)
				}
			}
		}
	}
	for _, id := range later {
		_, isInLoad := l.lines[id]
		if !isInLoad && !slices.Contains(l.lines[m.To].From, id) && l.hasHadText(id) && !l.StandingOf(id).HasEnded() {
			isHost := l.hasHadText(m.To)
			found = append(found, Renumbering{
				From: id, To: m.To, IsServed: l.isServed(m.To), OwesCopy: l.owesCopy(m), IsHost: isHost, BringsText: isHost, IsUnnamed: true,
			})
		}
	}
	return found
}

// Copy says what the permission store must learn. placed says that the load's rows are written.
func (r Renumbering) Copy(placed bool) *picketv1.CopyRestrictions {
	c := &picketv1.CopyRestrictions{From: "doc:" + r.From, To: "doc:" + r.To, KeepsLinks: true, MovedAt: r.At, EndsAt: r.EndsAt}
	c.Stays, c.WillStay = r.Stays, r.WillStay
	if r.From == r.To {
		return c
	}
	c.Placed, c.Vacated, c.Declared = placed || r.IsHost, !r.IsUnnamed, !r.IsUnnamed
	// The rows of an old id that stays are for the rest, so the part doesn't follow it to another folder.
	c.Guessed = !r.IsSole || r.IsHost || (r.Stays || r.WillStay) && placed
	c.Named = r.IsHost && r.BringsText && (r.IsAgain || !r.AwaitsRefiling)
	c.Anew = r.IsHost && r.BringsText && r.IsAgain && !placed // the grants that come in between are for the new text
	return c
}

// CopiesAhead returns the copies that come before the moves are recorded. An id in service can't wait for those that follow,
// since a late move's text is there already. Such a copy only closes, so a move that is never recorded leaves no grant.
func CopiesAhead(all []Renumbering) (copies []*picketv1.CopyRestrictions) {
	for _, r := range all {
		if r.IsServed && r.OwesCopy {
			copies = append(copies, r.Copy(false))
		}
	}
	return copies
}

// CopiesOwed returns the first copies after the moves are recorded.
func CopiesOwed(all []Renumbering) (copies []*picketv1.CopyRestrictions) {
	for _, r := range all {
		c := r.Copy(false)
		c.Afresh = r.OwesCopy
		copies = append(copies, c)
	}
	return copies
}

// copiesAtOnce is the most changes that a request may have.
const copiesAtOnce = 10_000

// Writes returns the requests' changes for some copies, in order.
func Writes(copies []*picketv1.CopyRestrictions) [][]*picketv1.PermissionChange {
	var changes []*picketv1.PermissionChange
	for _, c := range copies {
		changes = append(changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}})
	}
	return slices.Collect(slices.Chunk(changes, copiesAtOnce))
}
