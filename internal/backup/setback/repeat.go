package setback

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// A repeat is all that is retracted of a version, of which some has been since the loss.
type repeat struct {
	*wire.RetractionTrace_Retraction
	// traced has the requests that did it, with their marks.
	traced []*wire.RetractionTrace_Retraction
	// answers is the lost version that it is taken to stand for, if any.
	answers *version
}

// noteRepeat takes a change to a record since the loss. Text that a load has only held back is no retraction.
func (c *check) noteRepeat(id string, was, is *wire.Version) {
	if was.Number != is.Number || keys.RetractedExtent(is) <= keys.RetractedExtent(was) {
		return
	}
	again := c.repeatOf(version{id, is.Number})
	if again == nil {
		again = &repeat{}
		c.repeats[id] = append(c.repeats[id], again)
	}
	if again.RetractionTrace_Retraction = versions.RetractionOf(id, is, is.RetractedChunks); keys.WhollyRetracted(is) {
		again.Chunks = nil
	}
}

func (c *check) repeatOf(v version) *repeat {
	if i := slices.IndexFunc(c.repeats[v.id], func(again *repeat) bool { return again.Number == v.number }); i >= 0 {
		return c.repeats[v.id][i]
	}
	return nil
}

// hasTextOf reports whether it has certainly retracted the same text as a lost retraction.
func (again *repeat) hasTextOf(r retraction) bool {
	isSameVersion := again.Id == r.Id && again.Number == r.Number || r.Digest != 0 && again.Digest == r.Digest
	covers := len(again.Chunks) == 0 || len(r.Chunks) > 0 && keys.RetractsAll(&wire.Version{RetractedChunks: again.Chunks}, r.Chunks)
	return isSameVersion && covers ||
		r.Marks != 0 && slices.ContainsFunc(again.traced, func(t *wire.RetractionTrace_Retraction) bool { return t.Marks == r.Marks })
}
