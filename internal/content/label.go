package content

import (
	"encoding/binary"
	"maps"
	"slices"
)

// A label is what every passage of a document shares. It aliases its encoding.
type label struct {
	title []byte
	count int
	pairs []byte
	// sealed is all that comes before the seal, and ends with vectorSeal.
	sealed, vectorSeal, seal []byte
}

// appendLabel appends a label up to its seals.
func appendLabel(dst []byte, title string, metadata map[string]string) []byte {
	dst = binary.AppendUvarint(appendString(dst, title), uint64(len(metadata)))
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		dst = appendString(appendString(dst, key), metadata[key])
	}
	return dst
}

func parseLabel(b []byte) (l label, ok bool) {
	body := len(b) - 2*sealSize
	if body < 0 {
		return label{}, false
	}
	l.sealed, l.vectorSeal, l.seal = b[:body+sealSize], b[body:body+sealSize], b[body+sealSize:]
	var rest []byte
	if l.title, rest, ok = cutString(b[:body]); !ok {
		return label{}, false
	}
	count, n := binary.Uvarint(rest)
	if n <= 0 || count > uint64(len(rest)) {
		return label{}, false
	}
	l.count, l.pairs = int(count), rest[n:]
	rest = l.pairs
	for range 2 * l.count {
		if _, rest, ok = cutString(rest); !ok {
			return label{}, false
		}
	}
	return l, len(rest) == 0
}

func (l label) metadata() map[string]string {
	if l.count == 0 {
		return nil
	}
	metadata, pairs := make(map[string]string, l.count), string(l.pairs) // one copy for all the strings
	rest := l.pairs
	next := func() string {
		var s []byte
		s, rest, _ = cutString(rest)
		end := len(pairs) - len(rest)
		return pairs[end-len(s) : end]
	}
	for range l.count {
		key := next()
		metadata[key] = next()
	}
	return metadata
}

func appendString[S string | []byte](dst []byte, s S) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

func cutString(b []byte) (s, rest []byte, ok bool) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n : n+int(size)], b[n+int(size):], true
}
