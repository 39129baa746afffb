package backup

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// A restriction is a change that only closes access, provided that the record unless, if any, is still as it was read.
type restriction struct {
	change *picketv1.PermissionChange
	unless *wire.Op
	// claims, in place of a change, is a value for that record that differs only in its sources.
	claims []byte
}

// entries returns what must be written as it is, in the same step as the change.
func (r restriction) entries() []*wire.RawWrite_Entry {
	if r.unless == nil {
		return nil
	}
	value := string(r.unless.Value)
	if r.change == nil { // followers take each op for a change of the fact, so new sources are two of them
		return append(swap(r.unless.Key, value, ""), &wire.RawWrite_Entry{Key: r.unless.Key, Value: r.claims})
	}
	return swap(r.unless.Key, value, value)
}

// A restrictor works out the changes after which nobody sees what either our facts or a survivor's hide from them.
//
// Most facts simply go the stricter way. A membership or a parent brings both grants and walls, so where the two
// sides differ, ours is removed, for which the store keeps its walls, and theirs is added as walls-only.
type restrictor struct {
	// eachFact gives take both sides of every fact, as they are now, in key order.
	eachFact func(take func(pair) error) error
	out      batcher[restriction]
	edited   *edits
	// theirsAreLater says that the survivor's facts are later states of ours, other than of those that were edited here.
	theirsAreLater bool
	// hasLaterHistory says that what earlier catch-ups have written is from a store that outlasted the survivor's.
	hasLaterHistory bool
	// byHand has the walls-only links that it has made of a person's or a directory's, which no load will make whole.
	byHand map[string]bool
}

// linkPasses is how often the survivor's links are gone through. A parent that can't be had gives the walls that are
// above it at the time. So one pass makes the links, one gives those walls, and one passes them on to others of that kind.
const linkPasses = 3

// run returns the number of restrictions.
func (r *restrictor) run() (int, error) {
	r.byHand = map[string]bool{}
	err := r.pass(r.narrow) // first, or two parents that have changed places would make a cycle
	count := r.out.count
	for i, before := 0, -1; i < linkPasses && r.out.count > before && err == nil; i++ {
		before = r.out.count
		if err = r.pass(r.link); i == 0 {
			count = r.out.count
		}
	}
	return count, err
}

func (r *restrictor) pass(decide func(p pair, ours, theirs keys.Fact) error) error {
	err := r.eachFact(func(p pair) error {
		ours, err := keys.ParseFact(p.key, p.ours.GetValue())
		if err != nil {
			return err
		}
		theirs, _ := keys.ParseFact(p.key, p.theirs.GetValue()) // only a key can be malformed
		return decide(p, ours, theirs)
	})
	if err != nil {
		return err
	}
	return r.out.flush()
}

func isLink(f keys.Fact) bool { return f.Relation == keys.MemberOf || f.Relation == keys.Parent }

func haveOneTarget(p pair, ours, theirs keys.Fact) bool {
	return p.ours != nil && p.theirs != nil && bytes.Equal(ours.Target, theirs.Target)
}

// narrow adds the survivor's restrictions, and takes away what grants here and not there.
func (r *restrictor) narrow(p pair, ours, theirs keys.Fact) error {
	switch same := haveOneTarget(p, ours, theirs); {
	case ours.Restricts() && same:
		if hasOtherSources(theirs, ours) { // or our own source could lift it
			return r.out.add(restriction{change: theirs.Change(true), unless: p.ours})
		}
	case ours.Restricts():
		if p.ours == nil || ours.Relation == keys.Level && theirs.Level() > ours.Level() {
			return r.out.add(restriction{change: theirs.Change(true)})
		}
	case same && !ours.WallsOnly && !theirs.WallsOnly:
		return r.takeClaims(p, ours, theirs)
	case ours.Relation == keys.Level:
		if theirs.Level() < ours.Level() {
			return r.out.add(restriction{change: theirs.Change(true), unless: p.ours})
		}
	case p.ours == nil, same && !theirs.WallsOnly:
	case !isLink(ours) || !same && !r.mayBeLater(p, ours):
		return r.out.add(restriction{change: ours.Change(false)})
	case !same && r.edited.pinned[string(p.key)] && !isByHand(ours):
		// The first ends the grant, and the second makes the link a person's, which the survivor's feed can't replace.
		return r.addWallsOnly(ours, []string{keys.ByHand, keys.ByHand})
	case !ours.WallsOnly:
		return r.addWallsOnly(ours, []string{keys.ByHand})
	}
	return nil
}

// takeClaims is for a grant that both sides have. Its sources say which loads may end it, or move its object.
func (r *restrictor) takeClaims(p pair, ours, theirs keys.Fact) error {
	switch p = p.clone(); {
	case ours.Sources() == theirs.Sources():
	case r.theirsAreLater && !r.edited.mayHaveChanged(p.key) && len(p.ours.Value) > 0: // an empty one can't be told from a revoked one
		return r.out.add(restriction{claims: p.theirs.Value, unless: p.ours})
	case ours.Relation == keys.Parent && isByHand(theirs) && !isByHand(ours):
		return r.out.add(restriction{change: theirs.Change(true), unless: p.ours})
	}
	return nil
}

// mayBeLater reports whether our link, which the survivor lacks, is to go on bringing its walls.
// Of two parents only one can, and that is the survivor's unless a person, or a later history, has chosen ours since.
func (r *restrictor) mayBeLater(p pair, ours keys.Fact) bool {
	if p.theirs == nil {
		return !r.theirsAreLater || r.edited.mayHaveChanged(p.key)
	}
	_, edited := r.edited.before[string(p.key)]
	_, written := r.edited.restored[string(p.key)]
	return edited && isByHand(ours) || r.edited.pinned[string(p.key)] || written && !edited && r.hasLaterHistory
}

// link adds the survivor's memberships and parents that we lack. They keep their sources, whose loads may grant or end them.
func (r *restrictor) link(p pair, ours, theirs keys.Fact) error {
	if p.theirs == nil || !isLink(theirs) || haveOneTarget(p, ours, theirs) {
		return nil
	}
	return r.addWallsOnly(theirs, sourcesOf(theirs))
}

func (r *restrictor) addWallsOnly(f keys.Fact, sources []string) error {
	if row := f.Relationship(); !f.WallsOnly && (isByHand(f) || f.Sources() == keys.DirectorySource) {
		r.byHand[strconv.Quote(row.Object+" "+row.Relation+" "+row.Subject)] = true
	}
	f.WallsOnly = true
	for _, source := range sources {
		change := f.Change(true)
		change.Source = source
		if err := r.out.add(restriction{change: change}); err != nil {
			return err
		}
	}
	return nil
}

func sourcesOf(f keys.Fact) []string { return strings.Split(f.Sources(), ",") }

func isByHand(f keys.Fact) bool { return slices.Contains(sourcesOf(f), keys.ByHand) }

// hasOtherSources reports whether their fact has a source that ours lacks, unless ours is made by hand.
func hasOtherSources(theirs, ours keys.Fact) bool {
	have := sourcesOf(ours)
	return !isByHand(ours) && slices.ContainsFunc(sourcesOf(theirs), func(source string) bool { return !slices.Contains(have, source) })
}
