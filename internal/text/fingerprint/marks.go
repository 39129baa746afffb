package fingerprint

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"regexp"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Marks is a sorted set of marks. Each stands for a retracted chunk, or for a sentence of one:
// nobody knows which sentence was the reason, so none of them may come back.
//
//	mark = length:3 opening:3 kind:1 digest:9
//
// The length and the digest are those of the folded text. The opening is a hash of its
// first bytes, which is quick to try at every position and too short to reveal them.
type Marks []byte

type mark [markSize]byte

const (
	markSize    = 16
	openingSize = 24
	// A sentence that folds to less than shortSentence says too little to be looked for inside another.
	shortSentence = 12
	// mostMarks bounds what one retraction stores, to 32 MiB.
	mostMarks = 1 << 21
)

// The kinds of mark.
const (
	// Releases up to 0.1.2 made these in place of the next three. They are found alike, but are in doubt: see earlier.go.
	earlierAnywhere byte = iota
	earlierSentence
	earlierChunk
	// anywhere is found inside any text.
	anywhere
	// sentence is also found where a file is cut off in the middle of it.
	sentence
	// wholeChunk is found only as a chunk, since its words are still served elsewhere in the document.
	wholeChunk
	// figures is found as anywhere is, but has so many small numbers that a further one is no footnote's mark.
	figures
	// wholeSentence is short, and is found only as a sentence.
	wholeSentence
	// wholeValue is shorter still, and holds back only a title or a value that has it as a sentence.
	wholeValue
	// vectorSpace stands for the embedding under which a chunk with only a vector was retracted.
	vectorSpace
	// doubtedValue, titleCompared, withheldKey and rememberedExcerpt are only among Values.
	doubtedValue
	titleCompared
	withheldKey
	rememberedExcerpt
	// keyedCell is found only in a row: see cells.go.
	keyedCell
	// skeleton is found only among many small numbers: see skeletons.go.
	skeleton
	// clause lies between signs that may or may not part it: see doubts.go. It is found as anywhere is, but only in chunks.
	clause
)

// guessed is added to the kind of a part whose bounds are in doubt. It is found as that kind is.
const guessed = 0x80

// exactValue is the kind of most Values.
const exactValue = earlierChunk

// isInner reports whether a mark is looked for at every position.
func (m mark) isInner() bool {
	return m.kind() == anywhere || m.kind() == sentence || m.kind() == figures
}

func newMark(text []byte, kind byte) (m mark) {
	putUint24(m[0:], len(text))
	putUint24(m[3:], openingOf(text[:min(len(text), openingSize)]))
	m[6] = kind
	digest := sha256.Sum256(text)
	copy(m[7:], digest[:])
	return m
}

func openingOf(text []byte) int { return int(xxh3.Hash(text) & (1<<24 - 1)) }

func putUint24(b []byte, n int) { b[0], b[1], b[2] = byte(n>>16), byte(n>>8), byte(n) }

func uint24(b []byte) int { return int(b[0])<<16 | int(b[1])<<8 | int(b[2]) }

func (m mark) length() int  { return uint24(m[0:]) }
func (m mark) opening() int { return uint24(m[3:]) }
func (m mark) kind() byte   { return m[6] }

func (m mark) as(kind byte) mark {
	m[6] = kind
	return m
}

func (m Marks) list() (marks []mark) {
	marks = slices.Grow(marks, len(m)/markSize)
	for ; len(m) >= markSize; m = m[markSize:] {
		marks = append(marks, mark(m))
	}
	return marks
}

func setOf(marks []mark) (set Marks) {
	slices.SortFunc(marks, func(a, b mark) int { return bytes.Compare(a[:], b[:]) })
	set = slices.Grow(set, len(marks)*markSize)
	for _, m := range slices.Compact(marks) {
		set = append(set, m[:]...)
	}
	return set
}

// Union returns the marks that are in either set.
func Union(a, b Marks) Marks {
	if len(b) == 0 {
		return a
	}
	return setOf(append(a.list(), b.list()...))
}

// Without returns the marks that aren't among the others. It takes little time if either set is small.
func (m Marks) Without(others Marks) (rest Marks) {
	for each := range slices.Chunk(m, markSize) {
		if !others.has(each) {
			rest = append(rest, each...)
		}
	}
	return rest
}

func (m Marks) has(one []byte) bool {
	_, found := sort.Find(len(m)/markSize, func(i int) int { return bytes.Compare(one, m[i*markSize:][:markSize]) })
	return found
}

func (m Marks) ofKind(kind byte) Marks {
	var some []mark
	for each := range slices.Chunk(m, markSize) {
		if len(each) == markSize && mark(each).kind() == kind {
			some = append(some, mark(each))
		}
	}
	return setOf(some)
}

// Join returns the set of the marks in some sets.
func Join(sets ...Marks) Marks { return setOf(slices.Concat(sets...).list()) }

var (
	headingLine = regexp.MustCompile(`(?m)^ {0,3}#{1,6}[ \t].*$`)
	// A sentence also ends with its paragraph, and before an item of a list or a row of a table.
	// Stored marks were cut by this pattern, so other ends belong in bounds.go.
	sentenceBreak = regexp.MustCompile(`[.!?]["'”’)*_]*(?:\s|$)|[。！？]|\n\s*(?:\n|[-*+|] )`)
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
		if m := markPassage(chunk.GetText(), anywhere); m.length() > 0 {
			chunks = append(chunks, m)
		} else {
			chunks = append(chunks, wordless(chunk))
		}
		if !complete {
			continue
		}
		own, plain := markLayouts(chunk.GetText()), withPlainBounds(chunk.GetText())
		own, clauses = slices.Concat(own, markRows(chunk.GetText()), markWholeRows(chunk.GetText())), append(clauses, markClauses(chunk.GetText())...)
		addSureParts(sure, withPlainTags(chunk.GetText()))
		for _, spelt := range markedSpellings(chunk) {
			if m := markPassage(spelt, anywhere); m.length() >= shortSentence {
				chunks = append(chunks, m)
			}
			own, clauses = slices.Concat(own, markLayouts(spelt), markRows(spelt)), append(clauses, markClauses(spelt)...)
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
		if sure[m.as(anywhere)] = true; served[m] {
			chunks[i] = m.as(wholeChunk)
		}
	}
	all := slices.Clone(chunks)
	for _, m := range sentences {
		switch {
		case served[m]:
		case (m.isInner() || m.kind() == wholeSentence) && !sure[m.as(anywhere)]:
			all = append(all, m.as(m.kind()|guessed))
		default:
			all = append(all, m)
		}
	}
	for _, m := range clauses {
		if !served[m] && !sure[m] {
			all = append(all, m.as(clause))
		}
	}
	if set := setOf(all); len(set)/markSize <= len(chunks)+most {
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

// markLayouts marks a text's sentences with and without their decorations.
func markLayouts(text string) []mark {
	marks, bare := markSentences(text), undecorated(text)
	if bare != text {
		marks = append(marks, markSentences(bare)...)
	}
	if parted := withoutMarksOnFigures(bare, areUnlikeDecimals); parted != bare {
		marks = append(marks, markSentences(parted)...)
	}
	return marks
}

// wordless marks a chunk that has only a vector, or only punctuation.
func wordless(chunk *picketv1.Chunk) mark { return newMark(appendChunk(nil, chunk), wholeChunk) }

// markPassage marks a chunk, a sentence or a part of one.
func markPassage(text string, kind byte) mark {
	f := foldAlone(text)
	defer scratch.Put(f)
	if kind == anywhere && skippingCost(len(f.smallNumbers())+mostFootnotes, mostFootnotes, len(f.text)) > passageBudget {
		kind = figures
	}
	return newMark(f.text, kind)
}

// withoutHeadings leaves out what a corrected passage usually keeps.
func withoutHeadings(text string) string {
	if !strings.Contains(text, "#") {
		return text
	}
	return headingLine.ReplaceAllString(text, "")
}

// markSentences marks a sentence both across each stop that may not end it, and up to that.
func markSentences(text string) (marks []mark) {
	for whole := range sureSentences(withoutHeadings(text)) {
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
		if m := markPassage(text, kindOf(whole)); m.length() >= shortSentence {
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
	if endsWithStop(text) {
		return sentence
	}
	return anywhere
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
	return positions, setOf(slices.DeleteFunc(m.list(), func(each mark) bool { return s.found[each.plain()] }))
}

// sought returns the marks as a finder looks for them.
func (m Marks) sought(where place) (marks []mark) {
	all := m.list()
	marks = all[:0]
	for _, each := range all {
		if each.kind() != clause || where == inText {
			marks = append(marks, each.plain())
		}
	}
	return marks
}

// plain returns a mark as a finder looks for it.
func (m mark) plain() mark {
	if m.kind() == clause {
		return m.as(anywhere)
	}
	return m.as(m.kind() &^ guessed).current()
}

// A finder looks for marks in one document.
type finder struct {
	*folded
	*budget
	where         place
	marks         []mark
	wanted, found map[mark]bool
	// skippable has the openings and lengths of the marks that may have gained footnotes, and nothing else of them.
	skippable map[outline]bool
	// unskeletal has those of the marks that have no skeleton, since an earlier release made them.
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
}

type outline struct{ opening, length int }

func newFinder(marks []mark, chunks []*picketv1.Chunk) *finder {
	f := &finder{
		folded: foldChunks(chunks),
		marks:  marks,
		wanted: make(map[mark]bool, len(marks)),
		found:  map[mark]bool{},
		hit:    make([]bool, len(chunks)),
		inner:  &openingIndex{},
	}
	f.budget, f.skippable = newBudget(len(f.text)), map[outline]bool{}
	f.keys, f.skeletons, f.searched = map[int]bool{}, &openingIndex{}, map[[sha256.Size]byte]bool{}
	for _, m := range marks {
		f.wanted[m] = true
		if m.kind() == keyedCell {
			f.keys[m.opening()] = true
		}
		if m.kind() == skeleton {
			f.skeletons.add(m)
		}
		f.hasShort = f.hasShort || m.kind() == wholeSentence || m.kind() == wholeValue
		if !m.isInner() {
			continue
		}
		if m.kind() != figures {
			f.skippable[outline{m.opening(), m.length()}] = true
		}
		f.inner.add(m)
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
	if slices.Contains(f.inner.sizes, openingSize) {
		long = []int{openingSize}
	}
	for start := range f.text {
		sizes := long
		if f.gaps[start] == betweenWords {
			sizes = f.inner.sizes
		}
		for _, size := range sizes {
			end := start + size
			// try would refuse a short mark anywhere but from one gap between words to another.
			if end > len(f.text) || size < openingSize && f.gaps[end] < betweenWords {
				continue
			}
			for _, length := range f.inner.lengthsOf(size, openingOf(f.text[start:end])) {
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
		other.hit = f.hit
		other.findAll(marks, respelt)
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
	f.findBeforeDecimals(marks, chunks)
	f.searchLaidOut(chunks)
	f.findShortSentences(chunks)
	f.findKeyedCells(chunks)
	for i, chunk := range chunks {
		m := newMark(f.chunk(i), wholeChunk)
		if m.length() == 0 {
			m = wordless(chunk)
		}
		if f.wanted[m] {
			f.found[m], f.hit[i] = true, true
		}
	}
	if !endsWithStop(strings.TrimSpace(chunks[len(chunks)-1].GetText())) {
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
	if end-start < openingSize {
		least = betweenWords
	}
	if end > len(f.text) || f.gaps[start] < least || f.gaps[end] < least || !f.affords(end-start, span{start, end}) {
		return
	}
	m := newMark(f.text[start:end], anywhere)
	for _, m := range []mark{m, m.as(sentence), m.as(figures)} {
		if f.wanted[m] {
			f.found[m] = true
			f.hitChunks(start, end)
		}
	}
}

// findCutOff looks for a marked sentence that begins, but that the document ends before finishing.
// Only an opening can be compared, so it looks no further back than the last full stop, and not at a row that is closed.
func (f *finder) findCutOff(marks []mark, chunks []*picketv1.Chunk) {
	if strings.HasSuffix(strings.TrimSpace(chunks[len(chunks)-1].GetText()), "|") {
		return
	}
	longest, longestOfAll := map[int]int{}, 0
	for _, m := range marks {
		if m.kind() == sentence {
			longest[m.opening()] = max(longest[m.opening()], m.length())
			longestOfAll = max(longestOfAll, m.length())
		}
	}
	for start := f.lastStop(chunks, max(0, len(f.text)-longestOfAll)); start+openingSize <= len(f.text); start++ {
		if f.gaps[start] >= inWord && start+longest[openingOf(f.text[start:start+openingSize])] > len(f.text) {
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
			if end += len(text); endsWithStop(text) {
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
