package long

import (
	"math"
	"math/bits"

	"larkmoor.example/picket/internal/index/kernel"
)

// A tally counts the query's largest components in which a row's sign agrees with the query's. Under the rotation that
// count is nearly normal, with a mean and a deviation that follow from the row's score alone. A row goes on to its
// record unless it falls more than the margin short of what a row at the kth score would count.
type tally struct {
	kernel.Tally
	ready bool // it has been ordered since the query was centred
	// order has the columns from the query's largest component down, and choices says how many of them may be read.
	order   []kernel.Column
	choices []choice

	// It was last planned for this kth score. It then expects so many rows in one to go on.
	kthScore, passing float32
	chosen            choice
	usualNeed         float64
	// Since then it has counted so many rows, and kept so many. Those tell the spread of ordinary rows' cosines, which decides
	// how many columns are worth reading. The margin is the same for any number.
	counted, kept int
	spread        float64
}

// A choice is a number of columns, with the mean and deviation of their components' sizes. The unit of those is the
// deviation of a component.
type choice struct {
	columns         int
	size, deviation float64
}

// cost is about how many cache lines can be read in a stream, in the time that it takes to screen one row.
func (r records) cost() float32 { return 3 + 2*float32(r.stride) }

// sortColumns orders the columns for a query. A rough order is as good as the exact one.
func (t *tally) sortColumns(q *query, stride int) {
	const sizes, perDeviation = 64, 16
	width := q.engine.width
	kernel.Truncate(q.whole, q.centred, perDeviation*sqrt(float32(width))/q.distance)
	rankOf := func(size int32) int32 { return sizes - 1 - min(max(size, -size), sizes-1) }
	var starts [sizes + 1]int
	for _, size := range q.whole {
		starts[rankOf(size)+1]++
	}
	for rank := range sizes {
		starts[rank+1] += starts[rank]
	}
	if t.order == nil {
		t.order = make([]kernel.Column, width)
	}
	for d, size := range q.whole {
		rank := rankOf(size)
		t.order[starts[rank]] = kernel.Column{Start: d * stride, Flip: uint64(int64(size) >> 63)}
		starts[rank]++
	}
	for digit := range t.ClassStarts {
		t.ClassStarts[digit] = (width + digit) * stride
	}

	// Beyond about half, a further column adds more noise to a count than it tells.
	var sum, squares float64
	t.choices = t.choices[:0]
	for n, rank, next := 1, 0, 2*kernel.ColumnStep; n <= min(width/2, kernel.MostColumns); n++ {
		for starts[rank] < n {
			rank++
		}
		size := (sizes - 0.5 - float64(rank)) / perDeviation
		if rank == sizes-1 { // its sign has been rounded away
			size = 0
		}
		if sum, squares = sum+size, squares+size*size; n == next || n == width/2 {
			mean := sum / float64(n)
			t.choices = append(t.choices, choice{n, mean, math.Sqrt(max(0, squares/float64(n)-mean*mean))})
			next += kernel.ColumnStep * (1 + next/(4*kernel.ColumnStep))
		}
	}
	t.ready, t.kthScore, t.spread, t.counted = true, float32(math.Inf(-1)), spread, 0
}

// needed returns the count that nearly every row reaches whose residual has a cosine with the centred query.
func (c choice) needed(cosine float32, width int) float64 {
	// Towards 1 the count is far from normal, and so few rows come near that room costs nothing.
	const highest = 0.7
	if cosine <= 0 {
		return 0
	}
	s := min(float64(cosine), highest)
	var mean, variance, along float64
	for _, size := range [...]float64{c.size - c.deviation, c.size + c.deviation} { // each stands for half of the columns
		z, half := size*s/math.Sqrt(1-s*s), float64(c.columns)/2
		agrees := chanceAbove(-z)
		mean, variance = mean+half*agrees, variance+half*agrees*(1-agrees)
		along += half * size * math.Exp(-z*z/2) / math.Sqrt(2*math.Pi)
	}
	// The rest of the row is at right angles to the query, so the part of the variance that lies along it is not there.
	variance -= along * along / float64(width)
	return max(0, math.Floor(mean-margin*math.Sqrt(max(0, variance))))
}

// passing guesses the share of ordinary rows that reach a count. It sets only speed.
func (c choice) passing(count, spread float64) float64 {
	n := float64(c.columns)
	byCosine := n * c.size * spread / math.Sqrt(2*math.Pi)
	return chanceAbove((count - 0.5 - n/2) / math.Sqrt(n/4+byCosine*byCosine))
}

// spreadFor undoes passing.
func (c choice) spreadFor(count, passing float64) float64 {
	n, z := float64(c.columns), math.Sqrt2*math.Erfcinv(2*min(max(passing, 1e-4), 0.4))
	deviation := max(0, count-0.5-n/2) / z
	return math.Sqrt(max(0, deviation*deviation-n/4)*2*math.Pi) / max(1, n*c.size)
}

// chanceAbove returns the chance that a standard normal variable exceeds z.
func chanceAbove(z float64) float64 { return math.Erfc(z/math.Sqrt2) / 2 }

// cosineNeeded returns the least cosine with the centred query that gives a score, among unit rows whose offsets are in a
// range.
func (q *query) cosineNeeded(score, lowOffset, highOffset float32) float32 {
	const rounding = 2.0 / factorUnit
	gain, room := score-q.atMean-rounding, 1-q.meanSquared+rounding
	offset := min(max(room-gain, lowOffset), highOffset) // where the quotient is least
	return (gain - offset) / (sqrt(max(room-2*offset, 1e-12)) * q.distance)
}

// planTally chooses how many columns to read, and the counts that rows need of them.
func (s *Searcher) planTally() *tally {
	// A plan for a slightly lower score is as safe, and nearly as quick.
	const replanAfter = 0.01
	const learnAfter = 24 << 10 // rows
	q, c, t := &s.query, &s.seg.columns, &s.query.tally
	if !t.ready {
		t.sortColumns(q, c.stride)
	}
	if t.counted >= learnAfter {
		t.spread = (t.spread + t.chosen.spreadFor(t.usualNeed, float64(t.kept)/float64(t.counted))) / 2
	} else if s.top.kthScore < t.kthScore+replanAfter*s.seg.radius*q.distance {
		return t
	}
	t.kthScore, t.counted, t.kept = s.top.kthScore, 0, 0
	leastCost, usual := math.Inf(1), q.cosineNeeded(t.kthScore, 0, 0)
	for _, choice := range t.choices {
		need := choice.needed(usual, q.engine.width)
		passing := choice.passing(need, t.spread)
		if cost := float64(choice.columns) + passing*lineRows*float64(s.seg.records.cost()); cost < leastCost {
			leastCost, t.chosen, t.usualNeed, t.passing = cost, choice, need, float32(passing)
		}
	}
	t.Columns, t.Least = t.order[:t.chosen.columns], 0
	var needs [kernel.Classes]uint16
	for class := range needs {
		needs[class] = uint16(t.chosen.needed(q.cosineNeeded(t.kthScore, c.edges[class], c.edges[class+1]), q.engine.width))
		t.Least = max(t.Least, needs[class])
	}
	for class, need := range needs {
		t.HeadStarts[class] = t.Least - need
	}
	return t
}

// tallyCrowded takes out of the window the groups that cost less by the columns than by their slices. Those lie close to
// others, since a column's line is dear unless it is read in a stream. It keeps for catchUp the rows that it can't rule out.
func (s *Searcher) tallyCrowded() {
	w, t := &s.window, &s.query.tally
	w.lines, w.lineMasks = w.lines[:0], w.lineMasks[:0]
	left, enough := 0, 0
	for first, end := 0, 0; first < len(w.groups); first = end {
		line, mask := w.groups[first]/kernel.LineWords, kernel.Line{}
		for ; end < len(w.groups) && w.groups[end]/kernel.LineWords == line; end++ {
			mask[w.groups[end]%kernel.LineWords] = w.masks[end]
		}
		dense := w.isDenseAround(first)
		if dense && enough == 0 { // scattered runs are spared the planning
			enough = s.groupsWorthALine()
		}
		if dense && end-first >= enough {
			w.lines, w.lineMasks = append(w.lines, line), append(w.lineMasks, mask)
			for _, word := range mask {
				t.counted += bits.OnesCount64(word)
			}
		} else {
			copy(w.groups[left:], w.groups[first:end])
			left += copy(w.masks[left:], w.masks[first:end])
		}
	}
	if w.groups, w.masks = w.groups[:left], w.masks[:left]; len(w.lines) == 0 {
		return
	}

	kernel.KeepAgreeing(s.seg.columns.lines, w.lines, &t.Tally, w.lineMasks)
	s.work.Blocks += len(w.lines) * (len(t.Columns) + kernel.ClassBits) / kernel.LineWords
	for i, line := range w.lines {
		for word, mask := range &w.lineMasks[i] {
			w.keep(line*kernel.LineWords+uint32(word), mask)
			t.kept += bits.OnesCount64(mask)
		}
	}
}

// groupsWorthALine returns how many groups cost more by their slices than a line of the columns does.
func (s *Searcher) groupsWorthALine() int {
	const slicesPassing = 0.03 // of the rows go on to their records, unless all slices are read
	t, slices := s.planTally(), s.slicesFor()
	morePassing := t.passing
	if slices < s.query.engine.slices {
		morePassing -= slicesPassing
	}
	saved := (float32(slices)+0.5)*kernel.LineWords - morePassing*blockRows*s.seg.records.cost()
	return 1 + int(float32(len(t.Columns)+kernel.ClassBits)/max(saved, 1))
}

// isDenseAround reports whether the window has most of the groups of the four lines before one of its own, or after it.
func (w *window) isDenseAround(i int) bool {
	const near, within = 3 * kernel.LineWords, 4 * kernel.LineWords
	return i >= near && w.groups[i]-w.groups[i-near] <= within || i+near < len(w.groups) && w.groups[i+near]-w.groups[i] <= within
}
