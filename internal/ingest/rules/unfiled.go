package rules

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// A person who takes something out of its folder holds back the feeds that put it there. An export has a row for that.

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
	isOther := func(source string) bool {
		return source != d.source && source != FolderSource && (source != keys.ExportedHand || !d.reclaims(now))
	}
	if !stored && isPinned || stored && now.Subject != r.Subject && slices.ContainsFunc(now.sources(), isOther) {
		return
	}
	if r.Value = 0; now.Subject != r.Subject && d.wanted.pinOf(r) == nil && r.Subject != "folder:"+keys.AnyFolder {
		d.unfiledRows = push(d.unfiledRows, Step{Rule: r})
	}
	if stored {
		r.Subject = now.Subject
	}
	d.Steps = push(d.Steps, revocationOf(r))
}

// NeedsState reports whether Steps is not enough to load the set, since some of its rows depend on what is stored.
func (s *Set) NeedsState() bool {
	return len(s.endRows) > 0 || s.isExport() || s.exported != nil || slices.ContainsFunc(s.revocations, func(r Rule) bool { return r.Relation == Parent })
}
