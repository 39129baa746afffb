package keys

import "larkmoor.example/picket/internal/schema/wire"

// A touch is the patch by which an import brings a file's name, date and link up to date. It makes a version, with a number
// and content of its own, but brings nothing that the next import wouldn't bring again. So whoever asks whether a document has
// changed goes by its edition: the last version that no touch made. Any other patch makes an edition, since it may be the only
// record of what a person has said.

func isTouched(v *wire.Version) bool { return v.GetTextSince() != 0 && v.GetTouchedContent() != 0 }

// Edition returns the content and the number of a record's edition. The content names it in a restored cluster too.
func Edition(v *wire.Version) (content, number uint64) {
	if isTouched(v) {
		return v.TouchedContent, v.TouchedNumber
	}
	return v.GetContent(), v.GetNumber()
}

// SameEdition reports whether only touches lie between two records of a document.
func SameEdition(a, b *wire.Version) bool {
	first, _ := Edition(a)
	second, _ := Edition(b)
	return first == second
}

// isOfEdition reports whether a number is known to be the record's, or that of a version which only touches have followed.
func isOfEdition(number uint64, v *wire.Version) bool {
	_, first := Edition(v)
	// Numbers below TextSince may belong to versions that a restore has lost.
	return number == first || max(first, v.GetTextSince()) <= number && number <= v.GetNumber()
}

// IsAsPut reports whether a record's edition was made by a put, so that the source has all of it.
func IsAsPut(v *wire.Version) bool { return v.GetTextSince() == 0 || isTouched(v) && !v.TouchedPatch }

// NotePatch takes a copy of the latest record, from which a patch is about to make the next.
func NotePatch(v *wire.Version, isTouch bool) {
	if !isTouch {
		v.TouchedContent, v.TouchedNumber, v.TouchedPatch = 0, 0, false
		return
	}
	v.TouchedPatch = !IsAsPut(v)
	v.TouchedContent, v.TouchedNumber = Edition(v)
}

// RetractionFits reports whether a retraction's expected version, if it has one, is right. Positions belong to an edition.
// A whole document may have been chosen by its date, so then the number must be the latest.
func RetractionFits(expected *uint64, chunks []uint32, v *wire.Version) bool {
	return expected == nil || *expected == v.GetNumber() || len(chunks) > 0 && isOfEdition(*expected, v)
}
