package content

import (
	"encoding/binary"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A label is what every passage of a document shares. It aliases its encoding.
type label struct {
	title []byte
	pairs pairs
	// sealed is all that comes before the seal, and ends with vectorSeal.
	sealed, vectorSeal, seal []byte
}

// appendLabel appends a label up to its seals.
func appendLabel(dst []byte, doc *picketv1.Document) []byte {
	return appendPairs(appendString(dst, doc.Title), storedMetadata(doc))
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
	l.pairs, rest, ok = cutPairs(rest)
	return l, ok && len(rest) == 0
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
