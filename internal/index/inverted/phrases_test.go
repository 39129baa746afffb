package inverted

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/keyword"
)

// nearPhrases returns chunks that all have each pair of "the flood insurance claim". A few have the phrase, and some of those
// only in a second reading.
func nearPhrases(random *rand.Rand, n int) []chunk {
	chunks := randomChunks(random, n)
	for i := range chunks {
		chunks[i].text += " the flood w1 flood insurance w2 insurance claim " + prose(random, random.IntN(9))
		if random.IntN(40) == 0 {
			chunks[i].text += []string{" the flood insurance claim", " the flood insur-\nance claim"}[random.IntN(2)]
		}
	}
	return chunks
}

func TestScreeningRowsLosesNoPhrase(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	chunks, scorer := nearPhrases(random, 5000), weighAtRandom(random, `"the flood insurance claim"`)
	r := keyword.NewReader()
	defer r.Close()
	var want []hit
	for row, c := range chunks {
		r.Read(c.title, c.text)
		if points, ok := scorer.Score(r); ok {
			want = append(want, hit{uint32(row), points})
		}
	}
	require.Greater(t, len(want), 100)
	var s Searcher
	got := bestOf(&s, build(chunks, pieceRecords), scorer, []Run{{End: uint32(len(chunks))}}, 0, len(chunks))
	require.Less(t, s.screen.refused, len(chunks)/2, "most rows were screened")
	require.Equal(t, best(want, len(chunks)), got)
}

func TestAScreenedAnswerFromADamagedFileIsTheTwinsOrRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	chunks := nearPhrases(random, 2000)
	x, path := saved(t, chunks)
	phrase := searchFor(`"the flood insurance claim"`, []Run{{End: 400}}) // so that most of the file is not read
	checkUnderDamage(t, random, build(chunks, pieceRecords), x, path, []question{phrase})
}
