package keyword

import "sync"

// maxTitleWords bounds how much of a title counts, since it is indexed with each of its document's chunks.
const maxTitleWords = 64

// A Reader reads one chunk at a time. One goroutine uses it at a time.
type Reader struct {
	analyzer
	title, text     string
	ofTitle, ofText analyzed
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
	r.Read("", "")
	readers.Put(r)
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
	r.title, r.text = title, text
	r.analyze(text, skimmer, &r.ofText)
}

// Length is that of the chunk's text.
func (r *Reader) Length() Length { return lengthOf(len(r.ofText.words) + r.ofText.skipped) }

// Terms yields each occurrence of a term in the chunk and its title.
func (r *Reader) Terms(yield func(Term, Tally) bool) {
	for _, part := range [...]struct {
		*reading
		one Tally
	}{{&r.ofTitle.reading, inTitle}, {&r.ofTitle.second, inTitle}, {&r.ofText.reading, inText}, {&r.ofText.second, inText}} {
		for _, o := range part.occurrences {
			one := part.one
			if o.partial {
				one = inPart
			}
			if !yield(o.term, one) {
				return
			}
		}
	}
}

// Has reports whether the chunk or its title has a term.
func (r *Reader) Has(term Term) bool {
	for own := range r.Terms {
		if own == term {
			return true
		}
	}
	return false
}
