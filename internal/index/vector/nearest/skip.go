package nearest

import "sort"

// SkipTo drops the runs that end by row, in time logarithmic in their number.
func SkipTo(runs []Run, row uint32) []Run {
	step := 1
	for ; step < len(runs) && runs[step].End <= row; step *= 2 {
		runs = runs[step:]
	}
	return runs[sort.Search(min(step, len(runs)), func(i int) bool { return runs[i].End > row }):]
}
