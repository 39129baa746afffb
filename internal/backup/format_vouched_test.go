package backup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A fickleFile changes when it is read again.
type fickleFile struct {
	*bytes.Reader
	later []byte
}

func (f fickleFile) Seek(int64, int) (int64, error) {
	f.Reset(f.later)
	return 0, nil
}

func TestNoRecordOfABadReadIsLoaded(t *testing.T) {
	var written []entry
	for i := range 25 {
		written = append(written, entry{key: fmt.Append(nil, "key", i), value: bytes.Repeat([]byte{byte(i)}, bufferSize/10), blob: []byte("blob")})
	}
	path, part := writeRecords(t, written...)
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	load := func(first, second []byte) (taken int, _ error) {
		err := parseVouchedRecords(t.Context(), fickleFile{bytes.NewReader(first), second}, path, part, func(e entry) error {
			require.True(t, bytes.Equal(written[taken].key, e.key) && bytes.Equal(written[taken].value, e.value), "record %d is not its own", taken)
			taken++
			return nil
		})
		return taken, err
	}
	taken, err := load(sound, sound)
	require.NoError(t, err)
	require.Len(t, written, taken)
	random := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		flipped, at := bytes.Clone(sound), random.IntN(len(sound))
		flipped[at] ^= 1 << random.IntN(8)
		for _, reads := range [][2][]byte{{sound, flipped}, {flipped, sound}, {flipped, flipped}, {sound, sound[:at]}} {
			_, err := load(reads[0], reads[1])
			require.ErrorContains(t, err, "damaged")
		}
	}
}
