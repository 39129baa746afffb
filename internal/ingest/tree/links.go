package tree

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/validate"
)

// Every rule adds to one list of links, each from a giver to a file that may have come from it. All that a plan passes
// from one file to another is derived from that list, here.

// A bond is what a link passes on. Every link passes on holds, and its traces are recorded for later imports.
type bond uint8

const (
	// quotes passes on expiry and the marks of retracted text.
	quotes bond = 1 << iota
	// closes passes on walls, level and revocations.
	closes
	// derives passes on a retraction of the whole.
	derives
	// left records that the traces are no longer in the giver's file.
	left
	// succeeds withdraws the giver in the file's favour.
	succeeds

	// moved is for some text that has gone to the file, and wholly for a file that may be the giver's.
	moved  = quotes | closes | left
	wholly = moved | derives
)

type link struct {
	Move
	bond   bond
	traces []traceset.Trace
	// isSure says that rule 1 has made it, and byIdentity that the file's inode agrees. Any other link is a question.
	isSure, byIdentity bool
	// reason, name and folder are the question's.
	reason       picketv1.Suspicion_Reason
	name, folder string
	// withholds says that the file is an old edition, and counts that the giver is among those that can make it wait.
	withholds, counts bool
	// isHome says that an import has seen the text go to the giver, from a file of which this one is an edition.
	isHome bool
	// isResumed says that an interrupted import has named the id, whose file may have been replaced since.
	isResumed bool
	// isBequest says that the file is an heir of one without text, which tells nothing of their folders.
	isBequest bool
}

func (l *link) is(b bond) bool { return l.bond&b == b }

func (l *link) count(isRestricted bool) { l.counts = l.counts || isRestricted }

// link adds to what is known of two files. A pair that a person has released stays unlinked.
func (m *matcher) link(from, to string, b bond, shared ...traceset.Trace) *link {
	if m.Verdicts[Move{"doc:" + from, "doc:" + to}] == picketv1.Verdict_VERDICT_RELEASE && m.linked[Move{from, to}] == nil {
		return &link{}
	}
	return m.addLink(from, to, b, shared)
}

func (m *matcher) addLink(from, to string, b bond, shared []traceset.Trace) *link {
	l := m.linked[Move{from, to}]
	if l == nil {
		l = &link{Move: Move{from, to}}
		m.linked[l.Move], m.links = l, append(m.links, l)
		m.linksFrom[from], m.linksTo[to] = append(m.linksFrom[from], l), append(m.linksTo[to], l)
	}
	l.bond, l.traces = l.bond|b, append(l.traces, shared...)
	if l.is(succeeds) && m.stored[from] != nil {
		m.movedTo[from] = cmp.Or(m.movedTo[from], to)
	}
	return l
}

// move is for rule 1.
func (m *matcher) move(from, to string) *link { return m.addLink(from, to, wholly|succeeds, nil) }

// suspect is for rules 2 and 3. The question has the first reason that passes on walls, if any does.
func (m *matcher) suspect(from, to string, b bond, reason picketv1.Suspicion_Reason, shared ...traceset.Trace) *link {
	known := m.linked[Move{from, to}]
	isStronger := known == nil || known.bond == 0 || !known.is(closes) && b&closes != 0
	l := m.link(from, to, b, shared...)
	if isStronger {
		l.reason = reason
	}
	return l
}

const (
	// mostGivers is how many restricted files may give to one. With more, it has stock text that nobody has declared.
	mostGivers = 16
	// mostListed bounds the givers that are sought for a file that waits. Those of a whole share would be too many to answer.
	mostListed = 1000
	// mostListedByTrace bounds them for one trace. The others are sought once those are answered, and stock answers all.
	mostListedByTrace = 2 * mostGivers
)

// mustWait reports whether a file has too many restricted givers to be loaded. Those that it is known to come from don't count.
func (m *matcher) mustWait(id string) bool {
	givers := 0
	for _, l := range m.linksTo[id] {
		if m.isUnanswered(l) {
			givers++
		}
	}
	return (givers > mostGivers || m.cutShort[id]) && m.hasText(id)
}

// isUnanswered reports whether a link, which may be nil, is among those that make a file wait.
func (m *matcher) isUnanswered(l *link) bool {
	return l != nil && l.counts && !l.isSure && !l.is(succeeds) && m.Verdicts[Move{"doc:" + l.From, "doc:" + l.To}] != picketv1.Verdict_VERDICT_KEEP
}

// linkEach links a file to some holders of a trace, until so many restrict it that it must wait anyway. Otherwise each of
// a thousand replies would be linked to each of a thousand retracted form letters. A holder that may only relay doesn't count.
func (m *matcher) linkEach(holders []string, t traceset.Trace, to string, linkOne func(from string)) {
	givers := 0
	for _, from := range holders {
		if givers > mostListedByTrace {
			m.cutShort[to] = true
			return
		}
		linkOne(from)
		if m.isUnanswered(m.linked[Move{from, to}]) && !m.mayRelay(from, t, to) {
			givers++
		}
	}
}

// isExact reports whether a document's very text has left its place, and is at a vacant id. Only such a move may grant.
func (m *matcher) isExact(l *link) bool {
	return l.isSure && isVacant(m.stored[l.To]) && m.hasTextOf(l.To, m.stored[l.From])
}

// derive fills in what a plan has from the links.
func (m *matcher) derive(plan *Plan) error {
	waits := map[string]bool{}
	for _, id := range m.arrivals {
		if waits[id] = m.mustWait(id); waits[id] {
			plan.Waiting = append(plan.Waiting, id)
		}
	}
	givers := map[string][]*link{}
	for _, l := range m.links {
		isDropped := waits[l.To] && l.counts && !l.isSure && !l.is(succeeds)
		if !l.isSure && l.bond != 0 {
			plan.Suspicions = append(plan.Suspicions, m.suspicionOf(l, isDropped))
		}
		if isDropped {
			continue
		}
		if l.is(closes) && (l.isSure || !m.ownsWalls(l.From, l.To)) {
			plan.Moves = append(plan.Moves, m.carryOf(l))
		}
		if m.stored[l.From] == nil {
			continue
		}
		if l.bond&(quotes|derives) != 0 && m.hasText(l.To) {
			givers[l.To] = append(givers[l.To], l)
		}
		if transfer := m.transferOf(l); transfer != nil {
			plan.Transfers = append(plan.Transfers, transfer)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(givers)) {
		if err := m.nameGivers(plan, id, givers[id]); err != nil {
			return err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(m.movedTo)) {
		plan.Withdrawals = append(plan.Withdrawals, m.withdrawalsOf(id)...)
	}
	return nil
}

func (m *matcher) suspicionOf(l *link, waits bool) *picketv1.Suspicion {
	s := &picketv1.Suspicion{Giver: "doc:" + l.From, Taker: "doc:" + l.To, Reason: l.reason, Name: l.name, Folder: l.folder, Waits: waits}
	shared := traceset.NewSet(l.traces...)
	for _, t := range shared[:min(len(shared), validate.MaxItems)] {
		files := 1
		if w := m.whereabouts[t]; w != nil {
			files = max(files, len(w.keepers)+len(w.losers)+len(w.formerLosers))
		}
		s.Traces = append(s.Traces, &picketv1.SharedTrace{Hash: uint64(t), Files: uint32(files)})
	}
	return s
}

func (m *matcher) carryOf(l *link) Carry {
	c := Carry{
		Move: l.Move, Exact: m.isExact(l), Provisional: !l.isSure, Succeeds: l.is(succeeds), Withholds: l.withholds,
		Vacated: m.isVacated(l.From),
	}
	if former := m.formerName(l.To); !c.Exact && c.Vacated && m.stored[l.To] == nil {
		c.Joins = former != "" && former != l.From
	}
	if c.Succeeds && m.hasText(l.From) {
		c.RefilledAfter = m.stored[l.From].GetVersion()
	}
	return c
}

// isVacated reports whether an id has no file now, with or without text.
func (m *matcher) isVacated(id string) bool {
	if m.stored[id] == nil {
		return !m.Has(id) && m.unsupported[id] == "" && (m.vanishedElsewhere[id] || m.isOffDisk(id))
	}
	return m.HasLeft(id)
}

// transferOf returns nil for a rename, whose withdrawal says all. Over another file, a transfer would reach that one.
func (m *matcher) transferOf(l *link) *picketv1.Transfer {
	isRename := l.is(succeeds) && l.isSure && m.hasTextOf(l.To, m.stored[l.From])
	if isRename && (!isVacant(m.stored[l.To]) || !m.hasText(l.From)) {
		return nil
	}
	shared := traceset.NewSet(l.traces...)
	if l.is(derives) {
		shared = shared.Union(m.has(l.To).Among(m.had(l.From)))
	}
	if l.isHome { // it may only be getting them in this import
		shared = shared.Among(m.had(l.From))
	}
	if len(shared) == 0 {
		return nil
	}
	transfer := shared.Transfer(l.From, l.To)
	transfer.Left, transfer.LostAt = l.is(left), timestamppb.New(m.Now)
	return transfer
}

// recordCuts comes after the other transfers, since a cut can tell a later import that all is done.
func (m *matcher) recordCuts(plan *Plan) {
	for _, id := range slices.Sorted(maps.Keys(m.lost)) {
		cut := m.lost[id].Transfer(id, "")
		cut.LostAt = timestamppb.New(m.Now)
		if plan.Transfers = append(plan.Transfers, cut); len(m.tracesOf(id).Cut.Without(m.lost[id])) > keys.EarlierCuts {
			plan.Forgetful = append(plan.Forgetful, id)
		}
	}
	m.finishCuts(plan)
	m.recordReturns(plan)
	// Where a file goes to an id that has a record, no later import could tell whether this one got as far as putting it there.
	for _, id := range slices.Sorted(maps.Keys(m.movedTo)) {
		if to := m.movedTo[id]; m.isRenamed(id) && !isVacant(m.stored[id]) && m.stored[to] != nil && len(m.has(to)) > 0 {
			plan.Transfers = append(plan.Transfers, m.has(to).Transfer(id, ""))
		}
	}
	// Releases before 0.2.0 recorded no cut of a deleted file. A hold may have kept its text, and may end.
	for _, id := range m.uncut {
		if s := m.tracesOf(id); !s.Sampled && !s.Unread && len(s.latest) > 0 {
			plan.Transfers = append(plan.Transfers, s.latest.Transfer(id, ""))
		}
	}
}

// isMovedFrom says which list of a file's put names the giver. One that is wholly retracted gives a clause
// in text_from, since moved_from would retract all of the taker. Its expiry comes with either.
func (m *matcher) isMovedFrom(l *link) bool {
	doc := m.stored[l.From]
	return l.is(derives) || m.expiresSooner(l.From, l.To) && (!doc.GetRetracted() || doc.GetWithdrawn())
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
	if slices.ContainsFunc(givers, func(l *link) bool { return !l.isSure && m.expiresSooner(l.From, id) }) {
		plan.Expiring = append(plan.Expiring, id)
	}
	return nil
}

// withdrawalsOf returns several for a document with more new places than one can name. The store joins them.
func (m *matcher) withdrawalsOf(id string) (files []*picketv1.WithdrawFilesRequest_File) {
	var others []string
	guessed := false
	for _, l := range m.linksFrom[id] {
		if !l.is(succeeds) {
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
