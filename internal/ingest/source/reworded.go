package source

import (
	"errors"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/extract"
)

// parseFile gives a document that release 0.4.0 worded otherwise that wording as its earlier reading. See extract.Reading.
func (r *Reader) parseFile(name string, data []byte) (Content, error) {
	today := &unpacking{}
	content, err := r.parse(name, data, today)
	if err != nil || content.Document == nil || !today.reading.Differs {
		return content, err
	}
	before, err := r.parse(name, data, &unpacking{reading: extract.Reading{AsBefore: true}})
	if errors.As(err, new(Passing)) {
		return Content{}, err
	}
	if err == nil && before.Document != nil {
		content.Document.EarlierReading = rewording(before.Document, content.Document)
	}
	return content, nil
}

// takeWording makes a converted attachment, which has been read by itself, a part of its message's reading.
func (u *unpacking) takeWording(doc *picketv1.Document) {
	if doc.GetEarlierReading() == nil {
		return
	}
	if u.reading.Differs = true; u.reading.AsBefore {
		doc.Chunks = nil
		for _, passage := range doc.GetEarlierReading().GetPassages() {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: passage.GetText()})
		}
	}
}

// A line is one of a chunk's.
type line struct {
	text  string
	chunk int
}

func linesOf(doc *picketv1.Document) (lines []line) {
	for i, c := range doc.GetChunks() {
		for text := range strings.FieldsFuncSeq(c.GetText(), func(r rune) bool { return r == '\n' }) {
			lines = append(lines, line{text, i})
		}
	}
	return lines
}

// rewording says which of today's chunks each earlier one has become. It returns nil if they are the same.
func rewording(before, today *picketv1.Document) *picketv1.EarlierReading {
	isSame := func(a, b *picketv1.Chunk) bool { return a.GetText() == b.GetText() }
	if before.GetTitle() == today.GetTitle() && slices.EqualFunc(before.GetChunks(), today.GetChunks(), isSame) {
		return nil
	}
	heirs := make([]heirRange, len(before.GetChunks()))
	alignLines(linesOf(before), linesOf(today), func(old, now []line) {
		if len(now) == 0 {
			return
		}
		for _, l := range old {
			if heirs[l.chunk].end == 0 {
				heirs[l.chunk].first = now[0].chunk
			}
			heirs[l.chunk].end = now[len(now)-1].chunk + 1
		}
	})
	reading := &picketv1.EarlierReading{Title: before.GetTitle()}
	for start, end := 0, 0; start < len(heirs); start = end { // thousands may have the same heirs, which are then listed once
		var texts []string
		for ; end < len(heirs) && heirs[end] == heirs[start]; end++ {
			texts = append(texts, before.GetChunks()[end].GetText())
		}
		passage := &picketv1.EarlierReading_Passage{Text: strings.Join(texts, "\n\n")}
		for i := heirs[start].first; i < heirs[start].end; i++ {
			passage.Chunks = append(passage.Chunks, uint32(i))
		}
		reading.Passages = append(reading.Passages, passage)
	}
	return reading
}

type heirRange struct{ first, end int }

// alignLines gives, in order, the runs of lines that stand for each other. A line that each reading has once stands for itself.
func alignLines(old, now []line, visit func(old, now []line)) {
	const several = -1
	placeIn := func(lines []line) map[string]int {
		places := map[string]int{}
		for i, l := range lines {
			if _, isSeen := places[l.text]; isSeen {
				i = several
			}
			places[l.text] = i
		}
		return places
	}
	inOld, inNow, oldStart, nowStart := placeIn(old), placeIn(now), 0, 0
	for i, l := range old {
		if j, isKept := inNow[l.text]; isKept && j >= nowStart && inOld[l.text] != several {
			alignBetween(old[oldStart:i], now[nowStart:j], visit)
			visit(old[i:i+1], now[j:j+1])
			oldStart, nowStart = i+1, j+1
		}
	}
	alignBetween(old[oldStart:], now[nowStart:], visit)
}

// alignBetween pairs the lines if they are as many, as rows are. Otherwise any may have become any.
func alignBetween(old, now []line, visit func(old, now []line)) {
	if len(old) != len(now) {
		visit(old, now)
		return
	}
	for i := range old {
		visit(old[i:i+1], now[i:i+1])
	}
}
