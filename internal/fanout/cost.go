package fanout

import (
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// HasCosts reports whether some shard has given up the search, or the place for the nearest chunk with a word.
func (s *Search) HasCosts() bool { return s.anyReply((*reply).hasCosts) }

func (r *reply) hasCosts() bool { return r.tooCostly || len(r.charged) > 0 }

// RecheckCosts believes such a shard only if it charged for nothing that a snapshot hides. Any other
// is told what it had wrong, and is to be asked again. isWithin says whether the search wants a document.
func (s *Search) RecheckCosts(snap *gate.Snapshot, isWithin func(snap *gate.Snapshot, doc string) bool) {
	for i := range s.sources {
		from := &s.sources[i]
		if !from.hasCosts() {
			continue
		}
		mistakes := from.mistakes()
		for _, encoded := range from.charged {
			mistakes.addCharged(encoded, snap, isWithin)
		}
		if len(mistakes.order) > mistakes.told {
			from.tooCostly, from.ceiling = false, unbounded
		}
	}
}

func (s *skip) addCharged(encoded []byte, snap *gate.Snapshot, isWithin func(snap *gate.Snapshot, doc string) bool) {
	charged, start := &wire.Listing{}, uint32(0)
	if charged.UnmarshalVT(encoded) != nil || !areEnds(charged.NameEnds, len(charged.Contents), len(charged.Names)) {
		return
	}
	for i, end := range charged.NameEnds {
		key := content.Key{Doc: charged.Names[start:end], ID: charged.Contents[i]}
		if start = end; snap.AllowsSome(key) && isWithin(snap, key.Doc) {
			s.addParts(key.ID, snap.Withheld(key), snap.LabelWithheld(key))
		} else {
			s.addContent(key.ID)
		}
	}
}
