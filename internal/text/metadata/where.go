package metadata

import (
	"slices"
	"sort"

	"larkmoor.example/picket/internal/schema/wire"
)

// Where is a filter on metadata. A document passes if all the clauses hold.
type Where []Clause

// A Clause holds if one of a document's values for a key lies in its intervals or, if it is negated, if none does.
type Clause struct {
	// Key is not sent to shards.
	Key   string
	Field Field
	// Intervals are sorted, and don't overlap.
	Intervals []Interval
	Negated   bool
}

// An Interval is the values from First to Last, with both.
type Interval struct{ First, Last Value }

// Matches reports whether a document's metadata passes.
func (w Where) Matches(values map[string]string, lists Lists) bool {
	for i := range w {
		c := &w[i]
		value, found := values[c.Key]
		if found {
			found = c.contains(value)
		} else if list := lists[c.Key]; list != nil {
			found = slices.ContainsFunc(Items(list), c.contains)
		}
		if found == c.Negated {
			return false
		}
	}
	return true
}

func (c *Clause) contains(text string) bool {
	v := ValueOf([]byte(text))
	i := sort.Search(len(c.Intervals), func(i int) bool { return c.Intervals[i].Last.Compare(v) >= 0 })
	return i < len(c.Intervals) && c.Intervals[i].First.Compare(v) <= 0
}

// intervalWords is how many numbers an interval is on the wire.
const intervalWords = 6

// Wire returns the clauses as shards get them.
func (w Where) Wire() []*wire.Clause {
	clauses := make([]*wire.Clause, len(w))
	for i, c := range w {
		words := make([]uint64, 0, intervalWords*len(c.Intervals))
		for _, in := range c.Intervals {
			words = append(words, in.First.Hi, in.First.Lo, in.First.Spelling, in.Last.Hi, in.Last.Lo, in.Last.Spelling)
		}
		clauses[i] = &wire.Clause{FieldHi: c.Field.Hi, FieldLo: c.Field.Lo, Intervals: words, Negated: c.Negated}
	}
	return clauses
}

// WhereOf undoes Wire, but for the keys.
func WhereOf(clauses []*wire.Clause) (w Where) {
	for _, sent := range clauses {
		c := Clause{Field: Field{sent.FieldHi, sent.FieldLo}, Negated: sent.Negated}
		for n := sent.Intervals; len(n) >= intervalWords; n = n[intervalWords:] {
			c.Intervals = append(c.Intervals, Interval{Value{n[0], n[1], n[2]}, Value{n[3], n[4], n[5]}})
		}
		w = append(w, c)
	}
	return w
}
