package inverted

import (
	"encoding/binary"
	"slices"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

// flushBytes is how much a writer gathers before it hands it to its file.
const flushBytes = 256 << 10

// A writer makes an index. It must be given every row's wording in turn, then the pairs, and then the lists in the
// order of their terms.
type writer struct {
	columns
	lexicon
	directory []uint64
	buckets   int
	terms     int
	body      []byte
	file      *segfile.Writer // nil to keep the body in the heap
	flushed   int
	encoded   []byte
}

// newWriter takes the number of terms at most.
func newWriter(c columns, terms int) *writer {
	c.pad()
	buckets := 1 + terms/termsPerBucket
	return &writer{columns: c, buckets: buckets, directory: make([]uint64, 0, buckets+2)}
}

// addList writes the entry of a term, unless it has no postings.
func (w *writer) addList(term keyword.Term, postings []rowPosting) {
	if len(postings) == 0 {
		return
	}
	w.encoded = appendList(w.encoded[:0], postings, w.Rows())
	w.fillDirectory(bucketOf(term, w.buckets))
	w.body = le.AppendUint64(w.body, uint64(term))
	w.body = binary.AppendUvarint(w.body, uint64(len(w.encoded)))
	w.put(w.encoded)
	w.terms++
}

// fillDirectory has the buckets up to and including one start at the next entry.
func (w *writer) fillDirectory(through int) {
	for len(w.directory) <= through {
		w.directory = append(w.directory, uint64(w.flushed+len(w.body)))
	}
}

func (w *writer) put(b []byte) {
	if w.file == nil || len(w.body)+len(b) < flushBytes {
		w.body = append(w.body, b...)
		return
	}
	w.file.Append(w.body)
	w.file.Append(b)
	w.flushed += len(w.body) + len(b)
	w.body = w.body[:0]
}

func (w *writer) finish() {
	w.fillDirectory(w.buckets)
	w.directory = append(w.directory, uint64(w.terms))
}

// index ends a writer that has no file.
func (w *writer) index() *Index {
	w.finish()
	if cap(w.body) > len(w.body)+len(w.body)/4 {
		w.body = slices.Clone(w.body)
	}
	x := newIndex(w.body, w.directory, w.columns)
	x.lexicon = w.lexicon
	return x
}

// endBody follows the last list of a writer that has a file. It writes all the other arrays but the vocabulary.
func (w *writer) endBody() {
	w.finish()
	w.file.Append(w.body)
	w.file.EndGrown()
	w.file.Add(w.laterArrays(w.directory)...)
}
