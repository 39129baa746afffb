package wording

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func chunksOf(text string) []*picketv1.Chunk { return []*picketv1.Chunk{{Text: text}} }

func TestMemoryDoesNotGrowWithTheWords(t *testing.T) {
	for _, phrase := range []string{"1 2 3 4 ", "1, 2, 3, 4, ", "a, b, c, d, ", "1. 2. 3\n4 "} {
		chunks := chunksOf(strings.Repeat(phrase, 100_000))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		cores, whole := Cores(chunks), Of(chunks)
		runtime.ReadMemStats(&after)
		require.True(t, AnyCore(cores, [][]byte{whole}, bytes.Equal))
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(100_000), phrase)
	}
}

// The twin cuts the text itself, and takes the wording of each piece.
func TestCoresAreTheWordingsOfTheTextWithoutItsNotes(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		words := make([]string, 1+r.IntN(200))
		for i := range words {
			words[i] = []string{"a", "b", "QQ"}[r.IntN(3)] + string(rune('a'+r.IntN(9))) + []string{" ", " ", " ", ", ", ". "}[r.IntN(5)]
		}
		cuts := func(from, step, gaps, phrases int) []int {
			found := []int{from}
			for i := from + step; 0 < i && i < len(words) && phrases > 0; i += step {
				if strings.Contains(words[i-1], ".") {
					found, phrases = append(found, i), phrases-1
				} else if strings.Contains(words[i-1], ",") && len(found) <= gaps {
					found = append(found, i)
				}
			}
			return found
		}
		want, got := map[string]bool{}, map[string]bool{}
		for i, start := range cuts(0, 1, shortBefore, noteBefore) {
			for j, end := range cuts(len(words), -1, shortAfter, noteAfter) {
				if start < end && (i == 0 || j == 0 || i <= shortBefore && j <= shortAfter) {
					want[string(Of(chunksOf(strings.Join(words[start:end], ""))))] = true
				}
			}
		}
		AnyCore(Cores(chunksOf(strings.Join(words, ""))), [][]byte{nil}, func(core, _ []byte) bool {
			got[string(core)] = true
			return false
		})
		require.Equal(t, want, got, "seed %d", seed)
	}
}

func TestACommaWithinANameOrAddressSetsOffNoNote(t *testing.T) {
	const form = " is insured against fire, flood and storm. The insurer pays the cost of repair to "
	for _, text := range []string{"4 Mill Lane" + form + "John Smith", "1 High Street" + form + "4 Mill Lane", "2 Elm Row" + form + "400 Euros"} {
		isOf := func(other string) bool { return AnyCore(Cores(chunksOf(other)), [][]byte{Of(chunksOf(text))}, IsEdit) }
		for _, more := range []string{", Flat 2", ", Junior", ", Flat B, Leeds", ", Flat 2. Lapsed.", ", Flat 2 (lapsed)"} {
			require.False(t, isOf(text+more), more)
		}
		require.False(t, isOf("Flat 2, "+text))
		for _, note := range []string{", lapsed", ", Lapsed", ", Void", ", STORNIERT", ", Ended 1 May", ", Policy 9 replaces it", ", 2020-01-01", "，失效"} {
			require.True(t, isOf(text+note), note)
		}
		require.True(t, isOf("Closed 2019, "+text))
	}
}

func TestANoteMayFollowAWordForPartOfAnAddress(t *testing.T) {
	const text = "4 Mill Lane is insured against fire, flood and storm. The insurer pays the cost of repair to the building"
	require.True(t, AnyCore(Cores(chunksOf(text+", Cancellation 2020")), [][]byte{Of(chunksOf(text))}, IsEdit))
}
