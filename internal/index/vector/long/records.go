package long

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// A group of a sketch is read for all of its 64 rows. So a large segment has the same signs and factors once more, in a
// record for each row, which is read by itself: for the few rows that a sketch's leading slices can't rule out.
//
// A record is a word of signs for each slice, zeros up to a whole number of cache lines, and in its last word a
// recordEnd.
type records struct {
	lines  []kernel.Line
	stride int // lines in a record
}

type recordEnd struct {
	kernel.LongFactor
	ones, _ int16 // how many of the signs are set
}

func (e *Engine) recordLines() int { return e.slices/kernel.LineWords + 1 }

func (r records) bytes(row int) []byte { return segfile.Bytes(r.lines[row*r.stride:][:r.stride]) }

func (r records) end(row uint32) *recordEnd {
	last := r.lines[int(row+1)*r.stride-1][kernel.LineWords-1:]
	return &segfile.Values[recordEnd](segfile.Bytes(last))[0]
}

func (r records) set(row int, signs []byte, factor kernel.LongFactor) {
	words, ones := segfile.Values[uint64](r.bytes(row)), 0
	clear(words)
	for i := range len(signs) / 8 {
		words[i] = binary.LittleEndian.Uint64(signs[8*i:])
		ones += bits.OnesCount64(words[i])
	}
	*r.end(uint32(row)) = recordEnd{LongFactor: factor, ones: int16(ones)}
}

func (r records) blank(row int) { r.set(row, nil, lowestFactor) }

// planes is the centred query rounded to 16 levels, for multiplying with records.
type planes struct {
	lines []kernel.Planes
	// The query's product with some signs is perSum times their sum of levels, plus perOne times how many are set, plus
	// the constant, in the units of a score once it is multiplied with a scale.
	perSum, perOne, constant float32
	margin                   float32
	ready                    bool
}

// preparePlanes does nothing if it has been called since the query was centred.
func (q *query) preparePlanes() *planes {
	// levelStep is the step, in standard deviations, with which 16 levels round a normal variable best. They then add
	// this much to a sketch's error.
	const levelStep, moreError = 0.335, 1.02
	p, width := &q.planes, float32(q.engine.width)
	if p.ready {
		return p
	}
	step, total := levelStep*q.distance/sqrt(width), 0
	kernel.Truncate(q.whole, q.centred, 256/step)
	for slice := range q.engine.slices {
		var words [4]uint64
		for part := range 8 {
			var levels uint64
			for i, x := range (*[8]int32)(q.whole[slice*kernel.Dim+8*part:]) {
				level := min(max(x>>8+8, 0), 15)
				levels |= uint64(level) << (8 * i)
				total += int(level)
			}
			for plane := range words {
				words[plane] |= levels >> plane & 0x0101010101010101 * 0x0102040810204080 >> 56 << (8 * part)
			}
		}
		for plane, word := range words {
			p.lines[slice/kernel.LineWords][plane][slice%kernel.LineWords] = word
		}
	}
	// A level of 7.5 stands for zero, and a set bit for +1 and any other for -1.
	perLevel := step * signLoss / sqrt(width) / factorUnit
	p.perSum, p.perOne, p.constant = 2*perLevel, -15*perLevel, (7.5*width-float32(total))*perLevel
	p.margin, p.ready = margin*moreError*q.errors[q.engine.slices]*q.distance/factorUnit, true
	return p
}

// screenedTogether is how many records are read at once, so that their cache misses overlap.
const screenedTogether = 256

// estimate returns how much a row scores above the mean, and the margin of that.
func (p *planes) estimate(sum int32, end *recordEnd) (gain, margin float32) {
	scale := float32(end.Scale)
	return float32(end.Offset)/factorUnit + scale*(p.perSum*float32(sum)+p.perOne*float32(end.ones)+p.constant), scale * p.margin
}

// screen makes candidates of the rows that their records can't rule out.
func (s *Searcher) screen(rows []uint32) {
	var sums [screenedTogether]int32
	p, r, list := s.query.preparePlanes(), s.seg.records, s.candidates.list
	base, cut := s.query.atMean+2.0/factorUnit, s.top.kthScore
	s.work.Records += len(rows)
	for some := range slices.Chunk(rows, screenedTogether) {
		kernel.SumBits(r.lines, some, p.lines, sums[:])
		for i, row := range some {
			if gain, margin := p.estimate(sums[i], r.end(row)); base+gain+margin > cut {
				list = append(list, candidate{row: row, estimate: base + gain, bound: base + gain + margin})
			}
		}
	}
	s.candidates.list = list
}
