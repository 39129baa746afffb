package archive

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// An oddStore is a directory whose writes go another way.
type oddStore struct {
	objects
	write func(ctx context.Context, to objects, name string, data []byte) error
}

func (s oddStore) create(ctx context.Context, name string, data []byte) error {
	return s.write(ctx, s.objects, name, data)
}

func newOddArchive(t *testing.T, write func(context.Context, objects, string, []byte) error) *Archive {
	a, err := Create(t.Context(), accessTo(t, "file://"+t.TempDir()))
	require.NoError(t, err)
	a.objects = oddStore{a.objects, write}
	return a
}

func TestAWriteThatMeetsItsOwnObjectHasSucceeded(t *testing.T) {
	a := newOddArchive(t, func(ctx context.Context, to objects, name string, data []byte) error {
		_ = to.create(ctx, name, data) // the answer that is lost
		return to.create(ctx, name, data)
	})
	require.NoError(t, a.Put(t.Context(), "part", []byte("text")))
	require.ErrorIs(t, a.Put(t.Context(), "part", []byte("text")), ErrExists)
}

func TestAWriterThatIsKeptWaitingFindsOutThatItHasLost(t *testing.T) {
	a := newOddArchive(t, func(ctx context.Context, _ objects, _ string, _ []byte) error {
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorIs(t, a.Put(t.Context(), markerName, nil), ErrExists)
}

func TestAStoreThatOverwritesIsRefusedAndLeftSound(t *testing.T) {
	var dir directory
	a := newOddArchive(t, func(_ context.Context, _ objects, name string, data []byte) error {
		return os.WriteFile(dir.path(name), data, 0o600)
	})
	dir = directory(strings.TrimPrefix(a.URL, "file://"))
	require.ErrorContains(t, a.TestWrites(t.Context()), "conditional writes")
	_, err := Open(t.Context(), a.Access)
	require.NoError(t, err)
}

func TestWhatRootWritesBelongsToTheArchivesOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const nobody = 65534
	dir := t.TempDir()
	require.NoError(t, os.Chown(dir, nobody, nobody))
	a, err := Create(t.Context(), accessTo(t, "file://"+dir))
	require.NoError(t, err)
	require.NoError(t, a.Put(t.Context(), "log/0/1", nil))
	for _, name := range []string{markerName, "log", "log/0", "log/0/1"} {
		var stat syscall.Stat_t
		require.NoError(t, syscall.Stat(filepath.Join(dir, name), &stat))
		require.EqualValues(t, nobody, stat.Uid, name)
	}
}
