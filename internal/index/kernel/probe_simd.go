//go:build goexperiment.simd && amd64

package kernel

import (
	"math/bits"
	"simd/archsimd"
)

func probe(text, pattern []byte) (mayHave bool, zeros int) {
	const step = 32
	middle, last := len(pattern)/2, len(pattern)-1
	if active == portable || cap(text) < len(text)+last+step {
		return probePortable(text, pattern)
	}
	a, b := archsimd.LoadUint8x32(&sameBytes[pattern[0]]), archsimd.LoadUint8x32(&sameBytes[pattern[middle]])
	c, zero := archsimd.LoadUint8x32(&sameBytes[pattern[last]]), archsimd.LoadUint8x32(&sameBytes[0])
	lowest := func(n int) uint32 { return uint32(uint64(1)<<(uint(min(max(n, 0), step))&63) - 1) }
	var found uint32
	for at := 0; at < len(text); at += step {
		first := archsimd.LoadUint8x32Slice(text[at : at+step])
		second := archsimd.LoadUint8x32Slice(text[at+middle : at+middle+step])
		third := archsimd.LoadUint8x32Slice(text[at+last : at+last+step])
		found |= first.Equal(a).And(second.Equal(b)).And(third.Equal(c)).ToBits() & lowest(len(text)-last-at)
		zeros += bits.OnesCount32(first.Equal(zero).ToBits() & lowest(len(text)-at))
	}
	archsimd.ClearAVXUpperBits()
	return found != 0, zeros
}
