package fingerprint

import (
	"bytes"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// A message's first chunk, its envelope, is one sentence of its reader's making, which ends with the subject. A reply repeats only that.

var (
	envelope    = lazy.NewRegexp(`(?s)(?:\bon \d{4}-\d\d-\d\d at \d\d:\d\d UTC|^Message(?: (?:from|to) .*?)??) about (.+)$`)
	replyLabels = lazy.NewRegexp(`^(?i:(?:(?:re|res|fwd?|aw|wg|sv|vs|tr|rv|enc|odp|antw|r|i|ext|external|回复|答复|转发)(?:\[\d+\])? ?[:：]|\[[^\]]{1,20}\])\s*)+`)
)

func subjectIn(text string) string {
	if !strings.Contains(text, " UTC about ") && !strings.HasPrefix(text, "Message ") {
		return ""
	}
	if found := envelope.FindStringSubmatch(text); found != nil {
		return found[1]
	}
	return ""
}

// markSubject marks a subject, and those of its sentences that are statements. One short word, such as "Lunch", says nothing.
func markSubject(subject string) (marks []mark) {
	if subject == "" {
		return nil
	}
	subject = replyLabels.ReplaceAllString(subject, "")
	const fewestLetters = 6
	whole := markPassage(subject, markset.Sentence)
	if whole.Length() >= markset.ShortSentence || whole.Length() >= fewestLetters && markset.CountWords(subject) > 1 {
		marks = append(marks, whole)
	}
	for part := range sureSentences(subject) {
		if m := markPassage(part, markset.Sentence); m.Length() >= markset.ShortSentence && markset.CountWords(part) >= markset.StatementWords {
			marks = append(marks, m)
		}
	}
	return marks
}

// A Subject is the folded subject of a message, without the labels of replies and forwards.
type Subject struct {
	Folded []byte
	// IsAnswer says that it had such a label.
	IsAnswer bool
}

func subjectOf(written string) Subject {
	bare := replyLabels.ReplaceAllString(written, "")
	return Subject{fold(bare), strings.ContainsAny(written[:len(written)-len(bare)], ":：")}
}

// SubjectOf returns the zero Subject unless a document is a message.
func SubjectOf(doc *picketv1.Document) Subject {
	if chunks := doc.GetChunks(); len(chunks) == 0 || !strings.HasPrefix(chunks[0].GetText(), "Message ") || doc.GetTitle() == "" {
		return Subject{}
	}
	return subjectOf(doc.GetTitle())
}

// SubjectIn takes one of a document's Envelopes.
func SubjectIn(envelope *picketv1.Chunk) Subject { return subjectOf(subjectIn(envelope.GetText())) }

// foldWithBounds folds a title, and returns where its labels and tags may begin and end, whichever program has added those.
func foldWithBounds(title string) (all []byte, bounds []int) {
	bounds = []int{0}
	for piece := range strings.FieldsFuncSeq(title, func(r rune) bool { return strings.ContainsRune(":：[]()<>{}*|#-–—\"“”", r) }) {
		all = append(all, fold(piece)...)
		bounds = append(bounds, len(all))
	}
	return all, slices.Compact(bounds)
}

// quotedSubjects returns the short texts that may be the subjects which a document names: in an envelope, or after the label
// of a line, in whatever language a mail program has written its header.
func quotedSubjects(doc *picketv1.Document) map[string]bool {
	const longestLabel = 40
	found := map[string]bool{}
	add := func(subject string) {
		all, bounds := foldWithBounds(subject)
		for i, start := range bounds {
			for j := i + 1; j < len(bounds) && bounds[j]-start < phraseSize; j++ {
				found[string(all[start:bounds[j]])] = true
			}
		}
	}
	for _, chunk := range doc.GetChunks() {
		add(subjectIn(chunk.GetText()))
		for line := range strings.Lines(chunk.GetText()) {
			if colon := strings.IndexAny(line, ":："); colon > 0 && colon < longestLabel {
				add(line[colon:])
			}
		}
	}
	return found
}

// isSetApartIn reports whether only labels and tags stand around some folded text in a title.
func isSetApartIn(title string, text []byte) bool {
	all, bounds := foldWithBounds(title)
	return slices.ContainsFunc(bounds, func(start int) bool {
		return bytes.HasPrefix(all[start:], text) && slices.Contains(bounds, start+len(text))
	})
}

// Envelopes returns the chunks that name a subject, in either of a document's readings: a message's first, and those of the
// messages that are attached to it.
func Envelopes(doc *picketv1.Document) (found []*picketv1.Chunk) {
	add := func(text string) {
		if subjectIn(text) != "" {
			found = append(found, &picketv1.Chunk{Text: text})
		}
	}
	for _, chunk := range doc.GetChunks() {
		add(chunk.GetText())
	}
	for _, passage := range doc.GetEarlierReading().GetPassages() {
		add(passage.GetText())
	}
	return found
}

// Subjects returns the marks of the subjects whose whole envelopes are marked, as far as the set lacks them. Release 0.4.0 made none.
func (m Marks) Subjects(envelopes []*picketv1.Chunk) Marks {
	var marks []mark
	for _, chunk := range envelopes {
		if whole := markPassage(chunk.GetText(), markset.Anywhere); m.hasAs(whole, markset.Anywhere, markset.Figures) {
			marks = append(marks, markSubject(subjectIn(chunk.GetText()))...)
		}
	}
	return setOf(marks).Without(m)
}

// AsSubjects takes the marks of a message's title, and returns those that its subject would have.
func (m Marks) AsSubjects() Marks {
	var marks []mark
	for _, each := range m.list() {
		if isInner(asSought(each)) && each.Length() >= markset.ShortSentence {
			marks = append(marks, each.As(markset.Sentence))
		}
	}
	return setOf(marks)
}
