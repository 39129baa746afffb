package search

import (
	"cmp"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

const defaultRecentDays = 365

// recencyOf returns nil unless the request prefers recent documents.
func recencyOf(req *picketv1.SearchRequest, wall clock.Clock) *wire.Recency {
	if req.PreferRecent == nil {
		return nil
	}
	return &wire.Recency{Key: req.PreferRecent.Key, Days: cmp.Or(req.PreferRecent.Days, defaultRecentDays), Today: metadata.DayOf(wall.Now())}
}

// aged lowers a passage's points by its age, if the search prefers recent documents.
func (s *selection) aged(points keyword.Points, passage *gate.Passage) keyword.Points {
	if s.recency == nil {
		return points
	}
	return keyword.Points(metadata.Age(int64(points), s.dayOf(passage), s.recency))
}

// dayOf returns the day that a passage is aged from, by the values that may be shown.
func (s *selection) dayOf(passage *gate.Passage) int64 {
	texts, _ := passage.Values(s.recency.Key)
	day := metadata.NoDay
	for _, text := range texts {
		day = max(day, metadata.ValueOf([]byte(text)).Day())
	}
	return day
}

// redate reports whether a winner's wrong score may come from a date that is withheld. If so, its shard is told the
// right day.
func (s *selection) redate(c *fanout.Candidate, passage *gate.Passage) bool {
	_, withholds := passage.Withholds()
	return s.recency != nil && withholds && c.Redate(s.dayOf(passage))
}
