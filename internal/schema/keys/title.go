package keys

import (
	"path"
	"strings"

	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
)

// TitleWithheld reports whether a document must be served and searched without its title: the title repeats retracted
// text, or may, or no gateway has checked that yet. It needs only what mirrors and index nodes have of the record.
func TitleWithheld(doc string, v *wire.Version) bool {
	return v.GetTitleCheck().GetRetracted() || v.GetTitleCheck().GetDoubted() || TitleUnchecked(doc, v)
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
	return HasRetractions(v) || v.GetRetractedAt() > 0
}

// FileTitle returns what a file is called in place of a withheld title: its name, without folders or an extension.
func FileTitle(doc string) string { return strings.TrimSuffix(path.Base(doc), path.Ext(doc)) }

// LabelUnchecked reports whether a gateway has yet to compare a version's title or metadata with retracted text.
func LabelUnchecked(doc string, v *wire.Version) bool {
	if InDebt(v) || TitleUnchecked(doc, v) {
		return true
	}
	return TitleWithheld(doc, v) && !v.GetRetracted() && !IsCopy(doc) && len(markset.Without(markset.TitleComparedSet(), v.GetWithheldValues())) > 0
}

// WithheldValues returns the values of metadata that a document must be served and filtered without. Until they have
// been compared with its retracted text, those are all. If that text is gone, they are all that could be a sentence of it.
func WithheldValues(doc string, v *wire.Version) markset.Values {
	values := markset.Values{Exact: string(v.GetWithheldValues())}
	if !v.GetRetracted() && !IsCopy(doc) {
		values.All = LabelUnchecked(doc, v)
		values.Phrases = IsForgotten(v) && len(v.GetRetractedChunks()) > 0
	}
	return values
}
