//go:build goexperiment.simd && amd64

package kernel

import (
	"math/bits"
	"runtime"
	"simd/archsimd"
	"slices"
)

// These loops wait for memory, and have no AVX-512 form.

func inBothLanes(table *NibbleTable) archsimd.Uint8x32 {
	lane := archsimd.LoadUint8x16(table)
	return archsimd.BroadcastUint8x32(0).SetLo(lane).SetHi(lane)
}

// halves returns the bytes of a group's first 32 rows, and those of the others.
func halves(rows *RowBytes) (first, second *[32]uint8) {
	return (*[32]uint8)(rows[:32]), (*[32]uint8)(rows[32:])
}

// addDense takes four lists at a time, since memory serves four streams over twice as fast as one.
func addDense(sums []RowBytes, lists []Dense, groups []uint32) {
	if active == portable {
		addDensePortable(sums, lists, groups)
		return
	}
	// The processor reads ahead by itself where groups lie close together.
	scattered := len(groups) > 0 && int(groups[len(groups)-1]-groups[0]) >= 2*len(groups)
	for some := range slices.Chunk(lists, 4) {
		if scattered {
			touchDense(some, groups)
		}
		if len(some) == 1 {
			addOneDense(sums, some[0], groups)
			continue
		}
		idle := Dense{some[0].Nibbles, new(NibbleTable)}
		four := [4]Dense{idle, idle, idle, idle}
		copy(four[:], some)
		addFourDense(sums, &four, groups)
	}
}

// touchDense loads some groups of up to four lists, in a loop so tight that the cache misses overlap.
func touchDense(lists []Dense, groups []uint32) {
	last, touched := len(lists)-1, uint8(0)
	a := lists[0].Nibbles
	b, c, d := lists[min(1, last)].Nibbles[:len(a)], lists[min(2, last)].Nibbles[:len(a)], lists[last].Nibbles[:len(a)]
	for _, group := range groups {
		touched += a[group][0] + b[group][0] + c[group][0] + d[group][0]
	}
	runtime.KeepAlive(touched)
}

func addOneDense(sums []RowBytes, list Dense, groups []uint32) {
	values, mask, sixteenth := inBothLanes(list.Table), archsimd.BroadcastInt8x32(15), archsimd.BroadcastUint16x16(1<<12)
	sums = sums[:len(groups)]
	for i, group := range groups {
		both := archsimd.LoadUint8x32(&list.Nibbles[group])
		first, second := halves(&sums[i])
		addLow(archsimd.LoadUint8x32(first), values, both, mask).Store(first)
		addLow(archsimd.LoadUint8x32(second), values, shifted(both, sixteenth), mask).Store(second)
	}
	archsimd.ClearAVXUpperBits()
}

func addFourDense(sums []RowBytes, lists *[4]Dense, groups []uint32) {
	mask, sixteenth := archsimd.BroadcastInt8x32(15), archsimd.BroadcastUint16x16(1<<12)
	valuesA, valuesB := inBothLanes(lists[0].Table), inBothLanes(lists[1].Table)
	valuesC, valuesD := inBothLanes(lists[2].Table), inBothLanes(lists[3].Table)
	listA := lists[0].Nibbles
	listB, listC, listD := lists[1].Nibbles[:len(listA)], lists[2].Nibbles[:len(listA)], lists[3].Nibbles[:len(listA)]
	sums = sums[:len(groups)]
	for i, group := range groups {
		a, b := archsimd.LoadUint8x32(&listA[group]), archsimd.LoadUint8x32(&listB[group])
		c, d := archsimd.LoadUint8x32(&listC[group]), archsimd.LoadUint8x32(&listD[group])
		first, second := halves(&sums[i])
		sum := addLow(addLow(archsimd.LoadUint8x32(first), valuesA, a, mask), valuesB, b, mask)
		addLow(addLow(sum, valuesC, c, mask), valuesD, d, mask).Store(first)
		a, b, c, d = shifted(a, sixteenth), shifted(b, sixteenth), shifted(c, sixteenth), shifted(d, sixteenth)
		sum = addLow(addLow(archsimd.LoadUint8x32(second), valuesA, a, mask), valuesB, b, mask)
		addLow(addLow(sum, valuesC, c, mask), valuesD, d, mask).Store(second)
	}
	archsimd.ClearAVXUpperBits()
}

// addLow adds the value of each byte's low four bits.
func addLow(sums, values, postings archsimd.Uint8x32, fourBits archsimd.Int8x32) archsimd.Uint8x32 {
	return sums.AddSaturated(values.PermuteOrZeroGrouped(postings.AsInt8x32().And(fourBits)))
}

// shifted has each byte's high four bits as its low ones. It multiplies, since a shift would bring an SSE instruction
// (journal/sse-in-the-scan.md).
func shifted(postings archsimd.Uint8x32, sixteenth archsimd.Uint16x16) archsimd.Uint8x32 {
	return postings.AsUint16x16().MulHigh(sixteenth).AsUint8x32()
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

func keepSummed(masks []uint64, sums []RowBytes, least uint8) {
	if active == portable {
		keepSummedPortable(masks, sums, least)
		return
	}
	cut := archsimd.LoadUint8x32(&sameBytes[least])
	masks = masks[:len(sums)]
	for i := range sums {
		first, second := halves(&sums[i])
		masks[i] &= reaching(archsimd.LoadUint8x32(first), cut) | reaching(archsimd.LoadUint8x32(second), cut)<<32
	}
	archsimd.ClearAVXUpperBits()
}

func selectAtLeast(room, subsets []Subset, sums []RowBytes, least uint8) (selected []Subset, rows int) {
	if active == portable {
		return selectAtLeastPortable(room, subsets, sums, least)
	}
	cut, n := archsimd.LoadUint8x32(&sameBytes[least]), uint64(0)
	for _, s := range subsets {
		first, second := halves(&sums[s.Place])
		mask := s.Mask & (reaching(archsimd.LoadUint8x32(first), cut) | reaching(archsimd.LoadUint8x32(second), cut)<<32)
		room[n].Place, room[n].Mask = s.Place, mask
		n, rows = n+(mask|-mask)>>63, rows+bits.OnesCount64(mask)
	}
	archsimd.ClearAVXUpperBits()
	return room[:n], rows
}

func keepReaching(room *Reached, masks []uint64, sums []RowBytes, lengths Lengths, groups []uint32, cuts *Cuts) []uint8 {
	if active == portable {
		return keepReachingPortable(room, masks, sums, lengths, groups, cuts)
	}
	masks, sums = masks[:len(groups)], sums[:len(groups)]
	// No loop has a branch that depends on the sums, so the cache misses overlap.
	var n uint64
	for i, group := range groups {
		first, second := halves(&sums[i])
		lowest := archsimd.LoadUint8x32(&sameBytes[cuts.byLength[lengths.Shortest[group]]])
		room[uint8(n)] = uint8(i)
		n += -reaching(archsimd.LoadUint8x32(first).Max(archsimd.LoadUint8x32(second)), lowest) >> 63
	}
	open, touched := room[:n], uint8(0)
	for _, i := range open {
		touched += lengths.Rows[groups[i]][0]
	}
	runtime.KeepAlive(touched)

	byClass, usual := inBothLanes(&cuts.byClass), archsimd.BroadcastUint8x32(cuts.usual)
	last, zero := archsimd.BroadcastUint8x32(15), archsimd.BroadcastUint8x32(0)
	n = 0
	for _, i := range open {
		first, second := halves(&sums[i])
		firstLengths, secondLengths := halves(&lengths.Rows[groups[i]])
		firstClass := usual.SubSaturated(archsimd.LoadUint8x32(firstLengths)).Average(zero).Min(last)
		secondClass := usual.SubSaturated(archsimd.LoadUint8x32(secondLengths)).Average(zero).Min(last)
		mask := masks[i] & (reaching(archsimd.LoadUint8x32(first), byClass.PermuteOrZeroGrouped(firstClass.AsInt8x32())) |
			reaching(archsimd.LoadUint8x32(second), byClass.PermuteOrZeroGrouped(secondClass.AsInt8x32()))<<32)
		masks[i], room[uint8(n)] = mask, i
		n += (mask | -mask) >> 63
	}
	archsimd.ClearAVXUpperBits()
	return room[:n]
}
