package nearest

import (
	"math/bits"
	"math/rand/v2"

	"larkmoor.example/picket/internal/index/kernel"
)

// directions are those of a table's cells. They owe nothing to the rows, which a reach relies on.
//
// They are some bases and their opposites, all turned by one random rotation. They cover the sphere as well as directions
// that are drawn one by one, but a transform gives the products with them in a fraction of the time.
type directions struct {
	axes  [dim]kernel.Code
	signs kernel.BasisSigns
	bases uint32
}

// A finder finds the nearest direction for many rows.
type finder struct {
	rotation [dim]kernel.Factor
	bases    []kernel.Basis
	// These are by cell. A scale makes a code a unit vector.
	codes  []kernel.Code
	scales []float32
}

// randomDirections returns so many whole panels of them.
func randomDirections(count int, seed uint64) (ds directions, f *finder) {
	rng := rand.New(rand.NewPCG(seed, 0))
	axes := randomRotation(rng)
	ds.bases = uint32(count / kernel.PanelRows)
	f = &finder{codes: make([]kernel.Code, maxCells), scales: make([]float32, maxCells)}
	for d := range axes {
		ds.axes[d] = directionCode(&axes[d], codeScale)
		f.rotation[d].Set(&ds.axes[d])
		axes[d] = widen(&ds.axes[d]) // as a search has it
	}
	for n := range int(ds.bases) {
		f.bases = append(f.bases, kernel.BasisOf(rng.Uint64()))
		ds.signs.Set(n, &f.bases[n])
		for i := range dim {
			var v Vector
			for column := range axes {
				if odd := bits.OnesCount(uint(i&column))%2 == 1; odd == f.bases[n].Negates(column) {
					addScaled(&v, 1, &axes[column])
				} else {
					addScaled(&v, -1, &axes[column])
				}
			}
			f.set(n, 2*i, directionCode(&v, codeScale))
			f.set(n, 2*i+1, directionCode(&v, -codeScale))
		}
	}
	return ds, f
}

func (f *finder) set(basis, direction int, code kernel.Code) {
	cell := kernel.DirectionOf(basis, direction)
	f.codes[cell], f.scales[cell] = code, scaleOf(&code)
}

// lacks reports whether a cell's number is that of no direction, as where there are few bases.
func (ds *directions) lacks(cell uint32) bool { return cell%kernel.MaxBases >= ds.bases }

// productScale is the product of a query with a direction that is the same.
const productScale = 1 << 14

var everyAxis = func() (axes [dim]uint32) {
	for d := range axes {
		axes[d] = uint32(d)
	}
	return axes
}()

// multiply sets the products of a query with every direction, by cell.
func (ds *directions) multiply(q *query, products *kernel.BasesProducts) {
	const basisLength = 8
	var dots [dim]int32
	var rotated kernel.Query
	kernel.Dots(ds.axes[:], everyAxis[:], &q.words, dots[:])
	for d, x := range &dots {
		rotated[d] = int16(round(float32(x) * (1.0 * productScale / basisLength / dotScale)))
	}
	kernel.Transform(&rotated, &ds.signs, products)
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

// assign sets cellOf to the nearest direction for each of up to centredRows.
func (f *finder) assign(centring *centring, codes []kernel.Code, cellOf []uint16) {
	var buffer [centredRows]kernel.Code
	rows := centring.apply(codes, &buffer)
	var halved [1]kernel.Panel
	var rotated [dim]kernel.Products
	var nearest kernel.Products
	for first := 0; first < len(rows); first += kernel.PanelRows {
		some := rows[first:min(first+kernel.PanelRows, len(rows))]
		halved[0].SetHalves(some)
		for d := range rotated {
			kernel.Multiply(halved[:], &f.rotation[d], rotated[d:])
		}
		kernel.NearestDirections(&rotated, f.bases, &nearest)
		for i, cell := range nearest[:len(some)] {
			cellOf[first+i] = uint16(cell)
		}
	}
}

func widen(code *kernel.Code) (v Vector) {
	for d, x := range code {
		v[d] = float32(x)
	}
	return v
}
