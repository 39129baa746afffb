package extract

import (
	"regexp"
	"strings"
	"unicode"
)

// unsure stands for text that readers may or may not see, until its whole sentence is left out.
// To leave out only that text could turn "is not covered" into "is covered". It is one of Unicode's noncharacters.
const unsure = "\ufdd0"

// MaybeHidden is what a doubt calls such text.
const MaybeHidden = maybeHidden

// Unsure returns what to write in place of text that readers may not see. See WithoutUnsure.
func Unsure(text string) string {
	words := strings.TrimRightFunc(text, unicode.IsSpace)
	before := words[:len(words)-len(strings.TrimLeftFunc(words, unicode.IsSpace))]
	stop := ""
	if strings.HasSuffix(words, ".") {
		stop = "."
	}
	return before + unsure + stop + text[len(words):]
}

// sentenceBreak also finds the end of a line before an item of a list, or a row of a table.
var sentenceBreak = regexp.MustCompile(`([.!?]["'”’)]*)\s+[^\s\p{Ll}\pN]|([。！？])|(\n)[ \t]*(?:[-*+] |\||\d+\. )`)

// abbreviation matches a stop that may end no sentence, as after "Mr", "Ltd" or an initial.
var abbreviation = regexp.MustCompile(`(?:^|\PL)(?:\p{Lu}[b-df-hj-np-tv-xz]{0,3}|\pL|Co|Inc|Corp|Prof|No|Art|Sec|Rev|Hon|Messrs|vs|cf|etc)\.$`)

// sureEnd returns the first place at which a sentence surely ends.
func sureEnd(text string) int {
	for end := 0; ; {
		found := sentenceBreak.FindStringSubmatchIndex(text[end:])
		if found == nil {
			return len(text)
		}
		piece := text[end:][:max(found[3], found[5], found[7])]
		if end += len(piece); !abbreviation.MatchString(piece) {
			return end
		}
	}
}

// WithoutUnsure puts a gap in place of each of a paragraph's sentences that has some of what Unsure returns.
func WithoutUnsure(paragraph string) string {
	if !strings.Contains(paragraph, unsure) {
		return paragraph
	}
	var kept strings.Builder
	for rest := paragraph; rest != ""; {
		end := sureEnd(rest)
		sentence := rest[:end]
		if rest = rest[end:]; strings.Contains(sentence, unsure) {
			words := strings.TrimSpace(sentence)
			sentence = strings.Replace(sentence, words, gap, 1)
		}
		kept.WriteString(sentence)
	}
	return kept.String()
}
