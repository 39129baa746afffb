package feedmoves

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A Line is what a load says of one document.
type Line struct {
	From []string
	At   int64
	// Digest is the document's fingerprint.Digest, or nil if the load has only its moves.
	Digest []byte
}

// A Load is some lines, and the cluster as their moves will leave it. It is safe for concurrent use.
type Load struct {
	lines   map[string]Line
	records map[string]*picketv1.StoredDocument
	// from has the stored moves and the new ones, by their old id.
	from map[string][]*picketv1.Move
	// due has the lines' moves that are new or pending, or that owe their copies, by their new id.
	due map[string][]*picketv1.Move
	// dating has those that only give a time, or a shorter way, to what was loaded before.
	dating map[*picketv1.Move]bool
	// isNew has the moves that aren't stored.
	isNew  map[*picketv1.Move]bool
	leftAt map[string]int64
}

// NewLoad takes what [Describe] has found for the ids that the lines have and name.
func NewLoad(lines map[string]Line, records map[string]*picketv1.StoredDocument, stored []*picketv1.Move) *Load {
	l := &Load{
		lines: lines, records: records, leftAt: map[string]int64{},
		from: map[string][]*picketv1.Move{}, due: map[string][]*picketv1.Move{},
		dating: map[*picketv1.Move]bool{}, isNew: map[*picketv1.Move]bool{},
	}
	between := map[[2]string][]*picketv1.Move{}
	for _, m := range stored {
		l.from[m.From] = append(l.from[m.From], m)
		between[[2]string{m.From, m.To}] = append(between[[2]string{m.From, m.To}], m)
	}
	for _, to := range slices.Sorted(maps.Keys(lines)) {
		for _, from := range l.OldIDs(to) {
			l.declare(from, to, between[[2]string{from, to}])
		}
	}
	return l
}

func (l *Load) declare(from, to string, earlier []*picketv1.Move) {
	line := l.lines[to]
	if i := slices.IndexFunc(earlier, func(m *picketv1.Move) bool { return IsRepeat(line.At, m.At) }); i >= 0 {
		if earlier[i].Pending || earlier[i].OwesCopy {
			l.due[to] = append(l.due[to], earlier[i])
		}
		return
	}
	m := &picketv1.Move{From: from, To: to, At: line.At, EndsAt: l.StandingOf(from).EndOf(line.At), Pending: true}
	isUnchanged := len(line.Digest) > 0 && bytes.Equal(line.Digest, l.records[to].GetDigest())
	l.dating[m] = isUnchanged && (len(earlier) == 1 && earlier[0].At == Undated && !earlier[0].Pending || len(earlier) == 0 && l.leadsTo(from, to))
	l.from[from], l.due[to] = append(l.from[from], m), append(l.due[to], m)
	l.leftAt[from], l.isNew[m] = max(l.leftAt[from], m.EndsAt), true
}

// leadsTo reports whether loaded moves have taken an ended id's text to another already.
func (l *Load) leadsTo(from, to string) bool {
	loaded := func(id string) []*picketv1.Move {
		return slices.DeleteFunc(slices.Clone(l.from[id]), (*picketv1.Move).GetPending)
	}
	return slices.Contains(IDsOf(Graph(loaded).StandsFor(from, l.stored(from)), from), to)
}

// IsRepeat takes the times of a line's move and of a stored one between the same ids. A move without a time repeats any.
func IsRepeat(at, stored int64) bool { return at == stored || at == Undated }

// OldIDs returns the other ids that a line names, each once.
func (l *Load) OldIDs(to string) (ids []string) {
	seen := map[string]bool{to: true}
	for _, from := range l.lines[to].From {
		if !seen[from] {
			seen[from], ids = true, append(ids, from)
		}
	}
	return ids
}

// MovesFrom is the load's Graph.
func (l *Load) MovesFrom(id string) []*picketv1.Move { return l.from[id] }

// Due returns a line's moves that no line has brought before.
func (l *Load) Due(to string) []*picketv1.Move { return l.due[to] }

// IsUnrecorded reports whether a due move passes something on, and has yet to take effect.
func (l *Load) IsUnrecorded(m *picketv1.Move) bool { return l.isNew[m] && !l.dating[m] }

// OnlyDates reports whether a due move tells again how an unchanged document has come to its id: with a time now, or
// from an earlier id. It passes on nothing again.
func (l *Load) OnlyDates(m *picketv1.Move) bool { return l.dating[m] }

// Onward returns the ids that a move's text goes to, its new id included.
func (l *Load) Onward(m *picketv1.Move) []string { return IDsOf(Graph(l.MovesFrom).Follow(m), m.From) }

// IsInTransit reports whether text has left an ended id, and has yet to be stored under an id that it goes to.
func (l *Load) IsInTransit(id string) bool {
	return slices.ContainsFunc(Graph(l.MovesFrom).StandsFor(id, l.stored(id)), func(a Arrival) bool {
		return a.Pending && (a.OwesCopy || !l.hasHadText(a.To) && !l.stored(a.To).HasEnded())
	})
}

func (l *Load) stored(id string) Standing { return StandingIn(l.records[id]) }

// StandingOf returns an id's standing after the load's moves, and before its own line.
func (l *Load) StandingOf(id string) Standing {
	s := l.stored(id)
	s.LeftAt = max(s.LeftAt, l.leftAt[id])
	return s
}

// A Verdict says what becomes of a line's text.
type Verdict int

const (
	// Loads is for a line that rule 1 has nothing against.
	Loads Verdict = iota
	// Outdated is for a line from before a stored line or a move.
	Outdated
	// Refused is for a line whose id text has left, and that may be from before that.
	Refused
)

// Judge applies rule 1 to a line. isNewer says that its source_version is higher than the stored one.
// If the line loads, the standing is that of its version.
func (l *Load) Judge(id string, isNewer bool) (Verdict, Standing) {
	line, stored := l.lines[id], l.StandingOf(id)
	isDated := line.At != Undated
	if isDated && line.At < stored.LineAt && !isNewer {
		return Outdated, stored
	}
	next := Standing{LeftAt: stored.LeftAt, LineAt: max(line.At, stored.LineAt)}
	switch {
	case isDated && slices.Contains(line.From, id), len(Graph(l.MovesFrom).Returns(id, stored, line.At)) > 0:
		next.Stays = true
	case stored.Stays && (line.At == stored.LineAt || isNewer):
		next = stored // a line proves no more than the one that it follows
	}
	switch {
	case !next.HasEnded():
		return Loads, next
	case isDated && line.At < stored.LeftAt:
		return Outdated, stored
	}
	return Refused, stored
}

// describedAtOnce is how many ids one call asks about.
const describedAtOnce = 1000

// Describe returns the records of some documents and of all that those have moved to, and the moves from them.
func Describe(ids map[string]bool, describe Describer) (records map[string]*picketv1.StoredDocument, stored []*picketv1.Move, _ error) {
	records = map[string]*picketv1.StoredDocument{}
	asked, wanted := maps.Clone(ids), slices.Sorted(maps.Keys(ids))
	ask := func(more ...string) {
		for _, id := range more {
			if !asked[id] {
				asked[id], wanted = true, append(wanted, id)
			}
		}
	}
	for len(wanted) > 0 {
		req := &picketv1.DescribeDocumentsRequest{DocumentIds: wanted[:min(len(wanted), describedAtOnce)], Moves: true}
		wanted = wanted[len(req.DocumentIds):]
		resp, err := describe(req)
		if err != nil {
			return nil, nil, err
		}
		for _, doc := range resp.GetDocuments() {
			records[doc.GetId()] = doc
			ask(doc.GetSkippedBy()...)
		}
		for _, m := range resp.GetMoves() {
			stored = append(stored, m)
			ask(m.GetTo())
		}
	}
	return records, stored, nil
}

// inOrder returns the due moves that pass something on, each after those whose text it takes further.
func (l *Load) inOrder() (moves []*picketv1.Move) {
	seen := map[*picketv1.Move]bool{}
	var visit func(m *picketv1.Move)
	visit = func(m *picketv1.Move) {
		if seen[m] || l.dating[m] {
			return
		}
		seen[m] = true
		for _, before := range l.due[m.From] {
			if m.At == Undated || before.At <= m.At {
				visit(before)
			}
		}
		moves = append(moves, m)
	}
	all := slices.Concat(slices.Collect(maps.Values(l.due))...)
	slices.SortFunc(all, func(a, b *picketv1.Move) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From))
	})
	for _, m := range all {
		visit(m)
	}
	return moves
}

// Givers returns, by id, the old ids whose text the load's moves bring there, directly or not.
// An old id that is in service again passed on all that it had when its move was recorded.
func (l *Load) Givers() map[string][]string {
	givers := map[string][]string{}
	for _, m := range l.inOrder() {
		if !l.isNew[m] && !l.stored(m.From).HasEnded() {
			continue
		}
		for _, to := range l.Onward(m) {
			givers[to] = append(givers[to], m.From)
		}
	}
	return givers
}

// TextGivers returns the ids in a document's text_from, and all that the same load gives those text from.
// giversOf returns the ids that a line names in either way.
func TextGivers(textFrom []string, giversOf func(id string) []string) []string {
	all, seen := slices.Clone(textFrom), map[string]bool{}
	for _, id := range all {
		seen[id] = true
	}
	for i := 0; i < len(all); i++ {
		for _, from := range giversOf(all[i]) {
			if !seen[from] {
				seen[from], all = true, append(all, from)
			}
		}
	}
	return all
}
