package tree

import (
	"slices"
	"strings"
	"unicode"
)

// longestWord is the most letters of a word that is looked at for typos.
const longestWord = 30

// hasOwnWord reports whether a file has a word that another lacks, even with a typo. It is false if either can't be read.
func (t *Tree) hasOwnWord(id, other string) bool {
	known := map[string]bool{}
	for word := range t.wordsIn(other) {
		for _, variant := range variantsOf(word) {
			known[variant] = true
		}
	}
	for word := range t.wordsIn(id) {
		if !slices.ContainsFunc(variantsOf(word), func(variant string) bool { return known[variant] }) {
			return len(known) > 0
		}
	}
	return false
}

func (t *Tree) wordsIn(id string) map[string]bool {
	doc, _ := t.readOutside(id)
	words, isGap := map[string]bool{}, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	for _, chunk := range doc.GetChunks() {
		for word := range strings.FieldsFuncSeq(strings.ToLower(chunk.GetText()), isGap) {
			words[word] = true
		}
	}
	return words
}

// variantsOf returns a word, and the word less each of its letters. Two words that differ by a typo share one.
func variantsOf(word string) []string {
	variants, letters := []string{word}, []rune(word)
	for i, r := range letters {
		if unicode.IsLetter(r) && len(letters) <= longestWord {
			variants = append(variants, string(letters[:i])+string(letters[i+1:]))
		}
	}
	return variants
}
