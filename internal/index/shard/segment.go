package shard

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector"
)

// A segment is rows that never change, and what now holds for their documents.
type segment struct {
	*catalog.Catalog
	vectors  vector.Set
	sections []section // one of each of sectionKinds
	slots    []slot
	bundles  atomic.Pointer[bundles] // the latest that an index has made
	refs     atomic.Int32            // views that have it
	// hashOfRows is for rowOrder.
	hashOfRows uint64
	hashOnce   sync.Once
	// erasedInFile has the slots whose metadata is known to be gone from its file. It belongs to whoever has made it busy.
	erasedInFile sets.Bitmap
	// owedRows were being erased when that failed, so memory may call them erased though the files have them. They belong to
	// whoever has made it busy.
	owedRows sets.Bitmap
	// patching is held while its files are changed in place, which may look like damage. It is taken before Shard.mu.
	patching sync.Mutex
	// damagedVectors says that searches would read its vectors from a damaged file. It is spoilt too.
	damagedVectors atomic.Bool

	// Under Shard.mu.
	number             uint32
	index              index
	liveDocs, liveRows int
	touched            map[uint32]bool // slots that have changed, while a handover watches
	regranted          int             // own grants made since its rows were ordered
	file               string          // its name on disk, once saved
	nextTrim           time.Time       // its backlog waits until then
	saveFailed         time.Time
	eraseFailure       string // why the last erasure failed, if it did
	loaded             bool   // from disk, and the shard has not settled
	spoilt             bool   // its files are damaged
	busy               bool   // a worker is merging or saving it
}

func newSegment(c *catalog.Catalog, vectors vector.Set) *segment {
	return &segment{Catalog: c, vectors: vectors, slots: make([]slot, c.Size())}
}

// needsReplacing reports whether a merge should replace the segment, if there is room. It needs Shard.mu.
func (seg *segment) needsReplacing() bool { return seg.spoilt || seg.eraseFailure != "" }

// close frees a segment that no search reads.
func (seg *segment) close() {
	seg.vectors.Close()
	for _, s := range seg.sections {
		s.Close()
	}
}

// A slot has enough of a document's rules to settle most rows with one cache miss.
type slot struct {
	key     docKey        // set before the state first says that it is live
	packed  atomic.Uint64 // a state
	expires atomic.Int64  // set before the state first says so
}

const never = math.MaxInt64

func (s *slot) state() state { return state(s.packed.Load()) }

// A state is a folderID, a level above it, and flags. That of a dead slot is 0.
type state uint64

const (
	live state = 1 << (40 + iota)
	hasViewers
	hasWalls
	hasRetractions
	wallsOnlyParent
	private
	hasLimits
	hasDepartures
)

func (s state) is(flag state) bool      { return s&flag != 0 }
func (s state) folder() access.FolderID { return access.FolderID(s) }
func (s state) level() uint8            { return uint8(s >> 32) }

// stateOf works out the state of a live document.
func (s *Shard) stateOf(key docKey, d doc) state {
	st := live | state(d.level)<<32 | state(d.folder)
	if d.wallsOnly {
		st |= wallsOnlyParent
	}
	if d.private {
		st |= private
	}
	if len(s.required.Get(key)) > 0 || len(s.timed.Get(key)) > 0 {
		st |= hasLimits
	}
	if len(s.viewers.Get(key)) > 0 {
		st |= hasViewers
	}
	if len(s.walls.Get(key)) > 0 {
		st |= hasWalls
	}
	if s.hasDepartures.Load() && len(s.docDepartures.Get(key)) > 0 {
		st |= hasDepartures
	}
	if len(s.retracted.Get(key)) > 0 {
		st |= hasRetractions
	}
	return st
}

// fill brings a dead slot to life.
func (seg *segment) fill(slot uint32, key docKey, st state, expires int64) {
	seg.slots[slot].key = key
	seg.slots[slot].expires.Store(expires)
	seg.slots[slot].packed.Store(uint64(st))
	seg.tally(slot, 1)
}

func (seg *segment) kill(slot uint32) {
	seg.slots[slot].packed.Store(0)
	seg.tally(slot, -1)
	seg.index.killed++
	seg.touch(slot)
}

func (seg *segment) touch(slot uint32) {
	if seg.touched != nil {
		seg.touched[slot] = true
	}
}

// noteChange says that what the index knows to hide a document may no longer do so, or that more may.
func (seg *segment) noteChange(slot uint32) {
	seg.index.changed = append(seg.index.changed, slot)
}

func (seg *segment) tally(slot uint32, sign int) {
	rows := seg.RowsOf(slot)
	seg.liveDocs += sign
	seg.liveRows += sign * int(rows.End-rows.Start)
}

// adopt numbers a segment and puts it in the next view. It needs s.mu.
func (s *Shard) adopt(seg *segment) {
	s.numbered++
	seg.number = s.numbered
	s.byNumber[seg.number] = seg
	s.segments = append(s.segments, seg)
}
