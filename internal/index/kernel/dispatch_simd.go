//go:build goexperiment.simd && amd64

package kernel

import "simd/archsimd"

func supported() level {
	switch {
	case archsimd.X86.AVX512() && archsimd.X86.AVX512VBMI():
		return avx512
	case archsimd.X86.AVX2():
		return avx2
	}
	return portable
}

// dots and between wait for memory or are brief, and have no AVX-512 form.

func dots(codes []Code, rows []uint32, q *Query, out []int32) {
	if active == portable {
		dotsPortable(codes, rows, q, out)
		return
	}
	dotsAVX2(codes, rows, q, out)
}

func between(products []Products, lo, hi int16, found []uint32) []uint32 {
	if active == portable {
		return betweenPortable(products, lo, hi, found)
	}
	return betweenAVX2(products, lo, hi, found)
}

func scan(tiles []Tile, list []uint32, t *Table, out []Sums) {
	switch active {
	case avx512:
		scanAVX512(tiles, list, t, out)
	case avx2:
		scanAVX2(tiles, list, t, out)
	case portable:
		scanPortable(tiles, list, t, out)
	}
}

func stream(s *Streamer, groups []Group, t *Table, cut int8) int {
	switch active {
	case avx512:
		return streamAVX512(s, groups, t, cut)
	case avx2:
		return streamAVX2(s, groups, t, cut)
	default:
		return streamPortable(s, groups, t, cut)
	}
}

func above(p *Picker, sums [][groupRows]int8, cuts [][GroupTiles]byte, pending [][8]byte) int {
	switch active {
	case avx512:
		return aboveAVX512(p, sums, cuts, pending)
	case avx2:
		return aboveAVX2(p, sums, cuts, pending)
	default:
		return abovePortable(p, sums, cuts, pending)
	}
}

func multiply(panels []Panel, f *Factor, out []Products) int16 {
	switch active {
	case avx512:
		return multiplyAVX512(panels, f, out)
	case avx2:
		return multiplyAVX2(panels, f, out)
	default:
		return multiplyPortable(panels, f, out)
	}
}
