package loading

import (
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// ErasableWith returns what of some content's title and metadata goes with those of some retracted chunks that it still has.
func ErasableWith(blob content.Blob, retracted []uint32) content.Omission {
	if blob.AreBlank(retracted) {
		return content.Omission{}
	}
	doc, v := blob.Document(), &wire.Version{Chunks: uint32(blob.Chunks()), RetractedChunks: retracted}
	marks := fingerprint.Mark(partition(v, doc.GetChunks()))
	v.TitleCheck = judgeTitle(doc, v, marks, false)
	rememberTitle(v, doc, v, v.TitleCheck)
	v.WithheldValues = fingerprint.Union(withheldValues(doc, marks, v, v.TitleCheck), excerpts(doc, v))
	if isEmptied(v) {
		v.TitleCheck = emptiedTitleCheck(doc, v, v.TitleCheck)
		v.WithheldValues = emptiedValues(doc, v.TitleCheck)
	}
	return Erasable(v)
}
