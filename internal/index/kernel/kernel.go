// Package kernel holds the inner loops of search, and is the only package that imports simd.
//
// Each loop exists for AVX-512, for AVX2 and in portable Go. All of them work in integers, so all give
// exactly the same answers.
package kernel

import (
	"fmt"
	"slices"
)

const (
	// Dim is the number of components in a vector.
	Dim = 64
	// TileRows is the number of rows whose signs are stored together, in two cache lines.
	TileRows = 16
	// GroupTiles is the number of tiles, from anywhere, that one step of Scan or Pick takes.
	GroupTiles = 4
	groupRows  = GroupTiles * TileRows
)

// Code is a vector at one byte a component: one cache line.
type Code [Dim]int8

// Query is a vector at two bytes a component, to multiply with a Code.
type Query [Dim]int16

type level int

const (
	portable level = iota
	avx2
	avx512
)

var (
	names  = []string{"portable", "avx2", "avx512"}
	active = supported()
)

// Name returns the kernel in use: "avx512", "avx2" or "portable".
func Name() string { return names[active] }

// Vectorized reports whether the kernel in use has vector instructions.
func Vectorized() bool { return active != portable }

// Available lists the kernels that this build can run on this processor, slowest first.
func Available() []string { return slices.Clone(names[:supported()+1]) }

// Use replaces the default, which is the fastest kernel. No search or build may be running.
func Use(name string) error {
	i := slices.Index(Available(), name)
	if i < 0 {
		return fmt.Errorf("kernel %q is not available here: choose from %v", name, Available())
	}
	active = level(i)
	return nil
}

// Dots sets out[i] to the inner product of q and codes[rows[i]].
func Dots(codes []Code, rows []uint32, q *Query, out []int32) {
	out = out[:len(rows)]
	if len(rows) == 0 {
		return
	}
	// Go has no prefetch instruction. A tight loop of independent loads overlaps the cache misses as
	// well, and the store keeps the compiler from dropping it.
	for i, row := range rows {
		out[i] = int32(codes[row][0])
	}
	dots(codes, rows, q, out)
}

func dotsPortable(codes []Code, rows []uint32, q *Query, out []int32) {
	for i, row := range rows {
		c := &codes[row]
		var even, odd int32
		for d := 0; d < Dim; d += 4 {
			even += int32(c[d])*int32(q[d]) + int32(c[d+2])*int32(q[d+2])
			odd += int32(c[d+1])*int32(q[d+1]) + int32(c[d+3])*int32(q[d+3])
		}
		out[i] = even + odd
	}
}
