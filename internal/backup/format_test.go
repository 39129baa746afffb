package backup

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func writeRecords(t testing.TB, entries ...entry) (path string, part Part) {
	path = filepath.Join(t.TempDir(), "records")
	w, err := createRecords(path)
	require.NoError(t, err)
	for _, e := range entries {
		require.NoError(t, w.write(e))
	}
	part, err = w.finish()
	require.NoError(t, err)
	return path, part
}

func TestAnyChangeToAFileIsNoticed(t *testing.T) {
	path, part := writeRecords(t, entry{key: []byte("key"), value: []byte("value"), blob: []byte("blob")}, entry{key: []byte("bare")})
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	require.EqualValues(t, len(sound), part.Bytes)
	read := func(data []byte) error {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		return readRecords(t.Context(), path, part, func(entry) error { return nil })
	}
	require.NoError(t, read(sound))
	require.ErrorContains(t, read(append(bytes.Clone(sound), 0)), "damaged")
	for i := range sound {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 0x81
		require.ErrorContains(t, read(flipped), "damaged")
		require.ErrorContains(t, read(sound[:i]), "damaged")
	}
}

func TestLaterChangesReplaceTheScan(t *testing.T) {
	key := func(user string) []byte { return keys.FactKey("doc:a", keys.Viewer, "user:"+user) }
	c := scan{later: map[string]*wire.Op{}}
	c.path, c.part = writeRecords(t, entry{key: key("kept")}, entry{key: key("revoked")}, entry{key: key("changed")}, entry{key: keys.HoldKey})
	for _, op := range []*wire.Op{{Key: key("revoked"), Deleted: true}, {Key: key("changed"), Value: []byte("new")}, {Key: key("added")}} {
		c.later[string(op.Key)] = op
	}
	var got []string
	snap := &snapshot{scans: [2]scan{token.Permissions: c}}
	require.NoError(t, snap.each(t.Context(), token.Permissions, func(e entry) error {
		got = append(got, string(e.key)+string(e.value))
		return nil
	}))
	require.ElementsMatch(t, []string{string(key("kept")), string(key("changed")) + "new", string(key("added"))}, got)
}

func FuzzReadEntry(f *testing.F) {
	f.Add([]byte("\x03\x00\x01a\x02\x08\x01\x04blob"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := readEntry(bufio.NewReader(bytes.NewReader(data)), int64(len(data))); err == nil {
			require.LessOrEqual(t, len(e.key)+len(e.value)+len(e.blob)+3, len(data))
			if d, err := parseDocument(e); err == nil {
				require.Equal(t, d.version.Retracted, d.content == nil)
			}
		}
	})
}
