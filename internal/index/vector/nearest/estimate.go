package nearest

import (
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
)

// AppendEstimates appends the score of each of a segment's rows, by its code and the query of the last Start.
func (s *Searcher) AppendEstimates(to []float32, seg *Segment, rows []uint32) []float32 {
	st := seg.store.Load()
	defer runtime.KeepAlive(st)
	for part := range slices.Chunk(rows, scoreRows) {
		st.dots(part, &s.query, s.dots[:])
		for _, product := range s.dots[:len(part)] {
			to = append(to, float32(product)*(1.0/dotScale))
		}
	}
	return to
}

// Similarity returns the score of one row, by its code and its tail. It depends on no other row.
func (s *Searcher) Similarity(seg *Segment, row uint32) float32 {
	st := seg.store.Load()
	defer runtime.KeepAlive(st)
	s.asking[0] = row
	st.dots(s.asking[:1], &s.query, s.dots[:])
	score := s.query.refine(float32(s.dots[0])*(1.0/dotScale), &st.codes[row], &st.tails[row])
	if !st.hasVector(row) {
		score = 0
	}
	st.verify(row, row+1)
	return score
}

// These name a query's spread tail to the kernels.
var tailRow, tailDirections = []uint32{0}, []uint16{0, 0}

// refine adds what a row's tail says to the score of its code.
func (q *query) refine(score float32, code *kernel.Code, t *tail) float32 {
	t.spread(&q.row[0])
	kernel.Dots(q.row[:], tailRow, &q.words, q.product[:])
	if score += float32(q.product[0]) * (1.0 / (halfSteps * dotScale)); score <= lengthMatters {
		return score
	}
	q.row[1] = *code
	kernel.Project(q.row[:], q.row[:], tailDirections, q.projections[:])
	ofTail, ofCode := q.projections[0], q.projections[1]
	square := halfSteps*halfSteps*ofCode.Square + 2*halfSteps*ofCode.Product + ofTail.Square
	return score * (halfSteps * codeScale) / sqrt(float32(square))
}
