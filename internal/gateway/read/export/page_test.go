package export

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
)

func FuzzBookmark(f *testing.F) {
	f.Add("", uint64(1), uint8(0))
	f.Add("AQAAAAAAAAAAAAAAAAAA", uint64(1<<63), uint8(4))
	f.Fuzz(func(t *testing.T, text string, cursor uint64, replica uint8) {
		_, _ = parseBookmark(text, token.Versions) // any text, without a panic

		mark := bookmark{token.Versions, int(replica), cursor, []byte(text)}
		back, err := parseBookmark(mark.encode(), token.Versions)
		require.NoError(t, err)
		require.Equal(t, mark, back)
		_, err = parseBookmark(mark.encode(), token.Permissions)
		require.ErrorContains(t, err, "another listing")
		_, err = parseBookmark(mark.encode()[:len(mark.encode())-2], token.Versions)
		require.ErrorContains(t, err, "damaged")
	})
}
