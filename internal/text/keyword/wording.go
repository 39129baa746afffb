package keyword

import (
	"bytes"
	"math/bits"
	"slices"
)

// A Wording says which word stands at each position of a chunk: first the title's, then those of each name in
// the metadata after a nameByte, then a zero, and then the text's.
// A second reading of either follows, after another zero, and so does each pair of words that only a change of
// reading has.
// A stop word takes one byte, which is below firstHashByte. Any other word takes two that are not: a hash of its stem,
// and a hash of its form. So a wording has every phrase of a chunk with one reading, and very seldom one more.
// Of a phrase in any other chunk, it has each two words in turn.
type Wording []byte

const (
	firstHashByte = 96
	nameByte      = firstHashByte - 1 // no stop word has it
)

func isStopByte(b byte) bool { return b < nameByte }

// sections returns the title's part of a wording and the names', and whether it has a second reading.
func (w Wording) sections() (title, names Wording, hasSecond bool) {
	label, rest, _ := bytes.Cut(w, []byte{0})
	title, names, _ = bytes.Cut(label, []byte{nameByte})
	return title, names, bytes.IndexByte(rest, 0) >= 0
}

// A code is one word of a Wording. A stop word has no second byte.
type code struct{ stem, form byte }

// codeOf returns the code of a folded word. The forms of one stem are told apart by their lengths and last two bytes. With
// these factors about one pair of English forms in 3,700 has the same code, where a hash would confuse one in 160.
func codeOf(term Term, folded string) code {
	const values, ofLast, ofLastButOne = 256 - firstHashByte, 45, 135
	ending := Term(len(folded))
	if n := len(folded); n >= 2 {
		ending += ofLast*Term(folded[n-1]) + ofLastButOne*Term(folded[n-2])
	}
	return code{stem: byte(firstHashByte + term>>8%values), form: byte(firstHashByte + (term>>32+ending)%values)}
}

// AppendWording appends the wording of the reader's chunk.
func (r *Reader) AppendWording(to Wording) Wording {
	to = appendCodes(to, r.ofTitle.words)
	for i := 0; r.values != nil && i < len(r.values.names); i++ {
		name := &r.values.names[i]
		if to = appendCodes(append(to, nameByte), name.words); len(name.second.words) > 0 {
			to = appendCodes(append(to, nameByte), name.second.words)
		}
	}
	to = append(to, 0)
	to = appendCodes(to, r.ofText.words)
	return r.ofText.appendSecond(r.ofTitle.appendSecond(to))
}

func (t *analyzed) appendSecond(to Wording) Wording {
	second := t.second.words
	if len(second) == 0 {
		return to
	}
	to = appendCodes(append(to, 0), second)
	for i := 1; i < len(second); i++ {
		if !second[i-1].rejoined || !second[i].rejoined {
			continue
		}
		at, both := slices.BinarySearchFunc(t.words, second[i].start, func(w word, start int32) int { return int(w.start - start) })
		if both {
			to = appendCodes(append(to, 0), []word{t.words[at-1], second[i]})
			to = appendCodes(append(to, 0), []word{second[i-1], t.words[at]})
		}
	}
	return to
}

func appendCodes(to Wording, ws []word) Wording {
	for i := range ws {
		to = append(to, ws[i].code.stem, ws[i].code.form)
		if ws[i].stop {
			to = to[:len(to)-1]
		}
	}
	return to
}

// MayHavePhrases reports false if a chunk with the wording lacks one of the query's phrases.
func (q *Query) MayHavePhrases(w Wording) bool {
	for i := range q.phrases {
		if !w.mayHave(&q.phrases[i]) {
			return false
		}
	}
	return true
}

// LongestPhrase returns the wording of a phrase that every match with one reading has in its own, or nil.
func (q *Query) LongestPhrase() (longest Wording) {
	for _, p := range q.phrases {
		if p.apart == nil && len(p.wording) > len(longest) {
			longest = p.wording
		}
	}
	return longest
}

func (w Wording) mayHave(p *phrase) bool {
	return bytes.Contains(w, p.wording) || bytes.Count(w, []byte{0}) >= 2 && w.hasEachPair(p.wording) || p.apart != nil && w.mayHave(p.apart)
}

// hasEachPair reports whether the wording has each word of a phrase with the next.
func (w Wording) hasEachPair(phrase Wording) bool {
	for ; len(phrase) > 0; phrase = phrase[phrase.wordEnd(0):] {
		if !bytes.Contains(w, phrase[:phrase.wordEnd(phrase.wordEnd(0))]) {
			return false
		}
	}
	return true
}

// wordEnd returns the end of the word that starts at a byte, if one does.
func (w Wording) wordEnd(start int) int {
	if start < len(w) && w[start] >= firstHashByte {
		start++
	}
	return min(start+1, len(w))
}

// A PairHash stands for two words in turn, as a Wording has them. It is below PairHashes.
type PairHash uint16

// PairHashes is the number of different ones.
const PairHashes = 512

// AppendPairs appends the hash of each word with the next.
func (w Wording) AppendPairs(to []PairHash) []PairHash {
	return AppendPairs(to, w.AppendCodes(make([]Code, 0, 16)))
}

// AppendPairs is Wording.AppendPairs for its codes.
func AppendPairs(to []PairHash, codes []Code) []PairHash {
	for i := 1; i < len(codes); i++ {
		pair := bits.ReverseBytes32(uint32(codes[i-1]) | uint32(codes[i])<<16)
		to = append(to, PairHash(pair*0x9e3779b1>>23))
	}
	return to
}

// PhrasePairs returns the hashes of some pairs that every chunk with the query's phrases has.
func (q *Query) PhrasePairs() (hashes []PairHash) {
	const most = 16 // more would rule out next to nothing
	for _, p := range q.phrases {
		if p.apart == nil {
			hashes = p.wording.AppendPairs(hashes)
		}
	}
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	return hashes[:min(len(hashes), most)]
}

// hasPair reports whether a word with one stem is followed by a word with another, with only stop words between them.
func (w Wording) hasPair(first, second byte) bool {
	for at := 0; at < len(w); at++ {
		skipped := bytes.IndexByte(w[at:], first)
		if skipped < 0 {
			return false
		}
		at += skipped
		next := at + 2
		for next < len(w) && w[next] != 0 && w[next] < firstHashByte {
			next++
		}
		if next < len(w) && w[next] == second && w.startsWord(at) {
			return true
		}
	}
	return false
}

// startsWord reports whether a hash is the first of its word's two.
func (w Wording) startsWord(at int) bool {
	start := at
	for start > 0 && w[start-1] >= firstHashByte {
		start--
	}
	return (at-start)%2 == 0
}
