package verify

import (
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// checkCounted holds a count to what can be known of it. The trail has neither the query nor the documents that were
// counted, so it can't be made again.
func (v *verifier) checkCounted(r response, isSuspended bool) {
	if r.Counted == nil {
		return
	}
	v.tally.count(func(r *Report) { r.Counted++ })
	if r.Counted.Total > 0 && isSuspended {
		v.tally.find(Leak, r.id(), "%d documents were counted for %q, who was suspended", r.Counted.Total, r.User)
	}
	if flaw := flawOfCount(r.TrailEntry); flaw != "" {
		v.tally.find(WrongCount, r.id(), "%s", flaw)
	}
}

// flawOfCount returns "" if an entry's numbers agree with each other.
func flawOfCount(entry *wire.TrailEntry) string {
	c, documents := entry.Counted, map[string]bool{}
	for _, shown := range entry.Shown {
		documents[shown.Document] = true
	}
	switch {
	case c.Total > validate.MaxCounted:
		return fmt.Sprintf("its total of %d is over the limit", c.Total)
	case int(c.Total) < len(documents) && !c.IsLowerBound && !c.IsByWords:
		return fmt.Sprintf("it counted %d documents, and showed %d", c.Total, len(documents))
	case c.IsLowerBound && c.Total < validate.MaxCounted && !entry.Partial:
		return "its total is a lower bound, though it is complete and under the limit"
	}
	for _, facet := range c.Facets {
		if len(facet.Hashes) != trail.TextHashSize*len(facet.Counts) || slices.ContainsFunc(facet.Counts, func(n uint32) bool { return n == 0 || n > c.Total }) {
			return fmt.Sprintf("its counts for %q don't fit its values, or its total of %d", facet.Key, c.Total)
		}
	}
	return ""
}
