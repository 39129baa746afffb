package nearest

import (
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
)

const (
	// longRun is the length from which a run is streamed.
	longRun = 1024
	// streamCut is a sum that about one row in twenty exceeds. Below it, a list of them costs more than a window.
	streamCut = 24
	// likelyRows wait to be scored together, so that their cache misses overlap.
	likelyRows = 64
	// mostDoubtful bounds the rows that wait until the end.
	mostDoubtful = 64 << 10

	groupRows  = kernel.GroupTiles * tileRows
	windowRows = windowTiles * tileRows
)

// A stream reads long runs straight through, at the speed of memory, and lists the few rows that may enter the result.
// As in a batch, the likely ones are scored soon, and the doubtful ones wait until the kth score is as high as it will get.
type stream struct {
	kernel.Streamer
	likely   []uint32 // positions
	doubtful []doubtfulRow
}

type doubtfulRow struct {
	position uint32
	sum      int8
}

// addLongRun is addRun, in row order, for a run of any length. It leaves only the run's ends to the window.
func (s *Searcher) addLongRun(run Run) {
	for run.rows() >= longRun && !s.stopped {
		end := run.Start + uint32(min(run.rows(), windowRows))
		switch cut := s.signCuts().at(s.need()); {
		case cut < streamCut:
			// A full window may raise the cut enough. A short one would only score rows that a full one spares.
			if s.addRun(Run{run.Start, end}); len(s.window.tiles) >= s.window.limit {
				s.scanWindow()
			}
		case run.Start%tileRows != 0:
			end = uint32(tilesFor(int(run.Start)) * tileRows)
			s.addRun(Run{run.Start, end})
		default:
			end -= (end - run.Start) % groupRows
			s.streamGroups(Run{run.Start, end}, cut)
		}
		run.Start = end
	}
	s.addRun(run)
}

// streamGroups lists the rows of some whole groups whose sums exceed cut.
func (s *Searcher) streamGroups(run Run, cut int) {
	st, tiles := &s.stream, s.window.sheet.tiles[run.Start/tileRows:run.End/tileRows]
	st.list(st.Stream(tiles, &s.target.table, int8(cut)), run.Start, likelyCuts.at(s.need()))
	s.spend(len(tiles) * streamTileCost)
	if len(st.likely) >= likelyRows {
		s.scoreLikely()
		s.followInRowOrder()
	}
	if len(st.doubtful) >= mostDoubtful {
		s.scoreDoubtful()
	}
}

// list deals the finds among the positions from first on to the two lists, without a branch.
func (st *stream) list(finds []kernel.Find, first uint32, likelyCut int) {
	l, d := len(st.likely), len(st.doubtful)
	likely := slices.Grow(st.likely, len(finds))[:l+len(finds)]
	doubtful := slices.Grow(st.doubtful, len(finds))[:d+len(finds)]
	for _, f := range finds {
		position, isLikely := first+uint32(f.Place), exceeds(f.Sum, likelyCut)
		likely[l], doubtful[d] = position, doubtfulRow{position, f.Sum}
		l, d = l+isLikely, d+1-isLikely
	}
	st.likely, st.doubtful = likely[:l], doubtful[:d]
}

// exceeds returns 1 if the sum is above the cut, and otherwise 0.
func exceeds(sum int8, cut int) int { return int(uint(cut-int(sum)) >> (bits.UintSize - 1)) }

func (s *Searcher) scoreLikely() {
	s.score(s.rowsAt(s.stream.likely))
	s.stream.likely = s.stream.likely[:0]
}

// scoreDoubtful scores every listed row that may yet reach the kth score, and empties the lists.
func (s *Searcher) scoreDoubtful() {
	st := &s.stream
	s.scoreLikely()
	for part := range slices.Chunk(st.doubtful, 4*scoreRows) {
		cut, n := s.signCuts().at(s.need()), 0
		picked := slices.Grow(st.likely, len(part))[:len(part)]
		for _, d := range part { // without a branch
			picked[n] = d.position
			n += exceeds(d.sum, cut)
		}
		st.likely = picked[:n]
		s.scoreLikely()
	}
	st.doubtful = st.doubtful[:0]
}
