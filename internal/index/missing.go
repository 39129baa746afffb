package index

import (
	"time"

	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/keys"
)

// A missingBlob is committed content that the blob store lacks. Until it arrives, Progress reports that in one of
// two ways: it stays below the blob's revision, or, if the blob is a gap, it leaves out the partition. A repair does
// neither at first, since its rows are in the shard.
type missingBlob struct {
	slot blobstore.Slot
	// update is empty in a repair.
	update shard.Update
	// revision is 0 for a repair, and for what a load found.
	revision uint64
	gap      bool
}

func (w *missingBlob) holdsBack() bool { return !w.gap && w.revision != 0 }

// A missingSet keeps the totals that Progress needs. It belongs to replica.mu.
type missingSet struct {
	all      map[blobstore.Slot]*missingBlob
	gaps     [keys.Partitions]int
	gapCount int
	holding  map[uint64]hold // by revision
	// lost counts the jobs that have tried every node in vain.
	lost    int
	arrived time.Time

	// noted are the documents that changed since the last flush, each once.
	noted   []*missingBlob
	notedAt map[string]int
}

type hold struct {
	count int
	since time.Time
}

func newMissingSet() missingSet {
	return missingSet{all: map[blobstore.Slot]*missingBlob{}, holding: map[uint64]hold{}, notedAt: map[string]int{}}
}

func (s *missingSet) note(w *missingBlob) {
	i, again := s.notedAt[w.update.Doc]
	if !again {
		s.notedAt[w.update.Doc], s.noted = len(s.noted), append(s.noted, w)
		return
	}
	if earlier := s.noted[i]; earlier.slot == w.slot {
		w.revision, w.gap = earlier.revision, earlier.gap
	}
	s.noted[i] = w
}

func (s *missingSet) takeNoted() []*missingBlob {
	noted := s.noted
	if len(noted) > 0 {
		s.noted, s.notedAt = nil, map[string]int{}
	}
	return noted
}

func (s *missingSet) add(w *missingBlob) {
	s.remove(w.slot)
	s.all[w.slot] = w
	s.count(w, 1)
}

func (s *missingSet) remove(slot blobstore.Slot) *missingBlob {
	w := s.all[slot]
	if w != nil {
		delete(s.all, slot)
		s.count(w, -1)
	}
	return w
}

// current reports whether w is still missing and needed.
func (s *missingSet) current(w *missingBlob) bool { return s.all[w.slot] == w }

// makeGap lets Progress move past a blob that may never arrive.
func (s *missingSet) makeGap(w *missingBlob) {
	s.count(w, -1)
	w.gap = true
	s.count(w, 1)
}

func (s *missingSet) count(w *missingBlob, n int) {
	if w.gap {
		s.gaps[w.slot.Partition()] += n
		s.gapCount += n
	}
	if !w.holdsBack() {
		return
	}
	h := s.holding[w.revision]
	if h.count == 0 {
		h.since = time.Now()
	}
	if h.count += n; h.count == 0 {
		delete(s.holding, w.revision)
	} else {
		s.holding[w.revision] = h
	}
}

// searchable returns how far the version log is searchable when it has been
// applied through a revision, and since when it has been stuck there, if it is.
func (s *missingSet) searchable(applied uint64) (revision uint64, since time.Time) {
	revision = applied
	for wanted, h := range s.holding {
		if wanted <= revision {
			revision, since = wanted-1, h.since
		}
	}
	return revision, since
}
