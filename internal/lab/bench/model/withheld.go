package model

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// TitleDelay is how long a title may be withheld until it has been compared with a retracted chunk. It is as late as
// promise 5 lets a new document be.
const TitleDelay = 30 * time.Second

// mayLackTitle reports whether a document's title may be withheld at a snapshot. A retraction withholds it until it has
// been checked, and after that if it repeats the retracted chunk. The second put in a row lifts that.
func (v *view) mayLackTitle(d *document) bool {
	puts := 0
	for _, version := range slices.Backward(d.versions) {
		switch {
		case version.Revision > v.at.Versions:
		case !version.Retracted && !version.WithoutLast:
			puts++
		case v.at.Time < version.RetractedAt+TitleDelay.Microseconds(), d.hasUnknownPast():
			return true
		case puts < 2 && version.WithoutLast && v.repeatsLastChunk(d, version):
			return true
		case puts < 2:
			puts = 0
		}
	}
	return v.hasRetractedSentence(d)
}

// hasUnknownPast reports whether an earlier run may have retracted from the document, which is loaded as version 1 and reset by two puts.
func (d *document) hasUnknownPast() bool { return d.versions[0].Number > 2 }

func (v *view) repeatsLastChunk(d *document, version Version) bool {
	chunks := v.World.Document(&d.Doc, version.Edition, version.Expires).GetChunks()
	return repeats(d.Title(), chunks[len(chunks)-1].GetText())
}

// hasRetractedSentence reports whether the title has a retracted sentence, or only the opening of one, and has not been reinstated.
// That takes a put which neither corrects a retraction nor brings a retracted sentence back.
//
// It asks the product's fingerprints, since they keep only a short hash of a sentence's opening, which about one title in
// 10,000 meets by chance.
func (v *view) hasRetractedSentence(d *document) bool {
	var marks fingerprint.Marks
	var putsSince []Version
	for _, version := range d.versions {
		switch {
		case version.Revision > v.at.Versions:
		case version.Retracted || version.WithoutLast:
			marks, putsSince = fingerprint.Union(marks, fingerprint.Mark(v.retractedChunks(d, version), nil)), nil
		default:
			putsSince = append(putsSince, version)
		}
	}
	isMarked := func() bool {
		found, _ := fingerprint.Title(d.Title()).Find(marks)
		return found
	}
	if !isMarked() {
		return false
	}
	for i, put := range putsSince {
		var revived []uint32
		revived, marks = marks.Find(v.World.Document(&d.Doc, put.Edition, put.Expires).GetChunks())
		if i > 0 && (len(revived) == 0 || !isMarked()) {
			return false
		}
	}
	return true
}

func (v *view) retractedChunks(d *document, version Version) []*picketv1.Chunk {
	chunks := v.World.Document(&d.Doc, version.Edition, version.Expires).GetChunks()
	if version.Retracted {
		return chunks
	}
	return chunks[len(chunks)-1:]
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
		for _, chunk := range v.retractedChunks(d, version) {
			for sentence := range strings.SplitSeq(chunk.GetText(), ". ") {
				retracted[lettersOf(sentence)] = true
			}
		}
	}
	hasUnknownPast := d.hasUnknownPast() // what earlier runs retracted may be any word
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
