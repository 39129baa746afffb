package view

import (
	"sync/atomic"

	"larkmoor.example/picket/internal/consistency/token"
)

// A Floor is a point that only rises, until the history changes.
type Floor struct{ Point atomic.Pointer[token.Point] }

func (f *Floor) Raise(to token.Point) {
	for {
		if old := f.Point.Load(); old != nil && old.Covers(to) || f.Point.CompareAndSwap(old, &to) {
			return
		}
	}
}

func (f *Floor) reached(at token.Point) bool {
	point := f.Point.Load()
	return point == nil || point.History != at.History || at.Covers(*point)
}
