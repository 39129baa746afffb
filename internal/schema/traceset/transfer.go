package traceset

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A transfer stores each trace in halves. The low ones are all that release 0.2.0 stored, and what the version store
// compares with its samples. The high ones are absent if no trace is exact.

// Halves is a transfer, of the API or of the store.
type Halves interface {
	GetPassages() []uint32
	GetHighBits() []uint32
}

// OfTransfer returns a transfer's traces.
func OfTransfer(transfer Halves) Set { return join(transfer.GetPassages(), transfer.GetHighBits()) }

// OfPassages returns the inexact traces that some fingerprint.Passages stand for.
func OfPassages(passages []uint32) Set { return join(passages, nil) }

func join(low, high []uint32) (s Set) {
	s = slices.Grow(s, len(low))
	for i, half := range low {
		t := Trace(half)
		if i < len(high) {
			t |= Trace(high[i]) << 32
		}
		s = append(s, t)
	}
	return s.Tidy()
}

// Split returns the halves of a set.
func (s Set) Split() (low, high []uint32) {
	for _, t := range s {
		low, high = append(low, uint32(t)), append(high, uint32(t>>32))
	}
	if !slices.ContainsFunc(s, Trace.IsExact) {
		return low, nil
	}
	return low, high
}

// Transfer returns the record that the traces have gone from one file to another. With no other, it is a cut.
func (s Set) Transfer(from, to string) *picketv1.Transfer {
	transfer := &picketv1.Transfer{From: from, To: to}
	transfer.Passages, transfer.HighBits = s.Split()
	return transfer
}

// Numbers returns a set as the API lists it.
func (s Set) Numbers() []uint64 {
	numbers := make([]uint64, len(s))
	for i, t := range s {
		numbers[i] = uint64(t)
	}
	return numbers
}

// OfNumbers undoes Numbers.
func OfNumbers(numbers []uint64) (s Set) {
	s = slices.Grow(s, len(numbers))
	for _, n := range numbers {
		s = append(s, Trace(n))
	}
	return s.Tidy()
}
