package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/wire"
)

const (
	batchRecords = 4000
	batchBytes   = 8 << 20
	writers      = 4
)

// A restore is one backup on its way into a cluster.
type restore struct {
	*operator.Session
	dir      string
	manifest *Manifest
}

// Restore loads a backup into a cluster that has never had data, and leaves it
// on hold. The new cluster has its own history ids, so it refuses the old one's
// tokens. An interrupted restore can be run again: it writes the same values.
func Restore(ctx context.Context, s *operator.Session, dir string) error {
	m, err := Verify(ctx, dir)
	if err != nil {
		return err
	}
	r := &restore{s, dir, m}
	held, err := r.hold(ctx)
	if err != nil {
		return err
	}
	s.Say("Restoring %s.", m)
	// Credentials go last, so that no client can write what the restore would overwrite.
	var credentials []entry
	err = r.load(ctx, token.Permissions, func(e entry) bool {
		if record.BucketOf(e.key) == record.Control {
			credentials = append(credentials, e)
			return false
		}
		return true
	}, r.writePermissions)
	if err == nil {
		err = withIndex(ctx, s, m.Versions.Records, func(x *index) error {
			return r.load(ctx, token.Versions, func(entry) bool { return true },
				func(ctx context.Context, batch []entry) error { return x.writeDocuments(ctx, batch, held) })
		})
	}
	if err == nil {
		err = r.writePermissions(ctx, credentials)
	}
	if err == nil {
		_, err = swapHold(ctx, s, unfinishedHold(m), restoredHold(m))
	}
	if err != nil {
		return fmt.Errorf("the restore is unfinished, so run it again: %w", err)
	}
	s.Say("Done. Reads are on hold: %s.", restoredHold(m))
	return nil
}

// hold refuses reads before anything is written, and returns a point that has the hold.
func (r *restore) hold(ctx context.Context) (*wire.Point, error) {
	old, err := readHold(ctx, r.Session)
	if err != nil {
		return nil, err
	}
	if old != unfinishedHold(r.manifest) {
		if old != "" {
			return nil, fmt.Errorf("%w, and this one is on hold: %s", errNotNew, old)
		}
		for _, of := range token.Stores {
			if err := operator.Retry(ctx, func() error { return r.checkEmpty(ctx, of) }); err != nil {
				return nil, err
			}
		}
	}
	return swapHold(ctx, r.Session, old, unfinishedHold(r.manifest))
}

var errNotNew = errors.New("a restore needs a new cluster, from picket init")

func (r *restore) checkEmpty(ctx context.Context, of token.Store) error {
	at, err := r.Fence(ctx, of)
	if err != nil {
		return err
	}
	if at.History == r.manifest.part(of).History {
		return fmt.Errorf("%w, and this is the one that the backup was taken from", errNotNew)
	}
	_, err = r.Stores[of].Scan(ctx, &wire.ScanRequest{AtLeast: at.Revision}, func(_ *wire.Position, ops []*wire.Op) error {
		for _, op := range ops {
			if record.BucketOf(op.Key) != record.Control {
				return fmt.Errorf("%w, and this one's %s has data", errNotNew, of)
			}
		}
		return nil
	})
	return err
}

// load writes a store's chosen records in batches, several at a time. No key is in two.
func (r *restore) load(ctx context.Context, of token.Store, choose func(entry) bool, write func(context.Context, []entry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	var batch []entry
	size := 0
	flush := func() {
		full := batch
		group.Go(func() error { return write(ctx, full) })
		batch, size = nil, 0
	}
	err := readRecords(ctx, filepath.Join(r.dir, fileNames[of]), *r.manifest.part(of), func(e entry) error {
		if choose(e) {
			batch, size = append(batch, e), size+len(e.key)+len(e.value)+len(e.blob)
		}
		if len(batch) == batchRecords || size >= batchBytes {
			flush()
		}
		return nil
	})
	if err == nil && len(batch) > 0 {
		flush()
	}
	if failed := group.Wait(); failed != nil {
		return failed
	}
	return err
}

func (r *restore) writePermissions(ctx context.Context, batch []entry) error {
	w := operator.Write{Bulk: true}
	for _, e := range batch {
		w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: e.key, Value: e.value})
	}
	_, err := r.Write(ctx, token.Permissions, w)
	return err
}

// writeDocuments is a put that keeps the backup's records, version numbers
// included. The content is sealed again, under this cluster's secret.
func (x *index) writeDocuments(ctx context.Context, batch []entry, held *wire.Point) error {
	versions := make([]*wire.Version, len(batch))
	var live []*wire.Version
	var blobs []content.Blob
	for i, e := range batch {
		version, blob, err := parseDocument(e)
		if err != nil {
			return err
		}
		if versions[i] = version; blob != nil {
			live, blobs = append(live, version), append(blobs, x.sealer.Encode(version.Content, blob.Document()))
		}
	}
	defer x.done.Add(int64(len(batch)))
	return operator.Retry(ctx, func() error {
		stored, layout, err := x.layout(ctx)
		if err != nil {
			return err
		}
		shards, err := x.Stage(ctx, layout, stored.At.History, stored.Epoch, blobs)
		if err != nil {
			return err
		}
		for i, shard := range shards {
			live[i].Shard = uint32(shard)
		}
		w := operator.Write{After: held, Epoch: &stored.Epoch, Bulk: true}
		for i, version := range versions {
			value, _ := version.MarshalVT() // numbers always encode
			w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: batch[i].key, Value: value})
		}
		_, err = x.session.Write(ctx, token.Versions, w)
		return err
	})
}
