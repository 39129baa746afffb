package shard

import (
	"math"
	"os"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/index/segment/segfile"
)

// A load, a start, a peer's copy and a merge all leave files that are cold: they have no copy in memory and no bounds, so a search costs
// several times as much. The shard warms them without waiting to be searched, and says meanwhile that it is warming. It still answers.
// Only while rows pour in, and nobody searches, does it wait, since merges would soon undo the work.

// What postings are warmed for. Searches by vector read only their texts.
const (
	warmForVectors = 1 + iota
	warmForWords
)

const (
	// vectorsMarker ends the name of an empty file beside the segments' directory, which tells the next process that this one was
	// searched only by vector. That takes onlyVectorsAfter intervals with such searches.
	vectorsMarker    = ".searched-only-by-vector"
	onlyVectorsAfter = 5
	// Rows pour in from pouringRate a second, and for pouringFor after that.
	pouringRate, pouringFor = 4000, time.Second
	// A shard is cold once one part in coldShare of its postings is.
	coldShare = 8
)

type warming struct {
	isOnlyForVectors atomic.Bool
	// poured is when rows last poured in, in nanoseconds since 1970.
	poured atomic.Int64
	// adding is how many rows are being indexed. A large batch takes longer than pouringFor.
	adding atomic.Int64
}

// A useHistory says how this process has been searched.
type useHistory struct {
	byWords, isMarked bool
	// byVector counts intervals.
	byVector int
}

func (s *Shard) recallUse() {
	_, err := os.Stat(s.dir + vectorsMarker)
	s.warming.isOnlyForVectors.Store(err == nil)
}

func (s *Shard) wantedWarmth() int32 {
	if s.warming.isOnlyForVectors.Load() {
		return warmForVectors
	}
	return warmForWords
}

// noteUse takes one interval's searches. A shard is kept warm for words unless it has shown that it is searched only by vector.
func (s *Shard) noteUse(h *useHistory, byWords, byVector bool) {
	if byVector {
		h.byVector++
	}
	switch {
	case byWords:
		h.byWords, h.isMarked = true, h.isMarked || os.WriteFile(s.dir+wordsMarker, nil, 0o600) == nil
		if s.warming.isOnlyForVectors.Swap(false) {
			_ = os.Remove(s.dir + vectorsMarker) // or else the next process learns it as this one has
		}
	case !h.byWords && h.byVector >= onlyVectorsAfter && !s.warming.isOnlyForVectors.Swap(true):
		_ = os.WriteFile(s.dir+vectorsMarker, nil, 0o600) // likewise
		giveBack(s.eachWordsFile, segfile.Main, math.MaxInt)
		s.dropBounds(math.MaxInt)
	}
}

// noteInflow follows each new segment of arrivals. It needs s.mu.
func (s *Shard) noteInflow(rows int) {
	s.inflow.add(rows)
	if s.inflow.fast >= pouringRate {
		s.warming.poured.Store(time.Now().UnixNano())
	}
}

// mayWarm reports whether the shard's files are warmed although no search asks for that.
func (s *Shard) mayWarm() bool {
	isPouring := s.warming.adding.Load() >= pouringRate || time.Since(time.Unix(0, s.warming.poured.Load())) < pouringFor
	return s.Stats().PostingsBytes >= s.tuning.warmBytes && (!isPouring || time.Since(s.LastSearched()) < keepInterval)
}

// warmFor readies the files for the kinds of search that have just come, or that are expected.
func (s *Shard) warmFor(byWords, byVector bool, spare func() int) {
	if s.mayWarm() {
		byWords, byVector = s.wantedWarmth() == warmForWords, true
	}
	if !byWords && !byVector {
		return
	}
	// A merge may bring other postings meanwhile, which this pass must not vouch for. To hold these would keep their memory.
	begun := s.acquireWords()
	for _, x := range begun {
		x.Release()
	}
	warmth := int32(warmForVectors)
	if byWords {
		warmth = warmForWords
		s.dropIdleTables(spare, time.Now())
		s.keepAndBoundWords(spare, s.isRunning)
	}
	if byVector {
		s.keep(s.eachVectorsFile, spare, s.isRunning)
		s.keepTexts(spare, s.isRunning)
	}
	for _, x := range begun {
		if x.Warmth.Load() < warmth || s.wantedWarmth() == warmth {
			x.Warmth.Store(warmth)
		}
	}
}

// IsCold reports whether much of the shard has yet to be warmed, as far as its memory allows.
func (s *Shard) IsCold() bool {
	cold, all, wanted := 0, 0, s.wantedWarmth()
	for _, x := range s.acquireWords() {
		all += x.Size()
		if !x.InHeap() && x.Warmth.Load() < wanted {
			cold += x.Size()
		}
		x.Release()
	}
	return cold >= max(s.tuning.warmBytes, all/coldShare)
}

// IsWarming reports whether the shard is cold, and is being warmed or soon will be.
func (s *Shard) IsWarming() bool { return s.mayWarm() && s.IsCold() }
