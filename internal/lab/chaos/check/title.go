package check

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/metadata"
)

// mayBeTitled reports whether a document may be shown with a title. After a retraction, the titles of that version and
// of later ones are withheld until a gateway has found that they don't repeat the retracted text.
func (s *state) mayBeTitled(title string) bool {
	return title == s.version.GetTitle() || title == "" && s.retractedAt > 0
}

// mustBeTitled reports whether a cluster that has healed has no cause left to withhold the title.
func (s *state) mustBeTitled() bool { return len(s.retractedChunks) == 0 }

// mayHaveValues is mayBeTitled for metadata, which is all withheld while the retracted text can't be read.
func (s *state) mayHaveValues(got, want map[string]string) bool {
	return maps.Equal(got, want) || len(got) == 0 && s.retractedAt > 0
}

func (s *state) mayHaveLists(got metadata.Lists) bool {
	hasItems := slices.ContainsFunc(slices.Collect(maps.Keys(got)), func(key string) bool { return len(metadata.Items(got[key])) > 0 })
	return sameLists(got, s.version.GetMetadataLists()) || !hasItems && s.retractedAt > 0
}
