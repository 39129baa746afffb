package shard

import (
	"context"
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// An Update gives a document's latest version, or nil to forget it.
type Update struct {
	Doc     string
	Version *wire.Version
}

func (u Update) content() content.Key { return content.Key{Doc: u.Doc, ID: u.Version.Content} }

func (u Update) expires() int64 {
	switch {
	case len(u.Version.PresentIds) > 0: // an old id that release 0.3.1 left in service, which nobody reads
		return math.MinInt64
	case u.Version.Expires == nil:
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
	defer s.sweepNames()
	defer s.publish()
	arrivals := s.updateInPlace(updates)
	s.sortByRank(arrivals, s.folders.Tree().Order, func(a *ranked) (state, []uint64) {
		return s.stateOf(a.key, s.doc(a.key)), nil // metadata waits for a merge
	})
	for len(arrivals) > 0 {
		n, rows := 0, 0
		for ; n < len(arrivals) && rows < s.tuning.batchRows; n++ {
			rows += int(updates[arrivals[n].input].Version.Chunks)
		}
		taken, unread := s.add(updates, arrivals[:n], rows)
		unreadable = append(unreadable, unread...)
		if arrivals = arrivals[taken:]; len(arrivals) > 0 {
			s.publish()
		}
	}
	return unreadable
}

// updateInPlace applies the updates that need no content, and returns the
// others, each with its index as its input.
func (s *Shard) updateInPlace(updates []Update) (arrivals []ranked) {
	seen := make(map[docKey]struct{}, len(updates))
	for i, u := range slices.Backward(updates) {
		key := s.docNames.Add([]byte(u.Doc))
		if _, ok := seen[key]; ok {
			continue
		}
		seen[key] = struct{}{}
		if u.Version == nil || u.Version.Retracted {
			s.forget(key)
			continue
		}
		d := s.doc(key)
		seg := s.byNumber[d.segment]
		if seg != nil && seg.ID(d.slot) == u.Version.Content && u.keeps(seg.omission(d.slot)) {
			s.setRetractions(key, u.Version)
			seg.slots[d.slot].expires.Store(u.expires())
			seg.noteChange(d.slot)
			s.setDoc(key, d)
		} else if at, ok := s.dormant[u.Version.Content]; ok && s.canRevive(u, at) {
			s.revive(key, u, at)
		} else {
			arrivals = append(arrivals, ranked{rank: rank{key: key}, input: uint32(i)})
		}
	}
	return arrivals
}

func (s *Shard) setRetractions(key docKey, v *wire.Version) {
	var chunks []uint64
	for _, chunk := range v.GetRetractedChunks() {
		chunks = append(chunks, uint64(chunk))
	}
	s.retracted.Put(key, chunks)
}

// forget kills a document's rows. Its rules stay.
func (s *Shard) forget(key docKey) {
	if d := s.doc(key); d.segment != 0 {
		s.byNumber[d.segment].kill(d.slot)
		d.place = place{}
		s.setDoc(key, d)
		s.setRetractions(key, nil)
	}
}

// assign gives a document a dead slot in place of the one that it has.
func (s *Shard) assign(key docKey, u Update, seg *segment, slot uint32) {
	d := s.doc(key)
	if d.segment != 0 {
		s.steady.beginChange()
		s.byNumber[d.segment].kill(d.slot)
	}
	d.place = place{seg.number, slot}
	s.docs[key] = d
	s.setRetractions(key, u.Version)
	seg.fill(slot, key, s.stateOf(key, d), u.expires())
}

func (s *Shard) revive(key docKey, u Update, at place) {
	seg := s.byNumber[at.segment]
	s.assign(key, u, seg, at.slot)
	s.addToBacklog(seg, at.slot)
}

// add makes a segment of arrivals, which have about so many rows. It returns how many it has taken, which is fewer
// if their content is large.
func (s *Shard) add(updates []Update, arrivals []ranked, rows int) (taken int, unreadable []content.Key) {
	s.warming.adding.Store(int64(rows))
	defer s.warming.adding.Store(0)
	parallel := rows >= s.tuning.parallelRows
	catalog, vectors := catalog.NewBuilder(len(arrivals)), s.engine.NewBuilder(rows, parallel)
	sections := s.startSections(rows)
	addToSections, awaitSections := sections.feed(parallel)
	added := make([]ranked, 0, len(arrivals))
	var pace pace.Pacer
	for size := 0; taken < len(arrivals) && size < s.tuning.batchBytes; taken++ {
		a := arrivals[taken]
		u := updates[a.input]
		pace.Step(64 * int(u.Version.Chunks))
		blob, terms, err := s.readIndexed(u)
		if err != nil {
			unreadable = append(unreadable, u.content())
		}
		if err != nil || blob.Chunks() == 0 {
			s.forget(a.key)
			continue
		}
		size += len(blob)
		addToSections(indexedBlob{blob.Blank(u.leadingChunks()), u.omission().withholds()})
		catalog.Add(u.content(), uint32(blob.Chunks()), terms)
		vectors.Add(blob)
		added = append(added, a)
	}
	awaitSections()
	if len(added) == 0 {
		return taken, unreadable
	}
	built, err := vectors.Finish(context.Background())
	if err != nil {
		s.log.Error("cannot index new versions", "error", err)
		for _, made := range sections.finish() {
			made.Close() // an erasure would wait for the files that it maps
		}
		for _, a := range added {
			s.forget(a.key)
			unreadable = append(unreadable, updates[a.input].content())
		}
		return taken, unreadable
	}
	seg := newSegment(catalog.Finish(), built)
	seg.setSections(sections.finish())
	s.noteInflow(seg.Rows())
	s.adopt(seg)
	for i, a := range added {
		s.assign(a.key, updates[a.input], seg, uint32(i))
	}
	s.reindex(seg)
	return taken, unreadable
}
