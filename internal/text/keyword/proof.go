package keyword

import (
	"bytes"
	"slices"
	"strings"
)

// A Proof shows that a chunk has a query's phrases without its text. A count would otherwise read a chunk of each of
// 10,000 documents, since a wording alone may have some other word with the code of a phrase's.
//
// A posting says how often the text has a stem, and an index's vocabulary has the codes of all the stem's forms. If the
// wording has no more words with those codes than the posting counts, then none of them is another word.
// It proves nearly every chunk that has the phrases. The rest must be read.
type Proof struct {
	phrases []Wording
	// words are those of the phrases, but for the stop words, whose codes are exact.
	words []provenWord
	// inTitle says that only the title's phrases count.
	inTitle bool
}

type provenWord struct {
	Word
	// unlisted has its term's forms that no vocabulary has, and groups says where the others may be.
	unlisted []Word
	groups   []uint8
	// forms has the codes of its term's words in the current index.
	forms []code
}

// SoughtPhrases yields a plain query that has phrases, with a nil condition. Of a query with a condition, it yields each
// phrase that may stand anywhere, as a query of its own.
func (q *Query) SoughtPhrases(yield func(*Condition, *Query) bool) {
	if q.HasPhrases() && !yield(nil, q) {
		return
	}
	for c, negated := range q.Condition.All() {
		if c.Test == HasPhrase && !negated && !c.InTitle && !yield(c, &Query{phrases: []phrase{*c.phrase}}) {
			return
		}
	}
}

// NewProof learns the words of a query's phrases, of which a shard has only hashes, from a chunk that has them all.
// It returns nil for any other chunk, and if some word's forms can't be looked up.
func (q *Query) NewProof(r *Reader) *Proof {
	p := &Proof{}
	for _, phrase := range q.phrases {
		if len(phrase.wording) == 0 {
			return nil
		}
		p.phrases = append(p.phrases, phrase.wording)
		for _, exact := range phrase.exact {
			if w, text := r.findExact(exact); w == nil || !p.add(w, text) {
				return nil
			}
		}
	}
	return p
}

// ProofFrom reports whether the reader's chunk meets a condition of HasPhrase, and if so returns what NewProof does.
func (c *Condition) ProofFrom(r *Reader) (holds bool, p *Proof) {
	if !c.holds(r, false) {
		return false, nil
	}
	if p = (&Query{phrases: []phrase{*c.phrase}}).NewProof(r); p != nil {
		p.inTitle = c.InTitle
	}
	return true, p
}

// findExact returns a word of the chunk by its hash, and the text that it is in, or nil.
func (r *Reader) findExact(exact uint64) (_ *word, text string) {
	for t := range r.texts {
		if at := slices.IndexFunc(t.words, func(w word) bool { return w.exact == exact }); at >= 0 {
			return &t.words[at], t.text
		}
	}
	return nil, ""
}

// add reports false for a word whose stem is one letter.
func (p *Proof) add(w *word, text string) bool {
	if w.stop {
		return true
	}
	spelt := func(folded string) Word {
		form := Word{Term: w.term, code: meaningOf(folded, false).code}
		copy(form.head[:], folded)
		return form
	}
	folded := w.folded(text)
	proven, stem := provenWord{Word: spelt(folded)}, stemOf(folded)
	switch proven.code = w.code; {
	case w.digits > 0 || w.spaceless:
		proven.unlisted = []Word{proven.Word}
	case len(stem) < 2:
		return false
	case len(stem) < shortestPrefix:
		proven.unlisted = []Word{spelt(stem)}
		fallthrough
	default:
		proven.groups = groupsOfForms(stem)
	}
	p.words = append(p.words, proven)
	return true
}

// groupsOfForms returns each Group that a word with the stem may have. Stemming keeps a word's beginning, and may then
// add a letter, so "use" has "using", and "die" even has "dying".
func groupsOfForms(stem string) []uint8 {
	if len(stem) > shortestPrefix || len(stem) == shortestPrefix && !strings.ContainsAny(stem[2:], "eily") {
		return []uint8{GroupOf(stem)}
	}
	groups := []uint8{GroupOf(stem[:1] + "yi")}
	for third := 'a'; third <= 'z'; third++ {
		groups = append(groups, GroupOf(stem[:2]+string(third)))
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// Enter readies the proof for an index, in which formsOf finds the words that have another's term and group. It reports
// false if the index lacks one of the phrases' words, or has another form of it with the same code.
func (p *Proof) Enter(formsOf func(*Word) []Word) bool {
	for i := range p.words {
		w := &p.words[i]
		forms := slices.Clone(w.unlisted)
		for _, group := range w.groups {
			forms = append(forms, formsOf(&Word{Term: w.Term, Group: group})...)
		}
		w.forms = w.forms[:0]
		for _, form := range forms {
			if form.code == w.code && form.head != w.head {
				return false
			}
			w.forms = append(w.forms, form.code)
		}
		if !slices.Contains(w.forms, w.code) {
			return false
		}
	}
	return true
}

// Proves reports whether a chunk of the current index surely has the phrases.
func (p *Proof) Proves(w Wording, postingOf func(Term) Posting) bool {
	label, text, _ := bytes.Cut(w, []byte{0})
	if bytes.IndexByte(text, 0) >= 0 { // a second reading adds to the postings
		return false
	}
	inLabel := func(w *provenWord) int {
		if len(w.groups) > 0 && postingOf(w.Term).InLabel() { // a number may be there as an identifier, which no wording has
			return 1
		}
		return 0
	}
	if p.inTitle {
		title, _, _ := w.sections()
		return title.count(p.phrases[0]) > 0 && p.provesIn(label, inLabel)
	}
	return p.provesIn(text, func(w *provenWord) int { return postingOf(w.Term).leastTimes() }) || p.provesIn(label, inLabel)
}

// provesIn is Proves for the text, or the title and the names, given how often those have each word's term at the least.
func (p *Proof) provesIn(w Wording, leastTimes func(*provenWord) int) bool {
	if slices.ContainsFunc(p.phrases, func(phrase Wording) bool { return w.count(phrase) == 0 }) {
		return false
	}
	for i := range p.words {
		alike := 0
		for _, form := range p.words[i].forms {
			alike += w.count(bytes.TrimRight([]byte{form.stem, form.form}, "\x00"))
		}
		if alike > leastTimes(&p.words[i]) {
			return false
		}
	}
	return true
}

// count returns how often some codes stand in a wording as whole words.
func (w Wording) count(codes []byte) (times int) {
	for at := 0; ; at++ {
		skipped := bytes.Index(w[at:], codes)
		if skipped < 0 {
			return times
		}
		if at += skipped; w.startsWord(at) {
			times++
		}
	}
}

// leastTimes returns the fewest times that a text with the posting has its term.
func (p Posting) leastTimes() int {
	if p == onlyInPart {
		return 0
	}
	return slices.Index(stepOfTimes[:], p/inText)
}
