package nearest

import "math"

// A reach says which cells a walk must scan. It assumes nothing about the rows or the query.
//
// A row lies in the cell of the nearest of some random directions. So whatever the row is, its alignment a with that
// direction is the largest of so many chance cosines, and the rest of the direction points anywhere. A query whose
// score with the row is s therefore has a cosine of about a*s with the row's cell, give or take a known deviation.
// Directions that were fitted to the rows would promise nothing to the rows that they fit badly.
type reach struct {
	// The median of a, and how far it falls below that as often as a normal variable does by one deviation.
	alignment, deviation float32
	// margin is how many deviations a row's cell may lie beyond where it is expected.
	margin float32
}

// reachFor returns the reach of each of so many copies, among so many cells.
func reachFor(cells, copies int) reach {
	// The largest of the cosines stays under a cosine with chance p, if each exceeds it with chance -ln(p)/cells.
	under := func(p float64) float32 {
		z := math.Sqrt2 * math.Erfcinv(-2*math.Log(p)/float64(cells))
		return float32(math.Sqrt(1 - math.Exp(-z*z/(dim-2.5)))) // from the normal to the sphere
	}
	return reach{alignment: under(0.5), deviation: under(0.5) - under(0.159), margin: marginFor(copies)}
}

// least returns the cosine with the query from which a cell must be scanned for rows that reach kthScore.
func (r reach) least(kthScore float32) float32 {
	if kthScore < lowCosine {
		return -1.1 // every cell, so that a result is never short
	}
	a, s := r.alignment, min(kthScore, 1)
	variance := s*s*r.deviation*r.deviation + (1-s*s)*(1-a*a)/(dim-1)
	return a*s - r.margin*sqrt(variance)
}
