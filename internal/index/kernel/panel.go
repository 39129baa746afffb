package kernel

import (
	"encoding/binary"
	"math"
)

const (
	// PanelRows is the number of vectors in a Panel.
	PanelRows = 128
	// PanelLimit bounds the size of a component in a Panel, so that no pair of products overflows.
	PanelLimit = 63
)

// Panel holds vectors transposed, two components at a time, so that one vector is multiplied with all
// of them at once. Components are stored plus panelBias: the multiply instruction wants one side unsigned.
type Panel [Dim / 2][2 * PanelRows]uint8

const panelBias = PanelLimit + 1

// Set stores a vector whose components are within ±PanelLimit.
func (p *Panel) Set(row int, c *Code) {
	for d, x := range c {
		p[d/2][2*row+d%2] = uint8(x + panelBias)
	}
}

// Products holds the inner products with one Panel.
type Products [PanelRows]int16

// Factor is a Code made ready for Multiply.
type Factor struct {
	code   Code
	unbias int16 // takes panelBias out of a product. Sums wrap on the way, and come out right
}

// Set makes f stand for c.
func (f *Factor) Set(c *Code) {
	var sum int16
	for _, x := range c {
		sum += int16(x)
	}
	f.code, f.unbias = *c, -sum*panelBias
}

// Multiply sets out[i] to the inner products of f with panels[i], which must fit an int16,
// and returns the largest.
func Multiply(panels []Panel, f *Factor, out []Products) int16 {
	return multiply(panels, f, out[:len(panels)])
}

func multiplyPortable(panels []Panel, f *Factor, out []Products) int16 {
	const (
		ones = 1 + 1<<16 + 1<<32 + 1<<48
		low  = 0xff * ones
	)
	// Four 16-bit lanes to a word. Each ends as its product plus 2^15, so no borrow between them remains.
	c := &f.code
	start, best := uint64(1<<15)*ones, int16(math.MinInt16)
	for _, x := range c {
		start -= uint64(x) * panelBias * ones
	}
	for i := range panels {
		var words [PanelRows / 4]uint64
		for d := range panels[i] {
			x, y, pairs := uint64(c[2*d]), uint64(c[2*d+1]), &panels[i][d]
			for w := range words {
				four := binary.LittleEndian.Uint64(pairs[8*w:])
				words[w] += four&low*x + four>>8&low*y
			}
		}
		for r := range out[i] {
			out[i][r] = int16((words[r/4]+start)>>(r%4*16)) ^ math.MinInt16
			best = max(best, out[i][r])
		}
	}
	return best
}

// Between appends to found the number of each product that is above lo and at most hi.
func Between(products []Products, lo, hi int16, found []uint32) []uint32 {
	return between(products, lo, hi, found)
}

func betweenPortable(products []Products, lo, hi int16, found []uint32) []uint32 {
	for i := range products {
		for r, x := range &products[i] {
			if x > lo && x <= hi {
				found = append(found, uint32(i*PanelRows+r))
			}
		}
	}
	return found
}
