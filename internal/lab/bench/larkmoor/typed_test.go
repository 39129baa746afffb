package larkmoor

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

func typedWorld(t testing.TB) *World {
	w, err := New(Config{Seed: 1, Chunks: 100_000, Claims: MinClaims, Typed: true})
	require.NoError(t, err)
	return w
}

func BenchmarkTypedText(b *testing.B) {
	w, text := typedWorld(b), make([]byte, MaxText)
	for i := uint32(0); b.Loop(); i++ {
		w.AppendText(text[:0], i/14%uint32(w.Documents), 0, i%14)
	}
}

func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// The wanted figures are those of 3,000 pieces of 1 KB from the CUAD contracts.
func TestTypedTextHasTheStatisticsOfProse(t *testing.T) {
	const chunks = 3000
	w := typedWorld(t)
	var all []byte
	var texts []string
	for doc := uint32(0); len(texts) < chunks; doc++ {
		for chunk := range min(w.Doc(doc).Chunks, 8, uint32(chunks-len(texts))) {
			text := w.AppendText(nil, doc, 0, chunk)
			require.Less(t, len(text), MaxText)
			all, texts = append(all, text...), append(texts, string(text))
		}
	}
	times, chunksWith, words, distinct, withPhrase := map[string]int{}, map[string]int{}, 0, 0, 0
	for _, text := range texts {
		list := wordsOf(text)
		for _, word := range list {
			times[word]++
		}
		words += len(list)
		slices.Sort(list)
		for _, word := range slices.Compact(list) {
			chunksWith[word]++
			distinct++
		}
		if strings.Contains(text, " of the ") {
			withPhrase++
		}
	}
	require.InEpsilon(t, 1000, len(all)/chunks, 0.03)
	require.InEpsilon(t, 156, words/chunks, 0.1)
	require.InEpsilon(t, 86, distinct/chunks, 0.2)
	require.InEpsilon(t, 0.79, float64(withPhrase)/chunks, 0.2)
	require.Greater(t, len(times), 9400, "the vocabulary")

	ranked := slices.SortedFunc(maps.Keys(times), func(a, b string) int { return cmp.Compare(times[b], times[a]) })
	require.Equal(t, []string{"the", "of"}, ranked[:2])
	for rank, percent := range map[int]float64{1: 6.6, 10: 1.29, 30: 0.39, 100: 0.14, 300: 0.046, 1000: 0.011} {
		require.InEpsilon(t, percent, 100*float64(times[ranked[rank-1]])/float64(words), 0.4, "rank %d", rank)
	}

	// A word of middling rarity comes again in a chunk that has it.
	occurrences, havers := 0, 0
	for word, n := range chunksWith {
		if n > 0.003*chunks && n < 0.03*chunks {
			occurrences, havers = occurrences+times[word], havers+n
		}
	}
	require.InDelta(t, 1.3, float64(occurrences)/float64(havers), 0.12)

	require.Greater(t, deflated(t, all), 0.26)
	require.Greater(t, deflated(t, all[:1000]), 0.49)
}

func TestTypedQueriesHaveTheirStatedMix(t *testing.T) {
	const n = 20_000
	w, shares := typedWorld(t), map[string]float64{}
	for i := range uint64(n) {
		q := w.TypedQuery(1, i)
		require.Equal(t, w.Query(1, i, new(Vector)), q.User)
		words := len(strings.Fields(q.Text))
		for name, has := range map[string]bool{
			"few": q.Kind == FewWords && words <= 3, "question": q.Kind == Question && words >= 8 && words <= 60,
			"claim": q.Claim != NoClaim, "name": q.Kind == Name, "quoted": q.Text[0] == '"',
			"filter": q.Filter != nil, "range": q.Ranges != nil, "context": q.Context > 0, "most": q.MaxPerDocument > 0,
			"page": q.SecondPage, "auditor": w.Users[q.User].Kind == Auditor,
		} {
			if has {
				shares[name] += 1.0 / n
			}
		}
	}
	require.InDeltaMapValues(t, map[string]float64{
		"few": 0.5, "question": 0.2, "claim": 0.1, "name": 0.1, "quoted": 0.1,
		"filter": 1.0 / 12, "range": 1.0 / 12, "context": 0.1, "most": 0.1, "page": 1.0 / 9, "auditor": 0.05,
	}, shares, 0.01)
	require.Len(t, strings.Fields(w.Paste(ShortPaste, 1, 1)), 30)
	require.Len(t, strings.Fields(w.Paste(LongPaste, 1, 1)), 500)
}
