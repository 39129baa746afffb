package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const (
	scratchPrefix = "picket-catch-up-"
	// scratchLock is a file in a scratch folder. It is locked for as long as its catch-up runs.
	scratchLock = "in-use"
)

// makeScratch makes a folder for copies of the stores. It first removes those that killed runs have left.
func makeScratch(parent string) (dir string, remove func(), err error) {
	locks, _ := fs.Glob(os.DirFS(parent), scratchPrefix+"*/"+scratchLock) // the pattern is valid
	for _, name := range locks {
		left := flock.New(filepath.Join(parent, name), flock.SetFlag(os.O_RDWR))
		if isFree, _ := left.TryLock(); isFree { // another user's can't be opened
			removeScratch(left)
		}
	}
	if dir, err = os.MkdirTemp(parent, scratchPrefix); err != nil {
		return "", nil, err
	}
	// It gets its name only once it is locked.
	lock := flock.New(filepath.Join(dir, "starting"))
	if err := errors.Join(lock.Lock(), os.Rename(lock.Path(), filepath.Join(dir, scratchLock))); err != nil {
		removeScratch(lock)
		return "", nil, err
	}
	return dir, func() { removeScratch(lock) }, nil
}

func removeScratch(lock *flock.Flock) {
	_ = os.RemoveAll(filepath.Dir(lock.Path())) // it is in the system's temporary directory
	_ = lock.Close()
}
