package keyword

import (
	"bytes"
	"slices"
)

// A term matches every form of its stem, and stop words match nothing. But a chunk that has the word as it was typed
// should come first: "insurer" before "insurance", and for "wei he", "Wei He" before "Wei Lin". A Wording has both the forms
// and the stop words, so this needs no postings. It only ever takes points away, so the postings' bounds hold.

// A typedForm is how a query has one of its words. It is zero for a term that has no other forms and no such neighbours.
type typedForm struct {
	word code
	// These are the stop words beside it that may belong to a name, or 0.
	before, after byte
	// named says that they surely do belong to one.
	named bool
}

// typedForm returns that of the word at a position.
func (s spelling) typedForm(i int) (f typedForm) {
	w := &s.words[i]
	if w.spaceless || w.digits > 0 {
		return f
	}
	namedBefore, namedAfter := s.areOneName(i, i-1), s.areOneName(i, i+1)
	f.named = namedBefore || namedAfter
	if w.stop && !f.named {
		return f
	}
	f.word = w.code
	if namedBefore || !f.named && s.mayBeName(i-1) {
		f.before = s.words[i-1].code.stem
	}
	if namedAfter || !f.named && s.mayBeName(i+1) {
		f.after = s.words[i+1].code.stem
	}
	return f
}

// A Form stands for one spelling of a word that is not a stop word, and for a few others by chance. It is below Forms.
type Form uint16

const (
	formValues = 256 - firstHashByte
	// NoForm is that of no word.
	NoForm Form = formValues * formValues
	// Forms is the number of different ones.
	Forms = int(NoForm) + 1
)

func formOf(stem, form byte) uint32 {
	return uint32(stem-firstHashByte)*formValues + uint32(form-firstHashByte)
}

// MarkForms sets some bits in the mark of each form that the wording has, and maybe in that of NoForm.
func (w Wording) MarkForms(marks *[Forms]uint64, bits uint64) {
	// The bytes of the words that have forms are gathered first, since a word's size can't be predicted.
	var kept [512]byte
	n := 0
	for some := range slices.Chunk(w, len(kept)-1) {
		for _, b := range some {
			kept[uint(n)%uint(len(kept))] = b
			n += (int(b) + formValues) >> 8
		}
		for at := 1; at < n; at += 2 {
			marks[formOf(kept[at-1], kept[at])] |= bits
		}
		kept[0], n = kept[max(n, 1)-1], n%2
	}
}

// TypedForm returns the form without which a term loses points enough to lower its bounds, or NoForm.
func (s *Scorer) TypedForm(term int) Form {
	word := s.Terms[term].typed.word
	if !s.short || s.typed>>term&1 == 0 || word.stem < firstHashByte || word.form < firstHashByte {
		return NoForm
	}
	return Form(formOf(word.stem, word.form))
}

// AppendTypedPairs appends the hashes of a term's TypedForm with each stop word that was typed beside it.
func (s *Scorer) AppendTypedPairs(to []PairHash, term int) []PairHash {
	if s.TypedForm(term) == NoForm {
		return to
	}
	f := s.Terms[term].typed
	return Wording(bytes.Trim([]byte{f.before, f.word.stem, f.word.form, f.after}, "\x00")).AppendPairs(to)
}

// AtMostInOtherForms lowers a term's bound to one for the chunks that lack its TypedForm, or one of its typed pairs.
func (s *Scorer) AtMostInOtherForms(term int, atMost Points) Points {
	adjacent := min(atMost, s.worth[term].adjacent+roundingPoints)
	return adjacent + Points(s.keptByOtherForm*float32(atMost-adjacent))
}

// lacksIn counts what a wording lacks of the form at its best place: the word itself, and each neighbour.
func (f typedForm) lacksIn(w Wording) int {
	lacks := 1 + w.lacks(f.before, -1) + w.lacks(f.after, -1)
	word := []byte{f.word.stem, f.word.form}
	if f.word.form == 0 { // a stop word
		word = word[:1]
	}
	for at := 0; lacks > 0; at++ {
		skipped := bytes.Index(w[at:], word)
		if skipped < 0 {
			break
		}
		if at += skipped; w.startsWord(at) {
			lacks = min(lacks, w.lacks(f.before, at-1)+w.lacks(f.after, at+len(word)))
		}
	}
	return lacks
}

// lacks returns 1 if a stop word is wanted at a byte of the wording, and is not there.
func (w Wording) lacks(stop byte, at int) int {
	if stop == 0 || 0 <= at && at < len(w) && w[at] == stop {
		return 0
	}
	return 1
}

// widen returns the first and the last word of a match, with the form's neighbours where the text has them.
func (f typedForm) widen(ws []word, first, last int) (wideFirst, wideLast int) {
	if first > 0 && ws[first-1].code == (code{stem: f.before}) {
		first--
	}
	if last+1 < len(ws) && ws[last+1].code == (code{stem: f.after}) {
		last++
	}
	return first, last
}
