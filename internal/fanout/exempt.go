package fanout

import (
	"cmp"
	"math"
	"slices"

	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
)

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

// VersionsOf returns the highest revision of the version store at which a partition was searched. If it was not, the
// answer is partial anyway, and no revision would help: it then returns the highest there is.
func (s *Search) VersionsOf(partition keys.Bucket) uint64 {
	var newest uint64
	for i := range s.sources {
		if p := s.sources[i].progress; p != nil && keys.Set(p.Covers).Has(partition) {
			newest = max(newest, p.Versions)
		}
	}
	return cmp.Or(newest, math.MaxUint64)
}

// Covers reports whether some reply covers a partition.
func (s *Search) Covers(partition keys.Bucket) bool { return s.VersionsOf(partition) != math.MaxUint64 }

// Propose makes a candidate of a chunk that no shard proposed. Some reply must cover its partition, and that shard is asked for its text.
func (s *Search) Propose(key content.Key, chunk uint32) *Candidate {
	at := slices.IndexFunc(s.sources, func(from source) bool {
		return from.progress != nil && keys.Set(from.progress.Covers).Has(keys.Partition(key.Doc))
	})
	return &Candidate{document: &document{Key: key, source: &s.sources[at]}, Chunk: chunk}
}

// MayLack reports whether a partition was searched by a replica that had dropped the versions which a revision replaced, and was
// still fetching the new ones.
func (s *Search) MayLack(partition keys.Bucket, revision uint64) bool {
	return s.anyReply(func(r *reply) bool {
		return r.progress.GetVersionsLacked() >= revision && keys.Set(r.progress.GetCovers()).Has(partition)
	})
}

// Exempt counts the documents that the shards were told not to exclude, by a filter or by operators.
func (s *Search) Exempt() int {
	return len(s.query.GetSelection().GetExempt()) + len(s.query.GetSelection().GetWithheld())
}
