package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// A renumbering is a move that a feed states, with moved_from, as the permission store must learn of it.
// With the same id on both sides, it only says that the id has been given to another document.
type renumbering struct {
	tree.Move
	// at is the move's time, and until that at which the old id has gone to another document. Either may be undated.
	at, until int64
	// reusesAt is set if the move gives the new id to another document.
	reusesAt int64
	// isInService says that the new id is served, or was retracted with other text: its rows were written for that.
	isInService bool
	// isRefilled says that the input has a document with the old id too.
	isRefilled bool
	// isSole says that the document had the old id last, and is made of no other.
	isSole bool
	// bringsText is false if the old id has no document, stored or in the input, or the new one has all that it takes from it.
	bringsText bool
	// isAgain says that there has been an earlier move between the two ids.
	isAgain bool
	// isUnnamed says that the feed doesn't name the old id, but only one that has moved to it.
	isUnnamed bool
	// isForwarded says that the feed names another new id, from which the document has moved on to this one.
	isForwarded bool
	// awaitsRows stands for bringsText until the rows of an old id that this import first loads have been written.
	awaitsRows bool
	// awaitsRefiling says that the readers are compared once this import's rows have put the old id in its folder.
	// If the ids have had an earlier move, they are compared before that too.
	awaitsRefiling bool
}

// findRenumbered returns the moves that the input states and that no import has applied, in the order of their times.
// If the input's moves are ambiguous it returns none, and sets l.ambiguous.
func (l *loader) findRenumbered(ctx context.Context) (found []renumbering, err error) {
	d, err := l.readMoves(ctx)
	if err != nil {
		return nil, err
	}
	if l.ambiguous = d.Check(); l.ambiguous == nil {
		l.ambiguous, err = l.checkReaders(ctx, d)
	}
	if l.ambiguous != nil || err != nil {
		return nil, err
	}
	l.unnamed = map[string][]string{}
	for _, to := range slices.Sorted(maps.Keys(l.input.digests)) {
		found = append(found, l.movesTo(d, to)...)
	}
	l.turns = l.orderOf(d)
	// An id passes on its earlier ids before another document brings its own.
	rank := func(r renumbering) int {
		if r.until != feedmoves.Undated {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(found, func(a, b renumbering) int { return cmp.Or(cmp.Compare(a.at, b.at), rank(a)-rank(b)) })
	return found, nil
}

// movesTo returns what one line of the input implies.
func (l *loader) movesTo(d *declared, to string) (found []renumbering) {
	line, unapplied := d.lines[to], d.UnappliedFrom(to)
	next, _ := d.MovedOn(to)
	var reusesAt int64
	if d.Reuses(to) && len(next) == 0 {
		reusesAt = line.At
	}
	if len(unapplied) == 0 {
		if reusesAt != 0 && d.EndsMoves(to) {
			found = append(found, renumbering{Move: tree.Move{From: to, To: to}, at: line.At, reusesAt: reusesAt})
		}
		return found
	}
	latest := slices.DeleteFunc(d.OldIDs(to), func(id string) bool {
		next := d.stored[id].GetMovedTo()
		return next != to && slices.Contains(line.From, next)
	})
	onward := d.Onward(to)
	for _, from := range unapplied {
		direct, next := l.move(d, from, to, line.At), d.stored[from].GetMovedTo()
		direct.reusesAt = reusesAt
		direct.isSole = slices.Equal(latest, []string{from}) && (next == "" || next == to) && len(l.input.textFrom[to]) == 0
		found = append(found, direct)
		// Comparing a later place with the new id won't do, since that still has the readers that it is about to lose.
		for _, further := range onward {
			r := l.move(d, from, further, line.At)
			if d.stored[further] == nil { // it is about to take the new id's place, and so those readers
				r = direct
			}
			r.To, r.isSole, r.isForwarded, r.isAgain, r.reusesAt = further, false, true, true, feedmoves.Undated
			if d.Reuses(further) {
				r.reusesAt = d.lines[further].At
			}
			if further != from && (d.stored[further] != nil || direct.isInService) {
				found = append(found, r)
			}
		}
	}
	return append(found, l.findUnnamed(d, unapplied, to)...)
}

func (l *loader) move(d *declared, from, to string, at int64) renumbering {
	r := renumbering{
		Move: tree.Move{From: from, To: to}, at: at, until: d.ReusedAt(from, at), isRefilled: d.has(from), isAgain: d.HasMovedBefore(from, to),
	}
	old, host := d.stored[from], d.stored[to]
	// A feed may name more of a document's earlier ids than it did before.
	hasItAll := !d.lines[to].Changes && !r.isAgain && r.until == feedmoves.Undated && hasComeFrom(d.stored, from, to)
	bringsText := (old != nil || r.isRefilled && r.until == feedmoves.Undated) && !hasItAll
	r.isInService = host != nil && (!host.GetRetracted() || bringsText)
	r.awaitsRows = bringsText && r.isInService && old == nil
	r.bringsText = bringsText && !r.awaitsRows
	// The import's rows for an old id that goes to another document are that one's.
	r.awaitsRefiling = r.isInService && r.bringsText && r.until == feedmoves.Undated && l.input.rules.Len() > 0
	return r
}

// findUnnamed returns the moves to a document from the ids that its earlier ones have since moved to.
// An id that the input still has is another part of a split. Any other may be where the document was last.
func (l *loader) findUnnamed(d *declared, unapplied []string, to string) (found []renumbering) {
	line, stored := d.lines[to], d.stored
	// An id that is reused when the document leaves it had the document until then.
	unapplied = slices.DeleteFunc(slices.Clone(unapplied), func(from string) bool { return !d.Follows(from, to) })
	for _, from := range laterIDs(stored, unapplied, possibleNextIDs) {
		hasMovedOn := line.At != feedmoves.Undated && stored[from].GetMovedTo() != ""
		if !d.has(from) && !slices.Contains(line.From, from) && !hasMovedOn {
			isServed := stored[to] != nil && !stored[to].GetRetracted()
			found = append(found, renumbering{
				Move: tree.Move{From: from, To: to}, at: line.At, isInService: isServed, isUnnamed: true,
				bringsText: isServed && !slices.Contains(laterIDs(stored, []string{from}, possibleNextIDs), to),
			})
			l.unnamed[to] = append(l.unnamed[to], from)
		}
	}
	return found
}

// closeHostsOfRefiled follows the rows that restrict, among which are all changes of folders, and comes before any text.
func (l *loader) closeHostsOfRefiled(ctx context.Context, written []rules.Step) error {
	copies := l.copiesToLeftBehind(written)
	for i := range l.renumbered {
		if r := &l.renumbered[i]; r.awaitsRefiling && !l.stranded[r.To] {
			r.awaitsRefiling = false
			copies = append(copies, r.copy(false))
		}
	}
	return l.closeHosts(ctx, copies)
}

// copiesToLeftBehind treats a new id like a host if the rows have refiled its old id, and have left its own folder as it was.
// The store carries no parent from an id that the input has, since that may be another document's.
func (l *loader) copiesToLeftBehind(written []rules.Step) (copies []*picketv1.CopyRestrictions) {
	refiled, onward := map[string]bool{}, map[string][]string{}
	for _, step := range written {
		if id, ok := strings.CutPrefix(step.Object, "doc:"); ok && step.Relation == rules.Parent {
			refiled[id] = true
		}
	}
	for _, r := range l.renumbered {
		if r.isRefilled && r.until == feedmoves.Undated && !r.isInService && !refiled[r.To] && !l.stranded[r.To] {
			onward[r.From] = append(onward[r.From], r.To)
		}
	}
	for _, from := range slices.Sorted(maps.Keys(onward)) {
		if refiled[from] {
			for _, to := range postorder(onward[from], onward) {
				copies = append(copies, renumbering{Move: tree.Move{From: from, To: to}, isRefilled: true, bringsText: true}.copy(true))
			}
		}
	}
	return copies
}

// copy says what the permission store must learn of a move. placed is as in carryRestrictions.
//
// The store tells a leaving document from the next one by a number that all copies agree on, in any order and when they are
// repeated. That is the time at which the id is reused.
func (r renumbering) copy(placed bool) *picketv1.CopyRestrictions {
	if r.From == r.To {
		return &picketv1.CopyRestrictions{From: "doc:" + r.From, To: "doc:" + r.To, Guessed: true}
	}
	isReused := r.until != feedmoves.Undated
	return &picketv1.CopyRestrictions{
		From: "doc:" + r.From, To: "doc:" + r.To, Placed: placed || r.isInService, Guessed: !r.isSole || r.isInService,
		Vacated: !isReused, ProvisionalLater: !isReused, Refilled: isReused || r.isRefilled,
		FromVersion: uint64(r.until), ShiftedVersion: uint64(r.until), ReplacedVersion: uint64(r.reusesAt),
		KeepsLinks: r.reusesAt == feedmoves.Undated || r.isForwarded,
		// Without times, nothing says whether a later place had left before this text came.
		Declared: !r.isUnnamed && (!r.isForwarded || r.at != feedmoves.Undated),
		Named:    r.bringsText && (r.isAgain || !r.awaitsRefiling),
		Anew:     r.bringsText && r.isAgain && !placed, // the grants that come in between are for the new text
	}
}

// placeNewOldIDs writes the rows that moves await, which show nothing since those ids have no documents yet. So their
// hosts are closed before they get the text. It returns the other steps.
func (l *loader) placeNewOldIDs(ctx context.Context, steps []rules.Step) (rest []rules.Step, err error) {
	awaited := map[string]bool{}
	for _, r := range l.renumbered {
		if r.awaitsRows {
			awaited["doc:"+r.From] = true
		}
	}
	if len(awaited) == 0 {
		return steps, nil
	}
	var early []rules.Step
	for _, step := range steps {
		if awaited[step.Object] && !step.IsHold() {
			early = append(early, step)
		} else {
			rest = append(rest, step)
		}
	}
	if err := l.apply(ctx, "grants", early); err != nil {
		return nil, err
	}
	return rest, l.closeWaitingHosts(ctx)
}

// closeWaitingHosts names the moves that have awaited rows.
func (l *loader) closeWaitingHosts(ctx context.Context) error {
	var copies []*picketv1.CopyRestrictions
	for i := range l.renumbered {
		if r := &l.renumbered[i]; r.awaitsRows && !l.stranded[r.To] {
			r.awaitsRows, r.bringsText = false, true
			copies = append(copies, r.copy(true))
		}
	}
	return l.closeHosts(ctx, copies)
}

func (l *loader) closeHosts(ctx context.Context, copies []*picketv1.CopyRestrictions) error {
	changed, err := l.copyRestrictions(ctx, copies)
	var closed []string
	for i, c := range copies[:len(changed)] {
		if changed[i] {
			closed = append(closed, strings.TrimPrefix(c.GetTo(), "doc:"))
		}
	}
	l.warnOfClosedHosts(closed)
	return err
}

// hasComeFrom reports whether a document is known to have had an id. A first id in common isn't enough: the parts of a split have one.
func hasComeFrom(stored map[string]*picketv1.StoredDocument, from, to string) bool {
	isSameFirst := stored[to].GetFirstId() == cmp.Or(stored[from].GetFirstId(), from)
	return isSameFirst && slices.Contains(laterIDs(stored, []string{from}, nextIDs), to)
}

func nextIDs(doc *picketv1.StoredDocument) []string {
	if doc.GetMovedTo() == "" {
		return nil
	}
	return append([]string{doc.GetMovedTo()}, doc.GetAlsoMovedTo()...)
}

// possibleNextIDs adds the ids that a document is only guessed to have moved to, since they named an earlier one.
func possibleNextIDs(doc *picketv1.StoredDocument) []string {
	return append(nextIDs(doc), doc.GetSkippedBy()...)
}

// laterIDs returns the ids that some documents have moved to, by any number of steps.
func laterIDs(stored map[string]*picketv1.StoredDocument, ids []string, next func(*picketv1.StoredDocument) []string) []string {
	later := map[string]bool{}
	for rest := slices.Clone(ids); len(rest) > 0; rest = rest[1:] {
		for _, id := range next(stored[rest[0]]) {
			if !later[id] {
				later[id], rest = true, append(rest, id)
			}
		}
	}
	return slices.Sorted(maps.Keys(later))
}

// warnOfRenumbered names the documents in service that a feed's moves have closed to anybody, and the moves that are guessed.
func (l *loader) warnOfRenumbered() {
	var closed, guessed []string
	for _, r := range l.renumbered {
		if r.isUnnamed {
			guessed = append(guessed, r.To+" (from "+r.From+")")
		}
		if r.isInService && l.closed[tree.Move{From: "doc:" + r.From, To: "doc:" + r.To}] {
			closed = append(closed, r.To)
		}
	}
	l.warn("these documents name an id that has since moved to another, and get that one's walls, level, holds, expiry and "+
		"retracted text too; picket revoke takes a wall down, and picket expire changes a date", guessed)
	l.warnOfClosedHosts(closed)
}

func (l *loader) warnOfClosedHosts(closed []string) {
	l.warn("these documents were in service, and are now closed as far as the ids in their moved_from; "+
		"picket lift lists the grants that they have lost", slices.Compact(slices.Sorted(slices.Values(closed))))
}
