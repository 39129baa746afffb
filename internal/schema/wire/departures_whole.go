package wire

import (
	"bytes"
	"slices"
)

// Canonical encodes a departure alike in every cluster, whatever order its rules were stored in.
func (d *WholeDeparture) Canonical() []byte {
	order := func(a, b *FrozenRules) int {
		first, _ := a.MarshalVT() // names are valid text
		second, _ := b.MarshalVT()
		return bytes.Compare(first, second)
	}
	sorted := &WholeDeparture{
		Exclusions: slices.SortedFunc(slices.Values(d.GetExclusions()), order), Viewers: slices.SortedFunc(slices.Values(d.GetViewers()), order),
	}
	encoded, _ := sorted.MarshalVT()
	return encoded
}
