package nearest

import (
	"math"
	"math/rand/v2"

	"larkmoor.example/picket/internal/index/kernel"
)

// directions are those of the cells.
type directions struct {
	codes  []kernel.Code
	panels []kernel.Panel
}

func directionsOf(codes []kernel.Code) (ds directions) {
	for i := range codes {
		ds.addCode(&codes[i])
	}
	return ds
}

// scaleOf returns what makes a direction's code a unit vector.
func scaleOf(code *kernel.Code) float32 {
	v := widen(code)
	return 1 / sqrt(dot(&v, &v))
}

// randomDirections returns so many, at the length of a code. They owe nothing to the rows, which a reach relies on.
func randomDirections(count int, seed uint64) (ds directions) {
	rng := rand.New(rand.NewPCG(seed, 0))
	for range count {
		var v Vector
		for d := range v {
			v[d] = float32(rng.NormFloat64())
		}
		var code kernel.Code
		scale := codeScale / sqrt(dot(&v, &v))
		for d, x := range v {
			code[d] = int8(max(-kernel.PanelLimit, min(kernel.PanelLimit, round(x*scale))))
		}
		ds.addCode(&code)
	}
	return ds
}

func (ds *directions) addCode(code *kernel.Code) {
	n := len(ds.codes)
	if n%kernel.PanelRows == 0 {
		ds.panels = append(ds.panels, kernel.Panel{})
	}
	ds.codes = append(ds.codes, *code)
	ds.panels[n/kernel.PanelRows].Set(n%kernel.PanelRows, code)
}

// choice is a row's nearest direction, and its product with it.
type choice struct {
	cell uint16
	fit  int16
}

// assign sets cellOf to each row's nearest direction.
func (ds *directions) assign(j job, rows []kernel.Code, cellOf []uint16) error {
	const (
		step = 128
		tile = 2 // panels that stay in the first-level cache while a step's rows pass them
	)
	return j.inParallel(len(rows), step, func(start, end int) {
		var (
			products [tile]kernel.Products
			factors  [step]kernel.Factor
			best     [step]choice
		)
		found := make([]uint32, 0, 16)
		for i := range end - start {
			best[i].fit = math.MinInt16
			factors[i].Set(&rows[start+i])
		}
		for p := 0; p < len(ds.panels); p += tile {
			panels := ds.panels[p:min(p+tile, len(ds.panels))]
			for i := range end - start {
				if fit := kernel.Multiply(panels, &factors[i], products[:]); fit > best[i].fit {
					found = kernel.Between(products[:len(panels)], fit-1, fit, found[:0])
					best[i] = choice{cell: uint16(p*kernel.PanelRows) + uint16(found[0]), fit: fit}
				}
			}
		}
		for i := range end - start {
			cellOf[start+i] = best[i].cell
		}
	})
}

func widen(code *kernel.Code) (v Vector) {
	for d, x := range code {
		v[d] = float32(x)
	}
	return v
}
