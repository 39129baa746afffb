package segfile

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func yes() bool { return true }

func openRandom(t *testing.T, size int) (f *File, path string, array []byte) {
	path, array = filepath.Join(t.TempDir(), "kept"), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(array)
	require.NoError(t, Save(path, "test 1", array))
	f, err := Open(path, "test 1")
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return f, path, array
}

func damageArray(path string, at int, b byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteAt([]byte{b}, int64(pageBytes+at))
	return err
}

func readVerified(f *File, start, end int) (read []byte, err error) {
	err = Guard(func() error {
		read = bytes.Clone(f.Array(0)[start:end])
		f.Verify(f.Array(0)[start:end])
		return nil
	})
	return read, err
}

func TestOnlyThePartsOfSomeStretchesAreKept(t *testing.T) {
	f, _, _ := openRandom(t, 3*partBytes+1000)
	array := f.Array(0)
	start, middle, end := array[:1000], array[partBytes:][:partBytes+1000], array[len(array)-10:]
	require.NoError(t, f.KeepOnly([][]byte{start, nil, end}, yes, yes))
	require.True(t, f.IsCopied(start) && f.IsCopied(end))
	require.Less(t, f.Copied(), 2*partBytes)
	touched := 0
	f.TouchOnly([][]byte{start, middle}, func() bool { touched++; return true })
	require.Equal(t, 2, touched)
}

func TestAFileIsLockedOnlyWhileThatIsAllowed(t *testing.T) {
	locked := func() uint64 {
		self, err := procfs.Self()
		require.NoError(t, err)
		status, err := self.NewStatus()
		require.NoError(t, err)
		return status.VmLck
	}
	f, _, array := openRandom(t, 16<<10) // within any limit on locking
	require.NoError(t, f.Keep(func() bool { return false }, yes))
	require.Zero(t, locked())
	require.NoError(t, f.Keep(yes, yes))
	require.GreaterOrEqual(t, locked(), uint64(len(array)))
	require.Equal(t, array, f.Array(0))
	require.Equal(t, f.Copied(), f.GiveBack(1))
	require.Zero(t, locked())
	require.Equal(t, array, f.Array(0))
}

func TestDamageMissesACopyAndIsStillFound(t *testing.T) {
	f, path, array := openRandom(t, partBytes+5000)
	last := len(array) - 1
	require.NoError(t, f.Keep(func() bool { return f.Copied() == 0 }, yes)) // only the last part has room
	require.NoError(t, damageArray(path, last, ^array[last]))
	read, err := readVerified(f, 0, len(array))
	require.NoError(t, err)
	require.True(t, bytes.Equal(array, read))
	require.ErrorIs(t, f.Check(t.Context().Err), ErrDamaged)

	require.NoError(t, damageArray(path, 0, ^array[0]))
	require.ErrorIs(t, f.Keep(yes, yes), ErrDamaged)
	_, err = readVerified(f, 0, 1)
	require.ErrorIs(t, err, ErrDamaged)

	f.GiveBack(1)
	_, err = readVerified(f, last, last+1)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestPatchesReachTheFileAndItsCopyWhileThatComesAndGoes(t *testing.T) {
	f, path, array := openRandom(t, partBytes+3*pieceBytes)
	random := rand.New(rand.NewPCG(1, 1))
	for range 30 {
		var keeper errgroup.Group
		freed := random.IntN(2 * partBytes)
		keeper.Go(func() error {
			f.GiveBack(freed - partBytes/2)
			return f.Keep(yes, yes)
		})
		at, blank := partBytes-random.IntN(2*pieceBytes), bytes.Repeat([]byte{byte(random.Int())}, random.IntN(3*pieceBytes))
		copy(array[at:], blank)
		require.NoError(t, Patch(path, f, []Change{{Offset: at, Bytes: blank}}))
		for range 2 {
			read, err := readVerified(f, 0, len(array))
			require.NoError(t, err)
			require.True(t, bytes.Equal(array, read))
			require.NoError(t, keeper.Wait())
		}
	}
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.HasPrefix(saved[pageBytes:], array))
}

func TestDamageWhileAFileIsCopiedIsNeverPassed(t *testing.T) {
	for round := range 100 {
		f, path, array := openRandom(t, 4*pieceBytes)
		var keeper errgroup.Group
		keeper.Go(func() error { return f.Keep(yes, yes) })
		for i := range 2000 {
			if i == 15*round {
				require.NoError(t, damageArray(path, 0, ^array[0]))
			}
			if read, err := readVerified(f, 0, 1); err == nil {
				require.Equal(t, array[0], read[0])
			}
		}
		if err := keeper.Wait(); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}

// Most users may lock only a few megabytes, and the system makes zeros of unlocked private memory that it is told to drop.
func TestForgettingSparesACopyThatIsNotLocked(t *testing.T) {
	f, _, array := openRandom(t, partBytes+5000)
	require.NoError(t, f.Keep(yes, yes))
	require.NoError(t, unix.Munlock(f.mapped))
	requireWhole := func() {
		read, err := readVerified(f, 0, len(array))
		require.NoError(t, err)
		require.True(t, bytes.Equal(array, read))
	}
	f.Forget()
	requireWhole()
	require.NoError(t, f.Copy(0, make([]byte, len(array))))
	requireWhole()
}
