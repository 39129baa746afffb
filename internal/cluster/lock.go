package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
)

const (
	lockFile  = "cluster.lock"
	lockEvery = 10 * time.Millisecond
	// quietWait is how long a command waits for another before it says so.
	quietWait = time.Second
	// handOverTime is how long a node waits for its data directory. A predecessor
	// on the same host needs that long at most to notice the move and stop.
	handOverTime = 7 * time.Second
)

// Edit runs change on the configuration as it is now, while no other command
// can change cluster.json or the certificates. Change must save what it changes.
// The directory first learns what the cluster knows, and the cluster is then told of the change.
func Edit(ctx context.Context, dir string, out io.Writer, change func(*Config) error) error {
	if _, err := Load(dir); err != nil {
		return err
	}
	waiting := time.AfterFunc(quietWait, func() {
		fmt.Fprintf(out, "Waiting for another command that is changing %s.\n", dir)
	})
	lock, err := takeLock(ctx, filepath.Join(dir, lockFile))
	waiting.Stop()
	if err != nil {
		return err
	}
	defer lock.Close()
	config, err := Load(dir)
	if err != nil {
		return err
	}
	live := Fixed(config)
	first, err := live.exchange(ctx)
	if err != nil {
		return err
	}
	if config = live.Config().Clone(); live.isFileBehind() {
		if err := config.Save(); err != nil {
			return err
		}
	}
	before := live.Config()
	config.saved, config.mayBeStale = before, before.Shared && !first.informed
	err = change(config)
	if live.Reload(); !before.Shared || live.Config().ChangesDigest() == before.ChangesDigest() && slices.Equal(config.everyCA(), before.CAs) {
		return err
	}
	// Even a command that fails or is interrupted may have saved something.
	last, exchangeErr := live.exchange(context.WithoutCancel(ctx))
	if !last.delivered {
		fmt.Fprintln(out, "No store or gateway has heard of this change. Once one is up, picket status tells it.")
	}
	return cmp.Or(err, exchangeErr)
}

// LockDir keeps a second supervisor out until the lock is closed.
func LockDir(ctx context.Context, dir string) (*flock.Flock, error) {
	running := fmt.Errorf("the cluster in %s is already running", dir)
	ctx, cancel := context.WithTimeoutCause(ctx, quietWait, running)
	defer cancel()
	return takeLock(ctx, filepath.Join(dir, "up.lock"))
}

// A DataLock keeps every other process out of a node's data directory, until it is closed.
type DataLock struct{ *flock.Flock }

// LockData takes the lock of a node's data directory.
func LockData(ctx context.Context, node Node) (DataLock, error) {
	inUse := fmt.Errorf("another process is using the data directory of %s: stop it first", node.Name)
	ctx, cancel := context.WithTimeoutCause(ctx, handOverTime, inUse)
	defer cancel()
	lock, err := takeLock(ctx, filepath.Join(node.DataDir, "node.lock"))
	return DataLock{lock}, err
}

// Lost reports whether the directory has been deleted, or another put in its place.
// The node's open files would then outlast neither it nor a second process.
func (l DataLock) Lost() bool {
	held, heldErr := l.Stat()
	named, err := os.Stat(l.Path())
	return errors.Is(err, fs.ErrNotExist) || err == nil && heldErr == nil && !os.SameFile(held, named)
}

// takeLock waits for a lock, which ends with the process at the latest.
func takeLock(ctx context.Context, path string) (*flock.Flock, error) {
	lock := flock.New(path)
	if _, err := lock.TryLockContext(ctx, lockEvery); err != nil {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return lock, nil
}
