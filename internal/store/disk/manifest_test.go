package disk

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestADatabaseThatWillNotOpenIsDamagedOnlyIfItsFilesShowIt(t *testing.T) {
	rewrite := func(edit func([]byte) []byte) func(string) error {
		return func(path string) error {
			data, _ := os.ReadFile(path) // it has just been listed
			return os.WriteFile(path, edit(data), 0o600)
		}
	}
	misspell := func(key string) func(string) error {
		return rewrite(func(data []byte) []byte { return bytes.Replace(data, []byte(key+"="), []byte(key+"=x"), 1) })
	}
	for name, c := range map[string]struct {
		pattern string
		harm    func(path string) error
		damaged bool
	}{
		"a table is cut short": {"*.sst", rewrite(func(data []byte) []byte { return data[:len(data)-1] }), true},
		"a table has grown":    {"*.sst", rewrite(func(data []byte) []byte { return append(data, 0) }), true},
		"a table is gone":      {"*.sst", os.Remove, true},
		"another comparer":     {"OPTIONS-*", misspell("comparer"), true},
		"another merger":       {"OPTIONS-*", misspell("merger"), true},
		"a newer release": {"marker.format-version.*", func(path string) error {
			return os.Rename(path, filepath.Join(filepath.Dir(path), "marker.format-version.000099.099"))
		}, false},
		"the options can't be read": {"OPTIONS-*", func(path string) error {
			require.NoError(t, os.Remove(path))
			return os.Mkdir(path, 0o700)
		}, false},
	} {
		d := Disk{FS: vfs.Default, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), OnFault: func(error) {}}
		db, err := d.Open("db", &pebble.Options{})
		require.NoError(t, err)
		require.NoError(t, db.Set([]byte("key"), []byte("value"), nil))
		require.NoError(t, db.Flush())
		require.NoError(t, db.Close())
		paths, _ := filepath.Glob(filepath.Join(d.Path("db"), c.pattern))
		require.Len(t, paths, 1, name)
		require.NoError(t, c.harm(paths[0]), name)

		_, err = d.Open("db", &pebble.Options{})
		require.Error(t, err, name)
		require.Equal(t, c.damaged, IsDamage(err), "%s: %v", name, err)
	}
}
