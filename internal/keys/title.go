package keys

import "larkmoor.example/picket/internal/wire"

// TitleWithheld reports whether a document must be served and searched without its title: the title repeats retracted
// text, or no gateway has checked that yet. It needs only what mirrors and index nodes have of the record.
func TitleWithheld(doc string, v *wire.Version) bool {
	return v.GetTitleCheck().GetRetracted() || TitleUnchecked(doc, v)
}

// TitleUnchecked reports whether text has been retracted that a live version's title has not been compared with.
// A kept copy is a record of what a version said, so its title is never in question.
func TitleUnchecked(doc string, v *wire.Version) bool {
	check, retracted := v.GetTitleCheck(), len(v.GetRetractedChunks())
	switch {
	case v.GetRetracted() || check.GetRetracted() || IsCopy(doc):
		return false
	case check != nil:
		return int(check.RetractedChunks) < retracted
	}
	return retracted > 0 || v.GetRetractedAt() > 0 || v.GetForgotten() || v.GetOverflowed()
}

// TitleChanged returns a revision since which a version's title has been withheld, or served, as it is now.
// It is 0 if the title has always been served.
func TitleChanged(doc string, v *wire.Version) uint64 {
	if TitleWithheld(doc, v) {
		return v.GetWritten()
	}
	return v.GetTitleCheck().GetWritten()
}
