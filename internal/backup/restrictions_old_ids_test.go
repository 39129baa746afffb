package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAnIDIsWithdrawnIfOnlyTheOldClusterKnowsWhereItsDocumentIs(t *testing.T) {
	at := func(present ...string) *wire.Version {
		return &wire.Version{Number: 1, Content: 7, Chunks: 1, PresentIds: present}
	}
	for _, wantsEarlier := range []bool{false, true} {
		require.True(t, documentChange{base: at(), ours: at(), theirs: at("b")}.mustWithdraw(wantsEarlier))
		require.True(t, documentChange{base: at("b"), ours: at("b"), theirs: at("c")}.mustWithdraw(wantsEarlier))
		require.False(t, documentChange{base: at(), ours: at("b"), theirs: at("b")}.mustWithdraw(wantsEarlier))
		require.False(t, documentChange{base: at("b"), ours: at("c"), theirs: at("b")}.mustWithdraw(wantsEarlier))
	}
}
