// Package traceset is the stored form of traces, by which text is followed from one file to another. Package traces
// makes them from text.
package traceset

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
)

// A Trace is a hash of 64 bits. Its low half is the sentence's hash among fingerprint.Passages. Where only that half
// is known, as of erased text and of what release 0.2.0 recorded, the high half is 0.
type Trace uint64

// IsExact reports whether all 64 bits are known. Any other trace may match by chance, so a match may only close access.
func (t Trace) IsExact() bool { return t>>32 != 0 }

// Inexact returns the trace as it would be known by its low half.
func (t Trace) Inexact() Trace { return Trace(uint32(t)) }

// Matches reports whether two traces are the same as far as both are known.
func (t Trace) Matches(other Trace) bool {
	return t == other || t == other.Inexact() || t.Inexact() == other
}

// Rank is a number in whose order the traces with one low half lie together, the inexact one first.
func (t Trace) Rank() uint64 { return bits.RotateLeft64(uint64(t), 32) }

// OfRank undoes Rank.
func OfRank(rank uint64) Trace { return Trace(bits.RotateLeft64(rank, 32)) }

func (t Trace) String() string { return fmt.Sprintf("%016x", uint64(t)) }

// Exact makes a trace of a hash. Neither half may be 0: the low one would be the separator in a record.
func Exact(hash uint64) Trace { return Trace(max(hash>>32, 1)<<32 | uint64(max(uint32(hash), 1))) }

func compare(a, b Trace) int { return cmp.Compare(a.Rank(), b.Rank()) }

// A Set has each trace once, in the order of Rank. No method changes one.
type Set []Trace

// NewSet returns the set of some traces.
func NewSet(some ...Trace) Set { return Set(slices.Clone(some)).Tidy() }

// Tidy makes a set, in place, of traces that were appended in any order.
func (s Set) Tidy() Set {
	slices.SortFunc(s, compare)
	return slices.Compact(s)
}

// HasExactly reports whether a trace is exact, and in the set with all its bits.
func (s Set) HasExactly(t Trace) bool {
	_, found := slices.BinarySearchFunc(s, t, compare)
	return found && t.IsExact()
}

// Has reports whether a trace matches one in the set.
func (s Set) Has(t Trace) bool {
	i, _ := slices.BinarySearchFunc(s, t.Inexact(), compare)
	for ; i < len(s) && s[i].Inexact() == t.Inexact(); i++ {
		if s[i].Matches(t) {
			return true
		}
	}
	return false
}

// Count returns how many of some traces the set has.
func (s Set) Count(some Set) (n int) {
	for _, t := range some {
		if s.Has(t) {
			n++
		}
	}
	return n
}

// Among returns those of the traces that another set has too.
func (s Set) Among(other Set) Set {
	return slices.DeleteFunc(slices.Clone(s), func(t Trace) bool { return !other.Has(t) })
}

// Without returns those of the traces that another set lacks.
func (s Set) Without(other Set) Set { return slices.DeleteFunc(slices.Clone(s), other.Has) }

// Union returns the traces that are in either set. It keeps an inexact one beside an exact one, which may be another's.
func (s Set) Union(other Set) Set { return slices.Concat(s, other).Tidy() }
