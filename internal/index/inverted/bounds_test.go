package inverted

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

func makeBounds(t *testing.T, x *Index) {
	require.NoError(t, x.MakeBounds(t.Context(), func() {}))
	require.Positive(t, x.BoundsSize())
}

// bestOf returns the best k rows of those with at least so many points.
func bestOf(s *Searcher, x *Index, scorer *keyword.Scorer, runs []Run, least keyword.Points, k int) (hits []hit) {
	s.Search(x, scorer, runs, least, &Effort{Yield: func() bool { return true }}, func(row uint32, points keyword.Points) keyword.Points {
		if hits = best(append(hits, hit{row, points}), k); len(hits) == k {
			return hits[k-1].points
		}
		return least
	})
	return hits
}

// TestSearchesAgreeWithReadingEveryChunk holds both kinds of search to the text. This one can afford more rows and queries.
func TestBoundsChangeNoAnswer(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 7))
	chunks := randomChunks(random, 150_000) // more than one batch of spans
	for range 300 {
		chunks[random.IntN(len(chunks))].text = prose(random, 1+random.IntN(2000))
	}
	for i := range chunks { // stems whose forms run from common to very rare
		for _, stem := range []string{"claim", "claim", "flood"}[:random.IntN(4)] {
			word := stem + []string{"", "s", "ed", "ing", "ings"}[min(bits.LeadingZeros32(random.Uint32())/4, 4)]
			if random.IntN(8) == 0 {
				chunks[i].title += " " + word
			} else {
				chunks[i].text += " " + word
			}
		}
	}
	twin := build(chunks, pieceRecords)
	x := newIndex(twin.body, twin.directory, twin.columns)
	x.lexicon = twin.lexicon
	makeBounds(t, x)
	var s Searcher
	for i := range 600 {
		text, scorer := randomScorer(random)
		if i%3 == 0 {
			text = prose(random, random.IntN(3)) + []string{" claiming", " claimings", " flooded", " claiming flooding"}[random.IntN(4)]
			scorer = weighAtRandom(random, text)
		}
		runs, k, least := randomRuns(random, len(chunks)), 1<<random.IntN(6), keyword.Points(0)
		if deeper := bestOf(&s, twin, scorer, runs, 0, 2*k); len(deeper) > 0 && random.IntN(2) == 0 {
			least = deeper[random.IntN(len(deeper))].points
		}
		want := bestOf(&s, twin, scorer, runs, least, k)
		for _, name := range kernel.Available() {
			require.NoError(t, kernel.Use(name))
			require.Equal(t, want, bestOf(&s, x, scorer, runs, least, k), "%s: %s", name, text)
		}
	}
}

func TestErasingPostingsLeavesNoBoundOfThem(t *testing.T) {
	chunks := randomChunks(rand.New(rand.NewPCG(8, 8)), 4000)
	for row := range chunks {
		chunks[row].text += fmt.Sprint(" gone", row/400)
	}
	x, path := saved(t, chunks)
	for i := range uint32(10) {
		word := fmt.Sprint("gone", i)
		term := keyword.Parse(word).Terms[0].Term
		makeBounds(t, x)
		require.Contains(t, x.bounds.lists, term)

		var others errgroup.Group
		others.Go(func() error { return x.MakeBounds(t.Context(), func() {}) })
		others.Go(func() error {
			_, err := searchFor("w2 w3 "+word, []Run{{End: 4000}}).ask(x)
			return err
		})
		unwanted := Unwanted{}.With(x, []Run{{Start: 400 * i, End: 400 * (i + 1)}})
		require.NoError(t, x.ErasePostings(t.Context(), path, unwanted.Rows, func() {}))
		require.NoError(t, others.Wait())
		if x.bounds != nil { // they were made after the erasure
			require.NotContains(t, x.bounds.lists, term)
		}
		makeBounds(t, x)
		require.NotContains(t, x.bounds.lists, term)
		for _, l := range x.bounds.lists {
			require.Empty(t, l.appendRun(nil, Run{End: 400 * (i + 1) / blockRows}))
		}
	}
}

func TestNoBoundsAreMadeOfDamage(t *testing.T) {
	x, path := saved(t, randomChunks(rand.New(rand.NewPCG(9, 9)), 2000))
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer f.Close()
	nibbles := segfile.Bytes(x.list(keyword.Parse("w2").Terms[0].Term).nibbles)
	_, err = f.WriteAt(make([]byte, 64), offsetInFile(x, nibbles[900:]))
	require.NoError(t, err)
	require.ErrorIs(t, x.MakeBounds(t.Context(), func() {}), segfile.ErrDamaged)
	require.Zero(t, x.BoundsSize())
}
