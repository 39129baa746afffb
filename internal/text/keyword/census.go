package keyword

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// A Census works out a query's weights the slow way, from every chunk that its user may see. Shards and gateways must
// come to the same weights, so it serves whatever checks them.
type Census struct {
	query *Query
	terms []Term
	// These have the lowest lots of each term, in order.
	ofSlice, ofAll [][]counted
}

type counted struct {
	lot    Lot
	length Length
}

// NewCensus returns a census of no chunks.
func NewCensus(q *Query) *Census {
	terms := q.Sampled()
	return &Census{query: q, terms: terms, ofSlice: make([][]counted, len(terms)), ofAll: make([][]counted, len(terms))}
}

// Add counts the chunk at a position of a document. has says whether it has one of the query's terms.
func (c *Census) Add(doc string, position uint32, length Length, has func(Term) bool) {
	chunk, inSlice := counted{LotOf(doc, position), length}, c.query.Slice() == SliceOf(keys.Partition(doc))
	add := func(lowest []counted) []counted {
		at, _ := slices.BinarySearchFunc(lowest, chunk, func(a, b counted) int { return cmp.Compare(a.lot, b.lot) })
		return slices.Insert(lowest, at, chunk)[:min(len(lowest)+1, SampleSizeFor(len(c.terms)))]
	}
	for i, term := range c.terms {
		if term != AnyChunk && !has(term) {
			continue
		}
		c.ofAll[i] = add(c.ofAll[i])
		if inSlice {
			c.ofSlice[i] = add(c.ofSlice[i])
		}
	}
}

// Weights returns the weights that follow from the chunks so far.
func (c *Census) Weights() Weights {
	samplesOf := func(lists [][]counted) []Sample {
		samples := NewSamples(len(lists))
		for i, list := range lists {
			for _, chunk := range list {
				samples[i].Add(chunk.lot, chunk.length)
			}
		}
		return samples
	}
	if samples := samplesOf(c.ofSlice); len(samples) == 0 || Suffices(samples) {
		return c.query.Weigh(samples)
	}
	return c.query.Weigh(samplesOf(c.ofAll))
}
