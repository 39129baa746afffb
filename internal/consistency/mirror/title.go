package mirror

import (
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// Title says whether a version's title may be shown. It is zero for nearly all.
type Title struct {
	// TitleWithheld says that the title repeats retracted text, or may.
	TitleWithheld bool
	// TitleChanged is a revision of the version store since which that has been as it is.
	TitleChanged uint64
}

func titleOf(doc []byte, v *wire.Version) Title {
	return Title{TitleWithheld: keys.TitleWithheld(string(doc), v), TitleChanged: keys.TitleChanged(string(doc), v)}
}

func (r *retractions) noteTitle(doc []byte, title Title) {
	if title == (Title{}) {
		delete(r.titles, string(doc))
		return
	}
	if r.titles == nil {
		r.titles = map[string]Title{}
	}
	r.titles[string(doc)] = title
}
