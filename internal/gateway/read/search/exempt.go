package search

import (
	"slices"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/text/metadata"
)

// A shard that is behind would apply a "not" to a value that has since been withheld, and the document's absence would
// confirm a guess at the value. No recheck can notice what was never proposed. So the mirror names such documents,
// whatever the filter says, and the shards are asked again to leave their exclusion to the gateway.

// noteExempt adds the documents whose values were withheld after some shard's answer.
func (s *search) noteExempt(snap *gate.Snapshot, found *fanout.Search) {
	s.noteWithheld(snap, found)
	if slices.ContainsFunc(s.where, func(c metadata.Clause) bool { return c.Negated }) {
		all := slices.Concat(s.exempt, snap.ValuesWithheldSince(found.OldestVersions()))
		slices.Sort(all)
		s.exempt = slices.Compact(all)
	}
}

// isExempt reports whether the shards may have proposed a document without holding it to the filter.
func (s *selection) isExempt(content uint64) bool {
	_, found := slices.BinarySearch(s.exempt, content)
	return found
}

// hasNewExempt reports whether there are more of them than the shards were told of.
func (s *selection) hasNewExempt(found *fanout.Search) bool {
	return len(s.exempt)+len(s.withheld) > found.Exempt()
}
