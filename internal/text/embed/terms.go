package embed

import (
	"bytes"
	_ "embed" // for the word list
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/text/words"
)

// A term is a stem, or one or two characters of a script written without spaces.
type term struct {
	hash   uint64
	weight int64
}

// Sixty-four dimensions hold only a few terms well, so the weights spend them on
// the terms that are likely to be rare. No weight depends on the corpus: a
// chunk's vector never changes as others arrive.
const (
	stopWeight     = 1
	commonWeight   = 20
	letterWeight   = 10 // for each letter of any other stem, up to lettersCounted
	lettersCounted = 6
	singleWeight   = 20
	pairWeight     = 50
	heaviestWeight = letterWeight * lettersCounted
)

var (
	//go:embed common.txt
	commonList string

	commonStems = stemHashes(commonList)
)

func stemHashes(list string) map[uint64]bool {
	set := map[uint64]bool{}
	for word := range strings.FieldsSeq(list) {
		set[xxh3.Hash(stem([]byte(word)))] = true
	}
	return set
}

// appendTerms appends the text's terms, repeats included.
func appendTerms(terms []term, text string) []term {
	word := make([]byte, 0, 64)
	var previous rune // the character before, if it was of a spaceless script
	for _, r := range words.Fold(text) {
		if words.InWord(r) {
			word, previous = utf8.AppendRune(word, r), 0
			continue
		}
		if len(word) > 0 {
			terms, word = append(terms, wordTerm(word)), word[:0]
		}
		if !words.IsSpaceless(r) {
			previous = 0
			continue
		}
		terms = append(terms, term{xxh3.Hash(utf8.AppendRune(word, r)), singleWeight})
		if previous != 0 {
			terms = append(terms, term{xxh3.Hash(utf8.AppendRune(utf8.AppendRune(word, previous), r)), pairWeight})
		}
		previous = r
	}
	if len(word) > 0 {
		terms = append(terms, wordTerm(word))
	}
	return terms
}

func wordTerm(word []byte) term {
	if hash := xxh3.Hash(word); words.IsStop(hash) {
		return term{hash, stopWeight}
	}
	word = stem(word)
	hash := xxh3.Hash(word)
	if commonStems[hash] {
		return term{hash, commonWeight}
	}
	return term{hash, letterWeight * int64(min(utf8.RuneCount(word), lettersCounted))}
}

var endings = [][]byte{[]byte("ing"), []byte("ed"), []byte("ion"), []byte("ly")}

// stem strips the commonest English endings, in place. It is ours and not a
// library's because an upgrade must never change a stored chunk's vector.
func stem(word []byte) []byte {
	if word[len(word)-1] <= '9' {
		return word // 10000 is not 1000
	}
	switch n := len(word); {
	case n > 4 && (string(word[n-3:]) == "ies" || string(word[n-3:]) == "ied"):
		word = append(word[:n-3], 'y')
	case n > 3 && word[n-1] == 's' && word[n-2] != 's' && word[n-2] != 'u' && word[n-2] != 'i':
		word = word[:n-1]
	}
	for _, ending := range endings {
		if rest, ok := bytes.CutSuffix(word, ending); ok && len(rest) >= 4 {
			word = rest
			break
		}
	}
	if n := len(word); n > 4 && word[n-1] == 'e' {
		word = word[:n-1]
	}
	if n := len(word); n > 4 && word[n-1] == word[n-2] && 'a' <= word[n-1] && word[n-1] <= 'z' {
		word = word[:n-1]
	}
	return word
}
