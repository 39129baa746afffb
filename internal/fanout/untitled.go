package fanout

import (
	"math"
	"slices"
)

// DropTitle sets a candidate aside, and has its shard asked again, to judge the document without its title.
func (c *Candidate) DropTitle() {
	c.drop().addUntitled(c.ID)
	c.source.ceiling = max(c.source.ceiling, math.Nextafter32(c.Score, unbounded))
}

// IsUntitled reports whether the reply that brought the candidate came after a DropTitle for its document.
func (c *Candidate) IsUntitled() bool {
	if c.source.skip == nil || c.source.err != nil {
		return false
	}
	_, found := slices.BinarySearch(c.source.skip.untitled, c.ID)
	return found
}

func (s *skip) addUntitled(content uint64) { s.unsentUntitled = append(s.unsentUntitled, content) }

// hasUnsentUntitled is false if the skip is nil.
func (s *skip) hasUnsentUntitled() bool { return s != nil && len(s.unsentUntitled) > 0 }

// sendUntitled returns ShardSearchRequest.Untitled for the shard's next request.
func (s *skip) sendUntitled() []uint64 {
	all := slices.Concat(s.untitled, s.unsentUntitled)
	slices.Sort(all)
	s.untitled, s.unsentUntitled = slices.Compact(all), nil
	return s.untitled
}
