package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/rules"
	"larkmoor.example/picket/internal/admin/importer/tree"
)

// A renumbering is a move that a feed states, with moved_from.
type renumbering struct {
	tree.Move
	// isInService says that the new id is served, or was retracted with other text: its rows were written for that.
	isInService bool
	// isRefilled says that the input has a document with the old id too.
	isRefilled bool
	// isSole says that the document had the old id last, and is made of no other.
	isSole bool
	// bringsText is false if the old id has no document, stored or in the input, or the new one has all that it takes from it.
	bringsText bool
	// isFresh says that the new id gains text of the old one, whatever has come from there before.
	isFresh bool
	// isUnnamed says that the feed doesn't name the old id, but only one that has moved to it.
	isUnnamed bool
	// awaitsRows stands for bringsText until the rows of an old id that this import first loads have been written.
	awaitsRows bool
	// awaitsRefiling says that the readers are compared once this import's rows have put the old id in its folder.
	// If the move is fresh, they are compared before that too.
	awaitsRefiling bool
	// gainsNext says that the new id gains text that the input has at the old one.
	gainsNext bool
	// shiftedVersion and replacedVersion are as in CopyRestrictions.
	shiftedVersion, replacedVersion uint64
}

// needsComparing reports whether a move brings text to an id whose readers were chosen for other text.
func (r renumbering) needsComparing() bool { return r.isInService && (r.bringsText || r.awaitsRows) }

// findRenumbered returns the moves that the input states and that no import has finished. A feed may name an earlier
// id every night, which must not bring back what a person has since lifted at the new one.
func (l *loader) findRenumbered(ctx context.Context) (found []renumbering, err error) {
	named := l.idsInMoves()
	stored, err := l.describeWithLaterIDs(ctx, named)
	if err != nil {
		return nil, err
	}
	fresh, err := l.findFreshText(ctx, stored)
	if err != nil {
		return nil, err
	}
	inInput := map[string]bool{}
	for _, id := range l.input.ids {
		if named[id] || stored[id] != nil {
			inInput[id] = true
		}
	}
	l.unnamed = map[string][]string{}
	for _, to := range slices.Sorted(maps.Keys(l.input.movedFrom)) {
		earlier := l.input.movedFrom[to]
		latest := slices.DeleteFunc(slices.Clone(earlier), func(id string) bool {
			next := stored[id].GetMovedTo()
			return id == to || next != to && slices.Contains(earlier, next)
		})
		latest = slices.Compact(latest)
		var unfinished []string
		for _, from := range earlier {
			isFresh := fresh[tree.Move{From: from, To: to}]
			if from != to && (isFresh || !isFinished(stored[from], stored[to], inInput[from])) {
				next := stored[from].GetMovedTo()
				isSole := slices.Equal(latest, []string{from}) && (next == "" || next == to) && len(l.input.textFrom[to]) == 0
				bringsText := isFresh || (stored[from] != nil || inInput[from]) && !hasComeFrom(stored, from, to)
				isInService := stored[to] != nil && (!stored[to].GetRetracted() || bringsText)
				awaitsRows := bringsText && isInService && stored[from] == nil
				found = append(found, renumbering{
					Move: tree.Move{From: from, To: to}, isInService: isInService, isRefilled: inInput[from], isSole: isSole,
					bringsText: bringsText && !awaitsRows, awaitsRows: awaitsRows, isFresh: isFresh,
				})
				unfinished = append(unfinished, from)
			}
		}
		found = append(found, l.findUnnamed(stored, inInput, unfinished, to)...)
	}
	return l.joinMoves(ctx, stored, found, l.movesWithin(stored, inInput, found))
}

// isFinished reports whether a move is stored. One to a retracted id may bring other text for as long as the input has its old id.
func isFinished(from, to *picketv1.StoredDocument, isRefilled bool) bool {
	return to != nil && slices.Contains(nextIDs(from), to.GetId()) && (!isRefilled || !to.GetRetracted())
}

// joinMoves orders the moves within the input, and adds to those that were found what they make together.
func (l *loader) joinMoves(
	ctx context.Context, stored map[string]*picketv1.StoredDocument, found []renumbering, within []tree.Move,
) ([]renumbering, error) {
	changes, err := l.readChanges(ctx, within)
	if err != nil {
		return nil, err
	}
	l.turns = orderOf(within, changes)
	found = slices.DeleteFunc(found, func(r renumbering) bool {
		// A retracted id stores nothing of what is shifted to it, which may yet be reinstated.
		return r.isRefilled && !r.isFresh && (!stored[r.To].GetRetracted() || changes.OnlyUpdates(r.From, r.To)) && changes.IsOver(r.From, r.To)
	})
	leaving := map[string]uint64{}
	for i, r := range found {
		if r.isRefilled && !changes.TakesNext(r.From, r.To) {
			leaving[r.From] = stored[r.From].GetVersion()
			found[i].shiftedVersion = leaving[r.From]
		}
		found[i].gainsNext = r.isRefilled && changes.GainsNext(r.From, r.To)
		found[i].awaitsRefiling = r.isInService && r.bringsText && l.hasRowsFor(found[i])
	}
	found = append(found, findChained(found, changes)...)
	belated, err := l.findBelated(ctx, stored, found)
	if err != nil {
		return nil, err
	}
	found = append(found, belated...)
	for i, r := range found {
		found[i].replacedVersion = leaving[r.To]
	}
	return l.withoutOvertaken(ctx, stored, found)
}

// hasRowsFor reports whether the import may have rows of the old id that were written for the text that moves.
func (l *loader) hasRowsFor(r renumbering) bool {
	return (!r.isRefilled || r.gainsNext) && l.input.rules.Len() > 0
}

func (l *loader) idsInMoves() map[string]bool {
	named := map[string]bool{}
	for id := range l.input.digests {
		named[id] = true
		for _, from := range l.input.giversOf(id) {
			named[from] = true
		}
	}
	return named
}

// findUnnamed returns the moves to a document from the ids that its earlier ones have since moved to.
// An id that the input still has is another part of a split. Any other may be where the document was last.
func (l *loader) findUnnamed(
	stored map[string]*picketv1.StoredDocument, inInput map[string]bool, unfinished []string, to string,
) (found []renumbering) {
	for _, from := range laterIDs(stored, unfinished, possibleNextIDs) {
		if !inInput[from] && !slices.Contains(l.input.movedFrom[to], from) {
			isServed := stored[to] != nil && !stored[to].GetRetracted()
			found = append(found, renumbering{
				Move: tree.Move{From: from, To: to}, isInService: isServed, isUnnamed: true,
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
// The store forwards nothing from an id that the input has, since that may be another document's.
func (l *loader) copiesToLeftBehind(written []rules.Step) (copies []*picketv1.CopyRestrictions) {
	refiled, onward := map[string]bool{}, map[string][]string{}
	for _, step := range written {
		if id, ok := strings.CutPrefix(step.Object, "doc:"); ok && step.Relation == rules.Parent {
			refiled[id] = true
		}
	}
	for _, r := range l.renumbered {
		if r.gainsNext && !r.isInService && !refiled[r.To] && !l.stranded[r.To] {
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
func (r renumbering) copy(placed bool) *picketv1.CopyRestrictions {
	return &picketv1.CopyRestrictions{
		From: "doc:" + r.From, To: "doc:" + r.To, Placed: placed || r.isInService, Guessed: !r.isSole || r.isInService,
		Vacated: !r.isRefilled, Refilled: r.isRefilled, Named: r.bringsText && (r.isFresh || !r.awaitsRefiling),
		ShiftedVersion: r.shiftedVersion, ReplacedVersion: r.replacedVersion,
		Anew: r.isFresh && !placed, // the grants that come in between are for the new text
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
	first := stored[to].GetFirstId()
	return first == cmp.Or(stored[from].GetFirstId(), from) && (first == from || slices.Contains(laterIDs(stored, []string{from}, nextIDs), to))
}

// describeWithLaterIDs returns the records of some documents, and of all that those have moved to.
func (l *loader) describeWithLaterIDs(ctx context.Context, ids map[string]bool) (map[string]*picketv1.StoredDocument, error) {
	stored, asked := map[string]*picketv1.StoredDocument{}, maps.Clone(ids)
	for wanted := slices.Collect(maps.Keys(ids)); len(wanted) > 0; {
		docs, err := catalog{l.session}.Describe(ctx, wanted, false)
		if err != nil {
			return nil, err
		}
		wanted = nil
		for _, doc := range docs {
			stored[doc.GetId()] = doc
			for _, id := range possibleNextIDs(doc) {
				if !asked[id] {
					asked[id], wanted = true, append(wanted, id)
				}
			}
		}
	}
	return stored, nil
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
