package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// ben has left the temps since a document departed from under their revocation. A lift is made while the mirror is saved.
func TestADepartureIsFollowedSavedAndPreviewed(t *testing.T) {
	h := newHistory(t, 1)
	record := func(name string, frozen *wire.Frozen) *wire.Op {
		encoded, err := frozen.MarshalVT()
		require.NoError(t, err)
		return &wire.Op{Key: keys.FrozenKey(name), Value: encoded}
	}
	revocation := func(isLifted bool) *wire.Op {
		return record("frozen:r", &wire.Frozen{Rules: &wire.FrozenRules{Rules: []*wire.FrozenRule{{Principal: "group:temps", Lifted: isLifted}}}})
	}
	hints := map[string][][]byte{}
	readers := func(m *Mirror) (users []string) {
		for _, user := range []string{"ana", "ben"} {
			require.NoError(t, m.Read(token.Token{}, user, func(snap *Snapshot) {
				_, reads := snap.Recheck("d", access.Chunk{Content: 7})
				hints[user] = snap.Hints().Principals
				if reads {
					users = append(users, user)
				}
			}))
		}
		return users
	}
	taken := &wire.Op{Key: keys.FactKey("doc:d", keys.Departure, "frozen:d")}
	h.write(token.Versions, version("d", &wire.Version{Number: 1, Chunks: 1, Content: 7}))
	h.write(token.Permissions, taken, &wire.Op{Key: keys.FactKey("doc:d", keys.Viewer, "user:ana")}, &wire.Op{Key: keys.FactKey("doc:d", keys.Viewer, "user:ben")})
	require.Empty(t, readers(h.live), "its records are missing")
	h.write(token.Permissions, revocation(false), record("frozen:d", &wire.Frozen{Departure: &wire.Departure{Exclusions: []string{"frozen:r"}, Epoch: 2}}),
		&wire.Op{Key: keys.FactKey("user:ana", keys.Leaver, "group:temps"), Value: keys.EndValue(1)},
		&wire.Op{Key: keys.FactKey("user:ben", keys.Leaver, "group:temps"), Value: keys.EndValue(2)})
	require.Equal(t, []string{"ana"}, readers(h.live))
	require.Equal(t, []string{"ana"}, readers(h.scan()))
	require.Equal(t, [][]byte{[]byte("user:ben"), keys.LeaverHint("group:temps", 2)}, hints["ben"])

	resumed, err := h.resume(h.save(func() {}), h.positions())
	require.NoError(t, err)
	require.Equal(t, []string{"ana"}, readers(resumed))

	frozen, err := h.live.Freeze(t.Context(), token.Token{})
	require.NoError(t, err)
	file := h.save(func() { h.write(token.Permissions, revocation(true)) })
	resumed, err = h.resume(file, h.positions())
	require.NoError(t, err)
	require.Equal(t, []string{"ana", "ben"}, readers(resumed))

	for _, op := range []*wire.Op{revocation(true), deleted(taken)} {
		preview, err := frozen.Impact(t.Context(), []*wire.Op{op})
		require.NoError(t, err)
		require.Len(t, preview.Places, 1)
		require.Equal(t, []string{"ben"}, preview.Places[0].Gaining)
	}
}

// The folder that the document has left no longer has carl's end, so only the departure knows of it.
func TestAnEndInADepartureComesDueAtWhatHasMoved(t *testing.T) {
	h := newHistory(t, 1)
	record := func(name string, frozen *wire.Frozen) *wire.Op {
		encoded, err := frozen.MarshalVT()
		require.NoError(t, err)
		return &wire.Op{Key: keys.FrozenKey(name), Value: encoded}
	}
	end := func(name string, until int64) *wire.Op {
		return record(name, &wire.Frozen{Rules: &wire.FrozenRules{Rules: []*wire.FrozenRule{{Principal: "user:carl", Until: until}}}})
	}
	due := func(after, through int64) []Due {
		found, isComplete := h.live.Due(after, through, 10)
		require.True(t, isComplete)
		return found
	}
	departure := func(name string, viewers ...string) *wire.Op {
		return record(name, &wire.Frozen{Departure: &wire.Departure{Exclusions: []string{"frozen:e"}, Viewers: viewers}})
	}
	require.Empty(t, due(0, 9))
	h.write(token.Permissions, end("frozen:e", 5), end("frozen:v", 5), end("frozen:later", 8),
		departure("frozen:d", "frozen:v"), &wire.Op{Key: keys.FactKey("doc:d", keys.Departure, "frozen:d")},
		departure("frozen:p", "frozen:v", "frozen:later"), &wire.Op{Key: keys.FactKey("folder:postponed", keys.Departure, "frozen:p")})
	require.Empty(t, due(0, 4))
	require.Equal(t, []Due{{Time: 5, Name: keys.FactKey("doc:d", keys.ViewerEnd, "user:carl")}}, due(4, 5))
	require.Empty(t, due(5, 7))
	require.Equal(t, []Due{{Time: 8, Name: keys.FactKey("folder:postponed", keys.ViewerEnd, "user:carl")}}, due(7, 9))
}
