package keyword

import (
	"slices"
	"sync"
)

// maxTitleWords bounds how much of a title counts, since it is indexed with each of its document's chunks.
const maxTitleWords = 64

// A Reader reads one chunk at a time. One goroutine uses it at a time.
type Reader struct {
	analyzer
	title, text     string
	ofTitle, ofText analyzed
	values          *Values // may be nil
	// These are room for Scorer.Score.
	tallies  []Tally
	postings []Posting
	wording  Wording
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// NewReader returns a reader, which should be closed so that it can be used again.
func NewReader() *Reader { return readers.Get().(*Reader) }

// Close ends the use of the reader.
func (r *Reader) Close() {
	r.KeepLabels(false)
	readers.Put(r)
}

// KeepLabels says whether chunks are read as postings of the last format have them, with no label cut from a code or an
// address that runs on from it, as in RefCLM-2026-004417. It ends the current chunk.
func (r *Reader) KeepLabels(keep bool) {
	r.Read("", "")
	r.keepsLabels = keep
}

// Read makes a chunk the current one. It keeps the strings until the next call.
func (r *Reader) Read(title, text string) { r.read(title, text, nil) }

func (r *Reader) read(title, text string, skimmer *Skimmer) {
	if title != r.title {
		r.analyze(title, nil, &r.ofTitle)
		if len(r.ofTitle.words) > maxTitleWords {
			r.analyze(title[:r.ofTitle.writtenEnd(r.ofTitle.words[maxTitleWords-1].end)], nil, &r.ofTitle)
		}
	}
	r.title, r.text, r.values = title, text, nil
	r.analyze(text, skimmer, &r.ofText)
}

// Length is that of the chunk's text.
func (r *Reader) Length() Length { return lengthOf(len(r.ofText.words) + r.ofText.skipped) }

// texts yields the title, the text, and each name in the metadata.
func (r *Reader) texts(yield func(*analyzed) bool) {
	if !yield(&r.ofTitle) || !yield(&r.ofText) || r.values == nil {
		return
	}
	for i := range r.values.names {
		if !yield(&r.values.names[i]) {
			return
		}
	}
}

// Terms yields each occurrence of a term in the chunk, its title and the names in its metadata.
func (r *Reader) Terms(yield func(Term, Tally) bool) {
	if !r.ofTitle.terms(inTitle, yield) || !r.ofText.terms(inText, yield) || r.values == nil {
		return
	}
	for i := range r.values.names {
		if !r.values.names[i].terms(inTitle, yield) {
			return
		}
	}
}

// identifiers returns those of the metadata, which are scored but never sampled.
func (r *Reader) identifiers() []valueIdentifier {
	if r.values == nil {
		return nil
	}
	return r.values.identifiers
}

// terms reports whether it has yielded all the text's occurrences.
func (t *analyzed) terms(whole Tally, yield func(Term, Tally) bool) bool {
	for _, occurrences := range [...][]occurrence{t.occurrences, t.second.occurrences} {
		for _, o := range occurrences {
			one := whole
			if o.partial {
				one = inPart
			}
			if !yield(o.term, one) {
				return false
			}
		}
	}
	return true
}

// hasWhole reports whether a text has a term, other than as a part of a longer identifier.
func (t *analyzed) hasWhole(term Term) bool {
	return !t.terms(inText, func(own Term, one Tally) bool { return own != term || one == inPart })
}

// tallyOfWords leaves out the metadata's identifiers, as a term's own postings do.
func (r *Reader) tallyOfWords(term Term) (tally Tally) {
	for own, one := range r.Terms {
		if own == term {
			tally.Add(one)
		}
	}
	return tally
}

func (r *Reader) tally(term Term) Tally {
	tally := r.tallyOfWords(term)
	if slices.ContainsFunc(r.identifiers(), func(own valueIdentifier) bool { return own.term == term }) {
		tally.Add(inTitle)
	}
	return tally
}

// Has reports whether Terms has a term.
func (r *Reader) Has(term Term) bool {
	for own := range r.Terms {
		if own == term {
			return true
		}
	}
	return false
}
