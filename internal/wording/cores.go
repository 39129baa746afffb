package wording

import (
	"iter"
	"slices"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A gap is what lies between two words. A note may begin or end at any but a space.
type gap uint8

const (
	space gap = iota
	pause     // a comma, or a mark that opens a word
	stop      // any other mark, or the end of a line
)

const (
	// A note has up to so many phrases, before the text or after it. A phrase ends at a stop.
	noteBefore, noteAfter = 8, 24
	// A short note has up to so many gaps. A pause is enough to set it off, and a text may have one at each end.
	shortBefore, shortAfter = 2, 4
)

func gapAfter(field string) gap {
	switch last, _ := utf8.DecodeLastRuneInString(field); {
	case last == ',', last == '，', last == '、', unicode.Is(unicode.Ps, last):
		return pause
	case unicode.IsPunct(last):
		return stop
	}
	return space
}

// Cores returns the wordings of a text, and of what is left of it without each note that may have been added at its ends.
// They go into the log, so each has only the positions and values of the bytes that differ from the one before.
func Cores(chunks []*picketv1.Chunk) (cores [][]byte) {
	words := wordsOf(chunks)
	if len(words) == 0 {
		return nil
	}
	starts := append([]int{0}, cuts(slices.All(words), shortBefore, noteBefore)...)
	ends := append([]int{len(words)}, cuts(slices.Backward(words), shortAfter, noteAfter)...)
	previous := make([]byte, size)
	for before, start := range starts {
		s := sketch{start: start, end: start}
		for after, end := range slices.Backward(ends) {
			if end <= start || before > 0 && after > 0 && (before > shortBefore || after > shortAfter) {
				continue
			}
			var changes []byte
			for i, b := range s.extend(words, end) {
				if b != previous[i] {
					changes, previous[i] = append(changes, byte(i), b), b
				}
			}
			if len(changes) > 0 {
				cores = append(cores, changes)
			}
		}
	}
	return cores
}

// cuts takes words from one end of a text, and returns the positions at which a note may meet the rest.
func cuts(words iter.Seq2[int, word], gaps, phrases int) (positions []int) {
	for i, w := range words {
		if i > 0 && (w.before == stop || w.before == pause && len(positions) < gaps) {
			if positions = append(positions, i); w.before == stop {
				phrases--
			}
		}
		if phrases == 0 {
			break
		}
	}
	return positions
}

// AnyCore reports whether any of a text's cores matches any of some wordings.
func AnyCore(cores, wordings [][]byte, matches func(a, b []byte) bool) bool {
	core := make([]byte, size)
	for _, changes := range cores {
		for ; len(changes) >= 2; changes = changes[2:] {
			core[changes[0]%size] = changes[1]
		}
		if slices.ContainsFunc(wordings, func(other []byte) bool { return matches(core, other) }) {
			return true
		}
	}
	return false
}
