//go:build goexperiment.simd && amd64

package kernel

import "simd/archsimd"

// These loops wait for memory, and have no AVX-512 form.

func inBothLanes(table *NibbleTable) archsimd.Uint8x32 {
	var both [32]uint8
	*(*NibbleTable)(both[:16]), *(*NibbleTable)(both[16:]) = *table, *table
	return archsimd.LoadUint8x32(&both)
}

func addNibbles(sums []RowBytes, nibbles []Nibbles, groups []uint32, table *NibbleTable) {
	if active == portable {
		addNibblesPortable(sums, nibbles, groups, table)
		return
	}
	values, mask, sixteenth := inBothLanes(table), archsimd.BroadcastInt8x32(15), archsimd.BroadcastUint16x16(1<<12)
	sums = sums[:len(groups)]
	for i, group := range groups {
		both := archsimd.LoadUint8x32(&nibbles[group]).AsInt8x32()
		low, high := both.And(mask), both.AsUint16x16().MulHigh(sixteenth).AsInt8x32().And(mask)
		first, second := (*[32]uint8)(sums[i][:32]), (*[32]uint8)(sums[i][32:])
		archsimd.LoadUint8x32(first).AddSaturated(values.PermuteOrZeroGrouped(low)).Store(first)
		archsimd.LoadUint8x32(second).AddSaturated(values.PermuteOrZeroGrouped(high)).Store(second)
	}
	archsimd.ClearAVXUpperBits()
}

func keepPresent(masks []uint64, nibbles []Nibbles, groups []uint32) {
	if active == portable {
		keepPresentPortable(masks, nibbles, groups)
		return
	}
	low, high, zero := archsimd.BroadcastUint8x32(0x0f), archsimd.BroadcastUint8x32(0xf0), archsimd.BroadcastUint8x32(0)
	masks = masks[:len(groups)]
	for i, group := range groups {
		both := archsimd.LoadUint8x32(&nibbles[group])
		masks[i] &^= uint64(both.And(low).Equal(zero).ToBits()) | uint64(both.And(high).Equal(zero).ToBits())<<32
	}
	archsimd.ClearAVXUpperBits()
}

func reaching(sums, cuts archsimd.Uint8x32) uint64 {
	return uint64(sums.Max(cuts).Equal(sums).ToBits())
}

func keepSummed(masks []uint64, sums []RowBytes) {
	if active == portable {
		keepSummedPortable(masks, sums)
		return
	}
	one := archsimd.BroadcastUint8x32(1)
	masks = masks[:len(sums)]
	for i := range sums {
		first, second := archsimd.LoadUint8x32Slice(sums[i][:32]), archsimd.LoadUint8x32Slice(sums[i][32:])
		masks[i] &= reaching(first, one) | reaching(second, one)<<32
	}
	archsimd.ClearAVXUpperBits()
}

func keepReaching(masks []uint64, sums, lengths []RowBytes, groups []uint32, cuts *Cuts) {
	if active == portable {
		keepReachingPortable(masks, sums, lengths, groups, cuts)
		return
	}
	byClass, lowest := inBothLanes(&cuts.ByClass), archsimd.BroadcastUint8x32(cuts.ByClass[15])
	usual, last, zero := archsimd.BroadcastUint8x32(cuts.Usual), archsimd.BroadcastUint8x32(15), archsimd.BroadcastUint8x32(0)
	masks, sums = masks[:len(groups)], sums[:len(groups)]
	// Neither loop has a branch that depends on the sums, so the cache misses of the second overlap.
	var open [MostGroups]uint8 // the groups whose lengths must be read
	n := 0
	for i := range sums {
		first, second := archsimd.LoadUint8x32Slice(sums[i][:32]), archsimd.LoadUint8x32Slice(sums[i][32:])
		mask := masks[i] & (reaching(first, lowest) | reaching(second, lowest)<<32)
		masks[i], open[n%MostGroups] = mask, uint8(i)
		n += int((mask | -mask) >> 63)
	}
	for _, i := range open[:n] {
		first, second := archsimd.LoadUint8x32Slice(sums[i][:32]), archsimd.LoadUint8x32Slice(sums[i][32:])
		length := &lengths[groups[i]]
		firstClass := usual.SubSaturated(archsimd.LoadUint8x32Slice(length[:32])).Average(zero).Min(last)
		secondClass := usual.SubSaturated(archsimd.LoadUint8x32Slice(length[32:])).Average(zero).Min(last)
		masks[i] &= reaching(first, byClass.PermuteOrZeroGrouped(firstClass.AsInt8x32())) |
			reaching(second, byClass.PermuteOrZeroGrouped(secondClass.AsInt8x32()))<<32
	}
	archsimd.ClearAVXUpperBits()
}
