package long

import (
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/vector/nearest"
)

const (
	// scoreRows are scored together, so that their cache misses overlap.
	scoreRows = 16
	// maxCandidates bounds those that wait.
	maxCandidates = 256 << 10
)

// A candidate is a row that its sketch can't rule out.
type candidate struct {
	row             uint32
	estimate, bound float32 // its likely score, and the most that is plausible
}

// candidates wait to be scored for as long as they can: the score to beat only rises, and rules out most of them.
type candidates struct {
	list []candidate
	// None of list[:unlikely] is estimated to beat the kth score.
	unlikely int

	maxima []uint32
	rows   [scoreRows]uint32
	dots   [scoreRows]int32
}

func (c *candidates) reset() { c.list, c.unlikely = c.list[:0], 0 }

// scoreLikely scores the candidates that are estimated to enter the result, the best of them first.
func (s *Searcher) scoreLikely() {
	c := &s.candidates
	for want := s.top.k + 2; !s.stopped; want *= 2 {
		if s.top.kthScore > noMinimum {
			c.unlikely += moveUp(c.list[c.unlikely:], s.top.kthScore)
		}
		likely := c.list[c.unlikely:]
		if len(likely) == 0 {
			break
		}
		best := likely
		if len(likely) > 2*want {
			best = likely[moveUp(likely, c.cutFor(likely, want)):]
		}
		s.scoreCandidates(best)
		c.list = c.list[:len(c.list)-len(best)]
	}
	if len(c.list) > maxCandidates {
		s.scoreRemaining()
	}
}

// moveUp moves to the end of a list the candidates whose estimates reach a cut, and returns how many others there are.
func moveUp(list []candidate, cut float32) int {
	end := len(list)
	for i := end - 1; i >= 0; i-- {
		if list[i].estimate >= cut {
			end--
			list[i], list[end] = list[end], list[i]
		}
	}
	return end
}

// cutFor returns an estimate that at least want candidates reach, and usually not many more. It deals them into
// twice that many hands, and takes the median of the hands' best.
func (c *candidates) cutFor(list []candidate, want int) float32 {
	// The bits of positive floats are in their order, and integers are compared without a branch.
	const lift, slack = 16, 1e-5
	c.maxima = slices.Grow(c.maxima[:0], 2*want)[:2*want]
	clear(c.maxima)
	for round := range slices.Chunk(list, len(c.maxima)) {
		maxima := c.maxima[:len(round)]
		for i := range round {
			maxima[i] = max(maxima[i], math.Float32bits(round[i].estimate+lift))
		}
	}
	slices.Sort(c.maxima)
	return math.Float32frombits(c.maxima[want]) - lift - slack
}

// scoreRemaining scores all the candidates that may still enter the result.
func (s *Searcher) scoreRemaining() {
	s.scoreCandidates(s.candidates.list)
	s.candidates.reset()
}

func (s *Searcher) scoreCandidates(list []candidate) {
	rows := s.candidates.rows[:0]
	for _, c := range list {
		if c.bound <= s.top.kthScore {
			continue
		}
		if rows = append(rows, c.row); len(rows) == scoreRows {
			s.score(rows)
			rows = rows[:0]
		}
	}
	s.score(rows)
}

// scoreAll scores every row of the filter.
func (s *Searcher) scoreAll() {
	for _, run := range s.filter.Runs {
		for row := run.Start; row < run.End; row++ {
			s.candidates.list = append(s.candidates.list, candidate{row: row, bound: math.MaxFloat32})
		}
	}
	s.scoreRemaining()
}

// score offers up to scoreRows rows to the result, with the scores of their codes.
func (s *Searcher) score(rows []uint32) {
	seg, c := s.seg, &s.candidates
	rows = slices.DeleteFunc(rows, func(row uint32) bool { return seg.scales[row] <= noVector })
	if len(rows) == 0 || s.stopped {
		return
	}
	s.multiply(seg, rows, c.dots[:])
	s.work.Codes += len(rows)

	var scores [scoreRows]float32
	n, least := 0, s.top.least()
	for i, row := range rows {
		if score := float32(c.dots[i]) * seg.scales[row] / queryUnit; score >= least {
			rows[n], scores[n] = row, score
			n++
		}
	}
	if n > 1 && s.filter.Prepare != nil {
		s.filter.Prepare(rows[:n])
	}
	for i, row := range rows[:n] {
		if scores[i] >= least && s.allows(row) {
			s.top.add(nearest.Hit{Tag: s.tag, Row: row, Score: scores[i]})
			least = s.top.least()
		}
	}
	s.maybeYield()
}

func (s *Searcher) allows(row uint32) bool {
	if s.filter.Allow == nil {
		return true
	}
	if s.filter.Allow(row) {
		s.refusals -= 3
		return true
	}
	s.refusals++
	s.stopped = s.stopped || s.filter.MostRefusals > 0 && s.refusals >= s.filter.MostRefusals
	return false
}
