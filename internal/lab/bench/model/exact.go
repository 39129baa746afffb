package model

import (
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

// recallDepth is the k of recall@k.
const recallDepth = 10

// A survey is an exact search over what one view holds. Without a query it only counts.
type survey struct {
	view  *view
	query *larkmoor.Vector
}

// A finding is a survey's result.
type finding struct {
	visible, admitted int                  // chunks, before and after the filter
	best              [recallDepth]float32 // falling
}

func (f *finding) offer(score float32) {
	i := len(f.best) - 1
	if score <= f.best[i] {
		return
	}
	for ; i > 0 && f.best[i-1] < score; i-- {
		f.best[i] = f.best[i-1]
	}
	f.best[i] = score
}

func newFindings(n int) []finding {
	var none finding
	for i := range none.best {
		none.best[i] = -2
	}
	return slices.Repeat([]finding{none}, n)
}

// exact answers all surveys in one pass over the corpus, which makes each vector once.
func (h *History) exact(surveys []survey, terms *Terms) []finding {
	n := len(surveys)
	if n == 0 {
		return nil
	}
	standings := h.standings(n, func(i int) *view { return surveys[i].view })
	filters := &larkmoor.TypedQuery{Filter: terms.Filter, Ranges: terms.Ranges}
	scanners, codes := make([]scanner, workers()), roughQueries(surveys)
	for i := range scanners {
		scanners[i] = scanner{
			world: h.World, surveys: surveys, codes: codes, findings: newFindings(n),
			minProducts: slices.Repeat([]int32{math.MinInt32}, n), products: make([]int32, n),
		}
	}
	inParallel(h.World.Documents, func(worker, doc int) {
		d := h.document(uint32(doc))
		scanners[worker].scan(&d, standings[int(d.Folder)*n:][:n], admits(filters, &d.Doc))
	})
	total := newFindings(n)
	for w := range scanners {
		for i, f := range scanners[w].findings {
			total[i].visible += f.visible
			total[i].admitted += f.admitted
			for _, score := range f.best {
				total[i].offer(score)
			}
		}
	}
	return total
}

// standings returns those of n views, by folder and then by view.
func (h *History) standings(n int, viewAt func(int) *view) []standing {
	standings := make([]standing, len(h.World.Folders)*n)
	inParallel(len(h.World.Folders), func(_, folder int) {
		for i := range n {
			standings[folder*n+i] = viewAt(i).inFolder(uint32(folder))
		}
	})
	return standings
}

// Byte-sized products spare nearly all exact ones. Rounding a query to 1/127 and cutting a
// vector to 1/8192 moves their product by less than roughError, so no neighbour is passed over.
const (
	queryScale, vectorScale = 127, 8192
	roughError              = 0.034
)

func roughQueries(surveys []survey) []kernel.Code {
	codes := make([]kernel.Code, len(surveys))
	for i, s := range surveys {
		if s.query != nil {
			for j, x := range s.query {
				codes[i][j] = int8(math.Round(float64(x) * queryScale))
			}
		}
	}
	return codes
}

// A scanner is one worker's part of a pass.
type scanner struct {
	world    *larkmoor.World
	surveys  []survey
	codes    []kernel.Code
	findings []finding
	// By survey, the rough product below which a chunk can't be among the best.
	minProducts []int32

	readers  []uint32 // the surveys that see the same chunks of the document in hand
	products []int32
	_        [64]byte // keeps workers off each other's cache lines
}

func (s *scanner) scan(d *document, standings []standing, admitted bool) {
	grantsNothing := d.Viewers == [2]larkmoor.Principal{larkmoor.Nobody, larkmoor.Nobody} && len(d.toggles) == 0
	grantsNothing = grantsNothing && d.claim == nil
	var edition uint64
	var chunks uint32
	for i, inFolder := range standings {
		if inFolder != granted && grantsNothing {
			continue
		}
		seen, version := s.surveys[i].view.sees(d, inFolder)
		if seen == 0 {
			continue
		}
		s.findings[i].visible += int(seen)
		if !admitted {
			continue
		}
		s.findings[i].admitted += int(seen)
		if s.surveys[i].query == nil {
			continue
		}
		if seen != chunks || version.Edition != edition {
			s.offer(d.ID, edition, chunks)
			edition, chunks = version.Edition, seen
		}
		s.readers = append(s.readers, uint32(i))
	}
	s.offer(d.ID, edition, chunks)
}

// offer scores an edition's first chunks for the readers, and empties that list.
func (s *scanner) offer(doc uint32, edition uint64, chunks uint32) {
	var vector larkmoor.Vector
	var rough kernel.Query
	for c := range chunks {
		s.world.Vector(doc, edition, c, &vector)
		for j, x := range &vector {
			rough[j] = int16(x * vectorScale)
		}
		kernel.Dots(s.codes, s.readers, &rough, s.products[:len(s.readers)])
		for j, i := range s.readers {
			if s.products[j] >= s.minProducts[i] {
				f := &s.findings[i]
				f.offer(dot(s.surveys[i].query, &vector))
				s.minProducts[i] = int32((f.best[recallDepth-1] - roughError) * queryScale * vectorScale)
			}
		}
	}
	s.readers = s.readers[:0]
}

// dot uses none of the index's kernels, so that checking a score would expose a wrong one.
func dot(x, y *larkmoor.Vector) float32 {
	var a, b, c, d float32
	for i := 0; i < len(x); i += 8 {
		a += x[i]*y[i] + x[i+4]*y[i+4]
		b += x[i+1]*y[i+1] + x[i+5]*y[i+5]
		c += x[i+2]*y[i+2] + x[i+6]*y[i+6]
		d += x[i+3]*y[i+3] + x[i+7]*y[i+7]
	}
	return a + b + c + d
}
