package content

import (
	"encoding/binary"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// mark is a byte that no UTF-8 has. It begins a metadata value that is a list, and a chunk's body that has metadata:
//
//	list = mark item...
//	body = text | mark pairs (key value)... text
//
// So the seals cover both as they cover any value or text, and blanking a chunk erases its metadata.
const mark = 0xff

// usesMarks reports whether a document may need a format that has marks.
func usesMarks(doc *picketv1.Document) bool {
	return len(doc.MetadataLists) > 0 || slices.ContainsFunc(doc.Chunks, func(c *picketv1.Chunk) bool {
		return len(c.GetMetadata()) > 0 || len(c.GetText()) >= leastCompressed
	})
}

// storedMetadata returns a document's metadata with its lists as values.
func storedMetadata(doc *picketv1.Document) map[string]string {
	if len(doc.MetadataLists) == 0 {
		return doc.Metadata
	}
	stored := make(map[string]string, len(doc.Metadata)+len(doc.MetadataLists))
	maps.Copy(stored, doc.Metadata)
	for key, list := range doc.MetadataLists {
		value := []byte{mark}
		for _, item := range metadata.Items(list) {
			value = appendString(value, item)
		}
		stored[key] = string(value)
	}
	return stored
}

func isMarked[S string | []byte](s S) bool { return len(s) > 0 && s[0] == mark }

// itemsOf returns the items of a marked value.
func itemsOf(list []byte) (items [][]byte) {
	for item, rest, ok := cutString(list[1:]); ok; item, rest, ok = cutString(rest) {
		items = append(items, item)
	}
	return items
}

// pairs is so many keys and values, sorted by key. It aliases its encoding.
type pairs struct {
	count   int
	encoded []byte
}

func appendPairs(dst []byte, values map[string]string) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(values)))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		dst = appendString(appendString(dst, key), values[key])
	}
	return dst
}

func cutPairs(b []byte) (p pairs, rest []byte, ok bool) {
	count, n := binary.Uvarint(b)
	if n <= 0 || count > uint64(len(b)) {
		return pairs{}, nil, false
	}
	rest = b[n:]
	for range 2 * count {
		if _, rest, ok = cutString(rest); !ok {
			return pairs{}, nil, false
		}
	}
	return pairs{int(count), b[n : len(b)-len(rest)]}, rest, true
}

// decode returns nil for a map that would be empty.
func (p pairs) decode() (values map[string]string, lists metadata.Lists) {
	all, rest := string(p.encoded), p.encoded // one copy for all the strings
	next := func() string {
		var s []byte
		s, rest, _ = cutString(rest)
		end := len(all) - len(rest)
		return all[end-len(s) : end]
	}
	for range p.count {
		key, value := next(), next()
		if !isMarked(value) {
			if values == nil {
				values = make(map[string]string, p.count)
			}
			values[key] = value
			continue
		}
		var items []string
		for _, item := range itemsOf([]byte(value)) {
			items = append(items, string(item))
		}
		if lists == nil {
			lists = metadata.Lists{}
		}
		lists[key] = metadata.List(items...)
	}
	return values, lists
}

// AppendTerms appends a term for each value of the document's metadata, and for each item of its lists.
func (b Blob) AppendTerms(terms []metadata.Term) []metadata.Term {
	label, _ := parseLabel(b.label())
	rest := label.pairs.encoded
	for range label.pairs.count {
		var key, value []byte
		key, rest, _ = cutString(rest)
		value, rest, _ = cutString(rest)
		if !isMarked(value) {
			terms = append(terms, metadata.TermOf(key, value))
			continue
		}
		field := metadata.FieldOf(key)
		for _, item := range itemsOf(value) {
			terms = append(terms, metadata.Term{Field: field, Value: metadata.ValueOf(item)})
		}
	}
	return terms
}

// appendBody appends what a chunk's seal covers.
func appendBody(dst []byte, chunk *picketv1.Chunk) []byte {
	if len(chunk.GetMetadata()) > 0 {
		dst = appendPairs(append(dst, mark), chunk.GetMetadata())
	}
	return appendText(dst, chunk.GetText())
}

// cutBody splits a chunk's body into its metadata and its text, which may be compressed.
func cutBody(body []byte) (own pairs, text []byte) {
	if !isMarked(body) {
		return pairs{}, body
	}
	own, text, _ = cutPairs(body[1:])
	return own, text
}

func decodeBody(body []byte) Body {
	own, text := cutBody(body)
	values, _ := own.decode()
	return Body{Text: expand(text), ChunkMetadata: values}
}

// Values returns the document's value for a key, or the items of its list, without checking their seal.
func (b Blob) Values(key string) []string {
	values, lists := b.AllMetadata()
	return metadata.ValuesOf(key, values, lists)
}

// AllMetadata returns the document's values and lists, without checking their seal.
func (b Blob) AllMetadata() (map[string]string, metadata.Lists) {
	label, _ := parseLabel(b.label())
	return label.pairs.decode()
}
