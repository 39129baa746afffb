package search

import (
	"context"
	"strings"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/text/keyword"
)

// parseMeaning is parseMode for a search by a vector alone. That matches no words, so it can obey no operator and no phrase, and
// names them. As in a hybrid search only what the text seeks is embedded, or an excluded word would draw its chunks to the top.
func (s *Service) parseMeaning(ctx context.Context, req *picketv1.SearchRequest, q *query) error {
	const remedy = "search by keyword or hybrid to have them obeyed"
	text, err := readText(req.Text, req.Plain)
	if err != nil {
		return err
	}
	var sentences []string
	switch isEmbedded := len(req.Vector) == 0; {
	case text.expr == nil:
	case !isEmbedded:
		sentences = append(sentences, "A search by vector obeys no operators, as in "+text.expr.String()+": "+remedy+".")
	case text.words == "":
		return refusal.Invalid("a search by vector obeys no operators, and the text seeks no word beside them: %s, or set plain", remedy)
	default:
		sentences = append(sentences, "Searched for the meaning of "+text.words+
			". A search by vector obeys no operators, as in "+text.expr.String()+": "+remedy+".")
	}
	if text.expr == nil && !req.Plain && hasPhrases(text.words) {
		sentences = append(sentences, "A search by vector requires no phrases in quotation marks: "+remedy+".")
	}
	q.unobeyed = strings.Join(append(sentences, text.describeUnread()...), " ")
	q.vector, err = s.queryVector(ctx, req, text.words)
	return err
}

func hasPhrases(text string) bool {
	hasQuotes := strings.ContainsFunc(text, func(r rune) bool { return r != '\'' && unicode.Is(unicode.Quotation_Mark, r) })
	return hasQuotes && keyword.Parse(text).HasPhrases()
}
