package embed

import (
	"strings"

	"github.com/zeebo/xxh3"
)

type term struct {
	hash   uint64
	weight int64
}

func appendTerms(terms []term, text string) []term {
	for _, w := range strings.Fields(strings.ToLower(text)) {
		terms = append(terms, term{xxh3.HashString(strings.Trim(w, ".,;:()\"")), int64(min(len(w), 9))})
	}
	return terms
}
