package feedmoves

import (
	"cmp"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A Renumbering is a move that a feed states, with moved_from, as the permission store must learn of it.
// With the same id on both sides, it only says that the id has been given to another document.
type Renumbering struct {
	From, To string
	// At is the move's time, and Until that at which the old id has gone to another document. Either may be undated.
	At, Until int64
	// ReusesAt is set if the move gives the new id to another document.
	ReusesAt int64
	// IsInService says that the new id is served, or was retracted with other text: its rows were written for that.
	IsInService bool
	// IsRefilled says that the input has a document with the old id too, or that an earlier one had the rest of this split.
	IsRefilled bool
	// IsSole says that the document had the old id last, and is made of no other.
	IsSole bool
	// BringsText is false if the old id has no document, stored or in the input, or the new one has all that it takes from it.
	BringsText bool
	// IsAgain says that there has been an earlier move between the two ids.
	IsAgain bool
	// IsLate says that an earlier load has reused the old id since, or has had a later merge into it.
	IsLate bool
	// IsUnnamed says that the feed doesn't name the old id, but only one that has moved to it.
	IsUnnamed bool
	// IsForwarded says that the feed names another new id, from which the document has moved on to this one.
	IsForwarded bool
	// AwaitsRows stands for BringsText until the rows of an old id that this import first loads have been written.
	AwaitsRows bool
	// AwaitsRefiling says that the readers are compared once this import's rows have put the old id in its folder.
	// If the ids have had an earlier move, they are compared before that too.
	AwaitsRefiling bool
}

// Renumberings returns the moves that no load has applied, in the order of their times. textFrom has, by document, the ids
// that it has text of and doesn't name as moves. hasRows says that the load writes permissions too.
func (d *Declared) Renumberings(textFrom map[string][]string, hasRows bool) (found []Renumbering) {
	for _, to := range slices.Sorted(maps.Keys(d.lines)) {
		for _, r := range d.movesTo(to, len(textFrom[to]) > 0) {
			r.AwaitsRefiling = r.AwaitsRefiling && hasRows
			found = append(found, r)
		}
	}
	// An id passes on its earlier ids before another document brings its own.
	rank := func(r Renumbering) int {
		if r.Until != Undated {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(found, func(a, b Renumbering) int { return cmp.Or(cmp.Compare(a.At, b.At), rank(a)-rank(b)) })
	return found
}

// movesTo returns what one line of the input implies.
func (d *Declared) movesTo(to string, hasOtherText bool) (found []Renumbering) {
	line, unapplied := d.lines[to], d.UnappliedFrom(to)
	next, _ := d.MovedOn(to)
	var ReusesAt int64
	// A reuse cuts all the id's links in the permission store, so one that comes late would cut those of later moves.
	if d.Reuses(to) && len(next) == 0 && !d.PrecedesStay(to) {
		ReusesAt = line.At
	}
	if len(unapplied) == 0 {
		if ReusesAt != 0 && d.EndsMoves(to) {
			found = append(found, Renumbering{From: to, To: to, At: line.At, ReusesAt: ReusesAt})
		}
		return found
	}
	latest := slices.DeleteFunc(d.OldIDs(to), func(id string) bool {
		next := d.records[id].GetMovedTo()
		return next != to && slices.Contains(line.From, next)
	})
	onward := d.Onward(to)
	for _, from := range unapplied {
		direct, next := d.move(from, to, line.At), d.records[from].GetMovedTo()
		direct.ReusesAt = ReusesAt
		direct.IsSole = slices.Equal(latest, []string{from}) && (next == "" || next == to) && !hasOtherText
		found = append(found, direct)
		// Comparing a later place with the new id won't do, since that still has the readers that it is about to lose.
		for _, further := range onward {
			r := d.move(from, further, line.At)
			if d.records[further] == nil { // it is about to take the new id's place, and so those readers
				r = direct
			}
			r.To, r.IsSole, r.IsForwarded, r.IsAgain, r.ReusesAt = further, false, true, true, Undated
			if d.Reuses(further) {
				r.ReusesAt = d.lines[further].At
			}
			if further != from && (d.records[further] != nil || direct.IsInService) {
				found = append(found, r)
			}
		}
	}
	return append(found, d.findUnnamed(unapplied, to)...)
}

func (d *Declared) move(from, to string, at int64) Renumbering {
	hasStayed := at != Undated && at <= TimeOf(d.records[from].GetStayedAt())
	r := Renumbering{
		From: from, To: to, At: at, Until: d.ReusedAt(from, at), IsRefilled: d.Has(from) || hasStayed, IsAgain: d.HasMovedBefore(from, to),
	}
	old, host := d.records[from], d.records[to]
	r.IsLate = r.Until != Undated && r.Until <= max(d.stored[from].MovedAt, d.stored[from].StayedAt)
	// A feed may name more of a document's earlier ids than it did before.
	hasItAll := !d.lines[to].Changes && !r.IsAgain && r.Until == Undated && hasComeFrom(d.records, from, to)
	bringsText := (old != nil || r.IsRefilled && r.Until == Undated) && !hasItAll
	r.IsInService = host != nil && (!host.GetRetracted() || bringsText)
	r.AwaitsRows = bringsText && r.IsInService && old == nil
	r.BringsText = bringsText && !r.AwaitsRows
	// The import's rows for an old id that goes to another document are that one's.
	r.AwaitsRefiling = r.IsInService && r.BringsText && r.Until == Undated
	return r
}

// findUnnamed returns the moves to a document from the ids that its earlier ones have since moved to.
// An id that the input still has is another part of a split. Any other may be where the document was last.
func (d *Declared) findUnnamed(unapplied []string, to string) (found []Renumbering) {
	line, stored := d.lines[to], d.records
	// An id that is reused when the document leaves it had the document until then.
	unapplied = slices.DeleteFunc(slices.Clone(unapplied), func(from string) bool { return !d.Follows(from, to) })
	next := func(doc *picketv1.StoredDocument) []string {
		return slices.DeleteFunc(possibleNextIDs(doc), func(id string) bool { return d.isSplitOff(doc.GetId(), id, line.At) })
	}
	for _, from := range laterIDs(stored, unapplied, next) {
		hasMovedOn := line.At != Undated && stored[from].GetMovedTo() != ""
		if !d.Has(from) && !slices.Contains(line.From, from) && !hasMovedOn {
			isServed := stored[to] != nil && !stored[to].GetRetracted()
			found = append(found, Renumbering{
				From: from, To: to, At: line.At, IsInService: isServed, IsUnnamed: true,
				BringsText: isServed && !slices.Contains(laterIDs(stored, []string{from}, possibleNextIDs), to),
			})
		}
	}
	return found
}

// isSplitOff reports whether an id has only given a part to another, in a split before some time, whose rest has kept the id.
func (d *Declared) isSplitOff(from, to string, before int64) bool {
	moves, stayedAt := d.applied[[2]string{from, to}], d.stored[from].StayedAt
	return len(moves) == 1 && stayedAt != Undated && moves[0].At == stayedAt && stayedAt < before && !moves[0].Whole
}

// Copy says what the permission store must learn of a move. placed says that the load's rows are written.
//
// The store tells a leaving document from the next one by a number that all copies agree on, in any order and when they are
// repeated. That is the time at which the id is reused.
func (r Renumbering) Copy(placed bool) *picketv1.CopyRestrictions {
	if r.From == r.To {
		return &picketv1.CopyRestrictions{From: "doc:" + r.From, To: "doc:" + r.To, Guessed: true}
	}
	isReused := r.Until != Undated
	return &picketv1.CopyRestrictions{
		From: "doc:" + r.From, To: "doc:" + r.To, Placed: placed || r.IsInService, Guessed: !r.IsSole || r.IsInService,
		Vacated: !isReused, ProvisionalLater: !isReused, Refilled: isReused || r.IsRefilled, Late: r.IsLate,
		FromVersion: uint64(r.Until), ShiftedVersion: uint64(r.Until), ReplacedVersion: uint64(r.ReusesAt),
		KeepsLinks: r.ReusesAt == Undated || r.IsForwarded,
		// Without times, nothing says whether a later place had left before this text came.
		Declared: !r.IsUnnamed && (!r.IsForwarded || r.At != Undated),
		Named:    r.BringsText && (r.IsAgain || !r.AwaitsRefiling),
		Anew:     r.BringsText && r.IsAgain && !placed, // the grants that come in between are for the new text
	}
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
