package shard

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/index/nearest"
	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/wire"
)

// An Update gives a document's latest version, or nil to forget it.
type Update struct {
	Doc     string
	Version *wire.Version
}

// An arrival is a version whose content has no rows yet.
type arrival struct {
	Update
	rank
	state state
}

func (u Update) content() content.Key { return content.Key{Doc: u.Doc, ID: u.Version.Content} }

func (u Update) expires() int64 {
	if u.Version.Expires == nil {
		return never
	}
	return *u.Version.Expires
}

// SetVersions makes versions searchable in place of earlier ones; the last
// update of a document counts. It returns the content that it needed and could
// not read. Those documents have no rows until they are set again.
func (s *Shard) SetVersions(updates []Update) (unreadable []content.Key) {
	if len(updates) == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.publish()
	arrivals := s.updateInPlace(updates)
	s.sortArrivals(arrivals)
	for len(arrivals) > 0 {
		n, rows := 0, 0
		for ; n < len(arrivals) && rows < s.tuning.batchRows; n++ {
			rows += int(arrivals[n].Version.Chunks)
		}
		s.inflow.add(rows)
		unreadable = append(unreadable, s.add(arrivals[:n], rows)...)
		if arrivals = arrivals[n:]; len(arrivals) > 0 {
			s.publish()
		}
	}
	return unreadable
}

// updateInPlace applies the updates that need no content, and returns the others.
func (s *Shard) updateInPlace(updates []Update) (arrivals []arrival) {
	seen := make(map[docKey]struct{}, len(updates))
	for _, u := range slices.Backward(updates) {
		key := keyOf(u.Doc)
		if _, ok := seen[key]; ok {
			continue
		}
		seen[key] = struct{}{}
		if u.Version == nil || u.Version.Retracted {
			s.forget(key)
			continue
		}
		d := s.docs[key]
		if seg := s.byNumber[d.segment]; seg != nil && seg.id(d.slot) == u.Version.Content {
			s.setRetractions(key, u.Version)
			seg.slots[d.slot].expires.Store(u.expires())
			s.setDoc(key, d)
		} else if at, ok := s.dormant[contentKey(key, u.Version.Content)]; ok {
			s.revive(key, u, at)
		} else {
			arrivals = append(arrivals, arrival{u, rank{key: key}, s.stateOf(key, d)})
		}
	}
	return arrivals
}

func (s *Shard) sortArrivals(arrivals []arrival) {
	ranker := s.newRanker(s.folders.tree().order)
	for _, a := range arrivals {
		ranker.count(a.key, a.state)
	}
	ranker.settle()
	for i, a := range arrivals {
		arrivals[i].rank = ranker.rank(a.key, a.state)
	}
	slices.SortFunc(arrivals, func(a, b arrival) int { return a.compare(&b.rank) })
}

func (s *Shard) setRetractions(key docKey, v *wire.Version) {
	var chunks []uint64
	for _, chunk := range v.GetRetractedChunks() {
		chunks = append(chunks, uint64(chunk))
	}
	s.retracted.put(key, chunks)
}

// forget kills a document's rows. Its rules stay.
func (s *Shard) forget(key docKey) {
	if d := s.docs[key]; d.segment != 0 {
		s.byNumber[d.segment].kill(d.slot)
		d.place = place{}
		s.setDoc(key, d)
		s.setRetractions(key, nil)
	}
}

// assign gives a document a dead slot in place of the one that it has.
func (s *Shard) assign(key docKey, u Update, seg *segment, slot uint32) doc {
	d := s.docs[key]
	if d.segment != 0 {
		s.byNumber[d.segment].kill(d.slot)
	}
	d.place = place{seg.number, slot}
	s.docs[key] = d
	s.setRetractions(key, u.Version)
	seg.fill(slot, s.stateOf(key, d), u.expires())
	return d
}

func (s *Shard) revive(key docKey, u Update, at place) {
	seg := s.byNumber[at.segment]
	d, rows := s.assign(key, u, seg, at.slot), seg.rowsOf(at.slot)
	seg.index.moved = append(seg.index.moved, group{d.folder, rows})
	for _, principal := range s.viewers.get(key) {
		seg.index.granted = append(seg.index.granted, grant{principal, rows})
	}
}

// add makes a segment of arrivals, which have about so many rows.
func (s *Shard) add(arrivals []arrival, rows int) (unreadable []content.Key) {
	catalog, vectors := newCatalogBuilder(len(arrivals)), nearest.NewBuilder(rows)
	added := make([]arrival, 0, len(arrivals))
	var pace pacer
	for _, a := range arrivals {
		pace.step(64 * int(a.Version.Chunks))
		blob, err := s.source.Read(a.content())
		if err != nil {
			unreadable = append(unreadable, a.content())
		}
		if err != nil || blob.Chunks() == 0 {
			s.forget(a.key)
			continue
		}
		addBlob(catalog, vectors, a.content(), blob)
		added = append(added, a)
	}
	if len(added) == 0 {
		return unreadable
	}
	built, err := vectors.Finish(context.Background())
	if err != nil {
		s.log.Error("cannot index new versions", "error", err)
		for _, a := range added {
			s.forget(a.key)
			unreadable = append(unreadable, a.content())
		}
		return unreadable
	}
	seg := newSegment(catalog.finish(), built)
	s.adopt(seg)
	for i, a := range added {
		s.assign(a.key, a.Update, seg, uint32(i))
	}
	s.reindex(seg)
	return unreadable
}

func addBlob(catalog *catalogBuilder, vectors *nearest.Builder, key content.Key, blob content.Blob) {
	pairs := make([]uint64, 0, 8)
	for name, value := range blob.Metadata() {
		pairs = append(pairs, record.HashPair(name, value))
	}
	catalog.add(key, uint32(blob.Chunks()), pairs)
	var v nearest.Vector
	for i := range blob.Chunks() {
		blob.Vector(i, &v)
		vectors.Add(&v)
	}
}
