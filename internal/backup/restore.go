package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/raw"
)

const (
	batchRecords = 4000
	batchBytes   = 8 << 20
	writers      = 4
)

var (
	errNotNew   = errors.New("a restore needs a new cluster, from picket init")
	errFinished = errors.New("an earlier run has finished")
)

// A restore is one backup on its way into a cluster. Its steps are in this order, so that a
// second run can tell from the stores where the first one got to:
//
//  1. Close the version store's gate, if that store is empty.
//  2. Close the permission store's gate and set the hold, if that store is empty.
//  3. Load both stores. Repeating this writes the same values.
//  4. Open the version store's gate, and record the origin.
//  5. Open the permission store's gate. The hold stays, until a release.
type restore struct {
	*operator.Session
	dir      string
	manifest *Manifest
	gate     gate
	// held is a point of the permission store that has the hold.
	held *wire.Point
	// reembedder is nil if the cluster has the backup's embedding.
	reembedder *reembedder
}

// Restore loads a backup into a cluster that has never had data, and leaves it on hold.
// The new cluster has its own history ids, so it refuses the old one's tokens.
//
// If the cluster has another embedding, the text is embedded again. allowMissingVectors accepts documents that can't be.
func Restore(ctx context.Context, s *operator.Session, dir string, allowMissingVectors bool) error {
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	r := &restore{Session: s, dir: dir, manifest: m, gate: unfinished(m)}
	if err := r.check(ctx, allowMissingVectors); err != nil {
		return err
	}
	loaded, err := r.begin(ctx)
	if errors.Is(err, errFinished) {
		s.Say("This backup is already restored. Reads are on hold: %s.", restoredHold(m))
		return nil
	}
	if err != nil {
		return err
	}
	if !loaded {
		s.Say("Restoring %s.", m)
		err = r.loadAll(ctx)
	}
	if err == nil {
		err = r.finish(ctx)
	}
	if errors.Is(err, errOvertaken) {
		return err
	} else if err != nil {
		return fmt.Errorf("the restore is unfinished, so run it again: %w", err)
	}
	s.Say("Done. Reads are on hold: %s.", restoredHold(m))
	return nil
}

// check reads the whole backup before anything is written.
func (r *restore) check(ctx context.Context, allowMissingVectors bool) error {
	if err := r.checkKept(ctx); err != nil {
		return err
	}
	from, to := r.manifest.Embedding.WithDefaults(), r.Cluster.Config().Settings.Embedding
	if from == to.Space {
		return verifyRecords(ctx, r.dir, r.manifest, nil)
	}
	r.reembedder = &reembedder{Session: r.Session, to: to}
	if err := verifyRecords(ctx, r.dir, r.manifest, r.reembedder.inspect); err != nil {
		return err
	}
	return r.reembedder.announce(from, allowMissingVectors)
}

// checkKept refuses a cluster that would drop replaced versions sooner than the backup's did.
func (r *restore) checkKept(ctx context.Context) error {
	retention, err := r.Retention(ctx)
	if err != nil {
		return err
	}
	ours, theirs := retention.KeepSuperseded, r.manifest.KeepSuperseded
	const advice = "make the new cluster with --keep-superseded, and to keep less, shorten that with picket settings afterwards"
	if theirs != nil {
		if ours < *theirs {
			return fmt.Errorf("the backup's cluster kept replaced versions for %s, and this one would for %s: %s", *theirs, ours, advice)
		}
		return nil
	}
	// An earlier release didn't record the setting, but what it had kept shows the least that it can have been.
	since, held := map[string]uint64{}, map[string]bool{}
	err = readRecords(ctx, filepath.Join(r.dir, fileNames[token.Versions]), r.manifest.Versions, func(e entry) error {
		var kept wire.KeptVersion
		if doc, ok := bytes.CutPrefix(e.key, keys.HoldsPrefix); ok {
			held[string(doc)] = true
		} else if bytes.HasPrefix(e.key, keys.AllKeptPrefix) && kept.UnmarshalVT(e.value) == nil && kept.Since > 0 {
			doc := keys.KeptDocument(e.key)
			since[doc] = min(cmp.Or(since[doc], kept.Since), kept.Since)
		}
		return nil
	})
	const sweepDelay = 10 * time.Minute
	due := keys.Minute(r.manifest.Taken.Add(-ours - sweepDelay))
	for doc, minute := range since {
		if err == nil && !held[doc] && (ours == 0 || minute < due) {
			return fmt.Errorf("the backup has replaced versions, as of %q, that this cluster would drop early: %s", doc, advice)
		}
	}
	return err
}

// begin takes steps 1 and 2, and reports whether an earlier run got past step 4.
func (r *restore) begin(ctx context.Context) (loaded bool, err error) {
	hold, err := readHold(ctx, r.Session)
	if err != nil {
		return false, err
	}
	o, err := readOrigin(ctx, r.Session)
	switch {
	case err != nil:
	case o != nil && unfinished(o.Backup) == r.gate && hold == restoredHold(r.manifest):
		err = errFinished
	case hold != "" && hold != string(r.gate):
		err = fmt.Errorf("%w, and this one is on hold: %s", errNotNew, hold)
	case hold == "":
		err = r.closeGates(ctx)
	case o == nil:
		err = r.closeVersionGate(ctx) // a restore of another backup may have come between steps 1 and 2
	}
	if refusal.ReasonOf(err) == refusal.ReasonOf(raw.ErrNotEmpty) {
		err = errors.Join(fmt.Errorf("%w, and this one has data", errNotNew), r.abandon(ctx))
	}
	if err == nil {
		r.held, err = r.Fence(ctx, token.Permissions)
	}
	return o != nil, err
}

func (r *restore) closeGates(ctx context.Context) error {
	// Looking first spares a cluster in use even a moment without writes.
	for _, of := range token.Stores {
		if err := operator.Retry(ctx, func() error { return r.checkEmpty(ctx, of) }); err != nil {
			return err
		}
	}
	if err := r.closeVersionGate(ctx); err != nil {
		return err
	}
	entries := slices.Concat(swap(keys.HoldKey, "", string(r.gate)), swap(keys.RestoringKey, "", string(r.gate)))
	_, err := write(ctx, r.Session, token.Permissions, operator.Write{Entries: entries, IfEmpty: true})
	return err
}

func (r *restore) closeVersionGate(ctx context.Context) error {
	old, err := readRecord(ctx, r.Session, token.Versions, keys.RestoringKey)
	if err != nil || old == string(r.gate) {
		return err
	}
	entries := slices.Concat(swap(keys.RestoredKey, "", ""), swap(keys.RestoringKey, old, string(r.gate)))
	_, err = write(ctx, r.Session, token.Versions, operator.Write{Entries: entries, IfEmpty: true})
	return err
}

// abandon undoes step 1, unless another run has taken step 2.
func (r *restore) abandon(ctx context.Context) error {
	if hold, err := readHold(ctx, r.Session); err != nil || hold != "" {
		return err
	}
	err := r.gate.write(ctx, r.Session, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{r.gate.open()}})
	if errors.Is(err, errOvertaken) {
		return nil // the gate is not closed
	}
	return err
}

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
			if keys.BucketOf(op.Key).HoldsData() {
				return raw.ErrNotEmpty
			}
		}
		return nil
	})
	return err
}

// loadAll takes steps 3 and 4.
func (r *restore) loadAll(ctx context.Context) error {
	// Keys and settings that were made in the new cluster stay as they are.
	own, err := r.Read(ctx, token.Permissions, &wire.GetRequest{Prefixes: [][]byte{keys.Control.Key("")}})
	if err != nil {
		return err
	}
	err = r.load(ctx, token.Permissions, func(e entry) bool { return own.Values[string(e.key)] == nil }, r.writePermissions)
	if err != nil {
		return err
	}
	highest := r.manifest.VersionsUsed
	err = withIndex(ctx, r.Session, r.manifest.Versions.Records, func(x *index) error {
		return r.load(ctx, token.Versions, func(e entry) bool {
			highest = max(highest, recordOf(e).GetNumber())
			return true
		}, func(ctx context.Context, batch []entry) error { return r.writeDocuments(ctx, x, batch) })
	})
	if err != nil {
		return err
	}
	at, err := r.Fence(ctx, token.Permissions)
	if err != nil {
		return err
	}
	o := &origin{Backup: r.manifest, LoadedAt: token.PointOf(at), VersionsUsed: r.manifest.versionsUsedBy(time.Now(), highest)}
	return r.gate.write(ctx, r.Session, token.Versions, operator.Write{After: at, Entries: []*wire.RawWrite_Entry{
		{Key: keys.VersionsUsedKey, Value: binary.AppendUvarint(nil, o.VersionsUsed)},
		o.entry(),
		r.gate.open(),
	}})
}

// versionsUsedBy returns a number past all that the old cluster, or an earlier restore of the backup, can have given out.
func (m *Manifest) versionsUsedBy(now time.Time, highest uint64) uint64 {
	return keys.JumpPast(highest+uint64(max(0, now.Sub(m.Taken).Milliseconds())), now)
}

func (r *restore) finish(ctx context.Context) error {
	entries := append(swap(keys.HoldKey, string(r.gate), restoredHold(r.manifest)), r.gate.open(),
		(&origin{Backup: r.manifest}).entry()) // a later catch-up knows a survivor of this store by it
	// New machines whose clocks are before the backup would serve what had expired by then.
	return r.gate.write(ctx, r.Session, token.Permissions, operator.Write{Entries: entries, PastTime: r.manifest.Taken.UnixMicro()})
}

// load writes a store's chosen records in batches, several at a time. No key is in two.
// If one batch fails, those under way are finished, since their vectors may have been paid for.
func (r *restore) load(ctx context.Context, of token.Store, choose func(entry) bool, write func(context.Context, []entry) error) error {
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	var batch []entry
	size, toEmbed := 0, 0
	flush := func() {
		full := batch
		group.Go(func() error {
			if reading.Err() != nil {
				return context.Cause(reading)
			}
			return write(ctx, full)
		})
		batch, size, toEmbed = nil, 0, 0
	}
	err := readRecords(reading, filepath.Join(r.dir, fileNames[of]), *r.manifest.part(of), func(e entry) error {
		if choose(e) {
			batch, size = append(batch, e), size+len(e.key)+len(e.value)+len(e.blob)
		}
		if of == token.Versions && r.reembedder != nil && r.reembedder.to.URL != "" {
			toEmbed += int(recordOf(e).GetChunks())
		}
		if len(batch) == batchRecords || size >= batchBytes || toEmbed >= embedBatch {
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
	return r.gate.write(ctx, r.Session, token.Permissions, w)
}
