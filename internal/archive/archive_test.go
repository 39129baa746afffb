package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/s3test"
)

func accessTo(t *testing.T, url string) Access {
	location, err := Locate(url)
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "key")
	require.NoError(t, MakeKey(file))
	require.ErrorIs(t, MakeKey(file), ErrExists)
	key, err := ReadKey(file)
	require.NoError(t, err)
	return Access{Location: location, Key: key}
}

func TestADirectoryKeepsObjects(t *testing.T) { testObjects(t, "file://"+t.TempDir()+"/new") }

func TestS3KeepsObjects(t *testing.T) {
	s3test.Start(t)
	testObjects(t, s3test.Bucket+"/site/a")
	testObjects(t, s3test.Bucket+"/site/ab")
}

func testObjects(t *testing.T, url string) {
	ctx, access := t.Context(), accessTo(t, url)
	_, err := Open(ctx, access)
	require.ErrorIs(t, err, ErrNoArchive)
	isEmpty, err := access.IsEmpty(ctx)
	require.True(t, isEmpty, err)
	a, err := Create(ctx, access)
	require.NoError(t, err)
	isEmpty, _ = access.IsEmpty(ctx)
	require.False(t, isEmpty)
	_, err = Open(ctx, accessTo(t, url))
	require.ErrorContains(t, err, "wrong key")

	names := []string{"log/0/8", "log/0/9", "log/1/0", "log/1/1", "log/2/0"}
	for _, name := range names {
		var winners atomic.Int32
		var writers sync.WaitGroup
		for writer := range 8 {
			writers.Go(func() {
				if err := a.Put(ctx, name, fmt.Append(nil, writer)); err != nil {
					assert.ErrorIs(t, err, ErrExists)
					return
				}
				winners.Add(1)
			})
		}
		writers.Wait()
		require.EqualValues(t, 1, winners.Load(), name)
	}
	require.NoError(t, a.Put(ctx, "logs", []byte("beside")))
	for i, after := range append([]string{""}, names...) {
		listed, err := a.List(ctx, "log", after)
		require.NoError(t, err)
		require.Equal(t, strings.Join(names[i:], " "), strings.Join(listed, " "))
	}
	data, err := a.Get(ctx, "logs")
	require.EqualValues(t, "beside", data, err)
	require.NoError(t, a.Delete(ctx, names[0]))
	require.NoError(t, a.Delete(ctx, names[0]))
	_, err = a.Get(ctx, names[0])
	require.ErrorIs(t, err, ErrMissing)
}

func TestNoChangeToAnObjectGoesUnnoticed(t *testing.T) {
	dir := t.TempDir()
	a, err := Create(t.Context(), accessTo(t, "file://"+dir))
	require.NoError(t, err)
	require.NoError(t, a.Put(t.Context(), "claim", []byte("the cellar was flooded")))
	sound, err := os.ReadFile(filepath.Join(dir, "claim"))
	require.NoError(t, err)
	require.NotContains(t, string(sound), "cellar")
	requireDamaged := func(name string, data []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		_, err := a.Get(t.Context(), name)
		require.ErrorIs(t, err, ErrDamaged)
	}
	requireDamaged("renamed", sound)
	for i := range sound {
		requireDamaged("claim", sound[:i])
		sound[i] ^= 1
		requireDamaged("claim", sound)
		sound[i] ^= 1
	}
}

func TestADirectoryThatHasGoneIsNotMadeAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "mount")
	a, err := Create(t.Context(), accessTo(t, "file://"+dir))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(dir))
	require.ErrorIs(t, a.Put(t.Context(), "log/0/1", nil), ErrNoArchive)
	require.NoDirExists(t, dir)
}

func TestAURLThatMightBeMisreadIsRefused(t *testing.T) {
	for _, url := range []string{"/backups", "file://backups/a", "file:///", "gs://bucket", "s3://", "s3://user:hunter2@bucket", "file:///a?b"} {
		_, err := Locate(url)
		require.Error(t, err, url)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestOnlyAGatewaysSecretOpensASealedAccess(t *testing.T) {
	access, older, newer := accessTo(t, "file:///archive"), []byte("older"), []byte("newer")
	sealed, err := access.Seal(older)
	require.NoError(t, err)
	require.NotContains(t, string(sealed), access.Key)
	opened, err := Unseal(sealed, [][]byte{newer, older})
	require.Equal(t, access, opened, err)
	_, err = Unseal(sealed, [][]byte{newer})
	require.Error(t, err)
}

func TestWhatACrashedWriterLeftGoesWithTheRetention(t *testing.T) {
	dir := t.TempDir()
	a, err := Create(t.Context(), accessTo(t, "file://"+dir))
	require.NoError(t, err)
	abandoned, underWay := filepath.Join(dir, unfinishedPrefix+"1"), filepath.Join(dir, unfinishedPrefix+"2")
	require.NoError(t, os.WriteFile(abandoned, nil, 0o600))
	require.NoError(t, os.WriteFile(underWay, nil, 0o600))
	require.NoError(t, os.Chtimes(abandoned, time.Time{}, time.Now().Add(-2*abandonedAfter)))
	require.NoError(t, a.Delete(t.Context(), "log/0/1"))
	require.NoFileExists(t, abandoned)
	require.FileExists(t, underWay)
}

func TestAnEmptyMountPointIsNoArchive(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "mount")
	a, err := Create(t.Context(), accessTo(t, "file://"+dir))
	require.NoError(t, errors.Join(err, os.Rename(dir, dir+"-volume"), os.Mkdir(dir, 0o700)))
	require.ErrorIs(t, a.Put(t.Context(), "trail/file", nil), ErrNoArchive)
	require.ErrorIs(t, a.Delete(t.Context(), "trail/file"), ErrNoArchive)
	_, err = a.List(t.Context(), "trail", "")
	require.ErrorIs(t, err, ErrNoArchive)
}

func TestAConflictSaysNothingOfWhatIsStored(t *testing.T) {
	require.NotErrorIs(t, translate(minio.ErrorResponse{Code: "ConditionalRequestConflict"}), ErrExists)
}
