package rules

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// A person's word on where something lies holds back the feeds that put it elsewhere. An export carries that word in two rows.
// Neither loads as a person's move, since an old export could then undo a later one.

// parentPinned is how a file spells a parent that a person has set against a feed. The source keys.ExportedEnds holds it for them.
const parentPinned = "parent_pinned"

func (r Rule) isPinnedParent() bool {
	return r.Relation == Parent && r.Value == 0 && r.Source == keys.ExportedEnds
}

// PinnedParents returns the objects that a person has placed, here or in the cluster of an export, against a source's row.
func (s *State) PinnedParents() map[string]bool {
	pinned := map[string]bool{}
	for r := range s.All() {
		if r.Relation == Parent && !r.isWallsOnly() && r.from(keys.ExportedEnds) {
			pinned[r.Object] = true
		}
	}
	for _, wish := range s.Wishes {
		now, _ := s.Get(wish.Rule)
		if now.Relation == Parent && !now.isWallsOnly() && now.from(keys.ByHand) && wish.Subject != now.Subject {
			pinned[now.Object] = true
		}
	}
	return pinned
}

// isPlacedByOthers reports whether a stored parent has a source that the load doesn't stand for.
func (d *Diff) isPlacedByOthers(now Rule) bool {
	return now.Source != "" && slices.ContainsFunc(now.sources(), func(source string) bool {
		return source != d.source && source != FolderSource && source != keys.ExportedEnds
	})
}

// wantPinned is want for a pinned parent. The load makes the move under its own name, so that the store judges it as any
// other, and then hands it over. Only such a row moves what an earlier one has placed.
func (d *Diff) wantPinned(r, now Rule, stored bool) {
	_, isReserved := d.current.wish(r, keys.ExportedEnds)
	switch {
	case now.from(keys.ExportedEnds), isReserved:
		d.want(r, now, stored)
	case !d.isPlacedByOthers(now):
		d.want(r.withSource(""), now, stored)
		d.pins = push(d.pins, Step{Rule: r})
	case !r.same(now) || !now.from(keys.ByHand): // a feed's row for the same folder would take over from the person
		d.want(r.withSource(""), now, stored)
	}
}

// unfilings returns the rows for the objects that a person has taken out of a folder in which a source still puts them.
func (s *State) unfilings(source string) (rows []Rule) {
	for _, r := range s.unfiled.Sorted() {
		_, isFiled := s.Get(r)
		if _, isHeldBack := s.wish(r, source); !isFiled && (source == "" || isHeldBack) {
			r.Value = revoked
			rows = append(rows, r)
		}
	}
	return rows
}

// wantUnfiled takes an object out of whichever folder the load's own rows have put it in, and pins that.
func (d *Diff) wantUnfiled(r Rule) {
	now, stored := d.current.Get(r)
	_, isPinned := d.current.unfiled.Get(r)
	switch r.Value = 0; {
	case !stored && isPinned, stored && now.Subject != r.Subject && d.isPlacedByOthers(now):
		return
	case stored:
		r.Subject = now.Subject
	default:
		d.pins = push(d.pins, Step{Rule: r}) // it is held back, and so keeps the folder's name for the next export
	}
	d.Steps = push(d.Steps, revocationOf(r))
}

// NeedsState reports whether Steps is not enough to load the set, since some of its rows depend on what is stored.
func (s *Set) NeedsState() bool {
	return len(s.endRows) > 0 || slices.ContainsFunc(s.rules, Rule.isPinnedParent) ||
		slices.ContainsFunc(s.revocations, func(r Rule) bool { return r.Relation == Parent })
}
