package keyword

import "slices"

// A Grade says in four bits about how much a term earns in a chunk, by its posting and the chunk's length. An absent
// term's is zero.
type Grade uint8

// gradeTops has the most that each grade earns at the mean length of the graded chunks, as a share of endless occurrences.
// They are spread evenly over what is common, from one occurrence in a long chunk to many and the title. The last has the rest.
var gradeTops = [Postings - 1]float32{0, .48, .51, .545, .58, .62, .66, .70, .74, .78, .83, .89, .95, 1.01, 1.07}

// Grades grade the postings of some chunks. A query has its own mean length, and its own worth for a title, so a grade is
// not a number of points. It stands for a set of postings and lengths, and a Scorer bounds it by the best of those.
type Grades struct {
	of [256][Postings]Grade
	// shortest has each posting of each grade, with the least length at which it has that grade.
	shortest []graded
}

type graded struct {
	grade   Grade
	posting Posting
	length  Length
}

// NewGrades returns grades that hold for chunks of these lengths, and no others.
func NewGrades(lengths []Length) *Grades {
	var occurs [256]bool
	words := 0
	for _, l := range lengths {
		occurs[l], words = true, words+l.Words()
	}
	g, mean := &Grades{}, float32(1+words/max(1, len(lengths)))
	for p := Posting(1); p < Postings; p++ {
		var before Grade
		for l := range occurs {
			worth := p.times()/(p.times()+dampingOf(Length(l), mean)) + titleShare*float32(p&inTitle)
			at, _ := slices.BinarySearch(gradeTops[:], worth)
			if g.of[l][p] = Grade(at); occurs[l] && Grade(at) != before {
				before = Grade(at)
				g.shortest = append(g.shortest, graded{before, p, Length(l)})
			}
		}
	}
	return g
}

// Of returns the grade of a posting in a chunk.
func (g *Grades) Of(p Posting, length Length) Grade { return g.of[length][p%Postings] }

// AtMostByGrade bounds what a term adds to the points of a chunk in which it has each grade, or a lower one.
func (s *Scorer) AtMostByGrade(term int, g *Grades) (atMost [Postings]Points) {
	for _, each := range g.shortest {
		atMost[each.grade] = max(atMost[each.grade], s.AtMost(term, each.posting, each.length))
	}
	for grade := 1; grade < len(atMost); grade++ {
		atMost[grade] = max(atMost[grade], atMost[grade-1])
	}
	return atMost
}
