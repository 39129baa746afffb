package long

import (
	"math"

	"larkmoor.example/picket/internal/index/kernel"
)

const (
	// queryUnit is the value that stands for 1 in a query that is multiplied with codes.
	queryUnit = math.MaxInt16 - 7

	// margin is how many standard deviations of a sketch's error a row may fall short by, and still be a candidate.
	margin = 2.3

	// These set only speed. A rarity is how many standard deviations an ordinary row should fall short of that by,
	// when the rows that don't go on to their codes, or to their records. Spread is the usual deviation of a cosine
	// between unrelated residuals.
	codeRarity, recordRarity, spread = 2.5, 2.1, 0.06
)

// A query is a unit vector, made ready for codes and for the sketches around one mean.
type query struct {
	engine  *Engine
	rotated []float32
	rounded []int16

	centredOn   *float32  // the start of the mean, once there is one
	centred     []float32 // rotated, less the mean
	atMean      float32   // the mean's score
	meanSquared float32   // its own length, squared
	distance    float32   // from the mean
	tables      []kernel.LongTable
	// perSlice is the sum of signs that each slice gives when centred has an inner product of 1 with a unit residual.
	perSlice int

	// By the number of slices that are read: the error of a sketch's cosine, and its deviation among ordinary rows.
	errors, deviations []float32

	planes planes
	tally  tally
	whole  []int32 // scratch
}

func (e *Engine) newQuery() query {
	q := query{
		engine: e, rotated: e.newVector(), rounded: make([]int16, e.width), centred: e.newVector(),
		tables: make([]kernel.LongTable, e.slices), whole: make([]int32, e.width),
		errors: make([]float32, 1+e.slices), deviations: make([]float32, 1+e.slices),
	}
	q.planes.lines = make([]kernel.Planes, e.recordLines())
	for n := 1; n <= e.slices; n++ {
		err := e.sketchError(n)
		q.errors[n], q.deviations[n] = err, sqrt(err*err+spread*spread)
	}
	return q
}

// round follows a change of q.rotated.
func (q *query) round() {
	q.centredOn = nil
	kernel.Truncate(q.whole, q.rotated, 2*queryUnit)
	for d, twice := range q.whole {
		q.rounded[d] = int16((twice + 1 + twice>>31) >> 1)
	}
}

// centre makes the query ready for the sketches around a mean.
func (q *query) centre(mean []float32) {
	q.centredOn = &mean[0]
	kernel.AddScaled(q.centred, q.rotated, mean, -1)
	q.atMean, q.meanSquared = kernel.FloatDot(q.rotated, mean), kernel.FloatDot(mean, mean)
	q.planes.ready, q.tally.ready = false, false
	var total, longest float32
	for i := range q.tables {
		slice := q.centred[i*kernel.Dim:][:kernel.Dim]
		squared := kernel.FloatDot(slice, slice)
		total, longest = total+squared, max(longest, squared)
	}
	q.distance = max(sqrt(total), 1e-6)

	// The weights are as large as the longest slice's table allows, and make perSlice a whole number that fits a scan.
	sumPerWeight := kernel.Dim * kernel.LongSumPerWeight / (signLoss * sqrt(float32(q.engine.width)))
	most := kernel.LongWeightLimit / max(sqrt(longest), 1e-6) * sumPerWeight
	q.perSlice = int(min(most, float32(math.MaxInt16/q.engine.slices)))
	kernel.Truncate(q.whole, q.centred, float32(q.perSlice)/sumPerWeight)
	for i := range q.tables {
		q.tables[i].Fill((*kernel.LongWeights)(q.whole[i*kernel.Dim:]))
	}
}

// slicesFor returns how many slices to read of rows that must gain so much over the mean, from so far away.
func (q *query) slicesFor(gain, radius, rarity float32) int {
	n, reach := q.engine.slices, radius*q.distance
	for n > 1 && gain >= (margin*q.errors[n-1]+rarity*q.deviations[n-1])*reach {
		n--
	}
	return n
}

// marginFor returns the margin of a scan, in the units of a sum of signs.
func (q *query) marginFor(slices int) float32 {
	const tableVariance = 16.0 / 12 // a slice's sum has sixteen roundings
	signs := q.distance * q.errors[slices] * float32(slices*q.perSlice)
	return margin * sqrt(signs*signs+tableVariance*float32(slices))
}
