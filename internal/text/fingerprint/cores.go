package fingerprint

import (
	"iter"
	"slices"
	"strings"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// A clause that moves to another file gets that file's numbers, footnotes, links and layout. So a sentence is also known by
// its cores: each part of it that stands alone, without decorations, accents and number. No part is chosen over another,
// so whether something is a core never depends on what stands beside it.

type core struct {
	text string
	// spansOthers says that a shorter core is within it.
	spansOthers bool
}

// coresIn gives the cores of all sentences of some chunks. Where decimals may be a footnote's mark, it gives both readings.
func coresIn(chunks []*picketv1.Chunk) iter.Seq[core] {
	return func(yield func(core) bool) {
		for _, chunk := range chunks {
			var cores []core
			text := withoutMarksWhere(withPlainBounds(chunk.GetText()), isLikelyMark)
			for _, whole := range writtenSentences(unaccented(withoutMarkup(text))) {
				cores = append(cores, coresOf(whole)...)
				for _, parted := range []string{withoutMarksOnFigures(whole, endsAStatement), withSpacedNames(whole)} {
					if parted == whole {
						continue
					}
					for _, part := range writtenSentences(parted) {
						cores = append(cores, coresOf(part)...)
					}
				}
			}
			for _, c := range cores {
				if !yield(c) {
					return
				}
			}
		}
	}
}

// withSpacedNames respells "Mr.Quillon" as "Mr. Quillon", which is cut in two.
func withSpacedNames(text string) string {
	pieces := strings.Split(text, ".")
	for i, before := range pieces[:len(pieces)-1] {
		if unicode.IsUpper(firstRune(pieces[i+1])) && nameStart.MatchString(before) {
			pieces[i+1] = " " + pieces[i+1]
		}
	}
	return strings.Join(pieces, ".")
}

// writtenSentences parts a text where folding does.
func writtenSentences(text string) []string {
	f := foldChunks([]*picketv1.Chunk{{Text: text}})
	for i := 0; i+1 < len(f.openings); i++ {
		f.openings[i] = f.openings[i][:len(f.openings[i])-len(f.openings[i+1])]
	}
	return f.openings[:len(f.sentenceEnds)]
}

// coresOf returns a sentence's cores. If no part of it stands alone, that is all of it.
func coresOf(whole string) (cores []core) {
	for cell := range strings.FieldsFuncSeq(whole, isCellBreak) {
		if standsAlone(cell) {
			cores = append(cores, coresOfCell(cell, len(cell) < len(whole))...)
		}
	}
	if len(cores) == 0 {
		return []core{{text: unnumbered(whole)}}
	}
	return cores
}

// coresOfCell takes each field by itself. A break may be the clause's own, so it also takes the rest of the cell from the
// first few breaks and the last few.
func coresOfCell(cell string, isInRow bool) (cores []core) {
	fields := slices.DeleteFunc(fieldStarts(cell, isInRow), func(start int) bool { return isPadding(cell[:start], cell[start:]) })
	starts := slices.Concat([]int{0}, fields, likelyStarts(cell), subjectStarts(cell))
	slices.Sort(starts)
	starts = slices.Compact(starts)
	add := func(part string, spansOthers bool) {
		if part = unnumbered(part); standsAlone(part) {
			cores = append(cores, core{part, spansOthers})
		}
	}
	end := len(cell)
	for i, start := range slices.Backward(starts) {
		add(cell[start:end], false)
		if end < len(cell) && isNearAnEnd(i-1, len(starts)-1) {
			add(cell[start:], len(cores) > 0)
		}
		end = start
	}
	return cores
}

// isPadding tells the spaces that justify or indent a line of prose from a gap between columns.
func isPadding(before, after string) bool {
	last := lastWord(before)
	if !strings.HasSuffix(before, "  ") || strings.TrimRight(last, ":*-–—") != last {
		return false
	}
	return !strings.HasSuffix(before, "   ") || goesOn(last) || !beginsAnew(after)
}

// unnumbered takes nothing away that would leave too little to tell one sentence from another.
func unnumbered(text string) string {
	if number := numberingOf(text); number != "" && len(fold(text[len(number):])) >= markset.ShortSentence {
		return text[len(number):]
	}
	return text
}

// standsAlone reports whether part of a sentence is more than a stock phrase, or else is a statement.
func standsAlone(part string) bool {
	size := len(fold(part))
	return size >= phraseSize || size >= markset.OpeningSize && markset.EndsWithStop(part) || size >= markset.ShortSentence && markset.IsStatement(part)
}
