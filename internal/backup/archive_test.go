package backup

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Writes alternate at random between two stores whose leaders' clocks differ. Some go in unstamped.
func TestAPairCutAtATimeHasNoWriteWithoutThoseBeforeIt(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		var changes [2][]*wire.Change
		pairs, skew, allStamped := []token.Pair{{}}, [2]int64{0, r.Int64N(9) - 4}, seed%2 == 0
		to, early := r.Int64N(20), 0
		for now := range int64(20) {
			pair, of := pairs[len(pairs)-1], token.Store(r.IntN(2))
			pair[of].Revision++
			change := &wire.Change{Revision: pair[of].Revision, Time: now + skew[of]}
			if allStamped || r.IntN(8) > 0 {
				change.Stamp = pair[of.Other()].Wire()
			}
			if change.Time <= to && early == int(now) {
				early++
			}
			changes[of], pairs = append(changes[of], change), append(pairs, pair)
		}
		got := closedBefore(pairs[len(pairs)-1], changes, func(c *wire.Change) bool { return c.Time > to })
		require.Contains(t, pairs[:early+1], got, "seed %d", seed)
		require.True(t, !allStamped || got == pairs[early], "seed %d", seed)
	}
}

func TestContentIsOwedOnlyWhileItsVersionIsInService(t *testing.T) {
	record := func(doc string, v *wire.Version) *wire.Op {
		return &wire.Op{Key: keys.VersionKey(doc), Value: (&document{version: v}).entry().Value}
	}
	var owed []*wire.Op
	latest := map[string]*wire.Op{}
	for doc, later := range map[string]*wire.Version{
		"struck":    {Number: 1, Content: 7, RetractedChunks: []uint32{0}},
		"replaced":  {Number: 2, Content: 8},
		"retracted": {Number: 1, Content: 7, Retracted: true},
	} {
		owed, latest[string(keys.VersionKey(doc))] = append(owed, record(doc, &wire.Version{Number: 1, Content: 7})), record(doc, later)
	}
	require.Equal(t, []*wire.Op{latest[string(keys.VersionKey("struck"))]}, stillOwed(owed, latest))
}

func TestAListThatWasEditedBadlyIsRefusedWhole(t *testing.T) {
	file, hold := filepath.Join(t.TempDir(), listFile), restriction{Says: "a hold", Kind: kindHold, Document: "claim"}
	require.NoError(t, writeList(file, []restriction{hold}))
	list, err := readList(file)
	require.Equal(t, []restriction{hold}, list, err)
	for _, line := range []string{`{"kind":"hold"}`, `{"kind":"grant","document":"d"}`, `{"kind":"revoke"}`, `{"kind":"record","key":"AAAA","store":2}`, "{"} {
		require.NoError(t, os.WriteFile(file, []byte(listHeading+"\n"+line), 0o600))
		_, err := readList(file)
		require.ErrorContains(t, err, "line 2", line)
	}
}
