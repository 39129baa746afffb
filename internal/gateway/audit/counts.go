package audit

import (
	"bytes"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// checkCounts is the part of checkWhoSaw for the fields about counts. A gateway of protocol 5 would ignore them, and
// list documents.
func checkCounts(req *picketv1.WhoSawRequest) error {
	switch {
	case !req.Counts && req.CountedValue != "":
		return refusal.Invalid("counted_value needs counts")
	case !req.Counts:
		return nil
	case req.DocumentId != "":
		return refusal.Invalid("counts can't have a document_id, since the trail doesn't name the documents that were counted")
	}
	return nil
}

// describeCounted returns nil if an entry counted nothing, or if a value is given that none of its facets had.
func describeCounted(c *wire.Counted, value string) *picketv1.Counted {
	if c == nil {
		return nil
	}
	told, wanted := &picketv1.Counted{Total: c.Total, IsLowerBound: c.IsLowerBound}, trail.AppendTextHash(nil, value)
	isWanted := value == ""
	for _, recorded := range c.Facets {
		facet := &picketv1.CountedFacet{Key: recorded.Key, Counts: recorded.Counts}
		hashes := slices.Collect(slices.Chunk(recorded.Hashes, trail.TextHashSize))
		at := slices.IndexFunc(hashes, func(hash []byte) bool { return bytes.Equal(hash, wanted) })
		if value != "" && 0 <= at && at < len(recorded.Counts) {
			facet.CountOfValue, isWanted = recorded.Counts[at], true
		}
		told.Facets = append(told.Facets, facet)
	}
	if !isWanted {
		return nil
	}
	return told
}
