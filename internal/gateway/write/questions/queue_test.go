package questions

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestReadingTheQueueKeepsNothingOfAPlainRevocation(t *testing.T) {
	key, pins := keys.FactKey("folder:case", keys.Viewer, "group:team"), guessedPins{}
	note := func(wishes ...*wire.PermissionPin_Wish) guessedPins {
		pin, err := (&wire.PermissionPin{Closed: true, Wishes: wishes}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, pins.note(key, pin))
		return pins
	}
	require.Empty(t, note())
	require.Len(t, note(&wire.PermissionPin_Wish{Reason: uint32(picketv1.HeldChange_REASON_GUESSED)}), 1)
	require.Empty(t, note(), "the later pin replaces it")
}
