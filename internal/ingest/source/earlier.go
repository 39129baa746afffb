package source

import (
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/extract"
)

// earlierReading returns the chunks that releases 0.1.1, 0.1.2 and 0.3.0 made of a file, each with the positions of those that
// have taken its place. It returns nil if nothing has changed.
func earlierReading(text extract.Text, chunks []chunk) *picketv1.EarlierReading {
	earlier, previous := pagedChunks(text.Earlier.Paragraphs), pagedChunks(text.Previous.Paragraphs)
	reading := &picketv1.EarlierReading{Title: titleOf(*text.Earlier)}
	if reading.Title == titleOf(text) && len(previous) > 0 {
		reading.Title = titleOf(*text.Previous)
	}
	recent := pagedChunks(text.Recent)
	hasOwnWording := len(recent) > 0 && !isSameWords(recent, chunks) && !isSameText(recent, previous)
	if reading.Title == titleOf(text) && isSameText(earlier, chunks) && isSameText(previous, chunks) && !hasOwnWording {
		return nil
	}
	reading.Passages = passagesOf(earlier, chunks, func(i int) []int { return text.Paragraphs[i].Earlier })
	if !isSameWords(previous, chunks) && !isSameText(previous, earlier) {
		later := passagesOf(previous, chunks, func(i int) []int { return text.Paragraphs[i].Previous })
		reading.Passages = append(reading.Passages, later...)
	}
	if hasOwnWording {
		latest := passagesOf(recent, chunks, func(i int) []int { return text.Paragraphs[i].Recent })
		reading.Passages = append(reading.Passages, latest...)
	}
	return reading
}

func isSameText(a, b []chunk) bool {
	return slices.EqualFunc(a, b, func(a, b chunk) bool { return a.text == b.text })
}

// isSameWords ignores how words are spaced, as the digest of retracted text does.
func isSameWords(a, b []chunk) bool {
	return slices.EqualFunc(a, b, func(a, b chunk) bool { return slices.Equal(strings.Fields(a.text), strings.Fields(b.text)) })
}

// passagesOf takes the chunks of two readings. origins returns the earlier paragraphs that one of today's comes from.
func passagesOf(earlier, chunks []chunk, origins func(paragraph int) []int) (passages []*picketv1.EarlierReading_Passage) {
	// heirs is by the earlier paragraph. If no paragraph knows where it comes from, each may come from any.
	heirs := map[int][]uint32{}
	var all []uint32
	for i, c := range chunks {
		all = append(all, uint32(i))
		for p := c.first; p <= c.last; p++ {
			for _, from := range origins(p) {
				heirs[from] = append(heirs[from], uint32(i))
			}
		}
	}
	if len(heirs) == 0 {
		return []*picketv1.EarlierReading_Passage{{Text: joinChunks(earlier), Chunks: all}}
	}
	wasChunk := map[string]bool{}
	for _, c := range earlier {
		wasChunk[c.text] = true
	}
	for _, c := range earlier {
		var successors []uint32
		for from := c.first; from <= c.last; from++ {
			successors = append(successors, heirs[from]...)
		}
		// A long paragraph has many chunks. One that hasn't changed succeeds only itself.
		isSame := func(i uint32) bool { return chunks[i].text == c.text }
		isUnchanged := slices.ContainsFunc(successors, isSame)
		successors = slices.DeleteFunc(successors, func(i uint32) bool {
			return !isSame(i) && (isUnchanged || wasChunk[chunks[i].text])
		})
		slices.Sort(successors)
		passages = append(passages, &picketv1.EarlierReading_Passage{Text: c.text, Chunks: slices.Compact(successors)})
	}
	return passages
}

func joinChunks(chunks []chunk) string {
	texts := make([]string, len(chunks))
	for i, c := range chunks {
		texts[i] = c.text
	}
	return strings.Join(texts, "\n\n")
}
