package search

import (
	"cmp"
	"context"
	"strings"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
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

// isOnlyNear reports whether an open passage of a hybrid search lacks the words, so that it is not counted.
func (s *search) isOnlyNear(passage *gate.Passage) bool {
	if s.vector == nil {
		return false
	}
	r := keyword.NewReader()
	defer r.Close()
	readPassage(r, passage)
	_, matches := s.keywords.scorer.Score(r)
	return !matches
}

// minSimilarityOf returns the request's, or else the cluster's, or else the default for its vectors.
func (s *Service) minSimilarityOf(asked float32) float32 {
	return cmp.Or(asked, s.Host.MinSimilarity(), keyword.MinSimilarity(s.Space.Dimensions))
}

// hasStaleSimilarity reports whether the cluster's setting has changed since the query was parsed, which was before its fence.
func (s *search) hasStaleSimilarity() bool {
	return s.keywords != nil && s.vector != nil && s.keywords.request.MinSimilarity != s.minSimilarityOf(s.askedSimilarity)
}

// describeMeaning adds to an answer what its words alone have decided. It comes last, since an answer by words for want of
// a vector is whole in every other way, and so has its typos corrected.
func (s *search) describeMeaning(resp *picketv1.SearchResponse) {
	var told string
	switch {
	case s.unembedded != nil:
		if !resp.Partial {
			s.metrics.partial.Inc()
		}
		cause := strings.TrimSuffix(refusal.Message(s.unembedded), "; nothing was done")
		resp.Partial, told = true, "Searched by words alone, since "+cause+"."
	case s.tally != nil && s.vector != nil && resp.Total != nil:
		resp.TotalIsByWords, told = true, "The total and any facets count only the documents that match by words."
	default:
		return
	}
	resp.Interpreted = strings.TrimSpace(resp.Interpreted + " " + told)
}

func hasPhrases(text string) bool {
	hasQuotes := strings.ContainsFunc(text, func(r rune) bool { return r != '\'' && unicode.Is(unicode.Quotation_Mark, r) })
	return hasQuotes && keyword.Parse(text).HasPhrases()
}
