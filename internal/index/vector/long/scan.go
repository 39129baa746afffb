package long

import (
	"math"
	"math/bits"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

const (
	// The first window of a search is small, since all of its rows are candidates until there is a score to beat.
	firstWindow, largestWindow = 8, 512
	// slicedGroups are scanned by their slices together, and fit a processor's cache.
	slicedGroups = 64
	// With so many rows left in a group, the rest of its slices are cheaper to read than their codes, or their records.
	crowdedForCodes, crowdedForRecords = 2, 10
	// cachedBlocks is the size of a sketch that stays in a processor's cache.
	cachedBlocks = 1024
)

// A window is some groups of a sketch that are scanned together.
type window struct {
	limit  int // of the groups
	groups []uint32
	masks  []uint64 // the places in each that count
	bounds [slicedGroups]kernel.Bounds

	// The lines of the columns that stand in for some of the groups, and the rows in each that count.
	lines     []uint32
	lineMasks []kernel.Line

	kept    []uint32 // rows that wait to be screened
	fetched uint8    // keeps alive the loads that only fill the cache
}

// add appends the places from start up to end, as far as the window may grow, and returns the first one left out.
func (w *window) add(start, end uint32) uint32 {
	for start < end {
		group := start / blockRows
		if n := len(w.groups); n == 0 || w.groups[n-1] != group {
			if n == w.limit {
				break
			}
			w.groups, w.masks = append(w.groups, group), append(w.masks, 0)
		}
		count := min(end-start, blockRows-start%blockRows)
		w.masks[len(w.masks)-1] |= math.MaxUint64 >> (blockRows - count) << (start % blockRows)
		start += count
	}
	return start
}

// scanRuns reads the sketch of every row in some runs, and assumes nothing about the data. It leaves candidates.
func (s *Searcher) scanRuns(runs []nearest.Run) {
	w := &s.window
	for _, run := range runs {
		for at := w.add(run.Start, run.End); at < run.End; at = w.add(at, run.End) {
			if s.scanWindow(); s.stopped {
				return
			}
			w.limit = min(2*w.limit, largestWindow)
		}
	}
	s.scanWindow()
}

// slicesFor returns how many slices to read. The higher the score to beat, the fewer it takes to rule out most rows.
func (s *Searcher) slicesFor() int {
	rarity := float32(codeRarity)
	if s.seg.hasRecords() {
		rarity = recordRarity
	}
	return s.query.slicesFor(s.top.kthScore-s.query.atMean, s.seg.radius, rarity)
}

// scanWindow empties the window.
func (s *Searcher) scanWindow() {
	w := &s.window
	if s.seg.hasRecords() {
		s.tallyCrowded()
		s.catchUp()
	}
	groups, masks := w.groups, w.masks
	for at := 0; at < len(groups) && !s.stopped; at += slicedGroups {
		end := min(at+slicedGroups, len(groups))
		w.groups, w.masks = groups[at:end], masks[at:end]
		s.scanGroups()
		s.catchUp()
	}
	w.groups, w.masks = groups[:0], masks[:0]
}

// scanGroups reads the slices of the window's groups, and keeps for catchUp the rows that it can't rule out.
func (s *Searcher) scanGroups() {
	w, all, slices := &s.window, s.query.engine.slices, s.slicesFor()
	if slices < all && s.seg.hasRecords() {
		s.scanSlices(slices)
		w.keepSparse()
	} else if slices < all {
		s.collect(s.scanSlices(slices), crowdedForCodes)
	}
	if len(w.groups) > 0 {
		s.collect(s.scanSlices(all), blockRows+1)
	}
}

// catchUp takes a closer look at the rows that scans have kept, and so raises the score to beat.
func (s *Searcher) catchUp() {
	if kept := s.window.kept; len(kept) > 0 {
		s.screen(kept)
		s.window.kept = kept[:0]
	}
	s.scoreLikely()
	s.maybeYield()
}

// A boundScale turns a scan's bounds into scores.
type boundScale struct {
	base, perBound float32
	usualMargin    float32 // how far a bound is above its estimate
}

// scanSlices clears the window's masks of the rows that so many of the leading slices rule out.
func (s *Searcher) scanSlices(slices int) boundScale {
	q, w, in := &s.query, &s.window, s.seg.sketch
	scan := kernel.LongScan{Tables: q.tables[:slices], OffsetWeight: int16(slices * q.perSlice)}
	scan.Margin = int16(q.marginFor(slices) + 1)
	perScore := factorUnit * float32(scan.OffsetWeight)
	// A bound is relative to the mean, and may be too low by the rounding of its factors.
	base := q.atMean + 2.0/factorUnit
	scan.Cut = int32(max(-3.9, min(3.9, s.top.kthScore-base)) * perScore)
	if len(in.blocks) > cachedBlocks {
		w.fetched += kernel.FetchLong(in.blocks, in.stride, w.groups, &scan)
	}
	kernel.ScanLong(in.blocks, in.stride, w.groups, &scan, w.bounds[:], w.masks)
	s.work.Blocks += len(w.groups) * (1 + 2*slices) / 2
	return boundScale{base, 1 / perScore, float32(scan.Margin) / float32(scan.OffsetWeight) * s.seg.radius}
}

// takeSparse calls take for each group that has rows left, but fewer than crowded. Only the crowded groups stay.
func (w *window) takeSparse(crowded int, take func(i int)) {
	kept := 0
	for i, mask := range w.masks {
		if bits.OnesCount64(mask) >= crowded {
			w.groups[kept], w.masks[kept] = w.groups[i], mask
			kept++
		} else if mask != 0 {
			take(i)
		}
	}
	w.groups, w.masks = w.groups[:kept], w.masks[:kept]
}

// collect makes candidates of the rows that are left in the groups that aren't crowded.
func (s *Searcher) collect(scale boundScale, crowded int) {
	w, list := &s.window, s.candidates.list
	w.takeSparse(crowded, func(i int) {
		for mask := w.masks[i]; mask != 0; mask &= mask - 1 {
			at := bits.TrailingZeros64(mask) % blockRows
			bound := scale.base + float32(w.bounds[i][at])*scale.perBound
			row := w.groups[i]*blockRows + uint32(at)
			list = append(list, candidate{row: row, estimate: bound - scale.usualMargin, bound: bound})
		}
	})
	s.candidates.list = list
}

// keepSparse is collect for rows whose records are to be read first.
func (w *window) keepSparse() {
	w.takeSparse(crowdedForRecords, func(i int) { w.keep(w.groups[i], w.masks[i]) })
}

// keep has some rows of a group screened.
func (w *window) keep(group uint32, mask uint64) {
	for ; mask != 0; mask &= mask - 1 {
		w.kept = append(w.kept, group*blockRows+uint32(bits.TrailingZeros64(mask)))
	}
}
