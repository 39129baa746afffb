package succession

import (
	"hash/crc32"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// An expired text leaves no marks, so only its move holds it back at another id. One number is enough to show that move.

// takesExpiredNumber reports whether a long number that only an expired text has leaves its id for another.
func (l *Load) takesExpiredNumber(from, to string) bool {
	old, taker := l.changes[from], l.changes[to]
	if !old.IsExpired {
		return false
	}
	lost := old.Before.serials.Without(old.After.serials).Without(taker.Before.serials)
	taken := lost.Among(taker.After.serials)
	if len(taken) == 0 || fewNumbers*len(taken) < len(lost) {
		return false
	}
	for _, other := range l.changes {
		if !other.IsExpired {
			taken = taken.Without(other.Before.serials)
		}
	}
	return len(taken) > 0
}

// serialsOf returns a key for each run of four digits or more.
func serialsOf(doc *picketv1.Document) (keys fingerprint.Passages) {
	for _, chunk := range doc.GetChunks() {
		for digits := range strings.FieldsFuncSeq(chunk.GetText(), func(r rune) bool { return !unicode.IsDigit(r) }) {
			if utf8.RuneCountInString(digits) >= 4 {
				keys = append(keys, crc32.ChecksumIEEE([]byte(digits)))
			}
		}
	}
	return keys.Union(nil)
}
