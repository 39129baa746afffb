package versions

import (
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// noteTitle stores a gateway's check of a version's title. A title that is retracted stays so.
func (w *writer) noteTitle(v, learned *wire.Version) {
	known, check := v.TitleCheck, learned.TitleCheck
	switch {
	case check == nil || known.GetRetracted():
		return
	case known != nil && !check.Retracted && check.RetractedChunks <= known.RetractedChunks:
		return
	}
	check.Written = known.GetWritten()
	if v.Written != w.tx.Revision() {
		check.Written = w.tx.Revision()
	}
	v.TitleCheck, v.RetractedTitles = check, fingerprint.Union(v.RetractedTitles, learned.RetractedTitles)
	v.DoubtedTitles = fingerprint.Union(v.DoubtedTitles, learned.DoubtedTitles)
}

// noteErasure takes an erasure only if it covers the stored one. Its seal is then right whichever a replica has applied.
func noteErasure(v *wire.Version, e *wire.LabelErasure) {
	old := v.LabelErasure
	if e != nil && (e.Title || !old.GetTitle()) && len(fingerprint.Marks(old.GetValues()).Without(e.Values)) == 0 {
		v.LabelErasure = e
	}
}
