package fanout

import "math"

// OldestVersions returns the lowest revision of the version store that any shard has answered at.
func (s *Search) OldestVersions() uint64 {
	oldest := uint64(math.MaxUint64)
	for i := range s.sources {
		if p := s.sources[i].progress; p != nil {
			oldest = min(oldest, p.GetVersions())
		}
	}
	return oldest
}

// Exempt counts the documents that the shards were told not to exclude, by a filter or by operators.
func (s *Search) Exempt() int {
	return len(s.query.GetSelection().GetExempt()) + len(s.query.GetSelection().GetWithheld())
}
