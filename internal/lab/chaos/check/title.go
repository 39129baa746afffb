package check

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/text/metadata"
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

// mayWithhold reports whether a call may have failed to compare metadata with retracted text that had no fingerprints.
// It either waited for that text, or was told at once that it couldn't be had.
func (c *Checker) mayWithhold(e *history.Event, s *state) bool {
	// Any fault may strike just as a retraction is being marked. Only a shard's loss keeps an older one's text out of reach.
	explains := func(fault *history.Event) bool {
		isNew := s.retractedAt > c.versionLog.ackedBefore(e.Start.Add(-valuesTimeout))
		return fault.Start < e.End && e.Start < fault.End.Add(aftermath) && (fault.Kind == history.ShardOut || isNew)
	}
	return c.mayOwe(e, s) && (e.End.Sub(e.Start) >= valuesTimeout || c.report.terms.OutsideFaults || slices.ContainsFunc(c.faults, explains))
}

// mayHaveValues reports whether a call may show some metadata.
func (c *Checker) mayHaveValues(e *history.Event, s *state, got, want map[string]string) bool {
	return maps.Equal(got, want) || len(got) == 0 && c.mayWithhold(e, s)
}

func (c *Checker) mayHaveLists(e *history.Event, s *state, got metadata.Lists) bool {
	hasItems := slices.ContainsFunc(slices.Collect(maps.Keys(got)), func(key string) bool { return len(metadata.Items(got[key])) > 0 })
	return sameLists(got, s.version.GetMetadataLists()) || !hasItems && c.mayWithhold(e, s)
}
