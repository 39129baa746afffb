package wording

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A gap is what lies between two words. A note may begin or end at any but a space.
type gap uint8

const (
	space gap = iota
	comma
	pause // a mark that opens a word
	stop  // any other mark, or the end of a line
)

const (
	// A note has up to so many phrases, before the text or after it. A phrase ends at a stop.
	noteBefore, noteAfter = 8, 24
	// A short note has up to so many gaps. A pause is enough to set it off, and a text may have one at each end.
	shortBefore, shortAfter = 2, 4
)

func gapAfter(field string) gap {
	switch last, _ := utf8.DecodeLastRuneInString(field); {
	case last == ',', last == '，', last == '、':
		return comma
	case unicode.Is(unicode.Ps, last):
		return pause
	case unicode.IsPunct(last):
		return stop
	}
	return space
}

// Cores returns the wordings of a text, and of what is left of it without each note that may have been added at its ends.
// They go into the log, so each has only the positions and values of the bytes that differ from the one before.
func Cores(chunks []*picketv1.Chunk) (cores [][]byte) {
	head, tail := cutsOf(chunks)
	cuts := slices.Compact(slices.Sorted(slices.Values(slices.Concat(head, tail))))
	s := sketchOf(chunks, cuts)
	piecesAt := func(edge int, positions []int) []int {
		pieces := []int{edge}
		for _, at := range positions {
			pieces = append(pieces, 1+slices.Index(cuts, at))
		}
		return pieces
	}
	starts, ends := piecesAt(0, head), piecesAt(len(s.pieces), tail)
	previous := make([]byte, size)
	for before, start := range starts {
		for after, end := range slices.Backward(ends) {
			if end <= start || before > 0 && after > 0 && (before > shortBefore || after > shortAfter) {
				continue
			}
			var changes []byte
			for i, b := range s.wording(start, end) {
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

// cutsOf returns the positions at which a note may meet the rest of a text, from each end inwards. A comma is none where
// it only adds names to a name, as in "4 Mill Lane, Flat 2". Any text begins with a capital, so there it takes a number.
func cutsOf(chunks []*picketv1.Chunk) (head, tail []int) {
	// unsure has the commas that only names have followed so far.
	var last, unsure lastCuts
	phrases, onlyNames, afterName := 0, true, false
	for i, w := range wordsOf(chunks) {
		name := isName(w.text)
		if i > 0 && w.before != space && phrases < noteBefore {
			if w.before == stop {
				head, phrases = append(head, i), phrases+1
			} else if len(head) < shortBefore && (w.before != comma || !onlyNames || !unicode.IsDigit(rune(w.text[0]))) {
				head = append(head, i)
			}
		}
		if w.before > comma {
			unsure, onlyNames = unsure[:0], true
		}
		if !name {
			for _, c := range unsure {
				last.add(c)
			}
			unsure, onlyNames = unsure[:0], false
		}
		if w.before == comma && afterName && name {
			unsure.add(cut{i, comma})
		} else if i > 0 && w.before != space {
			last.add(cut{i, w.before})
		}
		afterName = name
	}
	phrases = 0
	for _, c := range slices.Backward(last) {
		if phrases < noteAfter {
			tail = append(tail, c.position)
		}
		if c.gap == stop {
			phrases++
		}
	}
	return head, tail
}

type cut struct {
	position int
	gap      gap
}

// lastCuts has those that may yet begin a note after the text.
type lastCuts []cut

func (l *lastCuts) add(c cut) {
	*l = append(*l, c)
	if i := len(*l) - 1 - shortAfter; i >= 0 && (*l)[i].gap != stop {
		*l = slices.Delete(*l, i, i+1)
	} else if i >= noteAfter {
		*l = slices.Delete(*l, 0, 1)
	}
}

// noteWords have a capital because they begin a note, as do "Lapsed" and its like.
var noteWords = strings.Fields("Void Withdrawn Obsolete Invalid Inactive Expires Expiry Ends Until Old Draft Duplicate Archive Paid Sold See Now No Not")

// isName reports whether a word looks like part of a name or address: a short number, an initial, or a word with one capital.
func isName(text string) bool {
	const numberBytes = 5
	if strings.ContainsFunc(text, unicode.IsDigit) {
		return len(text) <= numberBytes
	}
	first, n := utf8.DecodeRuneInString(text)
	second, _ := utf8.DecodeRuneInString(text[n:])
	return unicode.IsUpper(first) && (n == len(text) || unicode.IsLower(second)) &&
		!strings.HasSuffix(text, "ed") && !slices.Contains(noteWords, text)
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
