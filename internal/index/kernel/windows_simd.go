//go:build goexperiment.simd && amd64

package kernel

import (
	"math/bits"
	"simd/archsimd"
	"unsafe"
)

// everyHighByte has a bit for the high byte of each posting in a step. That byte is its row over 16, which is enough
// to compare it with the bounds of groups.
const everyHighByte = 0xaaaa_aaaa_aaaa_aaaa

// Each of these has its number, or that many groups of rows, in every lane. A broadcast in the loop would be an SSE
// instruction (journal/sse-in-the-scan.md).
var sameBytes, sameRows = func() (bytes [256][32]uint8, rows [MostGroups][16]uint16) {
	for i := range 256 {
		for lane := range 32 {
			bytes[i][lane], rows[i][lane/2] = uint8(i), uint16(i*WordGroupRows)
		}
	}
	return bytes, rows
}()

// half returns 16 of the numbers from a place on, which the caller has checked.
func half(numbers *uint16, at uint32) *[16]uint16 {
	return (*[16]uint16)(unsafe.Add(unsafe.Pointer(numbers), 2*uintptr(at)))
}

// firstAmong returns the first posting of a step whose high byte has a bit, or listStep.
func firstAmong(bytes uint64) uint32 { return uint32(bits.TrailingZeros64(bytes&everyHighByte)) / 2 }

func listAddends(to *Addends, l *Windowed, stretches []Stretch, table *NibbleTable) {
	// The kernel reads up to two steps past a window.
	safe := len(stretches)
	for safe > 0 && int(l.Starts[stretches[safe-1].Start/WindowRows+1])+2*listStep > len(l.Postings) {
		safe--
	}
	if active == portable {
		safe = 0
	}
	if safe > 0 {
		listAddendsAVX2(to, l, stretches[:safe], table)
	}
	listAddendsPortable(to, l, stretches[safe:], table)
}

func listAddendsAVX2(to *Addends, l *Windowed, stretches []Stretch, table *NibbleTable) {
	values, fourBits, sixteenth := inBothLanes(table), archsimd.BroadcastUint16x16(15), archsimd.BroadcastUint16x16(1<<12)
	postings, n := &l.Postings[0], to.count
	for _, s := range stretches {
		at, start, end := l.Guess(s.Start)
		at = max(at, start+listStep/2) - listStep/2
		for at > start && half(postings, at)[0] >= uint16(s.Start<<4) {
			at = max(at, start+listStep) - listStep
		}
		first, last := archsimd.LoadUint8x32(&sameBytes[uint8(s.Start>>4)]), archsimd.LoadUint8x32(&sameBytes[uint8((s.End-1)>>4)])
		shift := archsimd.LoadUint16x16(&sameRows[uint8((s.At-s.Start%WindowRows)/WordGroupRows)])
		for through := uint32(listStep); through == listStep; at += listStep {
			low := archsimd.LoadUint16x16(half(postings, at)).AsUint8x32()
			high := archsimd.LoadUint16x16(half(postings, at+16)).AsUint8x32()
			before := min(end-at, firstAmong(reaching(low, first)|reaching(high, first)<<32))
			through = min(end-at, firstAmong(^(reaching(last, low) | reaching(last, high)<<32)))

			_ = to.places[n+listStep-1]
			for i := uint32(0); i == 0 || i < through-before; i += 16 {
				some := archsimd.LoadUint16x16(half(postings, at+before+i))
				some.MulHigh(sixteenth).Add(shift).Store(half(&to.places[0], n+i))
				values.PermuteOrZeroGrouped(some.And(fourBits).AsInt8x32()).AsUint16x16().Store(half(&to.values[0], n+i))
			}
			n += through - before
		}
	}
	to.count = n
	archsimd.ClearAVXUpperBits()
}

func findRows(present []uint64, l *Windowed, blocks []uint32) {
	if active == portable {
		findRowsPortable(present, l, blocks)
		return
	}
	findRowsAVX2(present, l, blocks)
	for i, rows := range present {
		if rows == 0 {
			present[i] = l.rowsOf(blocks[i])
		}
	}
}

// findRowsAVX2 looks at one step of postings around each guess. It gives zero where that may not have all of the block's.
func findRowsAVX2(present []uint64, l *Windowed, blocks []uint32) {
	postings, present := l.Postings, present[:len(blocks)]
	for i, block := range blocks {
		at, start, end := l.Guess(block * BlockRows)
		if at, present[i] = max(at, start+listStep/2)-listStep/2, 0; int(at)+listStep > len(postings) {
			continue
		}
		// A posting's high byte is shared by two blocks, so their rows are told apart afterwards.
		wanted, step := archsimd.LoadUint8x32(&sameBytes[uint8(block/2)]), (*[listStep]uint16)(postings[at:])
		low := archsimd.LoadUint16x16(half(&step[0], 0)).AsUint8x32().Equal(wanted).ToBits()
		high := archsimd.LoadUint16x16(half(&step[0], 16)).AsUint8x32().Equal(wanted).ToBits()
		found := (uint64(low) | uint64(high)<<32) & everyHighByte & (1<<(2*(end-at)) - 1)
		if edges := 1<<63 | -uint64(at-start)>>63<<1; found == 0 || found&edges != 0 {
			continue
		}
		rowOf := func(bit int) uint64 {
			p := uint32(step[uint(bit)/2%listStep])
			return uint64(^(p>>7^block)&1) << (p >> 1 & 56)
		}
		// The first, the second and the last posting need no branch, and are nearly always all.
		last := bits.Len64(found) - 1
		rest := found & (found - 1)
		rows := rowOf(bits.TrailingZeros64(found)) | rowOf(min(last, bits.TrailingZeros64(rest))) | rowOf(last)
		for rest &= (rest - 1) &^ (1 << (last & 63)); rest != 0; rest &= rest - 1 {
			rows |= rowOf(bits.TrailingZeros64(rest))
		}
		present[i] = rows
	}
	archsimd.ClearAVXUpperBits()
}
