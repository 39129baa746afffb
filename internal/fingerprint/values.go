package fingerprint

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/metadata"
)

// Values stands for some exact values of metadata. It is stored as Marks are, and is a string so that it can be compared.
type Values string

func valueMark(value string) mark { return newMark([]byte(value), wholeChunk) }

// InMetadata returns the Values that have marked text, of a document's own, its lists' and its chunks'.
func (m Marks) InMetadata(doc *picketv1.Document) []byte {
	if len(m) == 0 {
		return nil
	}
	values := slices.Collect(maps.Values(doc.GetMetadata()))
	for _, list := range doc.GetMetadataLists() {
		values = append(values, metadata.Items(list)...)
	}
	for _, chunk := range doc.GetChunks() {
		values = slices.AppendSeq(values, maps.Values(chunk.GetMetadata()))
	}
	slices.Sort(values)
	var chunks []*picketv1.Chunk
	for _, value := range slices.Compact(values) {
		// The full stop keeps the last value from passing for a file that is cut short.
		chunks = append(chunks, &picketv1.Chunk{Text: value + "."})
	}
	if len(chunks) == 0 {
		return nil
	}
	var found []mark
	positions, _ := m.Find(chunks)
	for _, i := range positions {
		// Marked text may seem to run from one value into the next, which is no neighbour of it.
		if alone, _ := m.Find(chunks[i : i+1]); len(alone) > 0 {
			found = append(found, valueMark(values[i]))
		}
	}
	return setOf(found)
}

func (v Values) has(value string) bool {
	m := valueMark(value)
	return Marks(v).has(m[:])
}

// OutOf returns some metadata without these values.
func (v Values) OutOf(values map[string]string) map[string]string {
	if v == "" {
		return values
	}
	rest := maps.Clone(values)
	maps.DeleteFunc(rest, func(_, value string) bool { return v.has(value) })
	return rest
}

// OutOfLists is OutOf for the items of lists.
func (v Values) OutOfLists(lists metadata.Lists) metadata.Lists {
	if v == "" {
		return lists
	}
	rest := metadata.Lists{}
	for key, list := range lists {
		rest[key] = metadata.List(slices.DeleteFunc(slices.Clone(metadata.Items(list)), v.has)...)
	}
	return rest
}

// RemoveFrom takes these values out of all of a document's metadata.
func (v Values) RemoveFrom(doc *picketv1.Document) {
	doc.Metadata, doc.MetadataLists = v.OutOf(doc.Metadata), v.OutOfLists(doc.MetadataLists)
	for _, chunk := range doc.Chunks {
		chunk.Metadata = v.OutOf(chunk.Metadata)
	}
}
