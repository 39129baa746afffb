package check

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/metadata"
)

// mayBeTitled reports whether a document may be shown with a title. After a retraction, the titles of that version and
// of later ones are withheld until a gateway has found that they don't repeat the retracted text.
func (s *state) mayBeTitled(title string) bool {
	return title == s.version.GetTitle() || title == "" && s.retractedAt > 0
}

// mustBeTitled reports whether a cluster that has healed has no cause left to withhold the title.
func (s *state) mustBeTitled() bool { return len(s.retractedChunks) == 0 }

// mayOwe reports whether a document's last retraction may still have lacked its fingerprints during a call.
func (c *Checker) mayOwe(e *history.Event, s *state) bool {
	return !e.ReadBack && s.retractedAt > c.versionLog.ackedBefore(e.Start.Add(-oldAge))
}

// mayHaveValues reports whether a call may show some metadata. It is all withheld while fingerprints are owed.
func (c *Checker) mayHaveValues(e *history.Event, s *state, got, want map[string]string) bool {
	return maps.Equal(got, want) || len(got) == 0 && c.mayOwe(e, s)
}

func (c *Checker) mayHaveLists(e *history.Event, s *state, got metadata.Lists) bool {
	hasItems := slices.ContainsFunc(slices.Collect(maps.Keys(got)), func(key string) bool { return len(metadata.Items(got[key])) > 0 })
	return sameLists(got, s.version.GetMetadataLists()) || !hasItems && c.mayOwe(e, s)
}
