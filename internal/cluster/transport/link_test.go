package transport

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
)

func FuzzReadFrame(f *testing.F) {
	f.Add(frame{kind: kindError, id: 7, body: encodeError(refusal.Invalid("no"))}.appendTo(nil))
	f.Add([]byte{255, 255, 255, 255, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := readFrame(bufio.NewReader(bytes.NewReader(data))); err == nil {
			require.True(t, bytes.HasPrefix(data, got.appendTo(nil)))
			require.Error(t, decodeError(got.body))
		}
	})
}
