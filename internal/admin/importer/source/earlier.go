package source

import (
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/extract"
)

// earlierReading returns the chunks that the earlier reader made of a file, each with the positions of those that
// have taken its place. It returns nil if nothing has changed.
func earlierReading(text extract.Text, chunks []chunk) *picketv1.EarlierReading {
	earlier := pagedChunks(text.Earlier.Paragraphs)
	reading := &picketv1.EarlierReading{Title: titleOf(*text.Earlier)}
	if reading.Title == titleOf(text) && slices.EqualFunc(earlier, chunks, func(a, b chunk) bool { return a.text == b.text }) {
		return nil
	}
	// heirs is by the earlier paragraph. If no paragraph knows where it comes from, each may come from any.
	heirs := map[int][]uint32{}
	var all []uint32
	for i, c := range chunks {
		all = append(all, uint32(i))
		for _, p := range text.Paragraphs[c.first : c.last+1] {
			for _, from := range p.Earlier {
				heirs[from] = append(heirs[from], uint32(i))
			}
		}
	}
	if len(heirs) == 0 {
		reading.Passages = []*picketv1.EarlierReading_Passage{{Text: joinChunks(earlier), Chunks: all}}
		return reading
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
		reading.Passages = append(reading.Passages, &picketv1.EarlierReading_Passage{Text: c.text, Chunks: slices.Compact(successors)})
	}
	return reading
}

func joinChunks(chunks []chunk) string {
	texts := make([]string, len(chunks))
	for i, c := range chunks {
		texts[i] = c.text
	}
	return strings.Join(texts, "\n\n")
}
