package disk

import (
	"errors"
	"io/fs"
)

// CheckDeleted finds a write-ahead log or manifest that was deleted behind its database's back. An open one takes
// writes in vain, which is damage. For a closed one the error is ErrClosedLog.
func (w *WatchedFS) CheckDeleted() error {
	return w.checkJournals(func(name string, _ *journal) error {
		if _, err := w.Stat(name); errors.Is(err, fs.ErrNotExist) {
			return Damaged("%s was deleted while in use", name)
		}
		return nil
	})
}
