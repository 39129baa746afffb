//go:build goexperiment.simd && amd64

package kernel

import (
	"math/bits"
	"simd/archsimd"
)

// interleaving has the indexes that take bytes from two vectors in turn: their lower halves, and then their upper.
var interleaving = func() (indexes [2][64]byte) {
	for i := range 128 {
		indexes[i/64][i%64] = byte(i/2 + i%2*64)
	}
	return indexes
}()

func unpack(to, heads, tails []byte, shorts *Shorts, padded bool) (written, taken int) {
	const step = 64
	if active != avx512 || !archsimd.X86.AVX512VBMI2() || cap(heads) < len(heads)+step || cap(tails) < len(heads)+step {
		return unpackPortable(to, heads, tails, shorts, padded)
	}
	firstLow, firstHigh := archsimd.LoadUint8x64Slice(shorts.First[:]), archsimd.LoadUint8x64Slice(shorts.First[step:])
	secondLow, secondHigh := archsimd.LoadUint8x64Slice(shorts.Second[:]), archsimd.LoadUint8x64Slice(shorts.Second[step:])
	lower, upper := archsimd.LoadUint8x64(&interleaving[0]), archsimd.LoadUint8x64(&interleaving[1])
	firstLong, zero := archsimd.BroadcastUint8x64(FirstLongHead), archsimd.Uint8x64{}
	firstPlain, firstLone, thirtyTwo := archsimd.BroadcastUint8x64(plainTail), archsimd.BroadcastUint8x64(loneTail), archsimd.BroadcastUint8x64(32)
	always := uint64(0x5555555555555555) // the bytes that are kept even if they are zero
	if padded {
		always = ^uint64(0)
	}
	lowest := func(n int) uint64 { return uint64(1)<<uint(max(n, 0)) - 1 }
	for at := 0; at < len(heads); at += step {
		left := len(heads) - at
		head := archsimd.LoadUint8x64Slice(heads[at : at+step])
		long := head.GreaterEqual(firstLong)
		tail := archsimd.LoadUint8x64Slice(tails[taken : taken+step]).Expand(long)
		taken += bits.OnesCount64(long.ToBits() & lowest(left))
		isPlain, isLone := tail.GreaterEqual(firstPlain), tail.GreaterEqual(firstLone)
		first := head.Merge(head.Sub(firstLong).Merge(tail.Or(firstPlain), isLone), isPlain)
		second := tail.Merge(zero.Merge(head.Sub(tail.And(thirtyTwo)), isLone), isPlain)
		first = first.Merge(firstLow.ConcatPermute(firstHigh, head), long)
		second = second.Merge(secondLow.ConcatPermute(secondHigh, head), long)

		pairs := first.ConcatPermute(second, lower)
		kept := (pairs.NotEqual(zero).ToBits() | always) & lowest(2*left)
		pairs.Compress(archsimd.Mask8x64FromBits(kept)).StoreSlice(to[written:])
		written += bits.OnesCount64(kept)

		pairs = first.ConcatPermute(second, upper)
		kept = (pairs.NotEqual(zero).ToBits() | always) & lowest(2*left-step)
		pairs.Compress(archsimd.Mask8x64FromBits(kept)).StoreSlice(to[written:])
		written += bits.OnesCount64(kept)
	}
	archsimd.ClearAVXUpperBits()
	return written, taken
}
