package succession_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/succession"
)

// Only a name lasts from one night to the next. No shift may be missed, and few repeats may be taken for one.
func TestASecondShiftIsToldFromARepeat(t *testing.T) {
	const feeds, ids = 100, 21
	r := rand.New(rand.NewPCG(1, 0))
	claim := func(name int) succession.Text {
		text := fmt.Sprintf("The claim of N%x for water damage has been open for %d days. Its reserve now stands at %d euros.",
			name, r.IntN(1000), r.IntN(100_000))
		return succession.TextOf(&picketv1.Document{Chunks: []*picketv1.Chunk{{Text: text}}})
	}
	var found [2]int
	for feed := range 2 * feeds {
		shift, changes := feed%2, map[string]succession.Change{}
		for i := range ids {
			from, name := fmt.Sprint(i-1), feed*ids+i
			changes[fmt.Sprint(i)] = succession.Change{
				Before: claim(name), After: claim(name - shift),
				Givers: []string{from}, Namings: map[string]succession.Naming{from: succession.Earlier},
			}
		}
		load := succession.New(changes)
		for i := 1; i < ids; i++ {
			if load.MayShiftAgain(fmt.Sprint(i-1), fmt.Sprint(i)) {
				found[shift]++
			}
		}
	}
	t.Log("of repeats and of shifts:", found)
	require.Equal(t, feeds*(ids-1), found[1])
	require.Less(t, found[0], feeds*(ids-1)/20)
}
