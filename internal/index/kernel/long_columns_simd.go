//go:build goexperiment.simd && amd64

package kernel

import (
	"math/bits"
	"simd/archsimd"
	"unsafe"
)

// keepAgreeing takes the steps of Tally.reaching. It adds a few columns to all of the lines before it goes on to the next
// few, so that it reads memory in a few streams, and the adding hides behind the reading.
func keepAgreeing(lines []Line, list []uint32, t *Tally, masks []Line) {
	if active == portable {
		keepAgreeingPortable(lines, list, t, masks)
		return
	}
	counts, digits := t.roomFor(len(list)), t.digits()
	t.startCounts(counts, lines, list)
	for c := t.Columns; len(c) > 0; c = c[ColumnStep:] {
		if active == avx512 {
			addColumnsAVX512(counts, digits, lines, list, (*[ColumnStep]Column)(c))
		} else {
			addColumnsAVX2(counts, digits, lines, list, (*[ColumnStep]Column)(c))
		}
	}
	for i := range list {
		keepAtLeast(&masks[i], counts[i*digits:][:digits], t.Least)
	}
	archsimd.ClearAVXUpperBits()
}

// roomFor returns a count of zero for each of so many lines.
func (t *Tally) roomFor(lines int) []Line {
	t.counts = append(t.counts[:0], make([]Line, lines*t.digits())...)
	return t.counts
}

func halfOf(line *Line, half int) *[4]uint64 { return &(*[2][4]uint64)(unsafe.Pointer(line))[half&1] }

func loadHalf(line *Line, half int) archsimd.Uint64x4 {
	return archsimd.LoadUint64x4(halfOf(line, half))
}

func loadLine(line *Line) archsimd.Uint64x8 { return archsimd.LoadUint64x8((*[LineWords]uint64)(line)) }

func storeLine(line *Line, v archsimd.Uint64x8) { v.Store((*[LineWords]uint64)(line)) }

var everyRow = [4]uint64{^uint64(0), ^uint64(0), ^uint64(0), ^uint64(0)}

// startCounts gives each row its head start.
func (t *Tally) startCounts(counts, lines []Line, list []uint32) {
	var members [Classes][4]uint64
	var withDigit [countBits]uint16 // the classes whose head starts have each
	for class, start := range &t.HeadStarts {
		for ; start != 0; start &= start - 1 {
			withDigit[bits.TrailingZeros16(start)] |= 1 << class
		}
	}
	digits := t.digits()
	for i := range 2 * len(list) {
		count, l, half := counts[i/2*digits:][:digits], lines[list[i/2]:], i%2
		archsimd.LoadUint64x4(&everyRow).Store(&members[0])
		for digit, column := range &t.ClassStarts {
			set, lower, upper := loadHalf(&l[column], half), members[:1<<digit], members[1<<digit:][:1<<digit]
			for class := range lower {
				all := archsimd.LoadUint64x4(&lower[class])
				all.And(set).Store(&upper[class])
				all.AndNot(set).Store(&lower[class])
			}
		}
		for digit, classes := range withDigit[:digits] {
			word := loadHalf(&count[digit], half)
			for ; classes != 0; classes &= classes - 1 {
				word = word.Or(archsimd.LoadUint64x4(&members[bits.TrailingZeros16(classes)%Classes]))
			}
			word.Store(halfOf(&count[digit], half))
		}
	}
}

func addThreeAVX512(a, b, c archsimd.Uint64x8) (sum, carry archsimd.Uint64x8) {
	either := b.Xor(c)
	return a.Xor(either), b.And(c).Or(either.And(a))
}

//go:noinline
func addColumnsAVX512(counts []Line, digits int, lines []Line, list []uint32, c *[ColumnStep]Column) {
	flip := archsimd.BroadcastUint64x8
	f0, f1, f2, f3 := flip(c[0].Flip), flip(c[1].Flip), flip(c[2].Flip), flip(c[3].Flip)
	f4, f5, f6, f7 := flip(c[4].Flip), flip(c[5].Flip), flip(c[6].Flip), flip(c[7].Flip)
	for i, at := range list {
		count, l := counts[i*digits:][:digits], lines[at:]
		ones, a := addThreeAVX512(loadLine(&count[0]), loadLine(&l[c[0].Start]).Xor(f0), loadLine(&l[c[1].Start]).Xor(f1))
		ones, b := addThreeAVX512(ones, loadLine(&l[c[2].Start]).Xor(f2), loadLine(&l[c[3].Start]).Xor(f3))
		twos, first := addThreeAVX512(loadLine(&count[1]), a, b)
		ones, a = addThreeAVX512(ones, loadLine(&l[c[4].Start]).Xor(f4), loadLine(&l[c[5].Start]).Xor(f5))
		ones, b = addThreeAVX512(ones, loadLine(&l[c[6].Start]).Xor(f6), loadLine(&l[c[7].Start]).Xor(f7))
		twos, second := addThreeAVX512(twos, a, b)
		fours, carry := addThreeAVX512(loadLine(&count[2]), first, second)
		storeLine(&count[0], ones)
		storeLine(&count[1], twos)
		storeLine(&count[2], fours)
		for digit := 3; digit < len(count); digit++ {
			before := loadLine(&count[digit])
			storeLine(&count[digit], before.Xor(carry))
			carry = carry.And(before)
		}
	}
}

func addThreeAVX2(a, b, c archsimd.Uint64x4) (sum, carry archsimd.Uint64x4) {
	either := b.Xor(c)
	return a.Xor(either), b.And(c).Or(either.And(a))
}

func agreeing(lines []Line, half int, c *Column) archsimd.Uint64x4 {
	return loadHalf(&lines[c.Start], half).Xor(archsimd.BroadcastUint64x4(c.Flip))
}

// addColumnsAVX2 takes too many instructions for its cache misses to overlap. So it first loads a word of each line in a
// tight loop, and returns their sum to keep the loads alive.
//
//go:noinline
func addColumnsAVX2(counts []Line, digits int, lines []Line, list []uint32, c *[ColumnStep]Column) (touched uint64) {
	for _, at := range list {
		for i := range c {
			touched += lines[c[i].Start+int(at)][0]
		}
	}
	for i := range 2 * len(list) {
		count, l, half := counts[i/2*digits:][:digits], lines[list[i/2]:], i%2
		ones, a := addThreeAVX2(loadHalf(&count[0], half), agreeing(l, half, &c[0]), agreeing(l, half, &c[1]))
		ones, b := addThreeAVX2(ones, agreeing(l, half, &c[2]), agreeing(l, half, &c[3]))
		twos, first := addThreeAVX2(loadHalf(&count[1], half), a, b)
		ones, a = addThreeAVX2(ones, agreeing(l, half, &c[4]), agreeing(l, half, &c[5]))
		ones, b = addThreeAVX2(ones, agreeing(l, half, &c[6]), agreeing(l, half, &c[7]))
		twos, second := addThreeAVX2(twos, a, b)
		fours, carry := addThreeAVX2(loadHalf(&count[2], half), first, second)
		ones.Store(halfOf(&count[0], half))
		twos.Store(halfOf(&count[1], half))
		fours.Store(halfOf(&count[2], half))
		for digit := 3; digit < len(count); digit++ {
			before := loadHalf(&count[digit], half)
			before.Xor(carry).Store(halfOf(&count[digit], half))
			carry = carry.And(before)
		}
	}
	return touched
}

// keepAtLeast compares from the lowest digit up, so that a higher one overrules those before it.
func keepAtLeast(mask *Line, count []Line, least uint16) {
	for half := range 2 {
		enough := loadHalf(mask, half)
		for digit := range count {
			if word := loadHalf(&count[digit], half); least>>digit&1 != 0 {
				enough = enough.And(word)
			} else {
				enough = enough.Or(word)
			}
		}
		enough.And(loadHalf(mask, half)).Store(halfOf(mask, half))
	}
}
