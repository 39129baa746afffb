package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAPilotStopsOnceItHasWorkedItsTime(t *testing.T) {
	c := &call{}
	timed := &timedTurn{turn: &turn{call: c, began: time.Now().Add(time.Hour)}, until: pilotTime}
	for range 2 * costlyYields {
		require.True(t, timed.Yield())
	}
	c.worked = 2 * time.Hour
	require.False(t, timed.Yield())
	require.True(t, timed.expired)
	require.NoError(t, timed.err(), "it still replies")
}

func TestAPilotThatWasOnlyHeldUpGoesOn(t *testing.T) {
	timed := &timedTurn{turn: &turn{call: &call{worked: 2 * time.Hour}, began: time.Now().Add(time.Hour)}, until: pilotTime}
	for range costlyYields {
		require.True(t, timed.Yield())
	}
	require.False(t, timed.expired)
	require.False(t, timed.Yield())
}

func TestABriefFetchHasEachLabelOnce(t *testing.T) {
	w, name := newWorld(t), shard0[0]
	blob := sealer.Encode(7, &picketv1.Document{Id: "a", Title: "Title", Chunks: []*picketv1.Chunk{{Text: "one"}, {Text: "two"}}})
	w.caughtUp(name)
	w.send(blob, name)
	req, resp := &wire.FetchRequest{Brief: true}, &wire.FetchResponse{}
	for _, chunk := range []uint32{9, 1, 0} {
		req.Refs = append(req.Refs, &wire.ChunkRef{Document: "a", Content: 7, Chunk: chunk})
	}
	require.NoError(t, w.peers[name].Call(w.Context(), wire.MethodFetch, req, resp))
	require.Empty(t, resp.Items[0])
	first, err := sealer.OpenPassage(blob.Key(), 1, resp.Items[1])
	require.NoError(t, err)
	require.Equal(t, "Title", first.Title)
	require.NotContains(t, string(resp.Items[2]), "Title")
	second, err := sealer.OpenText(blob.Key(), 0, resp.Items[2])
	require.NoError(t, err)
	require.Equal(t, "one", second.Text)
}
