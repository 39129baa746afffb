package fingerprint

import (
	"bytes"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// sharedRun is how many folded bytes in a row, about four words, a title must share with a text to repeat part of it.
const sharedRun = 20

// A Title is a document's title, as it is compared with other text.
type Title string

func (t Title) asChunks() []*picketv1.Chunk { return []*picketv1.Chunk{{Text: string(t)}} }

// Marks returns the marks by which the title is found in a later one.
// It has no cells: what follows a bar is usually a site's name, which the next title has too.
func (t Title) Marks() Marks {
	marks := Mark(Title(strings.NewReplacer(" | ", " ", "｜", " ", " · ", " ").Replace(string(t))).asChunks(), nil)
	return marks.Without(marks.ofKind(markset.Clause))
}

// Find reports whether the title has any marked text, and returns the marks that it lacks.
func (t Title) Find(marks Marks) (found bool, absent Marks) {
	positions, absent := marks.find(t.asChunks(), inLabel)
	return len(positions) > 0, absent
}

// IsIn reports whether the chunks have the whole of the title.
func (t Title) IsIn(chunks []*picketv1.Chunk) bool {
	text := fold(string(t))
	if len(text) == 0 {
		return slices.ContainsFunc(chunks, func(c *picketv1.Chunk) bool { return strings.Contains(c.GetText(), string(t)) })
	}
	whole := markset.NewMark(text, markset.Anywhere)
	return search([]mark{whole}, chunks, inText).found[whole]
}

// Overlaps reports whether the title is in the chunks, has one of them or one of their lines, or shares a few words in
// a row with them. So it also knows a heading that was cut short, or had a site's name added.
func (t Title) Overlaps(chunks []*picketv1.Chunk) bool {
	return len(chunks) > 0 && (t.hasPartOf(chunks) || t.sharesWordsWith(chunks))
}

// Repeats is Overlaps, but for prose that only mentions the title's words.
func (t Title) Repeats(chunks []*picketv1.Chunk) bool {
	var headings []*picketv1.Chunk
	for _, chunk := range chunks {
		for paragraph := range strings.SplitSeq(withPlainBounds(chunk.GetText()), "\n\n") {
			lines := headingLine.FindAllString(paragraph, -1)
			if first, rest, _ := strings.Cut(strings.TrimSpace(paragraph), "\n"); !markset.EndsWithStop(first) && beginsAnew(rest) {
				lines = append(lines, first)
			}
			for _, line := range lines {
				headings = append(headings, &picketv1.Chunk{Text: line})
			}
		}
	}
	return t.hasPartOf(chunks) || t.sharesWordsWith(headings)
}

func (t Title) hasPartOf(chunks []*picketv1.Chunk) bool {
	if found, _ := t.Find(Mark(chunks, nil)); found {
		return true
	}
	title := fold(string(t))
	for _, chunk := range chunks {
		for line := range strings.Lines(chunk.GetText()) {
			if text := fold(line); len(text) >= markset.ShortSentence && bytes.Contains(title, text) {
				return true
			}
		}
	}
	return false
}

func (t Title) sharesWordsWith(chunks []*picketv1.Chunk) bool {
	title := fold(string(t))
	return t.IsIn(chunks) || len(title) >= markset.ShortSentence && shareRun(title, foldChunks(chunks).text, min(len(title), sharedRun))
}

// shareRun reports whether two texts have so many bytes in a row in common.
func shareRun(short, long []byte, size int) bool {
	runs := map[string]bool{}
	for start := 0; start+size <= len(short); start++ {
		runs[string(short[start:start+size])] = true
	}
	for start := 0; start+size <= len(long); start++ {
		if runs[string(long[start:start+size])] {
			return true
		}
	}
	return false
}
