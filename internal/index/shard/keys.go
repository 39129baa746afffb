package shard

import "larkmoor.example/picket/internal/keys"

// A docKey is a document's key in Shard.docNames. It also tells the document's partition.
type docKey = uint64

func partitionOf(key docKey) keys.Bucket { return keys.Bucket(key % keys.Partitions) }

// sweepNames forgets the documents, folders and principals that nothing refers to any longer. It needs s.mu, with
// no update under way.
func (s *Shard) sweepNames() {
	if s.docNames.SweepDue(len(s.docs)) {
		s.docNames.Sweep(func(key docKey) bool {
			_, stored := s.docs[key]
			return stored || len(s.viewers.get(key)) > 0 || len(s.walls.get(key)) > 0
		})
	}
	if s.folderNames.SweepDue(s.folders.nested + len(s.folders.wallsOnly)) {
		s.sweepFolders()
	}
	if s.principalNames.SweepDue(0) {
		named := map[uint64]bool{}
		for _, rules := range []*multimap{s.viewers, s.walls} {
			for principal := range rules.values {
				named[principal] = true
			}
		}
		s.principalNames.Sweep(func(key uint64) bool { return named[key] || len(s.folderRules.get(key)) > 0 })
	}
}

func (s *Shard) sweepFolders() {
	used := make([]bool, len(s.folders.keys))
	for _, d := range s.docs {
		used[d.folder] = true
	}
	for rule := range s.folderRules.values {
		used[folderRule(rule).folder()] = true
	}
	s.folders.sweep(used)
	s.folderNames.Sweep(func(key uint64) bool {
		_, kept := s.folders.ids[key]
		return kept
	})
}
