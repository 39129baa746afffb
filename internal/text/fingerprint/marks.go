package fingerprint

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// Marks is a sorted set of marks. Each stands for a retracted chunk, or for a sentence of one:
// nobody knows which sentence was the reason, so none of them may come back.
// Package markset has their stored form.
type Marks []byte

type mark = markset.Mark

const (
	// mostMarks bounds what one retraction stores, to 32 MiB.
	mostMarks = 1 << 21
)

// isInner reports whether a mark is looked for at every position.
func isInner(m mark) bool {
	return m.Kind() == markset.Anywhere || m.Kind() == markset.Sentence || m.Kind() == markset.Figures
}

func (m Marks) list() []mark           { return markset.List(m) }
func (m Marks) has(one []byte) bool    { return markset.Has(m, one) }
func (m Marks) ofKind(kind byte) Marks { return markset.OfKind(m, kind) }
func setOf(marks []mark) Marks         { return markset.Of(marks) }

// Union is markset.Union.
func Union(a, b Marks) Marks { return markset.Union(a, b) }

// Without is markset.Without.
func (m Marks) Without(others Marks) Marks { return markset.Without(m, others) }

// Join returns the set of the marks in some sets.
func Join(sets ...Marks) Marks { return setOf(slices.Concat(sets...).list()) }

var (
	headingLine = lazy.NewRegexp(`(?m)^ {0,3}#{1,6}[ \t].*$`)
	// A sentence also ends with its paragraph, and before an item of a list or a row of a table.
	// Stored marks were cut by this pattern, so other ends belong in bounds.go.
	sentenceBreak = lazy.NewRegexp(`[.!?]["'”’)*_]*(?:\s|$)|[。！？]|\n\s*(?:\n|[-*+|] )`)
)

// firstSentence returns the length of a text's first sentence. The pattern is slow, so it gets only the signs that are
// neither plainly an end nor plainly none.
func firstSentence(text string) int {
	for i := range len(text) {
		switch c := text[i]; {
		case c != '.' && c != '!' && c != '?' && c != '\n' && c != "。"[0] && c != "！"[0]:
		case c == '.' && i+1 == len(text):
			return i + 1
		case c == '.' && text[i+1] == ' ':
			return i + 2
		case c < utf8.RuneSelf && i+1 < len(text) && text[i+1] < utf8.RuneSelf && foldedASCII[text[i+1]] != 0:
		default:
			if at := sentenceBreak.FindStringIndex(text[i:]); at != nil {
				return i + at[1]
			}
			return len(text)
		}
	}
	return len(text)
}

// Mark is MarkAll for a caller that has no use for knowing whether it is complete.
func Mark(retracted, kept []*picketv1.Chunk) Marks {
	marks, _ := MarkAll(retracted, kept)
	return marks
}

// MarkAll returns the marks of a document's retracted chunks. kept is the chunks that are still served.
// If the sentences are too many to store, only whole chunks are marked, and complete is false.
func MarkAll(retracted, kept []*picketv1.Chunk) (_ Marks, complete bool) {
	return markUpTo(mostMarks, retracted, kept)
}

func markUpTo(most int, retracted, kept []*picketv1.Chunk) (_ Marks, complete bool) {
	var chunks, sentences, clauses []mark
	complete = true
	sure := map[mark]bool{}
	for _, chunk := range retracted {
		if m := markPassage(chunk.GetText(), markset.Anywhere); m.Length() > 0 {
			chunks = append(chunks, m)
		} else {
			chunks = append(chunks, wordless(chunk))
		}
		if !complete {
			continue
		}
		marked := map[string]bool{}
		own, plain := markLayouts(chunk.GetText(), marked), withPlainBounds(chunk.GetText())
		own, clauses = slices.Concat(own, markRows(chunk.GetText()), markWholeRows(chunk.GetText())), append(clauses, markClauses(chunk.GetText())...)
		addSureParts(sure, withPlainTags(chunk.GetText()))
		for _, m := range markSubject(subjectIn(chunk.GetText())) {
			own, sure[m.As(markset.Anywhere)] = append(own, m), true
		}
		for _, spelt := range markedSpellings(chunk) {
			if m := markPassage(spelt, markset.Anywhere); m.Length() >= markset.ShortSentence {
				chunks = append(chunks, m)
			}
			own, clauses = slices.Concat(own, markLayouts(spelt, marked), markRows(spelt)), append(clauses, markClauses(spelt)...)
			if plain == chunk.GetText() { // so this spelling has the same bounds
				addSureParts(sure, spelt)
			}
		}
		if sentences = append(sentences, setOf(own).list()...); len(sentences)+len(clauses) > most {
			sentences, clauses, complete = nil, nil, false
		}
	}
	served := servedAmong(slices.Concat(chunks, sentences, clauses), kept)
	for i, m := range chunks {
		if sure[m.As(markset.Anywhere)] = true; served[m] {
			chunks[i] = m.As(markset.WholeChunk)
		}
	}
	all := slices.Clone(chunks)
	for _, m := range sentences {
		switch {
		case served[m]:
		case (isInner(m) || m.Kind() == markset.WholeSentence) && !sure[m.As(markset.Anywhere)]:
			all = append(all, m.As(m.Kind()|markset.Guessed))
		default:
			all = append(all, m)
		}
	}
	for _, m := range clauses {
		if !served[m] && !sure[m] {
			all = append(all, m.As(markset.Clause))
		}
	}
	if set := setOf(all); len(set)/markset.MarkSize <= len(chunks)+most {
		return set, complete
	}
	return setOf(chunks), false
}

// servedAmong returns the marks whose text some chunks have. Every retraction waits
// for it, so it tries other spellings only if the chunks have some text in its own letters.
func servedAmong(marks []mark, kept []*picketv1.Chunk) map[mark]bool {
	f := newFinder(marks, kept)
	f.findAll(marks, kept)
	if plain, changed := rewritten(kept, withPlainBounds); changed && len(f.found) == 0 {
		f.in(plain).findAll(marks, plain)
	}
	if len(f.found) > 0 {
		f.findRespelt(marks, kept)
	}
	return f.found
}

// markLayouts marks a text's sentences with and without their decorations. Most are the same in each layout and
// spelling, so it passes over those that are marked already, and adds the rest to them.
func markLayouts(text string, marked map[string]bool) []mark {
	marks, bare := markSentences(text, marked), undecorated(text)
	if bare != text {
		marks = append(marks, markSentences(bare, marked)...)
	}
	if parted := withoutMarksOnFigures(bare, areUnlikeDecimals); parted != bare {
		marks = append(marks, markSentences(parted, marked)...)
	}
	return marks
}

// wordless marks a chunk that has only a vector, or only punctuation.
func wordless(chunk *picketv1.Chunk) mark {
	return markset.NewMark(appendChunk(nil, chunk), markset.WholeChunk)
}

// markPassage marks a chunk, a sentence or a part of one.
func markPassage(text string, kind byte) mark {
	f := foldAlone(text)
	defer scratch.Put(f)
	if kind == markset.Anywhere && skippingCost(len(f.smallNumbers())+mostFootnotes, mostFootnotes, len(f.text)) > passageBudget {
		kind = markset.Figures
	}
	return markset.NewMark(f.text, kind)
}

// withoutHeadings leaves out what a corrected passage usually keeps.
func withoutHeadings(text string) string {
	if !strings.Contains(text, "#") {
		return text
	}
	return headingLine.ReplaceAllString(text, "")
}

// markSentences marks a sentence both across each stop that may not end it, and up to that.
func markSentences(text string, marked map[string]bool) (marks []mark) {
	for whole := range sureSentences(withoutHeadings(text)) {
		if marked[whole] {
			continue
		}
		marked[whole] = true
		marks = append(marks, markSentence(whole)...)
		for piece := range sentencesOf(whole) {
			if marks = append(marks, markShortSentences(piece)...); len(piece) < len(whole) {
				marks = append(marks, markSentence(piece)...)
			}
		}
	}
	return marks
}

func markSentence(whole string) (marks []mark) {
	for _, text := range slices.Compact([]string{whole, whole[len(numberingOf(whole)):]}) {
		if m := markPassage(text, kindOf(whole)); m.Length() >= markset.ShortSentence {
			marks = append(marks, m)
		}
	}
	return slices.Concat(marks, markParts(whole), markSkeletons(whole))
}

func sentencesOf(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := text; rest != ""; {
			end := firstSentence(rest)
			if !yield(rest[:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

func kindOf(text string) byte {
	if markset.EndsWithStop(text) {
		return markset.Sentence
	}
	return markset.Anywhere
}

// Find returns the positions of the chunks that hold marked text, wholly or in part, and the marks that it didn't find.
// A chunk that would take too long to rule out is among the positions, though its marks count as not found.
func (m Marks) Find(chunks []*picketv1.Chunk) (positions []uint32, absent Marks) {
	return m.find(chunks, inText)
}

// A place is what is searched: chunks, or titles and values of metadata.
type place bool

const inText, inLabel place = false, true

func (m Marks) find(chunks []*picketv1.Chunk, where place) (positions []uint32, absent Marks) {
	if len(m) == 0 {
		return nil, nil
	}
	s := newFinder(m.sought(where), chunks)
	s.where, s.unskeletal = where, m.earlierOutlines()
	s.findSpelt(chunks)
	for i, hit := range s.hit {
		if hit {
			positions = append(positions, uint32(i))
		}
	}
	if len(s.found) == 0 {
		return positions, setOf(m.list())
	}
	return positions, setOf(slices.DeleteFunc(m.list(), func(each mark) bool { return s.found[asSought(each)] }))
}

// sought returns the marks as a finder looks for them.
func (m Marks) sought(where place) (marks []mark) {
	all := m.list()
	marks = all[:0]
	for _, each := range all {
		if each.Kind() != markset.Clause || where == inText {
			marks = append(marks, asSought(each))
		}
	}
	return marks
}

// asSought returns a mark as a finder looks for it.
func asSought(m mark) mark {
	if m.Kind() == markset.Clause {
		return m.As(markset.Anywhere)
	}
	return current(m.As(m.Kind() &^ (markset.Guessed | markset.Quoted)))
}

// A finder looks for marks in one document.
type finder struct {
	*folded
	*budget
	where  place
	marks  []mark
	wanted *markIndex
	found  map[mark]bool
	// unskeletal has the openings and lengths of the marks that have no skeleton, since an earlier release made them.
	unskeletal map[outline]bool
	// hasShort says that some short sentence is wanted.
	hasShort bool
	// inner has the marks that are looked for at every position, and skeletons those of that kind.
	inner, skeletons *openingIndex
	// keys has the openings of the keyed cells.
	keys map[int]bool
	// searched spares the budget the readings that differ only in their punctuation.
	searched map[[sha256.Size]byte]bool
	// hit is by chunk.
	hit []bool
	// onlySentences says that no other kind of mark counts in this reading.
	onlySentences bool
	// matches is nil unless the marks are an Index's. It has the text of those that are found.
	matches map[mark]Match
}

type outline struct{ opening, length int }

func newFinder(marks []mark, chunks []*picketv1.Chunk) *finder {
	f := &finder{
		folded:    foldChunks(chunks),
		marks:     marks,
		wanted:    newMarkIndex(marks),
		found:     map[mark]bool{},
		hit:       make([]bool, len(chunks)),
		inner:     newOpeningIndex(marks, isInner),
		skeletons: newOpeningIndex(marks, func(m mark) bool { return m.Kind() == markset.Skeleton }),
	}
	f.budget, f.keys, f.searched = newBudget(len(f.text)), map[int]bool{}, map[[sha256.Size]byte]bool{}
	for _, m := range marks {
		if m.Kind() == markset.KeyedCell {
			f.keys[m.Opening()] = true
		}
		f.hasShort = f.hasShort || m.Kind() == markset.WholeSentence || m.Kind() == markset.WholeValue
	}
	return f
}

// in returns a finder that looks for the same marks in another reading of the document, and shares what is found.
func (f *finder) in(chunks []*picketv1.Chunk) *finder {
	other := *f
	other.folded, other.hit = foldChunks(chunks), make([]bool, len(chunks))
	return &other
}

func (f *finder) findWhole() {
	var long []int
	if slices.Contains(f.inner.sizes, markset.OpeningSize) {
		long = []int{markset.OpeningSize}
	}
	for start := range f.text {
		sizes := long
		if f.gaps[start] == betweenWords {
			sizes = f.inner.sizes
		} else if f.isOfIndex() {
			continue
		}
		for _, size := range sizes {
			end := start + size
			// try would refuse a short mark anywhere but from one gap between words to another.
			if end > len(f.text) || size < markset.OpeningSize && f.gaps[end] < betweenWords {
				continue
			}
			for _, length := range f.inner.lengthsOf(size, markset.OpeningOf(f.text[start:end])) {
				f.try(start, start+length)
			}
		}
	}
}

func search(marks []mark, chunks []*picketv1.Chunk, where place) *finder {
	f := newFinder(marks, chunks)
	f.where = where
	f.findSpelt(chunks)
	return f
}

// findSpelt searches all spellings of the finder's chunks.
func (f *finder) findSpelt(chunks []*picketv1.Chunk) {
	f.findAll(f.marks, chunks)
	f.findRespelt(f.marks, chunks)
}

func (f *finder) findRespelt(marks []mark, chunks []*picketv1.Chunk) {
	for _, respelt := range spellings(chunks) {
		other := f.in(respelt)
		other.findAll(marks, respelt)
		for i, isHit := range other.hit {
			isLeftOut := len(other.chunk(i)) == 0 && len(f.chunk(i)) > 0 // it only interrupts the passage
			f.hit[i] = f.hit[i] || isHit && !isLeftOut
		}
	}
}

// findAll tries every way in which one spelling of the document may have the marks.
func (f *finder) findAll(marks []mark, chunks []*picketv1.Chunk) {
	if len(chunks) == 0 {
		return
	}
	if id := f.identity(); !f.searched[id] {
		f.searched[id] = true
		f.findWhole()
		f.findFootnoted()
	}
	f.findSkeletons()
	f.findUnfootnoted(chunks)
	f.findBeforeDecimals(chunks)
	f.searchLaidOut(chunks)
	f.findShortSentences(chunks)
	f.findKeyedCells(chunks)
	for i, chunk := range chunks {
		m := markset.NewMark(f.chunk(i), markset.WholeChunk)
		if m.Length() == 0 {
			m = wordless(chunk)
		}
		if f.wanted.has(m) {
			f.found[m], f.hit[i] = true, true
		}
	}
	if !markset.EndsWithStop(strings.TrimSpace(chunks[len(chunks)-1].GetText())) {
		f.findCutOff(marks, chunks)
	}
}

// identity is a digest of all but where sentences end.
func (f *folded) identity() [sha256.Size]byte {
	all := slices.Clone(f.text)
	for _, each := range f.gaps {
		all = append(all, byte(each))
	}
	for _, end := range f.ends {
		all = binary.BigEndian.AppendUint64(all, uint64(end))
	}
	return sha256.Sum256(all)
}

// try takes "excess 100" neither from "excess 1000" nor from "nonexcess 100". A longer
// passage may begin or end inside a word, since some chunkers cut there.
func (f *finder) try(start, end int) {
	least := inWord
	if end-start < markset.OpeningSize {
		least = betweenWords
	}
	if end > len(f.text) || f.gaps[start] < least || f.gaps[end] < least || !f.affords(end-start, span{start, end}) {
		return
	}
	m := markset.NewMark(f.text[start:end], markset.Anywhere)
	for _, m := range []mark{m, m.As(markset.Sentence), m.As(markset.Figures)} {
		if f.accepts(m, f.text[start:end], span{start, end}) {
			f.hitChunks(start, end)
		}
	}
}

// accepts notes a mark as found, if it is wanted. text is what it was made from, which is all or part of a passage.
func (f *finder) accepts(m mark, text []byte, passage span) bool {
	if !f.wanted.has(m) || f.onlySentences && m.Kind() != markset.Sentence {
		return false
	}
	f.found[m] = true
	if f.isOfIndex() {
		f.noteMatch(m, text, passage)
	}
	return true
}

// findCutOff looks for a marked sentence that begins, but that the document ends before finishing.
// Only an opening can be compared, so it looks no further back than the last full stop, and not at a row that is closed.
func (f *finder) findCutOff(marks []mark, chunks []*picketv1.Chunk) {
	if strings.HasSuffix(strings.TrimSpace(chunks[len(chunks)-1].GetText()), "|") {
		return
	}
	known, longestOfAll := map[int]int{}, 0
	for _, m := range marks {
		if m.Kind() == markset.Sentence {
			longestOfAll = max(longestOfAll, m.Length())
		}
	}
	longest := func(opening int) int {
		length, ok := known[opening]
		if !ok && f.inner.mayHave(opening) {
			for m := range f.inner.withOpening(opening) {
				if m.Kind() == markset.Sentence {
					length = max(length, m.Length())
				}
			}
			known[opening] = length
		}
		return length
	}
	for start := f.lastStop(chunks, max(0, len(f.text)-longestOfAll)); start+markset.OpeningSize <= len(f.text); start++ {
		if f.gaps[start] >= inWord && start+longest(markset.OpeningOf(f.text[start:start+markset.OpeningSize])) > len(f.text) {
			f.hitChunks(start, len(f.text))
		}
	}
}

// lastStop returns where the last finished sentence ends in the folded text, or else earliest.
func (f *finder) lastStop(chunks []*picketv1.Chunk, earliest int) int {
	for i, chunk := range slices.Backward(chunks) {
		if f.ends[i] <= earliest {
			break
		}
		plain, end, stop := withPlainBounds(chunk.GetText()), 0, 0
		for text := range sentencesOf(plain) {
			if end += len(text); markset.EndsWithStop(text) {
				stop = end
			}
		}
		if stop > 0 {
			return max(earliest, f.ends[i]-len(fold(plain[stop:])))
		}
	}
	return earliest
}

func (f *finder) hitChunks(start, end int) {
	for i := sort.SearchInts(f.ends, start+1); i < len(f.ends); i++ {
		if f.hit[i] = true; f.ends[i] >= end {
			return
		}
	}
}

// Novel returns the positions of the chunks whose text is not that of any known chunk.
func Novel(chunks, known []*picketv1.Chunk) (positions []uint32) {
	identity := func(chunk *picketv1.Chunk) string {
		if text := fold(chunk.GetText()); len(text) > 0 {
			return string(text)
		}
		return string(appendChunk(nil, chunk))
	}
	seen := make(map[string]bool, len(known))
	for _, chunk := range known {
		seen[identity(chunk)] = true
	}
	for i, chunk := range chunks {
		if !seen[identity(chunk)] {
			positions = append(positions, uint32(i))
		}
	}
	return positions
}
