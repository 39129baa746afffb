package tree

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/validate"
)

// Every way of matching files adds to one list of links, each from a stored document to a file that has some of
// its text. All that a plan passes from one to another is derived from that list, here.

// A bond is what is known of a link. Every link passes on holds, and is recorded for later imports.
type bond uint8

const (
	// quotes passes on the marks of retracted text.
	quotes bond = 1 << iota
	// derives says that the file is made from the document. It passes on marks, expiry and a retraction of the whole.
	derives
	// left says that the text has left the document's file. It passes on marks, expiry, walls and level.
	left
	// succeeds says that the file has taken over from the document, which is withdrawn.
	succeeds
	// mayHaveLeft says that the document's file is on another host. It passes on what left does, but is recorded as a copy.
	mayHaveLeft
)

type link struct {
	Move
	bond bond
	// passages is the sentences that went over it, where the two files' own don't tell.
	passages fingerprint.Passages
	// predates is the Carry's.
	predates time.Time
	// restores is what undoesMove has found.
	restores bool
}

func (l *link) is(b bond) bool { return l.bond&b == b }

// link adds to what is known of two files.
func (m *matcher) link(from, to string, b bond) *link {
	l := m.linked[Move{from, to}]
	if l == nil {
		l = &link{Move: Move{from, to}}
		m.linked[l.Move], m.links, m.linksFrom[from] = l, append(m.links, l), append(m.linksFrom[from], l)
	}
	l.bond |= b
	return l
}

func (m *matcher) move(from, to string) {
	if f := m.files[to]; f != nil {
		f.succeeds = append(f.succeeds, from)
	}
	m.link(from, to, derives|left|succeeds)
	m.movedTo[from] = cmp.Or(m.movedTo[from], to)
}

// formerName returns the document whose file an arrival is, unchanged, or "" if there is none.
func (m *matcher) formerName(id string) string {
	if !m.hasText(id) {
		return ""
	}
	for _, from := range m.files[id].succeeds {
		doc := m.stored[from]
		if (!isVacant(doc) || doc.GetMovedTo() == id && isVacant(m.stored[id])) && m.files[id].sketch == sketchOf(doc) {
			return from
		}
	}
	return ""
}

// takePart links a document to an arrival that is made from text which it has lost.
func (m *matcher) takePart(from, to string) {
	if m.gone[from] && m.stored[from].GetMovedTo() == "" {
		m.move(from, to)
	} else {
		m.link(from, to, derives|left)
	}
}

// isExact reports whether a document's very text has left its place, and is at a vacant id.
func (m *matcher) isExact(l *link) bool {
	hasMoved := l.is(succeeds) || l.is(left) && isVacant(m.stored[l.From])
	return hasMoved && m.hasText(l.To) && isVacant(m.stored[l.To]) && m.files[l.To].sketch == sketchOf(m.stored[l.From])
}

// derive fills in what a plan has from the links.
func (m *matcher) derive(plan *Plan) error {
	givers := map[string][]*link{}
	for _, l := range m.links {
		if l.bond&(left|mayHaveLeft) != 0 {
			plan.Moves = append(plan.Moves, m.carryOf(l))
		}
		if l.bond != 0 {
			givers[l.To] = append(givers[l.To], l)
		}
		if transfer := m.transferOf(l); len(transfer.GetPassages()) > 0 {
			plan.Transfers = append(plan.Transfers, transfer)
		}
		if l.bond != 0 && !m.isExact(l) {
			plan.Guesses = append(plan.Guesses, Guess{Move: l.Move, Expires: m.shortensExpiry(l)})
		}
	}
	m.recordCuts(plan) // last, since a cut can tell a later import that all is done
	for _, id := range slices.Sorted(maps.Keys(givers)) {
		if err := m.nameGivers(plan, id, givers[id]); err != nil {
			return err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(m.stored)) {
		if m.movedTo[id] != "" {
			plan.Withdrawals = append(plan.Withdrawals, m.withdrawalsOf(id)...)
		}
	}
	return nil
}

func (m *matcher) carryOf(l *link) Carry {
	c := Carry{Move: l.Move, Exact: m.isExact(l), Vacated: m.HasLeft(l.From), Succeeds: l.is(succeeds)}
	c.Regains, c.Predates = l.restores || m.regains(l), l.predates
	c.Joins = !c.Exact && c.Vacated && m.joins(l.Move)
	if c.Succeeds && !c.Vacated && m.hasText(l.From) {
		c.RefilledAfter = m.stored[l.From].GetVersion()
	}
	return c
}

// joins reports whether text goes to a new id that another document's file is only renamed to.
func (m *matcher) joins(move Move) bool {
	former := m.formerName(move.To)
	return m.stored[move.To] == nil && former != "" && former != move.From
}

// transferOf returns nil for a rename, whose withdrawal says all. Over another file, a transfer would reach that one.
func (m *matcher) transferOf(l *link) *picketv1.Transfer {
	isRename := m.movedTo[l.From] == l.To && m.isRenamed(l.From)
	if isRename && !isVacant(m.stored[l.To]) || m.isExact(l) && !m.hasText(l.From) {
		return nil
	}
	passages := l.passages
	if l.is(derives) {
		passages = passages.Union(m.has(l.To).Among(m.had(l.From).all))
	}
	return &picketv1.Transfer{From: l.From, To: l.To, Passages: passages, Left: l.is(left), Outright: m.isOutright(l, passages)}
}

// isOutright reports whether most of a link's sentences that leave the giver's id are new to the taker under any name.
func (m *matcher) isOutright(l *link, passages fingerprint.Passages) bool {
	if !m.hasText(l.To) {
		return false
	}
	gone := passages.Without(m.has(l.From))
	if !isVacant(m.stored[l.From]) {
		gone = gone.Among(m.had(l.From).all)
	}
	moved := gone
	if !isVacant(m.stored[l.To]) {
		moved = moved.Without(m.had(l.To).all)
	}
	for _, from := range m.files[l.To].succeeds {
		if from != l.From {
			moved = moved.Without(m.had(from).all)
		}
	}
	return 2*len(moved) > len(gone)
}

// isMovedFrom says which list of a file's put names the giver. One that is wholly retracted needs to pass on no
// expiry with a clause, since its marks hold back all of its text.
func (m *matcher) isMovedFrom(l *link) bool {
	doc := m.stored[l.From]
	return l.is(derives) || m.shortensExpiry(l) && (!doc.GetRetracted() || doc.GetWithdrawn())
}

func (m *matcher) shortensExpiry(l *link) bool {
	theirs, own := m.stored[l.From].GetExpiresAt(), m.stored[l.To].GetExpiresAt()
	return l.bond&(derives|left|mayHaveLeft) != 0 && theirs != nil && (own == nil || theirs.AsTime().Before(own.AsTime()))
}

// nameGivers fills in a file's Inherits and TextFrom. If they are too many, it needs only those with a restriction.
func (m *matcher) nameGivers(plan *Plan, id string, givers []*link) error {
	if len(givers) > validate.MaxMovedFrom {
		givers = slices.DeleteFunc(givers, func(l *link) bool {
			return !m.stored[l.From].GetHasRetractions() && m.stored[l.From].GetExpiresAt() == nil
		})
	}
	if len(givers) > validate.MaxMovedFrom {
		return fmt.Errorf("%q has text from %d documents with retractions or expiries, and can take those of %d: "+
			"divide it into smaller files", id, len(givers), validate.MaxMovedFrom)
	}
	for _, l := range givers {
		if m.isMovedFrom(l) {
			plan.Inherits[id] = append(plan.Inherits[id], l.From)
		} else {
			plan.TextFrom[id] = append(plan.TextFrom[id], l.From)
		}
	}
	return nil
}

// withdrawalsOf returns several for a document with more new places than one can name. The store joins them.
func (m *matcher) withdrawalsOf(id string) (files []*picketv1.WithdrawFilesRequest_File) {
	var others []string
	guessed := false
	for _, l := range m.linksFrom[id] {
		if !l.is(derives | left) {
			continue
		}
		if guessed = guessed || !m.isExact(l); l.To != m.movedTo[id] {
			others = append(others, l.To)
		}
	}
	for len(files) == 0 || len(others) > 0 {
		n := min(len(others), validate.MaxMovedFrom)
		files = append(files, &picketv1.WithdrawFilesRequest_File{
			DocumentId: id, Version: m.stored[id].GetVersion(), MovedTo: m.movedTo[id], AlsoMovedTo: others[:n],
			Guessed: guessed,
		})
		others = others[n:]
	}
	return files
}
