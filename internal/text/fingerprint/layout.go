package fingerprint

import (
	"bytes"
	"html"
	"slices"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// Some of a passage's letters and digits belong to its format: another format leaves them out, or writes others.
// So a sentence is marked, and looked for, both with and without them. Each pattern's groups are what stays.
var decorations = slices.Concat(inlineDecorations, clauseDecorations)

var inlineDecorations = []decoration{
	// Markdown's pictures, the targets of its links, its raised numbers and its tags.
	{has("]"), lazy.NewRegexp(`!\[[^\]\n]*\]\([^)\n]*\)|\]\((?:[^()\n]|\([^()\n]*\))*\)|\]\[[^\]\n]*\]`)},
	{has("<"), lazy.NewRegexp(`(?i:<sup>\s*(?:<a [^<>]*>)?[\[(]?\d{1,3}(?:, ?\d{1,3})*[\])]?(?:</a>)?\s*</sup>)|</?[a-zA-Z]+(?:\s[^<>]*)?/?>`)},
	// The marks of footnotes.
	{has("^"), lazy.NewRegexp(`\^\d{1,3}(?:,\d{1,3})*\^`)},
	{mayHaveFootnotes, lazy.NewRegexp(`\[\^[^\]\s]+\]|\[\d{1,3}\]|[⁰¹²³⁴-⁹]+`)},
}

var clauseDecorations = []decoration{
	// The numbers and letters of clauses: within a sentence, after one, and at the start of a line.
	{has(")"), lazy.NewRegexp(`([:;,] (?:and |or )?)\(?(?:[a-z]|` + roman + `|\d{1,2})\)\s`)},
	{mayHaveClauseAfterStop, lazy.NewRegexp(`(\. )` + clauseNumber)},
	{mayHaveClauseOnALine, lazy.NewRegexp(`(\n[ \t>*_|+-]*)` + clauseNumber)},
}

type decoration struct {
	// A text that fails this test is spared the pattern, which is slow.
	mayMatch func(text string) bool
	pattern  *lazy.Regexp
}

// A number without a bracket or a full stop is that of a clause only if a capital follows it.
const clauseNumber = `(?:(?:\(?(?:\d{1,3}(?:\.\d{1,3})*|[a-zA-Z]|` + roman + `)[.)][*_]*\s+)+|` +
	`\d{1,3}(?:\.\d{1,3})*[*_]*[ \t|]+([*_"“]*\p{Lu}[\p{Ll} ]))`

func has(sign string) func(string) bool {
	return func(text string) bool { return strings.Contains(text, sign) }
}

func mayHaveFootnotes(text string) bool {
	return strings.Contains(text, "]") || mayHaveSuperscripts(text)
}

func mayHaveClauseAfterStop(text string) bool { return anyAfter(text, ". ", mayBeClauseNumber) }

func mayHaveClauseOnALine(text string) bool {
	return anyAfter(text, "\n", func(line string) bool { return mayBeClauseNumber(strings.TrimLeft(line, " \t>*_|+-")) })
}

// mayBeClauseNumber is false of a text that begins with an ordinary word.
func mayBeClauseNumber(text string) bool {
	rest := strings.TrimLeft(text, "ivxlcIVXLC")
	return startsWithDigit(text) || strings.ContainsAny(rest[:min(len(rest), len("a."))], "(.)")
}

// anyAfter reports whether what follows some occurrence of a sign passes a test.
func anyAfter(text, sign string, test func(rest string) bool) bool {
	for {
		var found bool
		if _, text, found = strings.Cut(text, sign); !found || test(text) {
			return found
		}
	}
}

func undecorated(text string) string { return withoutMarkup(withoutPlainMarks(text)) }

// withoutMarkup leaves out all decorations but plain digits.
func withoutMarkup(text string) string {
	return withoutDecorations(withoutNoteLetters(text), decorations)
}

func withoutDecorations(text string, decorations []decoration) string {
	text = "\n" + text
	for _, d := range decorations {
		if d.mayMatch(text) {
			text = d.pattern.ReplaceAllString(text, "$1$2")
		}
	}
	return html.UnescapeString(text[1:])
}

// mostInterposed is how many paragraphs may stand in the middle of a sentence: footnotes, a footer and a header.
// Any number may, if the sentence goes on with a small letter and no more than so many of them begin with one.
const mostInterposed = 16

// searchLaidOut finds what search misses for the sake of decorations, or of paragraphs that interrupt a sentence.
func (f *finder) searchLaidOut(chunks []*picketv1.Chunk) {
	var paragraphs []*picketv1.Chunk
	var chunkOf []int
	for i, chunk := range chunks {
		for text := range strings.SplitSeq(chunk.GetText(), "\n\n") {
			paragraphs, chunkOf = append(paragraphs, &picketv1.Chunk{Text: undecorated(text)}), append(chunkOf, i)
		}
	}
	bare := f.in(paragraphs)
	if !bytes.Equal(bare.text, f.text) || !slices.Equal(bare.gaps, f.gaps) { // most text has no decorations
		bare.findWhole()
		bare.findSkeletons()
	}
	var continuations []int
	for i := 1; i < len(paragraphs); i++ {
		if first, _ := utf8.DecodeRuneInString(strings.TrimSpace(paragraphs[i].GetText())); unicode.IsLower(first) {
			continuations = append(continuations, bare.ends[i-1])
		}
	}
	for i, paragraph := range paragraphs {
		if !markset.EndsWithStop(paragraph.GetText()) && len(bare.chunk(i)) > 0 {
			near := bare.ends[i : i+1+min(len(paragraphs)-i-1, mostInterposed)]
			far := continuations[sort.SearchInts(continuations, near[len(near)-1]+1):]
			bare.findInterrupted(near[0], slices.Concat(near[1:], far[:min(len(far), mostInterposed)]))
		}
	}
	for i, hit := range bare.hit {
		f.hit[chunkOf[i]] = f.hit[chunkOf[i]] || hit
	}
}

// findInterrupted looks for a marked sentence that a paragraph leaves unfinished at cut, and that goes on at one of later.
func (f *finder) findInterrupted(cut int, later []int) {
	// The sentence may have begun in an earlier paragraph, as a list does, or after what only looks like an end.
	const earlierEnds = 4
	last := sort.SearchInts(f.sentenceEnds, cut)
	starts := f.sentenceEnds[max(0, last-earlierEnds):last]
	if last < earlierEnds {
		starts = append([]int{0}, starts...)
	}
	for _, start := range starts {
		head := f.text[start:cut]
		for _, resume := range later {
			opening := head
			if len(head) < markset.OpeningSize {
				opening = slices.Concat(head, f.text[resume:min(len(f.text), resume+markset.OpeningSize)])
			}
			for _, size := range f.inner.sizes {
				for _, length := range f.inner.lengthsOf(size, markset.OpeningOf(opening[:min(len(opening), size)])) {
					f.tryAround(start, cut, resume, resume+length-len(head))
				}
			}
		}
	}
}

func (f *finder) tryAround(start, cut, resume, end int) {
	if start == cut || end <= resume || end > len(f.text) || f.gaps[end] < betweenWords || !f.affords(cut-start+end-resume, span{start, cut}) {
		return
	}
	text := slices.Concat(f.text[start:cut], f.text[resume:end])
	if f.accepts(markset.NewMark(text, markset.Sentence), text, span{start, end}) {
		f.hitChunks(start, cut)
		f.hitChunks(resume, end)
	}
}
