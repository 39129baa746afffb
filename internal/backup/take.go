package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// fetchers is how many documents are asked for at once.
	fetchers = 32
	// attempts is how many snapshots a backup tries.
	attempts = 4
	// missingFor is how long content is looked for before the backup asks whether it is still needed.
	missingFor = 3 * time.Second
)

// errSuperseded means that content of the snapshot is gone, but no longer live. The pin
// prevents that, unless it ran out or the shard that held the content was retired.
var errSuperseded = errors.New("its content has been replaced or retracted, and is gone")

// Take writes a backup into dir, which must have nothing but what a killed one left. If it fails, it removes what it wrote.
func Take(ctx context.Context, s *operator.Session, dir string) error {
	if err := requireUnused(dir); err != nil {
		return err
	}
	if err := refuseIfHeld(ctx, s); err != nil {
		return err
	}
	scratch := filepath.Join(dir, unfinishedFolder)
	if err := errors.Join(durable.MakeDir(dir), os.MkdirAll(scratch, 0o700)); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(scratch, scratchLock))
	defer lock.Close()
	if isFree, err := lock.TryLock(); !isFree {
		return cmp.Or(err, fmt.Errorf("%s is not empty: another backup is being written there", dir))
	}
	removeScratch := func() error { return errors.Join(os.Remove(lock.Path()), lock.Close(), os.RemoveAll(scratch)) }
	if err := requireUnused(dir); err != nil { // another may just have finished
		return errors.Join(err, removeScratch())
	}
	ended, err := register(ctx, s, dir)
	if err != nil {
		return errors.Join(err, removeScratch())
	}
	m, err := take(ctx, s, scratch)
	for attempt := 1; errors.Is(err, errSuperseded) && attempt < attempts; attempt++ {
		s.Say("Starting again with a newer snapshot, since %v.", err)
		m, err = take(ctx, s, scratch)
	}
	if err == nil {
		err = publish(m, scratch, dir)
	}
	ended(m)
	if err = errors.Join(err, removeScratch()); err == nil {
		s.Say("Saved %s, in %s.", m, dir)
	}
	return err
}

// unfinishedFolder has a backup's files until they are whole.
const unfinishedFolder = "unfinished"

func requireUnused(dir string) error {
	entries, err := (withoutLostAndFound{os.DirFS(dir)}).ReadDir(".")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", dir, err)
	}
	_, lockErr := os.Stat(filepath.Join(dir, unfinishedFolder, scratchLock))
	if inside, err := os.ReadDir(filepath.Join(dir, unfinishedFolder)); err == nil && len(inside) == 0 && len(entries) == 1 {
		return nil // it was killed before it made its lock
	}
	for _, e := range entries {
		if lockErr != nil || e.Name() != unfinishedFolder && !slices.Contains(fileNames[:], e.Name()) {
			return fmt.Errorf("%s is not empty: each backup needs a directory of its own", dir)
		}
	}
	return nil
}

func refuseIfHeld(ctx context.Context, s *operator.Session) error {
	if hold, err := readHold(ctx, s); err != nil {
		return err
	} else if hold != "" {
		return fmt.Errorf("the cluster is on hold, so its data isn't yet one to keep: %s", hold)
	}
	return refuseIfLost(ctx, s)
}

// describeCluster returns a manifest with no parts or format yet.
func describeCluster(ctx context.Context, s *operator.Session) (*Manifest, error) {
	now, err := s.PastTime(ctx, clock.Clock{})
	if err != nil {
		return nil, err
	}
	m := &Manifest{Taken: now.UTC().Truncate(time.Second)}
	m.Embedding = s.Cluster.Config().Settings.Embedding.Space
	retention, err := s.Retention(ctx)
	if err != nil {
		return nil, err
	}
	m.KeepSuperseded = &retention.KeepSuperseded
	used, err := readRecord(ctx, s, token.Versions, keys.VersionsUsedKey)
	m.VersionsUsed, _ = binary.Uvarint([]byte(used))
	return m, err
}

func take(ctx context.Context, s *operator.Session, dir string) (*Manifest, error) {
	m, err := describeCluster(ctx, s)
	if err != nil {
		return nil, err
	}
	unpin, err := pin(ctx, s, dir)
	if err != nil {
		return nil, err
	}
	defer unpin()
	snap, err := snapshotBetweenCatchUps(ctx, s, dir)
	if err != nil {
		return nil, err
	}
	for _, of := range token.Stores {
		w, err := createRecords(filepath.Join(dir, fileNames[of]))
		if err != nil {
			return nil, err
		}
		if of == token.Permissions {
			err = snap.each(ctx, of, w.write)
		} else {
			err = withIndex(ctx, s, snap.scans[of].part.Records, func(x *index) error { return x.copyDocuments(ctx, snap, w) })
		}
		part, finishErr := w.finish()
		if err = errors.Join(err, finishErr); err != nil {
			return nil, err
		}
		part.History, part.Revision = snap.pair[of].History, snap.pair[of].Revision
		*m.part(of) = part
	}
	m.Format, err = formatSoFar(ctx, s)
	return m, err
}

// snapshotBetweenCatchUps refuses half of a catch-up, whose later writes would pass for older than the backup.
func snapshotBetweenCatchUps(ctx context.Context, s *operator.Session, dir string) (*snapshot, error) {
	errCatchingUp := errors.New("a catch-up is running or unfinished: let it end, or run it again, and then take the backup")
	before, err := readOrigin(ctx, s)
	if err != nil {
		return nil, err
	} else if before != nil && before.CatchingUp {
		return nil, errCatchingUp
	}
	snap, err := takeSnapshot(ctx, s, dir)
	if err == nil {
		err = snap.payDebts(ctx, s)
	}
	if err != nil {
		return nil, err
	}
	after, err := readOrigin(ctx, s)
	if err == nil && !reflect.DeepEqual(before, after) {
		err = errCatchingUp
	}
	return snap, err
}

func (x *index) copyDocuments(ctx context.Context, snap *snapshot, w *recordWriter) error {
	_, layout, err := x.layout(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	entries := make(chan entry, fetchers)
	var writing sync.Mutex
	for range fetchers {
		group.Go(func() error {
			for e := range entries {
				err := x.fetch(ctx, layout, &e)
				if err == nil {
					writing.Lock()
					err = w.write(e)
					writing.Unlock()
				}
				if err != nil {
					return err
				}
				x.done.Add(1)
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(entries)
		return snap.each(ctx, token.Versions, func(e entry) error {
			select {
			case entries <- e:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	return group.Wait()
}

// fetch finds the content on any shard, so a layout that has grown old only makes it slower.
func (x *index) fetch(ctx context.Context, layout *fanout.Layout, e *entry) error {
	if !isDocument(e.key) {
		return nil
	}
	version := &wire.Version{}
	err := version.UnmarshalVT(e.value)
	if err == nil && !version.Retracted {
		began := time.Now()
		err = operator.Retry(ctx, func() (err error) {
			e.blob, err = x.Fetch(ctx, layout, keyOf(*e, version), int(version.Shard), version.RetractedChunks)
			if err != nil && time.Since(began) > missingFor {
				now, readErr := readRecord(ctx, x.session, token.Versions, e.key)
				if readErr == nil && now != string(e.value) {
					return errSuperseded
				}
			}
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("the document %q: %w", keys.Name(e.key), err)
	}
	// A title that is only withheld may be innocent. The record withholds it after a restore too.
	if len(e.blob) > 0 {
		e.blob = content.Blob(e.blob).Erased(version.LabelErasure)
	}
	return nil
}

// publish makes the files durable under their names before the manifest says that they are there.
func publish(m *Manifest, scratch, dir string) error {
	for _, name := range fileNames {
		if err := os.Rename(filepath.Join(scratch, name), filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	m.SHA256 = m.checksum()
	data, err := json.MarshalIndent(m, "", "  ")
	if err = errors.Join(err, durable.SyncDir(dir)); err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(dir, manifestFile), append(data, '\n'), 0o600, renameio.WithTempDir(scratch)); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}
