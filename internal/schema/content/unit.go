package content

import (
	"errors"
	"fmt"
	"math"
)

// CheckLength returns an error unless a vector has the cluster's dimensions.
func CheckLength(v []float32, dimensions int) error {
	if len(v) != dimensions {
		return fmt.Errorf("the vector has %d dimensions, not %d as this cluster's do", len(v), dimensions)
	}
	return nil
}

// CheckVector returns an error if a vector has no direction.
func CheckVector(v []float32) error {
	_, err := lengthOf(v)
	return err
}

// Normalize sets unit, which may be v itself, to v at unit length.
func Normalize(unit, v []float32) error {
	if err := CheckLength(v, len(unit)); err != nil {
		return err
	}
	length, err := lengthOf(v)
	if err != nil {
		return err
	}
	scale := 1 / length
	for i, x := range v {
		unit[i] = float32(float64(x) * scale)
	}
	return nil
}

// lengthOf works in float64, where the square of no float32 overflows or vanishes.
func lengthOf(v []float32) (float64, error) {
	var squares float64
	for _, x := range v {
		squares += float64(x) * float64(x)
	}
	switch {
	case math.IsNaN(squares):
		return 0, errors.New("the vector holds NaN")
	case math.IsInf(squares, 0):
		return 0, errors.New("the vector holds an infinity")
	case squares == 0:
		return 0, errors.New("the vector is all zeros")
	}
	return math.Sqrt(squares), nil
}
