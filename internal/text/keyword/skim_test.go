package keyword

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var skimmedWords = strings.Fields(`the of a A I in to flood Floods flooded flat die dying dye lie lying café cafe Łódź lodz éclair
	eclair insur- ance insurance third party third-party m² m2 1,250 1250 CLM-2026-004417 CLM 512(f) b52 洪水 x water damage
	responsibilities responsible uncharacteristically ana@larkmoor.example claim claims notice vessel cargo zone quay`)

func skimmedText(random *rand.Rand, words int) string {
	gaps := []string{" ", " ", " ", " ", " ", " ", ", ", ". ", "\n", "-", "  ", " (", ") ", ".", "; "}
	var text strings.Builder
	for range words {
		text.WriteString(skimmedWords[random.IntN(len(skimmedWords))] + gaps[random.IntN(len(gaps))])
	}
	return text.String()
}

func TestASkimFindsWhatReadingDoes(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 2)), NewReader()
	defer r.Close()
	const chunks = 20_000
	otherScores, skipped, words := 0, 0, 0
	for range chunks {
		asked, text := skimmedText(random, 1+random.IntN(4)), skimmedText(random, random.IntN(60))
		if random.IntN(4) == 0 {
			asked = `"` + asked + `"`
		}
		query := Parse(asked)
		scorer := query.Scorer(query.Weigh(nil))
		r.Read("", text)
		length := r.Length()
		points, matches := scorer.Score(r)
		_, places := scorer.Matches(r)

		NewSkimmer(scorer.Query).Read(r, "", text)
		skimmedPoints, skimmedMatches := scorer.Score(r)
		_, skimmedPlaces := scorer.Matches(r)
		require.Equal(t, []any{length, matches, places}, []any{r.Length(), skimmedMatches, skimmedPlaces}, "%q in %q", asked, text)
		if skimmedPoints != points {
			otherScores++
		}
		skipped, words = skipped+r.ofText.skipped, words+len(r.ofText.words)
	}
	require.Less(t, otherScores, chunks/200)
	require.Greater(t, skipped, words/20)
}

func TestADecodedScorerScoresAsItsQueryDoes(t *testing.T) {
	random, r := rand.New(rand.NewPCG(3, 4)), NewReader()
	defer r.Close()
	for range 3000 {
		asked := skimmedText(random, random.IntN(6))
		if random.IntN(3) == 0 {
			asked += `"` + skimmedText(random, 1+random.IntN(2)) + `"`
		}
		query, weights := Parse(asked), Weights{byte(1 + random.IntN(100))}
		for range query.Terms {
			weights = append(weights, byte(20*random.IntN(4)))
		}
		encoded := query.Encode(weights)
		r.Read(skimmedText(random, 3), skimmedText(random, 60))
		points, matches := query.Scorer(weights).Score(r)
		decodedPoints, decodedMatches := DecodeScorer(encoded).Score(r)
		require.Equal(t, []any{points, matches}, []any{decodedPoints, decodedMatches}, asked)
		require.Nil(t, DecodeScorer(encoded[:len(encoded)-1]), asked)
	}
}
