package wire

import (
	"slices"
	"strings"
)

// Document returns the document of the chunk in a place.
func (s *Samples) Document(place uint32) string {
	start, end := stretch(s.NameEnds, int(place))
	return s.Names[start:end]
}

// Of returns the places of the chunks in a term's list.
func (s *Samples) Of(term int) []uint32 {
	start, end := stretch(s.ListEnds, term)
	return s.Lists[start:end]
}

func stretch(ends []uint32, i int) (start, end uint32) {
	if i > 0 {
		start = ends[i-1]
	}
	return start, ends[i]
}

// Valid reports whether the samples have a list for each of so many terms, and no place or end that is out of range.
func (s *Samples) Valid(terms int) bool {
	if s == nil {
		return false
	}
	n := len(s.Contents)
	divides := func(ends []uint32, size int) bool {
		return slices.IsSorted(ends) && (len(ends) == 0 || int(ends[len(ends)-1]) == size)
	}
	return len(s.NameEnds) == n && len(s.Chunks) == n && len(s.Lengths) == n && len(s.ListEnds) == terms &&
		divides(s.NameEnds, len(s.Names)) && divides(s.ListEnds, len(s.Lists)) &&
		(len(s.Lists) == 0 || int(slices.Max(s.Lists)) < n)
}

// A SamplesBuilder makes Samples, one term's list after another.
type SamplesBuilder struct {
	samples *Samples
	names   strings.Builder
	places  map[[2]uint64]uint32 // by content and chunk
}

// NewSamplesBuilder returns a builder with room for lists that have so many chunks in all.
func NewSamplesBuilder(room int) *SamplesBuilder {
	return &SamplesBuilder{places: make(map[[2]uint64]uint32, room), samples: &Samples{
		NameEnds: make([]uint32, 0, room), Contents: make([]uint64, 0, room), Chunks: make([]uint32, 0, room),
		Lengths: make([]byte, 0, room), Lists: make([]uint32, 0, room),
	}}
}

// Add adds a chunk to the current list.
func (b *SamplesBuilder) Add(doc string, content uint64, chunk uint32, length byte) {
	s, key := b.samples, [2]uint64{content, uint64(chunk)}
	place, known := b.places[key]
	if !known {
		place = uint32(len(s.Contents))
		b.places[key] = place
		b.names.WriteString(doc)
		s.NameEnds, s.Contents = append(s.NameEnds, uint32(b.names.Len())), append(s.Contents, content)
		s.Chunks, s.Lengths = append(s.Chunks, chunk), append(s.Lengths, length)
	}
	s.Lists = append(s.Lists, place)
}

// EndList ends the current list, and begins the next.
func (b *SamplesBuilder) EndList() {
	b.samples.ListEnds = append(b.samples.ListEnds, uint32(len(b.samples.Lists)))
}

// Samples returns the lists that have ended.
func (b *SamplesBuilder) Samples() *Samples {
	b.samples.Names = b.names.String()
	return b.samples
}
