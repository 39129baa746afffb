// Package embed turns text into the unit vectors that the index searches.
package embed

import (
	"errors"
	"fmt"
	"math"
)

// Dimensions is the length of every vector.
const Dimensions = 64

// An Embedder gives a text its unit vector. Only the empty text has none.
type Embedder interface {
	Embed(text string) (v [Dimensions]float32, ok bool)
}

// Normalize scales a caller's vector to unit length. It works in float64, where
// the square of no float32 overflows or vanishes.
func Normalize(v []float32) ([Dimensions]float32, error) {
	var unit [Dimensions]float32
	if len(v) != Dimensions {
		return unit, fmt.Errorf("the vector has %d dimensions, not %d", len(v), Dimensions)
	}
	var squares float64
	for _, x := range v {
		squares += float64(x) * float64(x)
	}
	switch {
	case math.IsNaN(squares):
		return unit, errors.New("the vector holds NaN")
	case math.IsInf(squares, 0):
		return unit, errors.New("the vector holds an infinity")
	case squares == 0:
		return unit, errors.New("the vector is all zeros")
	}
	scale := 1 / math.Sqrt(squares)
	for i, x := range v {
		unit[i] = float32(float64(x) * scale)
	}
	return unit, nil
}
