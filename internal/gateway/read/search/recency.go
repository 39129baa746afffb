package search

import (
	"cmp"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/gate"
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

// aged lowers a passage's points by its age, if the search prefers recent documents. One whose title is withheld counts
// as undated, since that is all that a stale shard is told of it.
func (s *selection) aged(points keyword.Points, passage *gate.Passage) keyword.Points {
	if s.recency == nil {
		return points
	}
	var values []metadata.Value
	if untitled, _ := passage.Withholds(); !untitled {
		texts, _ := passage.Values(s.recency.Key)
		for _, text := range texts {
			values = append(values, metadata.ValueOf([]byte(text)))
		}
	}
	return keyword.Points(metadata.Age(int64(points), values, s.recency))
}
