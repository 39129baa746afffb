package kernel

import (
	"encoding/binary"
	"math"
	"unsafe"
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

// eight returns the components from d on as one word, the first in its lowest byte.
func (c *Code) eight(d int) uint64 { return le.Uint64((*[Dim]byte)(unsafe.Pointer(c))[d:]) }

// SetHalves stores half of each of up to PanelRows codes, rounded down.
func (p *Panel) SetHalves(codes []Code) {
	const tops, rest = 0x8080808080808080, 0x7f7f7f7f7f7f7f7f
	for row := range codes[:min(len(codes), PanelRows)] {
		for d := 0; d < Dim; d += 8 {
			eight := (codes[row].eight(d) ^ tops) >> 1 & rest // adding 128 and halving adds panelBias
			le.PutUint16(p[d/2][2*row:], uint16(eight))
			le.PutUint16(p[d/2+1][2*row:], uint16(eight>>16))
			le.PutUint16(p[d/2+2][2*row:], uint16(eight>>32))
			le.PutUint16(p[d/2+3][2*row:], uint16(eight>>48))
		}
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
	const ones, tops = 1 + 1<<16 + 1<<32 + 1<<48, 0x8080808080808080
	var lanes uint64 // four sums of components plus 128
	for d := 0; d < Dim; d += 8 {
		eight := c.eight(d) ^ tops
		lanes += eight&(0xff*ones) + eight>>8&(0xff*ones)
	}
	sum := int16(lanes*ones>>48) - 128*Dim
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
