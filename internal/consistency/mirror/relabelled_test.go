package mirror

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
)

// neededAt returns what a user needs of a shard at each revision up to the last.
func neededAt(s *state, user string, last uint64) (needed []uint64) {
	snap := s.snapshot(token.Token{Pair: token.Pair{token.Versions: {Revision: last}}}, user)
	for at := uint64(1); at <= last; at++ {
		needed = append(needed, snap.RelabelledUntil(at, func(keys.Bucket) uint64 { return at }, func(string, uint64) bool { return true }))
	}
	return needed
}

// stateAfter applies records of a document that ana views, one at each revision from 1. If it is loaded, it sees only the last.
func stateAfter(t *testing.T, loaded bool, records ...*wire.Version) *state {
	s := newState(1)
	require.NoError(t, s.apply(token.Permissions, []*wire.Op{{Key: keys.FactKey("doc:d", keys.Viewer, "user:ana")}}))
	for i, record := range records {
		if !loaded {
			s.applying = uint64(i + 1)
		}
		if !loaded || i == len(records)-1 {
			require.NoError(t, s.applyVersions([]*wire.Op{version("d", record)}))
		}
	}
	return s
}

func TestNoShardLacksALabelThatWasCleared(t *testing.T) {
	whole := &wire.Version{Number: 1, Content: 7, Chunks: 2, Written: 1}
	struck := &wire.Version{Number: 1, Content: 7, Chunks: 2, Written: 2, RetractedChunks: []uint32{1}}
	cleared := proto.CloneOf(struck)
	cleared.Marked, cleared.TitleCheck = keys.RetractedExtent(struck), &wire.TitleCheck{RetractedChunks: 1, Written: 3}
	for _, loaded := range []bool{false, true} {
		s := stateAfter(t, loaded, whole, struck, cleared)
		require.Equal(t, []uint64{0, 0, 0}, neededAt(s, "ana", 3), fmt.Sprint("loaded: ", loaded))
		require.Equal(t, []uint64{0, 0, 0}, neededAt(s, "bo", 3))
	}
}

func TestEveryShardBeforeAPatchLacksTheDocument(t *testing.T) {
	const last = 2 * mostRelabellings
	records := []*wire.Version{{Number: 1, Content: 1, Chunks: 1, Written: 1}}
	for n := uint64(2); n <= last; n++ {
		records = append(records, &wire.Version{Number: n, Content: n, Chunks: 1, Written: n, TextSince: 1})
	}
	for _, loaded := range []bool{false, true} {
		require.Equal(t, append(slices.Repeat([]uint64{last}, last-1), 0), neededAt(stateAfter(t, loaded, records...), "ana", last))
	}
}

// The title was withheld at revision 2, and a value at some later one, which the record doesn't name.
func TestALoadedMirrorTakesEveryEarlierShardToHaveAWithheldValue(t *testing.T) {
	const loadedAt = 9
	v := &wire.Version{Number: 1, Content: 7, Chunks: 2, Written: 2, RetractedChunks: []uint32{1}, Marked: 1}
	v.TitleCheck, v.WithheldValues = &wire.TitleCheck{RetractedChunks: 1, Retracted: true, Written: 2}, markset.TitleComparedSet()
	m, at := New(), &wire.Position{Point: &wire.Point{History: 1, Revision: loadedAt}}
	require.NoError(t, m.Load(token.Versions, []*wire.Op{version("d", v)}))
	m.Start([2]*wire.Position{at, at})
	snap := m.state.snapshot(token.Token{}, "ana")
	require.Equal(t, []string{"d"}, snap.ValuesWithheldSince(loadedAt-1))
	require.Empty(t, snap.ValuesWithheldSince(loadedAt))
}
