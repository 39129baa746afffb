package nearest

import (
	"math"

	"larkmoor.example/picket/internal/index/kernel"
)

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
	// cuts are what the sums of the rows in those cells must pass.
	cuts *cutTable
}

// reaches is by the count of bases, and of walks that share a search, less one each.
var reaches = makeReaches()

func makeReaches() (all [kernel.MaxBases][MostCopies * mostTables]reach) {
	for bases := range all {
		for walks := range all[bases] {
			all[bases][walks] = newReach((bases+1)*kernel.PanelRows, walks+1)
		}
	}
	return all
}

// reachFor returns the reach of each of so many walks, of a table of its own with so many cells.
func reachFor(cells, walks int) reach { return reaches[cells/kernel.PanelRows-1][walks-1] }

// modelError covers the approximations below, that directions in bases cover the sphere a little differently, and that a row
// may get a direction that is nearly the nearest.
const modelError = 0.005

func newReach(cells, walks int) reach {
	// The largest of the cosines stays under a cosine with chance p, if each exceeds it with chance -ln(p)/cells.
	under := func(p float64) float32 {
		z := math.Sqrt2 * math.Erfcinv(-2*math.Log(p)/float64(cells))
		return float32(math.Sqrt(1 - math.Exp(-z*z/(dim-2.5)))) // from the normal to the sphere
	}
	return reach{alignment: under(0.5) - modelError, deviation: under(0.5) - under(0.159), margin: marginFor(walks), cuts: walkCuts[min(walks, len(walkCuts))-1]}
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

// share returns about the share of the cells that a walk scans.
func (r reach) share(kthScore float32) float64 {
	return math.Erfc(float64(r.least(kthScore))*math.Sqrt(dim/2)) / 2
}

// picked returns about the share of the unrelated rows in those cells that pass their cut.
func (r reach) picked(kthScore float32) float64 {
	const beyondLeast = 0.06 // where the usual cell lies
	a := r.alignment
	need := (kthScore - a*(max(0, r.least(kthScore))+beyondLeast)) / across(a)
	return r.cuts.passes(need)
}

// These are the shares of the rows at the kth score that all the walks of a search miss, beyond their reach or by their cuts.
const soleLoss, sharedLoss = 0.018, 0.023

// cutMargins are by the count of walks, less one. Each table has other residuals, so a row that one cut loses has a fresh
// chance in the next. Where there are many, a narrow cut and a few more cells cost much less than scoring more rows.
var cutMargins = [...]float32{2.4, 2.2, 1.9, 1.7, 1.5}

var walkCuts = makeWalkCuts()

func makeWalkCuts() (cuts [len(cutMargins)]*cutTable) {
	for i, margin := range cutMargins {
		cuts[i] = signsAlone.cuts(margin)
	}
	return cuts
}

// marginFor returns the reach, in deviations, of each of so many walks.
func marginFor(walks int) float32 {
	lost := soleLoss
	if walks > 1 {
		lost = math.Pow(sharedLoss, 1/float64(walks))
	}
	passed := math.Erfc(-float64(cutMargins[min(walks, len(cutMargins))-1])/math.Sqrt2) / 2
	return float32(math.Sqrt2 * math.Erfcinv(2*(1-(1-lost)/passed)))
}
