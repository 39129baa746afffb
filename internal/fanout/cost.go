package fanout

import (
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// RecheckCosts believes a shard that has given the search up only if it charged for nothing that a snapshot hides. Any other
// is told what it had wrong, and is to be asked again. isWithin says whether the search wants a document.
func (s *Search) RecheckCosts(snap *gate.Snapshot, isWithin func(snap *gate.Snapshot, doc string) bool) {
	for i := range s.sources {
		from, charged := &s.sources[i], &wire.Listing{}
		if !from.tooCostly || charged.UnmarshalVT(from.charged) != nil || !areEnds(charged.NameEnds, len(charged.Contents), len(charged.Names)) {
			continue
		}
		mistakes, start := from.mistakes(), uint32(0)
		for j, end := range charged.NameEnds {
			key := content.Key{Doc: charged.Names[start:end], ID: charged.Contents[j]}
			if start = end; snap.AllowsSome(key) && isWithin(snap, key.Doc) {
				mistakes.addParts(key.ID, snap.Withheld(key), snap.LabelWithheld(key))
			} else {
				mistakes.addContent(key.ID)
				snap.ClosedFolders(key.Doc, mistakes.addFolder)
			}
		}
		if len(mistakes.order) > mistakes.told {
			from.tooCostly, from.ceiling = false, unbounded
		}
	}
}
