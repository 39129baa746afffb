package write

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

func TestAPutThatHasEndedAnIDNeverSaysThatNothingWasDone(t *testing.T) {
	for before, after := range map[connect.Code]connect.Code{
		connect.CodeFailedPrecondition: connect.CodeAborted, connect.CodeInvalidArgument: connect.CodeAborted, connect.CodeAborted: connect.CodeAborted,
		connect.CodeResourceExhausted: connect.CodeUnavailable, connect.CodeUnavailable: connect.CodeUnavailable,
	} {
		refused := refusal.New(before, refusal.EmbeddingFailed, "the key is refused; nothing was done")
		require.Same(t, refused, (&mover{}).explain(refused))
		explained := (&mover{hasRecorded: true}).explain(refused)
		require.Equal(t, after, connect.CodeOf(explained))
		require.Regexp(t, "ended their old ids.*the key is refused; no text was stored$", explained.Error())
	}
	ended := feedmoves.EndedError([]string{`"a"`}) // it says that all else is loaded
	require.Same(t, ended, (&mover{hasRecorded: true}).explain(ended))
	require.NoError(t, (&mover{hasRecorded: true}).explain(nil))
}
