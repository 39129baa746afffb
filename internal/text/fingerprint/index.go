package fingerprint

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// An Index finds the retracted text of many documents in any other, in a time that depends only on the length of that.
// It searches as Marks.Find does, but not for what would be in too many other documents by chance: a word of a row, the
// start of a sentence that is cut off, or a clause within another sentence.
//
// It is safe for concurrent use.
type Index struct {
	wanted *markIndex
	// owners has, for each of the wanted marks, the first of the sets that has it.
	owners []int32
	// certainties has, for each, the most that any set knows of its text's bounds.
	certainties []certainty
	inner       *openingIndex
}

// mostIndexedNumbers bounds the small numbers in a passage of which some are tried as footnotes' marks. Among millions of
// marks many open as a table does by chance, and each would be tried without every choice of that table's numbers.
const mostIndexedNumbers = 5

// A Match is marked text that a document has.
type Match struct {
	Mark markset.Mark
	// Owner is the position of the first set with the mark.
	Owner  int
	Folded []byte
	// EndsSentence says that one of the document's sentences ends where the text does, and IsBounded that one also begins with it.
	EndsSentence, IsBounded bool
	// IsSubject says that the document is a message, whose subject is the text with any labels and tags.
	IsSubject bool
	// IsQuotedSubject says that the text is short, and stands as a subject does in a quoted header or an attached message.
	IsQuotedSubject bool
	// opensLikeSentence says that its first word may be a sentence's.
	opensLikeSentence bool
}

// IsShort reports whether the text has under 40 letters, as headings and stock phrases do.
func (m Match) IsShort() bool { return len(m.Folded) < phraseSize }

// IsSentence reports whether the text was a finished sentence where it was retracted, or a message's subject.
func (m Match) IsSentence() bool { return m.Mark.Kind() == markset.Sentence }

// IsAnySubject reports whether the text is the document's own subject, or one that it quotes.
func (m Match) IsAnySubject() bool { return m.IsSubject || m.IsQuotedSubject }

// NewIndex leaves out the marks that the sets have from quotations, since the text's first owner has them too.
func NewIndex(sets []Marks) *Index {
	return newIndex(sets, func(m mark) bool {
		isLongEnough := m.Length() >= markset.ShortSentence || m.Kind() == markset.Sentence // only a subject is a shorter one
		return !isQuoted(m) && isLongEnough && (m.Kind() != markset.Clause || m.Length() >= phraseSize)
	})
}

// A certainty says how sure it is that marked text was a whole sentence, cell or chunk.
type certainty uint8

const (
	betweenCommas certainty = iota
	guessed
	undoubted
)

func certaintyOf(m mark) certainty {
	switch {
	case m.Kind() == markset.Clause:
		return betweenCommas
	case m.Kind()&markset.Guessed != 0:
		return guessed
	}
	return undoubted
}

// admits reports whether a match is more than chance. A part of a sentence always is where it stands alone. Within another, it
// must be long or read as a sentence: contracts are full of such parts as "without the prior written consent of the other party".
func (c certainty) admits(m Match) bool {
	readsAsSentence := m.IsSentence() && m.opensLikeSentence && !m.IsShort()
	return c == undoubted || m.IsBounded || c == guessed && (readsAsSentence || len(m.Folded) >= 2*phraseSize)
}

func newIndex(sets []Marks, counts func(mark) bool) *Index {
	total := 0
	for _, set := range sets {
		total += len(set) / markset.MarkSize
	}
	x := &Index{wanted: &markIndex{chains: newChains(total)}}
	// Form letters have thousands of sentences that open alike, and a search needs each of their lengths only once.
	outlines := &markIndex{chains: newChains(total)}
	for owner, set := range sets {
		for _, stored := range set.list() {
			m := asSought(stored)
			if !counts(stored) || !isInner(m) {
				continue
			}
			if at := x.wanted.placeOf(m); at < 0 {
				x.wanted.add(m)
				x.owners, x.certainties = append(x.owners, int32(owner)), append(x.certainties, certaintyOf(stored))
				outlines.add(outlineOf(m))
			} else if certaintyOf(stored) > x.certainties[at] {
				x.owners[at], x.certainties[at] = int32(owner), certaintyOf(stored)
			}
		}
	}
	x.inner = newOpeningIndex(outlines.marks, isInner)
	return x
}

func (f *finder) isOfIndex() bool { return f.matches != nil }

func (f *finder) noteMatch(m mark, text []byte, passage span) {
	match, isKnown := f.matches[m]
	if !isKnown {
		size := slices.Index(f.gaps[passage.start+1:], betweenWords) + 1
		first := string(f.text[passage.start : passage.start+size])
		match = Match{Mark: m, Folded: slices.Clone(text), opensLikeSentence: !joiners[first] && !linkers[first] || first == "a" || isOpener(first)}
	}
	_, begins := slices.BinarySearch(f.sentenceEnds, passage.start)
	_, ends := slices.BinarySearch(f.sentenceEnds, passage.end)
	match.EndsSentence = match.EndsSentence || ends
	match.IsBounded = match.IsBounded || ends && (begins || passage.start == 0)
	f.matches[m] = match
}

// isOpener takes a folded word.
func isOpener(word string) bool { return openers[strings.ToUpper(word[:1])+word[1:]] }

// IsEmpty reports whether no document has a match.
func (x *Index) IsEmpty() bool { return len(x.owners) == 0 }

// Find returns the marked text in a document's chunks, title and metadata, with the longest first.
// If it would take too long to find all, complete is false.
func (x *Index) Find(doc *picketv1.Document) (matches []Match, complete bool) {
	if x.IsEmpty() {
		return nil, true
	}
	chunks := slices.Clone(doc.GetChunks())
	for _, label := range append(markset.ValuesOf(doc), doc.GetTitle()) {
		if len(label) >= markset.ShortSentence {
			chunks = append(chunks, &picketv1.Chunk{Text: apart}, &picketv1.Chunk{Text: percentDecoded(label) + "."})
		}
	}
	inner := *x.inner
	inner.known = map[sizedOpening]*opened{}
	f := &finder{
		folded: foldChunks(chunks), wanted: x.wanted, inner: &inner, skeletons: &openingIndex{}, hit: make([]bool, len(chunks)),
		found: map[mark]bool{}, matches: map[mark]Match{}, searched: map[[sha256.Size]byte]bool{},
	}
	f.budget = newBudget(len(f.text))
	f.findSpelt(chunks)
	matches = slices.SortedFunc(maps.Values(f.matches), func(a, b Match) int {
		return cmp.Or(cmp.Compare(len(b.Folded), len(a.Folded)), bytes.Compare(a.Mark[:], b.Mark[:]))
	})
	matches = slices.DeleteFunc(matches, func(m Match) bool { return !x.certainties[x.wanted.placeOf(m.Mark)].admits(m) })
	isMessage := len(matches) > 0 && len(SubjectOf(doc).Folded) > 0
	var quoted map[string]bool
	if slices.ContainsFunc(matches, func(m Match) bool { return m.IsSentence() && m.IsShort() }) {
		quoted = quotedSubjects(doc)
	}
	for i, m := range matches {
		matches[i].IsQuotedSubject = m.IsSentence() && quoted[string(m.Folded)]
		matches[i].IsSubject = isMessage && m.IsSentence() && isSetApartIn(doc.GetTitle(), m.Folded)
		matches[i].Owner = int(x.owners[x.wanted.placeOf(m.Mark)])
	}
	isChance := func(m Match) bool { return len(m.Folded) < markset.ShortSentence && !m.IsAnySubject() }
	return slices.DeleteFunc(matches, isChance), f.left >= 0
}

// Has reports whether the set would find a match's text.
func (m Marks) Has(match Match) bool {
	for _, kind := range []byte{markset.Anywhere, markset.Sentence, markset.Figures} {
		if m.hasAs(match.Mark, kind, kind|markset.Guessed, kind|markset.Quoted) {
			return true
		}
	}
	return m.hasAs(match.Mark, markset.EarlierAnywhere, markset.EarlierSentence, markset.Clause)
}
