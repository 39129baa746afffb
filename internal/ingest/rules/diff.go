package rules

import (
	"cmp"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
)

// A Mode says what becomes of the source's rules that the wanted set doesn't mention.
type Mode bool

// The modes of import and of sync.
const (
	Keep Mode = false
	Drop Mode = true
)

// A Diff is the way from the current rules to the wanted ones. The store has the last word
// on each step, and holds back those that would lift what the source may not.
type Diff struct {
	// UnlistedViewers have grants above the current rules, in folders that a confined key can't list. Plan holds them too.
	UnlistedViewers []string
	// Steps, applied as one write, give the wanted state. Only Plan orders them safely.
	Steps []Step
	// Shared are the rules that the source no longer has, and that stay because another has them.
	Shared []Rule

	current *State
	source  string
	mode    Mode
	// final holds the parents that stay, to lay the wanted ones over.
	final, wanted *Set
	// claims change no rule. They tell the store what the source has, and what it no longer asks for.
	claims []Step
	// unfiledRows follow the revocations of parents that come without their pins. They are held back, and so keep the folders' names.
	unfiledRows []Step
	// revoked has the slots that the files revoke. Such a row is no missing one, which would end its own pin.
	revoked map[slot]bool
	// stale takes away the holds that interrupted runs left behind.
	stale []Step
	// foreignHolds are those that stay, because their load is still to be finished.
	foreignHolds []Rule
	holdName     string
	// settled has the source's restrictions that the files lack, and that only an authoritative load has anything to say about.
	settled       []Step
	authoritative bool
}

// Compare works out what a source must change. It fails if the source's own rules would have a folder cycle.
func Compare(current *State, wanted *Set, source string, mode Mode) (*Diff, error) {
	return Series{}.Compare(current, wanted, source, mode)
}

// Compare is the function of that name, for an edition of the series.
func (s Series) Compare(current *State, wanted *Set, source string, mode Mode) (*Diff, error) {
	d := &Diff{current: current, source: source, mode: mode, wanted: wanted, final: &current.Set, holdName: s.Holds}
	if d.holdName == "" {
		d.holdName = holdNameFor(wanted)
	}
	current.showTo(source, wanted)
	d.wantRevocations()
	mentioned := make([]bool, current.Len())
	for r := range wanted.All() {
		var now Rule
		place, _, stored := current.find(r.slot())
		if stored {
			now, mentioned[place] = current.rules[place], true
		}
		d.want(r, now, stored)
	}
	if mode == Drop {
		d.final = &Set{}
	}
	for place, r := range current.rules {
		if !mentioned[place] {
			d.lack(r, mode)
		}
	}
	if mode == Drop {
		d.endWishes()
	}
	d.wantPins()
	if wanted.CheckFolders(d.final) == nil {
		return d, nil
	}
	// The store holds back a move that makes a cycle only with what others have placed.
	own := &Set{}
	for r := range d.final.All() {
		if r.Relation == Parent && r.Source == source {
			own.Put(r)
		}
	}
	d.final = own
	return d, wanted.CheckFolders(own)
}

// Against compares the same rows with a later state.
func (d *Diff) Against(current *State) (*Diff, error) {
	return Series{Holds: d.holdName}.Compare(current, d.wanted, d.source, d.mode)
}

// want deals with a row of the files, given the rule that is now in its slot, if one is stored.
func (d *Diff) want(r, now Rule, stored bool) {
	source := cmp.Or(r.Source, d.source)
	_, waiting := d.current.wish(r, source)
	relayed := d.wanted.isPlacedByHand(r)
	step := Step{Rule: r, Relayed: relayed}
	if !relayed && r.Source == "" && !r.isDefault() {
		step.ExportedFrom = d.wanted.sourcesOf(r)
	}
	switch {
	case stored && r.isDefault():
		d.Steps = push(d.Steps, Step{Rule: now.withSource(r.Source), Remove: true})
	case r.mirrorsUnserved() && now.Subject == r.Subject && now.Source != FolderSource: // another has put it there
	case !r.isDefault() && !r.same(now):
		d.Steps = push(d.Steps, step)
	case relayed && (now.from(keys.ByHand) || now.from(keys.ExportedHand)):
	case relayed || waiting || stored && !d.current.isClaimed(step, source) || r.IsKeptMembership() && now.from(d.source):
		d.claims = push(d.claims, step)
	}
}

// lack deals with a stored rule that the files don't mention.
func (d *Diff) lack(r Rule, mode Mode) {
	own, missing := r.from(d.source) || d.reclaims(r), Step{Rule: r.withSource(""), Remove: true, Missing: true}
	wish, _ := d.current.wish(r, d.source)
	switch hold := holdOf(r); {
	case hold != "" && own && (mode == Drop || strings.HasPrefix(hold, d.holdName)):
		d.stale = append(d.stale, Step{Rule: missing.Rule, Remove: true})
	case hold != "":
		d.foreignHolds = append(d.foreignHolds, r)
	case mode == Keep, d.revoked[r.slot()] && r.Relation != Level && !r.isWallsOnly():
	case own && (r.Restricts() && wish.Missing() || d.outlastsGrant(r)): // it is listed already, or there is nothing to lift
		d.settled = push(d.settled, missing)
	case own && (r.Restricts() || !r.shared()):
		d.Steps = push(d.Steps, missing)
	default:
		if own {
			d.claims, d.Shared = push(d.claims, missing), append(d.Shared, r)
		}
		if r.Relation == Parent && strings.HasPrefix(r.Object, "folder:") {
			d.final.Put(r)
		}
	}
}

// endWishes tells the store which of the rows that it holds back have left the files. That ends their pins.
func (d *Diff) endWishes() {
	for _, wish := range d.current.Wishes {
		_, wanted := d.wanted.Get(wish.Rule)
		now, stored := d.current.Get(wish.Rule)
		own := stored && now.from(d.source)
		if wish.Source == d.source && !wanted && !own && !wish.Kept() && !d.revoked[wish.slot()] && d.wanted.pinOf(wish.Rule) == nil {
			d.claims = push(d.claims, Step{Rule: wish.withSource(""), Remove: true, Missing: true})
		}
	}
}

// Removals returns the steps that end a grant, membership, parent or clearance, or that lower a clearance.
// It counts what an authoritative load lifts too, since a file that lacks rows by accident would do that.
func (d *Diff) Removals() (removals []Step) {
	for _, s := range d.Steps {
		if s.Remove && d.revoked[s.slot()] && !d.current.Has(s.Rule) { // it only pins a grant that isn't there
			continue
		}
		if !s.Restricts() && (s.Remove || s.Relation == Level && d.closes(s)) || d.lifts(s) {
			removals = append(removals, s)
		}
	}
	return removals
}

// HoldsBack reports whether the store is known to hold a step back. It may hold back more.
func (d *Diff) HoldsBack(s Step) bool {
	now, stored := d.current.Get(s.Rule)
	source := cmp.Or(s.Source, d.source)
	if s.Restricts() {
		return !d.closes(s) && !d.mayLift(now) && (s.Missing || s.Relation == Level || now.shared() || !now.from(source))
	}
	if s.Relation == Parent && !s.Remove && stored {
		isOther := func(other string) bool {
			return other != source && other != FolderSource && (other != keys.ExportedHand || !d.reclaims(now))
		}
		return slices.ContainsFunc(now.sources(), isOther)
	}
	_, waiting := d.current.wish(s.Rule, source)
	return waiting && !s.Remove && (s.Relation != Level || !d.closes(s))
}

// Unfinished reports whether the holds of another, interrupted run will stay.
func (d *Diff) Unfinished() bool { return len(d.foreignHolds) > 0 }

// Abandoned returns the steps that list, as held back, those of them that the same source put up.
func (d *Diff) Abandoned() (steps []Step) {
	for _, r := range d.foreignHolds {
		if r.from(d.source) {
			steps = append(steps, Step{Rule: r.withSource(""), Remove: true, Missing: true})
		}
	}
	return steps
}

// AtOnce returns all the steps for a single write, in which no order can be seen. Moves come
// last, so that the store finds the walls and levels of their folders as they are going to be.
func (d *Diff) AtOnce() []Step {
	moves, rest := splitMoves(d.Steps)
	resumptions, rest := splitResumptions(rest)
	return slices.Concat(rest, slices.Concat(d.byDepth(moves)...), d.claims, d.unfiledRows,
		d.wanted.endClaims(&d.current.Set), d.lastLowerings(), resumptions, d.stale)
}

// splitResumptions lets the store hear what the files say, or no longer say, about a user's other names first.
func splitResumptions(steps []Step) (resumptions, rest []Step) {
	return split(steps, func(s Step) bool { return s.Relation == Suspended && s.Remove && !s.Missing })
}

// Steps returns a step for each rule, moves last, as for a store of which nothing is known.
func (s *Set) Steps() []Step {
	steps := make([]Step, s.Len())
	for i, r := range s.rules {
		steps[i].Rule = r
	}
	moves, rest := splitMoves(steps)
	return slices.Concat(s.revocationSteps(), rest, moves, s.loweringSteps())
}

func splitMoves(steps []Step) (moves, rest []Step) {
	return split(steps, func(s Step) bool { return s.Relation == Parent })
}

func split[T any](all []T, isChosen func(T) bool) (chosen, rest []T) {
	for _, s := range all {
		if isChosen(s) {
			chosen = push(chosen, s)
		} else {
			rest = push(rest, s)
		}
	}
	return chosen, rest
}

// byDepth groups moves from the top of the wanted tree down. Each thing then goes
// into a folder whose chain is already the wanted one, which can't hold the thing itself.
func (d *Diff) byDepth(moves []Step) [][]Step {
	depths := map[string]int{"": 0}
	var depth func(folder string) int
	depth = func(folder string) int {
		if _, known := depths[folder]; !known {
			depths[folder] = 1 + depth(d.wanted.parentOver(d.final, folder))
		}
		return depths[folder]
	}
	var byDepth [][]Step
	for _, s := range moves {
		at := 0
		if !s.Remove {
			at = depth(s.Subject)
		}
		for len(byDepth) <= at {
			byDepth = append(byDepth, nil)
		}
		byDepth[at] = push(byDepth[at], s)
	}
	return byDepth
}

// InSafeOrder returns moves in an order that passes through no cycle, unless they end in one.
func (s *State) InSafeOrder(moves []Step) []Step {
	wanted := &Set{}
	for _, move := range moves {
		wanted.Put(move.Rule)
	}
	if wanted.CheckFolders(&s.Set) != nil {
		return moves
	}
	return slices.Concat((&Diff{wanted: wanted, final: &s.Set}).byDepth(moves)...)
}

// Documents lists every document that a current or wanted rule is about, as "doc:id", with repeats.
func (d *Diff) Documents() (names []string) {
	for _, set := range []*Set{&d.current.Set, d.wanted} {
		for r := range set.All() {
			if strings.HasPrefix(r.Object, "doc:") {
				names = push(names, r.Object)
			}
		}
	}
	return names
}
