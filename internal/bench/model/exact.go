package model

import (
	"slices"

	"larkmoor.example/picket/internal/bench/larkmoor"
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
	standings := make([]standing, len(h.World.Folders)*n) // by folder, then survey
	inParallel(len(h.World.Folders), func(_, folder int) {
		for i, s := range surveys {
			standings[folder*n+i] = s.view.inFolder(uint32(folder))
		}
	})
	scanners := make([]scanner, workers())
	for i := range scanners {
		scanners[i] = scanner{world: h.World, surveys: surveys, findings: newFindings(n)}
	}
	inParallel(h.World.Documents, func(worker, doc int) {
		d := h.document(uint32(doc))
		scanners[worker].scan(&d, standings[int(d.Folder)*n:][:n], terms.admits(&d.Doc))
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

// A scanner is one worker's part of a pass.
type scanner struct {
	world    *larkmoor.World
	surveys  []survey
	findings []finding
	// The vectors of one edition of the document in hand, or empty.
	vectors []larkmoor.Vector
	edition uint64
	_       [64]byte // keeps workers off each other's cache lines
}

func (s *scanner) scan(d *document, standings []standing, admitted bool) {
	s.vectors = s.vectors[:0]
	grantsNothing := d.Viewers == [2]larkmoor.Principal{larkmoor.Nobody, larkmoor.Nobody} && len(d.toggles) == 0
	for i, inFolder := range standings {
		if inFolder != granted && grantsNothing {
			continue
		}
		chunks, version := s.surveys[i].view.sees(d, inFolder)
		if chunks == 0 {
			continue
		}
		f := &s.findings[i]
		f.visible += int(chunks)
		if !admitted {
			continue
		}
		f.admitted += int(chunks)
		if query := s.surveys[i].query; query != nil {
			vectors := s.vectorsOf(d, version.Edition)
			for c := range vectors[:chunks] {
				f.offer(dot(query, &vectors[c]))
			}
		}
	}
}

func (s *scanner) vectorsOf(d *document, edition uint64) []larkmoor.Vector {
	if len(s.vectors) == 0 || s.edition != edition {
		s.vectors, s.edition = slices.Grow(s.vectors[:0], int(d.Chunks))[:d.Chunks], edition
		for c := range d.Chunks {
			s.world.Vector(d.ID, edition, c, &s.vectors[c])
		}
	}
	return s.vectors
}

// dot uses none of the index's kernels, so that it would expose a wrong one.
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
