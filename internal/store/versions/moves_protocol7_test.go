package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
	"larkmoor.example/picket/internal/text/wording"
)

// Release 0.2.0 let a date on an old id reach the new one only if its words were an edit of those that had moved.
func TestADateOfProtocol4GoesByItsWords(t *testing.T) {
	const claim, edit, other = "Claim 17 of Ann Lee is for a flood.", "Claim 17 of Ann Lee is for the flood.", "Claim 18 of Bo Lee is for a flood."
	for _, c := range []struct {
		protocol uint32
		text     string
		reaches  bool
	}{{4, edit, true}, {4, other, false}, {5, other, true}} {
		a := newArchive(t)
		put := func(id, text string, expires *int64, movedFrom ...string) {
			chunks := chunksOf([]string{text})
			a.load(&wire.VersionCommand_Put{
				Id: id, MovedFrom: movedFrom, NamedExpiry: expires, NamedBy: "feed", Cores: wording.Cores(chunks),
				Version: &wire.Version{Origin: wire.Version_ORIGIN_NAMED, Wording: wording.Of(chunks), Expires: expires},
			}, []string{text})
		}
		a.protocol = 4
		put("old", claim, nil)
		put("new", claim, nil, "old")
		a.protocol = c.protocol
		put("old", c.text, new(int64(1)))
		require.Equal(t, c.reaches, a.record("new").Expires != nil, c)
	}
}

func TestAnUndatedMoveEndsAnOldIDsLinksOnlyInProtocol4(t *testing.T) {
	for protocol, want := range map[uint32][]string{4: {"b"}, 5: {"b", "c"}} {
		a := newArchive(t)
		a.protocol = protocol
		first, second := a.text(2), a.text(2)
		a.feed("a", first)
		a.feed("b", second)
		a.feed("c", second, "b")
		a.feed("b", first, "a")
		a.protocol = wire.Protocol
		require.ElementsMatch(t, want, a.reach(retractionOf("b")), protocol)
	}
}

func TestTheLinksOfAnEarlierReleaseAreMovesThatHaveBeenApplied(t *testing.T) {
	a := newArchive(t)
	a.protocol = 4
	text := a.text(2)
	a.feed("old", text)
	a.feed("new", text, "old")
	a.protocol = wire.LoadsProtocol
	read := func() (targets []string) {
		a.view(func(view *state.View) {
			moves, err := ReadMoves(view.Get, []string{"old"})
			require.NoError(t, err)
			for _, m := range moves {
				targets = append(targets, m.GetTo())
			}
		})
		return targets
	}
	require.Equal(t, []string{"new"}, read())
	a.load(&wire.VersionCommand_Put{
		Id: "part", Version: &wire.Version{}, MovedFrom: []string{"old"}, Moves: []*wire.VersionCommand_Move{{From: "old", At: 7}},
	}, text[:1])
	require.Equal(t, []string{"new", "part"}, read())
	var record wire.DeclaredMoves
	a.read(keys.DeclaredKey("old", "new"), &record)
	require.True(t, record.Whole)
}
