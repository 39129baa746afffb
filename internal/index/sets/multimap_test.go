package sets

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMultimapAgreesWithAMapAsSetsGrowAndShrink(t *testing.T) {
	m, naive, random := NewMultimap(), map[uint64]map[uint64]bool{}, rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		key, present := random.Uint64N(30), random.IntN(2) == 0
		if naive[key] == nil {
			naive[key] = map[uint64]bool{}
		}
		for range random.IntN(2 * largeSet) {
			value := random.Uint64N(2 * largeSet)
			m.Stage(key, value, present)
			delete(naive[key], value)
			if present {
				naive[key][value] = true
			}
		}
		m.Commit(nil)
		key = random.Uint64N(30)
		require.True(t, slices.Equal(slices.Sorted(maps.Keys(naive[key])), m.Get(key)))
	}
}

func TestEditsOfAWideRuleCopyNoOtherRules(t *testing.T) {
	m := NewMultimap()
	for subject := range uint64(45_000) {
		m.Stage(1, subject, true)
	}
	m.Commit(nil)
	table := m.tableOf(1).Load()
	for subject := range uint64(100) {
		m.Stage(1, subject, false)
		m.Commit(nil)
	}
	require.Len(t, m.Get(1), 44_900)
	require.Same(t, table, m.tableOf(1).Load())
}
