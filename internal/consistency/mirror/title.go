package mirror

import (
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
)

// Title says whether a version's title and metadata may be shown. It is zero for nearly all.
type Title struct {
	// TitleWithheld says that the title repeats retracted text, or may.
	TitleWithheld bool
	// TitleInstead is shown in place of a withheld title, but is not searched. Only a file has one.
	TitleInstead string
	// TitleChanged is a revision of the version store since which that has been as it is.
	TitleChanged uint64
	// WithheldValues is the values of its metadata that repeat retracted text, or may.
	WithheldValues markset.Values
	// ValuesChanged is to those as TitleChanged is to the title, if anything is withheld. A title takes the values that repeat it along.
	ValuesChanged uint64
}

// WithholdsAny reports whether the title or any value is withheld.
func (t Title) WithholdsAny() bool {
	return t.TitleWithheld || t.WithheldValues != markset.Values{}
}

// WithholdsSince reports whether a shard may have anything indexed that is withheld, at a revision of the version store.
func (t Title) WithholdsSince(revision uint64) bool {
	return t.ValuesChanged > revision || t.WithheldValues.All
}

// TitleOf returns what a document's record withholds.
func TitleOf(doc []byte, v *wire.Version) Title {
	values := keys.WithheldValues(string(doc), v)
	title := Title{TitleChanged: v.TitleCheck.GetWritten(), WithheldValues: values}
	if values != (markset.Values{}) {
		title.ValuesChanged = max(v.Written, title.TitleChanged)
	}
	if !keys.TitleWithheld(string(doc), v) {
		return title
	}
	title.TitleWithheld, title.TitleChanged, title.ValuesChanged = true, v.Written, max(v.Written, title.ValuesChanged)
	if v.Origin == wire.Version_ORIGIN_FILE {
		title.TitleInstead = keys.FileTitle(string(doc))
	}
	return title
}

// ValuesWithheldSince returns the documents with a withheld title or values that a shard may still have indexed at a revision of the
// version store. The user may not see them all.
func (s *Snapshot) ValuesWithheldSince(revision uint64) (docs []string) {
	for i := range s.state.retractions {
		r := &s.state.retractions[i]
		if r.ValuesChanged <= revision && len(r.Unmarked) == 0 {
			continue
		}
		for doc, title := range r.Titles {
			if title.WithholdsSince(revision) {
				docs = append(docs, doc)
			}
		}
	}
	return docs
}

// dateWithheld follows a load at a revision of the version store. No record says when its values were compared, and a shard
// keeps them indexed until then. So any shard from before the load may have them.
func (s *state) dateWithheld(loadedAt uint64) {
	for i := range s.retractions {
		r := &s.retractions[i]
		for doc, title := range r.Titles {
			if title.WithholdsAny() && !title.WithholdsSince(loadedAt) {
				title.ValuesChanged = loadedAt
				r.note([]byte(doc), r.Chunks[doc], title, r.Unmarked[doc], r.PresentIDs[doc])
			}
		}
	}
}
