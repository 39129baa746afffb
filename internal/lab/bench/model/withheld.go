package model

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
)

// TitleDelay is how long a title may be withheld until it has been compared with a retracted chunk. It is as late as
// promise 5 lets a new document be.
const TitleDelay = 30 * time.Second

// mayLackTitle reports whether a document's title may be withheld at a snapshot. A retraction withholds it until it
// has been checked, and for good if it repeats the retracted chunk, or a sentence of a version that is retracted whole.
// Only the second put in a row lifts that.
func (v *view) mayLackTitle(d *document) bool {
	puts := 0
	for _, version := range slices.Backward(d.versions) {
		switch {
		case version.Revision > v.at.Versions:
		case !version.Retracted && !version.WithoutLast:
			puts++
		case v.at.Time < version.RetractedAt+TitleDelay.Microseconds():
			return true
		case puts < 2 && version.WithoutLast && v.repeatsLastChunk(d, version):
			return true
		case puts < 2 && version.Retracted && v.hasSentenceOfVersion(d, version):
			return true
		case puts < 2:
			puts = 0
		}
	}
	return false
}

func (v *view) repeatsLastChunk(d *document, version Version) bool {
	chunks := v.World.Document(&d.Doc, version.Edition, version.Expires).GetChunks()
	return repeats(d.Title(), chunks[len(chunks)-1].GetText())
}

func (v *view) hasSentenceOfVersion(d *document, version Version) bool {
	for _, chunk := range v.World.Document(&d.Doc, version.Edition, version.Expires).GetChunks() {
		if hasSentenceOf(d.Title(), chunk.GetText()) {
			return true
		}
	}
	return false
}

// hasSentenceOf reports whether a title has a sentence of a text. One of under 12 letters and digits doesn't count.
func hasSentenceOf(title, text string) bool {
	title = lettersOf(title)
	for sentence := range strings.SplitSeq(text, ". ") {
		if letters := lettersOf(sentence); len(letters) >= 12 && strings.Contains(title, letters) {
			return true
		}
	}
	return false
}

// repeats reports whether a title has a sentence of a text, is wholly in it, or shares 20 letters or digits in a row
// with it.
func repeats(title, text string) bool {
	if hasSentenceOf(title, text) {
		return true
	}
	title, text = lettersOf(title), lettersOf(text)
	size := min(len(title), 20)
	for start := 0; start+size <= len(title); start++ {
		if strings.Contains(text, title[start:start+size]) {
			return true
		}
	}
	return false
}

func lettersOf(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, text)
}

// matchLabel tries each title and metadata that a document may be served with, and returns the title of the first that
// matches an answer.
func (v *view) matchLabel(d *document, matches func(title string, metadata map[string]string) bool) (string, error) {
	if matches(d.Title(), d.Metadata()) {
		return d.Title(), nil
	}
	if d.volatile {
		for _, metadata := range v.possibleMetadata(d) {
			switch {
			case matches(d.Title(), metadata):
				return d.Title(), nil
			case !matches("", metadata):
			case v.mayLackTitle(d):
				return "", nil
			default:
				return "", errors.New("its title is withheld without cause")
			}
		}
	}
	return "", errors.New("wrong text, title, metadata or context")
}

// possibleMetadata returns a document's metadata without each choice of the values that a retracted chunk has as a
// sentence. All of it may be withheld until it has been compared with that chunk.
func (v *view) possibleMetadata(d *document) []map[string]string {
	retracted, isRecent := map[string]bool{}, false
	for _, version := range d.versions {
		if version.Revision > v.at.Versions || !version.Retracted && !version.WithoutLast {
			continue
		}
		isRecent = isRecent || v.at.Time < version.RetractedAt+TitleDelay.Microseconds()
		chunks := v.World.Document(&d.Doc, version.Edition, version.Expires).GetChunks()
		if !version.Retracted {
			chunks = chunks[len(chunks)-1:]
		}
		for _, chunk := range chunks {
			for sentence := range strings.SplitSeq(chunk.GetText(), ". ") {
				retracted[lettersOf(sentence)] = true
			}
		}
	}
	// A document is loaded as version 1. What earlier runs retracted from it is unknown, and may be any word.
	hasUnknownPast := d.versions[0].Number > 2
	possible := []map[string]string{d.Metadata()}
	for key, value := range d.Metadata() {
		if letters := lettersOf(value); retracted[letters] || hasUnknownPast && !strings.ContainsFunc(letters, unicode.IsDigit) {
			for _, with := range possible {
				without := maps.Clone(with)
				delete(without, key)
				possible = append(possible, without)
			}
		}
	}
	if isRecent {
		return append(possible, nil)
	}
	return possible
}
