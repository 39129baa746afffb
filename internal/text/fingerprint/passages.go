package fingerprint

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// Passages is a sorted set of short hashes, one for each of a text's sentences. Where a Sketch
// compares whole files, these tell that one file has part of another. They are stored after the Sketch.
type Passages []uint32

const (
	passageSize = 4
	// separator is no passage's hash.
	separator = 0
	// A record has the lowest hashes, so that any two records sample the same sentences. That of a
	// document with retracted text has them all, since the text is erased. Release 0.1.2 kept earlierMost.
	storedPassages = 24
	earlierMost    = 1024
	// phraseSize is the letters of about eight words.
	phraseSize = 40
)

// eachSentence gives the folded text of each sentence, and the same without its number.
func (f *folded) eachSentence(visit func(whole, bare []byte)) {
	start := 0
	for i, end := range f.sentenceEnds {
		whole := f.text[start:end]
		if start = end; len(whole) < markset.ShortSentence {
			continue
		}
		bare := whole
		if number := numberingOf(f.openings[i]); number != "" {
			bare = bytes.TrimPrefix(whole, fold(number))
		}
		visit(whole, bare)
	}
}

// with adds a sentence, unless it says too little. The set is then out of order.
func (p Passages) with(sentence []byte) Passages {
	if len(sentence) < markset.ShortSentence {
		return p
	}
	return append(p, max(uint32(xxh3.Hash(sentence)), separator+1))
}

// passages has each sentence as it stands, which is all that release 0.1.2 stored, and as its cores. f is of the chunks.
func (f *folded) passages(chunks []*picketv1.Chunk) Passages {
	all := make(Passages, 0, 2*len(f.sentenceEnds))
	start := 0
	for _, end := range f.sentenceEnds {
		all, start = all.with(f.text[start:end]), end
	}
	for c := range coresIn(chunks) {
		all = all.with(fold(c.text))
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Outline returns a text's sketch, and all of its passages.
func Outline(chunks []*picketv1.Chunk) (Sketch, Passages) {
	f := foldChunks(chunks)
	return f.sketch(), f.passages(chunks)
}

// Phrases returns the passages of a text that are as short as a heading or a stock phrase,
// and those that are more than one core, as with a number or a label. The text has those as their cores too.
func Phrases(chunks []*picketv1.Chunk) (phrases, numbered Passages) {
	var cores Passages
	for c := range coresIn(chunks) {
		text := fold(c.text)
		if len(text) < phraseSize {
			phrases = phrases.with(text)
		}
		if c.spansOthers {
			numbered = numbered.with(text)
		} else {
			cores = cores.with(text)
		}
	}
	foldChunks(chunks).eachSentence(func(whole, bare []byte) {
		if len(bare) < phraseSize {
			phrases = phrases.with(whole)
		}
		if len(bare) >= markset.ShortSentence {
			numbered = numbered.with(whole)
		}
	})
	return phrases.Union(nil), numbered.Union(nil).Without(cores.Union(nil))
}

// Record returns what is stored of a file from which nothing is retracted.
func Record(chunks []*picketv1.Chunk) []byte {
	sketch, passages := Outline(chunks)
	return passages.appendTo(sketch.Bytes(), storedPassages)
}

// WholeRecord is Record with all of the passages. It is never stored.
func WholeRecord(chunks []*picketv1.Chunk) []byte {
	sketch, passages := Outline(chunks)
	return passages.appendTo(sketch.Bytes(), len(passages))
}

// RecordWith returns what is stored of a file with retracted text. The retracted passages follow a
// separator, since another file is no relative just for having those. earlier is the file's last record.
func (s Sketch) RecordWith(kept, retracted []*picketv1.Chunk, earlier []byte) []byte {
	own := foldChunks(kept).passages(kept)
	if len(retracted) == 0 { // all of it is retracted, and about to be erased
		own = passagesWithCells(kept)
	}
	record := own.appendTo(s.Bytes(), math.MaxInt)
	others := append(passagesWithCells(retracted), RetractedPassages(earlier)...)
	others = append(others, separator)
	slices.Sort(others)
	return slices.Compact(others).appendTo(record, math.MaxInt)
}

func (p Passages) appendTo(record []byte, most int) []byte {
	p = p[:min(len(p), most)]
	record = slices.Grow(record, passageSize*len(p))
	for _, hash := range p {
		record = binary.BigEndian.AppendUint32(record, hash)
	}
	return record
}

// ParsePassages returns the sample of a record's passages that aren't retracted.
func ParsePassages(record []byte) Passages {
	kept, _ := parsePassages(record)
	return kept
}

// RetractedPassages returns the rest of them.
func RetractedPassages(record []byte) Passages {
	_, retracted := parsePassages(record)
	return retracted
}

func parsePassages(record []byte) (kept, retracted Passages) {
	b := record[min(len(record), sketchSize):]
	all := make(Passages, len(b)/passageSize)
	for i := range all {
		all[i] = binary.BigEndian.Uint32(b[i*passageSize:])
	}
	if i := slices.Index(all, separator); i >= 0 {
		return all[:i], all[i+1:]
	}
	return all, nil
}

// Has reports whether a passage is in the set.
func (p Passages) Has(hash uint32) bool {
	_, found := slices.BinarySearch(p, hash)
	return found
}

// Count returns how many of some passages are in the set.
func (p Passages) Count(some Passages) (n int) {
	for _, hash := range some {
		if p.Has(hash) {
			n++
		}
	}
	return n
}

// Among returns those of the passages that the others have too.
func (p Passages) Among(others Passages) Passages {
	return slices.DeleteFunc(slices.Clone(p), func(hash uint32) bool { return !others.Has(hash) })
}

// Without returns those of the passages that the others lack.
func (p Passages) Without(others Passages) Passages {
	return slices.DeleteFunc(slices.Clone(p), others.Has)
}

// Union returns the passages that are in either set.
func (p Passages) Union(others Passages) Passages {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(p, others))))
}

// MayBeSample reports whether a record has as many passages as it can hold, so that its text may have more.
func (p Passages) MayBeSample() bool {
	return len(p) == storedPassages || len(p) == earlierMost
}

// InRangeOf counts the passages that would be in a sample, if its text had them.
func (p Passages) InRangeOf(sample Passages) int {
	highest := uint32(math.MaxUint32)
	if sample.MayBeSample() {
		highest = sample[len(sample)-1]
	}
	n, found := slices.BinarySearch(p, highest)
	if found {
		n++
	}
	return n
}
