package refusal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// gRPC can send only valid UTF-8.
func TestARefusalMayQuoteAnyBytes(t *testing.T) {
	require.Equal(t, "no key \uFFFD here", Message(Invalid("no key %s here", "\xff")))
}
