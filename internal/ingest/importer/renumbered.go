package importer

import (
	"context"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// findRenumbered returns the moves that the input states and that no import has applied, in the order of their times.
// If the input's moves are ambiguous it returns none, and sets l.ambiguous.
func (l *loader) findRenumbered(ctx context.Context) (found []feedmoves.Renumbering, err error) {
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
	found = d.Renumberings(l.input.textFrom, l.input.rules.Len() > 0)
	l.unnamed = map[string][]string{}
	for _, r := range found {
		if r.IsUnnamed {
			l.unnamed[r.To] = append(l.unnamed[r.To], r.From)
		}
	}
	l.turns = l.orderOf(d)
	return found, nil
}

// closeHostsOfRefiled follows the rows that restrict, among which are all changes of folders, and comes before any text.
func (l *loader) closeHostsOfRefiled(ctx context.Context, written []rules.Step) error {
	copies := l.copiesToLeftBehind(written)
	for i := range l.renumbered {
		if r := &l.renumbered[i]; r.AwaitsRefiling && !l.stranded[r.To] {
			r.AwaitsRefiling = false
			copies = append(copies, r.Copy(false))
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
		if r.IsRefilled && r.Until == feedmoves.Undated && !r.IsInService && !refiled[r.To] && !l.stranded[r.To] {
			onward[r.From] = append(onward[r.From], r.To)
		}
	}
	for _, from := range slices.Sorted(maps.Keys(onward)) {
		if refiled[from] {
			for _, to := range postorder(onward[from], onward) {
				copies = append(copies, feedmoves.Renumbering{From: from, To: to, IsRefilled: true, BringsText: true}.Copy(true))
			}
		}
	}
	return copies
}

// placeNewOldIDs writes the rows that moves await, which show nothing since those ids have no documents yet. So their
// hosts are closed before they get the text. It returns the other steps.
func (l *loader) placeNewOldIDs(ctx context.Context, steps []rules.Step) (rest []rules.Step, err error) {
	awaited := map[string]bool{}
	for _, r := range l.renumbered {
		if r.AwaitsRows {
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
	if err := l.applyPlanned(ctx, "grants", early); err != nil {
		return nil, err
	}
	return rest, l.closeWaitingHosts(ctx)
}

// closeWaitingHosts names the moves that have awaited rows.
func (l *loader) closeWaitingHosts(ctx context.Context) error {
	var copies []*picketv1.CopyRestrictions
	for i := range l.renumbered {
		if r := &l.renumbered[i]; r.AwaitsRows && !l.stranded[r.To] {
			r.AwaitsRows, r.BringsText = false, true
			copies = append(copies, r.Copy(true))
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

// warnOfRenumbered names the documents in service that a feed's moves have closed to anybody, and the moves that are guessed.
func (l *loader) warnOfRenumbered() {
	var closed, guessed []string
	for _, r := range l.renumbered {
		if r.IsUnnamed {
			guessed = append(guessed, r.To+" (from "+r.From+")")
		}
		if r.IsInService && l.closed[tree.Move{From: "doc:" + r.From, To: "doc:" + r.To}] {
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
