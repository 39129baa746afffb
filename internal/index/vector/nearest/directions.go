package nearest

import (
	"math/bits"
	"math/rand/v2"

	"larkmoor.example/picket/internal/index/kernel"
)

// directions are those of the cells. They owe nothing to the rows, which a reach relies on.
//
// Each panel of them is a basis and its opposite, and all are turned by one random rotation. They cover the sphere as
// well as directions that are drawn one by one, but a row's nearest is found in a fraction of the time.
type directions struct {
	rotation [dim]kernel.Factor
	bases    []kernel.Basis
	codes    []kernel.Code
	panels   []kernel.Panel
}

// randomDirections returns so many whole panels of them, at the length of a code.
func randomDirections(count int, seed uint64) (ds directions) {
	rng := rand.New(rand.NewPCG(seed, 0))
	axes := randomRotation(rng)
	for d := range axes {
		ds.rotation[d].Set(new(directionCode(&axes[d], codeScale)))
	}
	ds.panels = make([]kernel.Panel, count/kernel.PanelRows)
	for p := range ds.panels {
		ds.bases = append(ds.bases, kernel.BasisOf(rng.Uint64()))
		for i := range dim {
			var v Vector
			for column := range axes {
				if odd := bits.OnesCount(uint(i&column))%2 == 1; odd == ds.bases[p].Negates(column) {
					addScaled(&v, 1, &axes[column])
				} else {
					addScaled(&v, -1, &axes[column])
				}
			}
			ds.codes = append(ds.codes, directionCode(&v, codeScale), directionCode(&v, -codeScale))
		}
	}
	for i := range ds.codes {
		ds.panels[i/kernel.PanelRows].Set(i%kernel.PanelRows, &ds.codes[i])
	}
	return ds
}

// randomRotation returns unit vectors at right angles, as likely to be any such as any other.
func randomRotation(rng *rand.Rand) (axes [dim]Vector) {
	for i := range axes {
		var v Vector
		for d := range v {
			v[d] = float32(rng.NormFloat64())
		}
		for earlier := range axes[:i] {
			addScaled(&v, -dot(&v, &axes[earlier]), &axes[earlier])
		}
		addScaled(&axes[i], 1/sqrt(dot(&v, &v)), &v)
	}
	return axes
}

func addScaled(to *Vector, scale float32, v *Vector) {
	for d, x := range v {
		to[d] += scale * x
	}
}

// directionCode scales a vector to a length, and rounds it to fit a panel.
func directionCode(v *Vector, length float32) (code kernel.Code) {
	scale := length / sqrt(dot(v, v))
	for d, x := range v {
		code[d] = int8(max(-kernel.PanelLimit, min(kernel.PanelLimit, round(x*scale))))
	}
	return code
}

// scaleOf returns what makes a direction's code a unit vector.
func scaleOf(code *kernel.Code) float32 {
	v := widen(code)
	return 1 / sqrt(dot(&v, &v))
}

// assign sets cellOf to each row's nearest direction.
func (ds *directions) assign(j job, centring *centring, codes []kernel.Code, cellOf []uint16) error {
	return j.inParallel(len(codes), centredRows, func(start, end int) {
		var buffer [centredRows]kernel.Code
		rows, cellOf := centring.apply(codes[start:end], &buffer), cellOf[start:end]
		// Rows are listed by their bases, so that each panel stays in the first-level cache while its rows pass it.
		var last [kernel.MaxBases]int16 // rows plus one
		var previous [centredRows]int16
		for first := 0; first < len(rows); first += kernel.PanelRows {
			some := rows[first:min(first+kernel.PanelRows, len(rows))]
			bases := ds.nearestBases(some)
			for i, basis := range bases[:len(some)] {
				previous[first+i], last[basis] = last[basis], int16(first+i+1)
			}
		}
		var factor kernel.Factor
		var products [1]kernel.Products
		found := make([]uint32, 0, kernel.PanelRows)
		for basis, next := range last {
			for ; next > 0; next = previous[next-1] {
				row := next - 1
				factor.Set(&rows[row])
				best := kernel.Multiply(ds.panels[basis:basis+1], &factor, products[:])
				cellOf[row] = uint16(basis*kernel.PanelRows) + uint16(kernel.Between(products[:], best-1, best, found)[0])
			}
		}
	})
}

// nearestBases returns the basis that has the nearest direction, for each of up to a panel of rows.
func (ds *directions) nearestBases(rows []kernel.Code) (bases kernel.Products) {
	var halved [1]kernel.Panel
	var rotated [dim]kernel.Products
	halved[0].SetHalves(rows)
	for d := range rotated {
		kernel.Multiply(halved[:], &ds.rotation[d], rotated[d:])
	}
	kernel.NearestBases(&rotated, ds.bases, &bases)
	return bases
}

func widen(code *kernel.Code) (v Vector) {
	for d, x := range code {
		v[d] = float32(x)
	}
	return v
}
