package keyword

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
)

// A prefix matches a chunk that has a word which begins with it. Each segment lists the words of its own rows, and
// finds there the terms to read. That list never leaves the shard, and no count of words is ever refused, so whether a
// chunk matches and what it earns follow from its own text. See journal/prefixes.md.

// A Word is one entry of such a list. It is stored format.
type Word struct {
	Term Term
	// Row is a row that has the word. It is the index's to set.
	Row uint32
	// Group is the same for all words with the same first letters.
	Group uint8
	code  code
	// head is the folded word, cut short or followed by zeros.
	head [25]byte
}

// GroupOf returns the Group of the words with a prefix.
func GroupOf(prefix string) uint8 { return uint8(xxh3.HashString(prefix[:shortestPrefix])) }

// Compare orders words by Group and then by Term. It ignores their rows.
func (w *Word) Compare(other *Word) int {
	switch {
	case w.Group != other.Group:
		return int(w.Group) - int(other.Group)
	case w.Term != other.Term:
		return cmp.Compare(w.Term, other.Term)
	}
	return cmp.Or(bytes.Compare(w.head[:], other.head[:]), int(w.code.form)-int(other.code.form))
}

// MayBeIn reports false if a chunk with the wording lacks the word.
func (w *Word) MayBeIn(wording Wording) bool { return typedForm{word: w.code}.lacksIn(wording) == 0 }

// IsCode reports whether the word has a digit, as far as it was kept.
func (w *Word) IsCode() bool { return bytes.ContainsAny(w.head[:], "0123456789") }

// isListed reports whether a prefix can match the word.
func (w *word) isListed(text string) bool {
	return w.letters >= shortestPrefix && !w.spaceless &&
		(w.digits == 0 || strings.IndexAny(fold(text[w.start:w.end]), "0123456789") >= shortestPrefix)
}

// folded leaves out the hyphen and the line's end of a word that was broken.
func (w *word) folded(text string) string {
	written := text[w.start:w.end]
	if w.rejoined {
		written = strings.Join(strings.FieldsFunc(written, func(r rune) bool { return !isLetterOrMark(r) }), "")
	}
	return fold(written)
}

func (w *word) listed(text string) Word {
	listed := Word{Term: w.term, code: w.code}
	if short, length := readShort(text[w.start:]); length == int(w.end-w.start) {
		le.PutUint64(listed.head[:], short.first)
		le.PutUint64(listed.head[8:], short.second)
	} else {
		copy(listed.head[:], w.folded(text))
	}
	listed.Group = GroupOf(string(listed.head[:shortestPrefix]))
	return listed
}

// AppendWords appends those of the chunk's words that are new. isNew is given a hash of each. Unless unseen is nil, it
// has the positions of the only words of AppendWritten that may be new.
func (r *Reader) AppendWords(to []Word, unseen []int32, isNew func(hash uint64) bool) []Word {
	add := func(t *analyzed, ws []word) {
		for i := range ws {
			if w := &ws[i]; w.isListed(t.text) && isNew(w.exact) {
				to = append(to, w.listed(t.text))
			}
		}
	}
	for t := range r.texts {
		if t == &r.ofText && unseen != nil {
			for _, at := range unseen {
				add(t, t.words[at:at+1])
			}
		} else {
			add(t, t.words)
		}
		add(t, t.second.words)
	}
	return to
}

// HasListed reports whether AppendWords would give a word.
func (r *Reader) HasListed(w *Word) bool {
	return slices.ContainsFunc(r.AppendWords(nil, nil, func(uint64) bool { return true }), func(own Word) bool { return own.Compare(w) == 0 })
}

func newPrefix(folded string, ofTitle bool) *Condition {
	c := &Condition{Test: HasPrefix, Prefix: folded, InTitle: ofTitle, Term: Term(xxh3.HashString(folded + "*"))}
	if ofTitle {
		c.Term++
	}
	return c
}

// MayBegin reports whether a word begins with the condition's prefix, as far as the word was kept.
func (c *Condition) MayBegin(w *Word) bool {
	n := min(len(c.Prefix), len(w.head))
	return string(w.head[:n]) == c.Prefix[:n]
}

// addedByStemming has the letters that stemming may put in place of an ending.
const addedByStemming = "eily"

// Covers reports whether the prefix matches wherever the term of a word that begins with it stands. subsid* covers the term of
// "subsidence". But insura* doesn't cover that of "insurance", which is also that of "insurer".
//
// Stemming keeps the beginning of a word, and may then add one of a few letters. So it looks for the stem among those.
func (c *Condition) Covers(w *Word) bool {
	if c.InTitle {
		return false
	}
	var stem [len(w.head) + 1]byte
	for kept := len(c.Prefix); kept <= len(w.head) && w.head[kept-1] != 0; kept++ {
		copy(stem[:], w.head[:kept])
		if Term(xxh3.Hash(stem[:kept])) == w.Term {
			return kept > len(c.Prefix) || strings.IndexByte(addedByStemming, stem[kept-1]) < 0
		}
		for _, stem[kept] = range []byte(addedByStemming) {
			if Term(xxh3.Hash(stem[:kept+1])) == w.Term {
				return true
			}
		}
	}
	return false
}

// AnyStems takes some listed words with the condition's prefix, and returns others in their place whose terms don't depend on which
// forms an index happens to list: those whose every form has the prefix, and one for each stem that is shorter than the prefix.
func (c *Condition) AnyStems(listed []Word) []Word {
	anywhere := &Condition{Prefix: c.Prefix}
	words := slices.DeleteFunc(listed, func(w Word) bool { return !anywhere.Covers(&w) })
	for kept := shortestPrefix; kept <= len(c.Prefix); kept++ {
		for _, ending := range append(strings.Split(addedByStemming, ""), "") {
			if stem := c.Prefix[:kept] + ending; stopWords[stem] == 0 && (kept < len(c.Prefix) || ending == "") {
				words = append(words, Word{Term: Term(xxh3.HashString(stem))})
			}
		}
	}
	return words
}

// MayHaveWord reports false if a chunk with the wording lacks a word where the condition wants it.
func (c *Condition) MayHaveWord(wording Wording, w *Word) bool {
	if title, _, hasSecond := wording.sections(); c.InTitle && !hasSecond {
		wording = title
	}
	return w.MayBeIn(wording)
}

// Uncovered is the posting of a prefix in a chunk that has it only in words whose terms it doesn't cover.
const Uncovered Posting = inText

// Join returns the posting of a prefix that covers two terms: the greater count, and the title of either.
func (p Posting) Join(other Posting) Posting {
	joined := max(p, other) | (p|other)&inTitle
	if joined == onlyInPart {
		return joined - inText
	}
	return joined
}

// eachWithPrefix calls do with each word of a text that begins with the condition's prefix.
func (c *Condition) eachWithPrefix(t *analyzed, do func(*word, *Word)) {
	for _, ws := range [...][]word{t.words, t.second.words} {
		for i := range ws {
			w := &ws[i]
			if first := t.text[w.start]; !w.isListed(t.text) || first < utf8.RuneSelf && first|0x20 != c.Prefix[0] {
				continue
			}
			if strings.HasPrefix(w.folded(t.text), c.Prefix) {
				do(w, new(w.listed(t.text)))
			}
		}
	}
}

// prefixPosting returns the posting of the condition's Term in the reader's chunk.
func (c *Condition) prefixPosting(r *Reader) Posting {
	var covered, uncovered Posting
	for t := range r.texts {
		if c.InTitle && t != &r.ofTitle {
			continue
		}
		c.eachWithPrefix(t, func(_ *word, listed *Word) {
			if uncovered = Uncovered; !c.Covers(listed) {
				return
			}
			if own := r.tallyOfWords(listed.Term).Posting(); !own.IsOnlyInPart() {
				covered = covered.Join(own)
			}
		})
	}
	return cmp.Or(covered, uncovered)
}
