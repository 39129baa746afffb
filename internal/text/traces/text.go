// Package traces names the pieces by which text is followed from one file to another: its sentences and cells or,
// for a file without text, its bytes and the pictures of its pages. Two traces match exactly or not at all.
//
// A trace is a hash, and a stored format. Like a fingerprint, it lets someone who has guessed a sentence confirm
// the guess, and is of no other use in recovering it.
package traces

import (
	"strings"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Text is the traces of a text.
type Text struct {
	// All has a trace for each sentence and cell of 12 letters or more, and Short those that have under 40.
	All, Short traceset.Set
}

// OfText returns the traces of a document's chunks.
func OfText(chunks []*picketv1.Chunk) (text Text) {
	for s := range fingerprint.Sentences(chunks) {
		t := ofSentence(s)
		if text.All = append(text.All, t); s.IsShort {
			text.Short = append(text.Short, t)
		}
	}
	return Text{All: text.All.Tidy(), Short: text.Short.Tidy()}
}

// OfLongSentences returns the traces of the sentences and cells that have at least some letters.
func OfLongSentences(chunks []*picketv1.Chunk, letters int) (found traceset.Set) {
	for s := range fingerprint.Sentences(chunks) {
		if len(s.Folded) >= letters {
			found = append(found, ofSentence(s))
		}
	}
	return found.Tidy()
}

func ofSentence(s fingerprint.Sentence) traceset.Trace { return OfFolded(s.Folded) }

// OfFolded returns the trace that some folded text has as a sentence or cell.
func OfFolded(text []byte) traceset.Trace { return traceset.Exact(xxh3.Hash(text)) }

// A Kind says what a trace stands for.
type Kind string

// The kinds of traces.
const (
	Sentence Kind = "sentence"
	Cell     Kind = "cell"
	Bytes    Kind = "bytes"
	Page     Kind = "page"
)

// A Source is a trace with what it was made from.
type Source struct {
	Trace traceset.Trace
	Kind  Kind
	// Text is the sentence or cell, on one line.
	Text    string
	IsShort bool
}

// SourcesOfText returns each trace of OfText once, chunk by chunk.
func SourcesOfText(chunks []*picketv1.Chunk) (sources []Source) {
	position := map[traceset.Trace]int{}
	for s := range fingerprint.Sentences(chunks) {
		source := Source{Trace: ofSentence(s), Kind: Sentence, Text: strings.Join(strings.Fields(s.Written), " "), IsShort: s.IsShort}
		if i, isKnown := position[source.Trace]; isKnown {
			sources[i].IsShort = sources[i].IsShort || s.IsShort
			continue
		}
		if s.IsCell {
			source.Kind = Cell
		}
		position[source.Trace], sources = len(sources), append(sources, source)
	}
	return sources
}

// SourcesOfBytes returns the traces of a file without text. mark stands for its bytes, and is empty if they can't be read.
func SourcesOfBytes(mark string, pages []uint64) (sources []Source) {
	if mark != "" {
		sources = append(sources, Source{Trace: traceset.Exact(xxh3.HashString(mark)), Kind: Bytes})
	}
	for _, page := range pages {
		sources = append(sources, Source{Trace: traceset.Exact(page), Kind: Page})
	}
	return sources
}

// OfBytes returns the same traces as a set.
func OfBytes(mark string, pages []uint64) (s traceset.Set) {
	for _, source := range SourcesOfBytes(mark, pages) {
		s = append(s, source.Trace)
	}
	return s.Tidy()
}

// Identity returns what a document's record keeps of its file's inode and time of birth. It is 0 if those are unknown.
func Identity(onDisk string) uint64 {
	if onDisk == "" {
		return 0
	}
	return max(xxh3.HashString(onDisk), 1)
}
