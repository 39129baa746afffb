package backup

import (
	"bytes"
	"hash/maphash"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A restriction is a change that only closes access, provided that the record unless, if any, is still as it was read.
type restriction struct {
	change *picketv1.PermissionChange
	unless *wire.Op
	// claims, in place of a change, is a value for that record that differs only in its sources.
	claims []byte
	// standsIn says that the change is a walls-only membership in place of one that grants, and so closes nothing elsewhere.
	standsIn bool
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
	// unkept has the walls-only links that it has made of a person's or a directory's, which no load will make whole.
	unkept []unkeptPermission
	// ourFacts is a hash of those that the last pass began with.
	ourFacts maphash.Hash
}

// run returns the number of restrictions.
func (r *restrictor) run() (int, error) {
	err := r.pass(r.narrow) // first, or two parents that have changed places would make a cycle
	narrowed := r.out.count
	if err == nil {
		err = r.pass(r.link)
	}
	count := r.out.count
	// A parent that can't be had gives the walls that are above it at the time, which another of its kind may add to.
	// So passes go on until one changes nothing. That takes at most one for each link, whatever clients write meanwhile.
	for i := 0; i < count-narrowed && err == nil; i++ {
		before := r.ourFacts.Sum64()
		if err = r.pass(r.link); r.ourFacts.Sum64() == before {
			break
		}
	}
	return count, err
}

func (r *restrictor) pass(decide func(p pair, ours, theirs keys.Fact) error) error {
	r.ourFacts.Reset()
	err := r.eachFact(func(p pair) error {
		if p.ours != nil {
			_, _ = r.ourFacts.Write(slices.Concat(p.key, p.ours.Value)) // it never fails
		}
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
		r.noteUnkept(p.key, ours, madeHere)
		return r.addWallsOnly(ours, []string{keys.ByHand, keys.ByHand}, false)
	case !ours.WallsOnly:
		if _, isEdited := r.edited.before[string(p.key)]; isEdited && isByHand(ours) {
			r.noteUnkept(p.key, ours, madeHere)
		} else if needsRepeating(ours) {
			r.noteUnkept(p.key, ours, madeThere)
		}
		return r.addWallsOnly(ours, []string{keys.ByHand}, false)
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
	if needsRepeating(theirs) {
		r.noteUnkept(p.key, theirs, madeThere)
	}
	sources := sourcesOf(theirs)
	if i := slices.Index(sources, keys.FolderSource); i >= 0 { // a source that came after it would pin the link against it
		sources = append(slices.Delete(sources, i, i+1), keys.FolderSource)
	}
	return r.addWallsOnly(theirs, sources, theirs.Relation == keys.MemberOf && !theirs.WallsOnly)
}

// needsRepeating reports whether a link grants, and no load will send it again.
func needsRepeating(f keys.Fact) bool { return isByHand(f) || f.Sources() == keys.DirectorySource }

func (r *restrictor) noteUnkept(key []byte, f keys.Fact, kind unkeptKind) {
	if !f.WallsOnly {
		r.unkept = append(r.unkept, unkeptPermission{Kind: kind, Name: quoteRow(f), Key: bytes.Clone(key)})
	}
}

func (r *restrictor) addWallsOnly(f keys.Fact, sources []string, standsIn bool) error {
	f.WallsOnly = true
	for _, source := range sources {
		change := f.Change(true)
		change.Source = source
		if err := r.out.add(restriction{change: change, standsIn: standsIn}); err != nil {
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
