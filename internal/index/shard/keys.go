package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/keys"
)

// A docKey is a document's key in Shard.docNames. It also tells the document's partition.
type docKey = uint64

func partitionOf(key docKey) keys.Bucket { return keys.Bucket(key % keys.Partitions) }

// sweepNames forgets the documents, folders and principals that nothing refers to any longer. It needs s.mu, with
// no update under way.
func (s *Shard) sweepNames() {
	lists := s.documentLists()
	if s.docNames.SweepDue(len(s.docs)) {
		s.docNames.Sweep(func(key docKey) bool {
			_, stored := s.docs[key]
			return stored || len(s.docDepartures.Get(key)) > 0 ||
				slices.ContainsFunc(lists, func(rules *sets.Multimap) bool { return len(rules.Get(key)) > 0 })
		})
	}
	if s.folderNames.SweepDue(s.folders.Nested + len(s.folders.Limited)) {
		s.sweepFolders()
	}
	if s.principalNames.SweepDue(0) {
		named := map[uint64]bool{}
		for _, rules := range append(lists, s.folderRequires) {
			for principal := range rules.Values {
				named[principal] = true
			}
		}
		s.principalNames.Sweep(func(key uint64) bool { return named[key] || len(s.folderRules.Get(key)) > 0 })
	}
}

// documentLists returns all that lead from a document to principals.
func (s *Shard) documentLists() []*sets.Multimap {
	return []*sets.Multimap{s.viewers, s.walls, s.required, s.timed}
}

func (s *Shard) sweepFolders() {
	used := make([]bool, len(s.folders.Keys))
	for _, d := range s.docs {
		used[d.folder] = true
	}
	for rule := range s.folderRules.Values {
		used[access.FolderRule(rule).Folder()] = true
	}
	s.folders.Sweep(used)
	s.folderNames.Sweep(func(key uint64) bool {
		_, kept := s.folders.IDs[key]
		return kept
	})
}
