package search

import (
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/schema/content"
)

// A document that is saved faster than shards take it in is always proposed in a version that has been replaced, so it would
// never be found. The gateway therefore reads its latest version, and judges that as a late document (late.go).
//
// It takes only what the proposed version had too. A shard would have proposed that whatever else the version said, so the answer
// can't tell whether the query matched text that is gone. The rest is late by one version.

// noteIfResaved is for content that a shard proposed, and that has failed the recheck.
func (o *overlay) noteIfResaved(snap *gate.Snapshot, key content.Key) {
	if snap.IsResaved(key) {
		if o.resaved == nil {
			o.resaved = map[string]uint64{}
		}
		o.resaved[key.Doc] = key.ID
	}
}

// admitResaved sets aside for mergeLate a chunk of each such document. A count would lack them, so a search that has one does too.
func (s *search) admitResaved(v *verdict) {
	if len(s.resaved) == 0 || s.tally != nil {
		return
	}
	var d difference
	for _, doc := range slices.Sorted(maps.Keys(s.resaved)) {
		if v.snapshot.IsResaved(content.Key{Doc: doc, ID: s.resaved[doc]}) && s.isWithin(v.snapshot, doc) {
			d.patched = append(d.patched, doc)
		}
	}
	v.resaved = &verdict{snapshot: v.snapshot}
	d.admit(v.resaved, s.found, contentsOf(v.winners))
}

// readResaved returns their chunks that match. What it can't read is merely late. That costs as much as hundreds of searches,
// so one does it at a time, and no other waits for its turn.
func (s *search) readResaved(ctx context.Context, v *verdict) []match {
	if v.resaved == nil || len(v.resaved.winners) == 0 || !s.readsResaved.TryLock() {
		return nil
	}
	defer s.readsResaved.Unlock()
	wanted, kept, chunks := &verdict{snapshot: v.snapshot}, map[string]gate.Kept{}, 0
	for i, c := range v.resaved.winners {
		passage := &v.resaved.passages[i]
		if chunks += int(passage.Chunks()); chunks > mostSiblings {
			break
		}
		if kept[c.Doc], _ = passage.KeptSince(ctx, s.resaved[c.Doc], s.fetchSealed); len(kept[c.Doc].Chunks) > 0 {
			wanted.add(c, *passage)
		}
	}
	matches, _ := s.readLate(ctx, s.found, wanted, func(*gate.Passage) bool { return true })
	return slices.DeleteFunc(matches, func(m match) bool {
		return !kept[m.Doc].Chunks[m.Chunk] || !kept[m.Doc].Values && s.judgesPatched() && s.mayHaveRisen(&m.passage)
	})
}
