package source

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSingleTildesUndoNoStrike(t *testing.T) {
	parts := [][2]string{
		{"~~SECRET. It takes ~5 days.~~", ""}, {"~~SECRET in 3~4 weeks, SECRET~~", ""}, {"~~SECRET ~a~ (~/b) SECRET~~", ""},
		{"Price:~~$500 SECRET~~$400", "Price:$400"}, {"about ~6 days", "about ~6 days"}, {"Fire is.", "Fire is."},
	}
	for seed := range uint64(200) {
		random, written, want := rand.New(rand.NewPCG(seed, 0)), "Hail", "Hail"
		for range 5 {
			part := parts[random.IntN(len(parts))]
			written, want = written+" "+part[0], want+" "+part[1]
		}
		served, doubts := servedOf(t, "d.md", written)
		require.Equal(t, strings.Fields(want), strings.Fields(served), written)
		require.Empty(t, doubts)
	}
	for _, uneven := range []string{"~~~5 SECRET~~", "~~SECRET~"} {
		served, doubts := servedOf(t, "d.md", "Fire is. It is "+uneven+" now.")
		require.Equal(t, "Fire is. […]", served)
		require.Len(t, doubts, 1)
	}
}

func TestStruckTextThatStartsWithATildeMayFollowAWord(t *testing.T) {
	r, err := readText("It takes~~~5 SECRET~~ long.\n\nFire is.", true)
	require.NoError(t, err)
	require.Len(t, r.chunks, 1)
	require.NotContains(t, r.chunks[0].text, "SECRET")
	require.Contains(t, r.chunks[0].text, "Fire is.")
}
