package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/admin/rotate"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/raw"
)

var (
	errNotNew   = errors.New("a restore needs a new cluster, from picket init")
	errFinished = errors.New("an earlier run has finished")
)

// A restore is one backup or archive on its way into a cluster. Its steps are in this order, so that a
// second run can tell from the stores where the first one got to:
//
//  1. Close the version store's gate, if that store is empty.
//  2. Close the permission store's gate and set the hold, if that store is empty.
//  3. Replay the records. Repeating this writes the same values.
//  4. Record the origin, and open the version store's gate.
//  5. Open the permission store's gate. The hold stays, until a release.
type restore struct {
	*operator.Session
	// dir is empty for an archive.
	dir      string
	manifest *Manifest
	// gate is the value of both gates and of the hold in steps 1 and 2. It names what is restored.
	gate gate
}

// VectorOptions say what becomes of a backup's vectors.
type VectorOptions struct {
	// AllowMissingVectors accepts the documents that can't be embedded again.
	AllowMissingVectors bool `json:"allow_missing_vectors,omitempty"`
	// EmbedAgain replaces them even if the two clusters' models have one name.
	EmbedAgain bool `json:"-"`
}

// Restore loads a backup into a cluster that has never had data, and leaves it on hold.
// The new cluster has its own history ids, so it refuses the old one's tokens.
//
// If the cluster has another embedding, the text is embedded again.
func Restore(ctx context.Context, s *operator.Session, dir string, options VectorOptions) error {
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	m.EmbedAgain = options.EmbedAgain
	r := &restore{Session: s, dir: dir, manifest: m, gate: unfinished(m)}
	reembedder := newReembedder(s, m, options.AllowMissingVectors)
	if err := r.check(ctx, reembedder); err != nil {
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
	err = withReplay(ctx, s, string(r.gate), string(r.gate), m, func(p *replay) error {
		o := loaded
		if o == nil {
			s.Say("Restoring %s.", m)
			p.reembedder, p.highest = reembedder, m.VersionsUsed
			if err := r.load(ctx, p); err != nil {
				return err
			}
			o = &origin{Backup: m, VersionsUsed: m.versionsUsedBy(time.Now(), p.highest)}
		}
		return p.finish(ctx, o)
	})
	if errors.Is(err, errOvertaken) {
		return err
	} else if err != nil {
		return fmt.Errorf("the restore is unfinished, so run it again: %w", err)
	}
	s.Say("Done. Reads are on hold: %s.", restoredHold(m))
	return checkSameModel(ctx, s, m)
}

// check reads the whole backup before anything is written.
func (r *restore) check(ctx context.Context, reembedder *reembedder) error {
	if err := r.checkCluster(ctx); err != nil {
		return err
	}
	if reembedder == nil {
		return verifyRecords(ctx, r.dir, r.manifest, nil)
	}
	if err := verifyRecords(ctx, r.dir, r.manifest, reembedder.inspect); err != nil {
		return err
	}
	from := r.manifest.Embedding.WithDefaults()
	if err := reembedder.refuseBuiltIn(from); err != nil && len(reembedder.unembeddable) == 0 { // or else announce names those
		return err
	}
	return reembedder.announce(from)
}

func (r *restore) checkCluster(ctx context.Context) error {
	if err := admitFormat(ctx, r.Session, r.manifest.Format); err != nil {
		return err
	}
	if err := admitUntraced(ctx, r.Session, r.manifest.Format); err != nil {
		return err
	}
	return r.checkKept(ctx)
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
	since, held, latest := map[string]uint64{}, map[string]bool{}, map[string]uint64{}
	lastKept := map[string]uint64{}
	err = readRecords(ctx, filepath.Join(r.dir, fileNames[token.Versions]), r.manifest.Versions, func(e entry) error {
		var kept wire.KeptVersion
		if doc, ok := bytes.CutPrefix(e.key, keys.HoldsPrefix); ok {
			held[string(doc)] = true
		} else if isServedDocument(e.key) {
			latest[string(keys.Name(e.key))] = recordOf(e).GetNumber()
		} else if bytes.HasPrefix(e.key, keys.AllKeptPrefix) && kept.UnmarshalVT(e.value) == nil && kept.Since > 0 {
			doc := keys.KeptDocument(e.key)
			since[doc] = min(cmp.Or(since[doc], kept.Since), kept.Since)
			lastKept[doc] = max(lastKept[doc], keys.KeptNumber(e.key))
		}
		return nil
	})
	if err != nil {
		return err
	}
	const sweepDelay = 10 * time.Minute
	due := keys.Minute(r.manifest.Taken.Add(-ours - sweepDelay))
	for _, doc := range slices.Sorted(maps.Keys(since)) {
		wasHeld := lastKept[doc] == latest[doc] // only a hold keeps a version that is not yet replaced
		switch {
		case held[doc]:
		case since[doc] < due || ours == 0 && !wasHeld:
			return fmt.Errorf("the backup has replaced versions, as of %q, that this cluster would drop early: %s", doc, advice)
		case ours == 0:
			r.Say("The hold of %q had just been released, so the versions that it kept will be dropped. The backup still has them.", doc)
		}
	}
	return nil
}

// keepAsLong takes how long the old cluster keeps replaced versions. If that has grown since checkKept saw the
// manifest, this cluster follows, or it would drop the versions that it is about to be given.
func keepAsLong(ctx context.Context, s *operator.Session, m *Manifest, theirs time.Duration) error {
	if theirs <= *cmp.Or(m.KeepSuperseded, new(time.Duration)) {
		return nil
	}
	if err := s.AwaitRetention(ctx); err != nil {
		return err
	}
	for _, of := range token.Stores {
		ours, stored, err := s.StoredRetention(ctx, of)
		if err == nil && ours.KeepSuperseded < theirs {
			ours.KeepSuperseded = theirs
			_, err = write(ctx, s, of, operator.Swap(keys.RetentionKey, stored, ours.Encode()))
		}
		if err != nil {
			return err
		}
	}
	s.Say("This cluster keeps replaced versions for at least %s, as the old one came to.", theirs)
	m.KeepSuperseded = &theirs
	return nil
}

// begin takes steps 1 and 2, and returns the origin if an earlier run got past step 4.
func (r *restore) begin(ctx context.Context) (*origin, error) {
	hold, err := readHold(ctx, r.Session)
	if err != nil {
		return nil, err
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
	return o, err
}

func (r *restore) closeGates(ctx context.Context) error {
	// Looking first spares a cluster in use even a moment without writes.
	for _, of := range token.Stores {
		if err := operator.Retry(ctx, func() error { return r.checkEmpty(ctx, of) }); err != nil {
			return err
		}
	}
	if err := rotate.CheckAdminKeyFiles(ctx, r.Session); err != nil {
		return err
	}
	if err := r.closeVersionGate(ctx); err != nil {
		return err
	}
	signIn, err := r.noteOwnSignIn(ctx)
	if err != nil {
		return err
	}
	entries := slices.Concat(swap(keys.HoldKey, "", string(r.gate)), swap(keys.RestoringKey, "", string(r.gate)), signIn)
	_, err = write(ctx, r.Session, token.Permissions, operator.Write{Entries: entries, IfEmpty: true})
	return err
}

func (r *restore) closeVersionGate(ctx context.Context) error {
	old, err := readRecord(ctx, r.Session, token.Versions, keys.RestoringKey)
	if err != nil || strings.HasPrefix(old, string(r.gate)) {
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

func (r *restore) load(ctx context.Context, p *replay) (err error) {
	if p.own, err = ownSettings(ctx, r.Session); err != nil {
		return err
	}
	for _, of := range token.Stores {
		err := p.load(ctx, of, func(ctx context.Context, take func(entry) error) error {
			return readVouchedRecords(ctx, filepath.Join(r.dir, fileNames[of]), *r.manifest.part(of), take)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ownSettings names the keys and settings that were made in the new cluster, which a restore leaves as they are.
func ownSettings(ctx context.Context, s *operator.Session) (names []string, _ error) {
	found, err := s.Read(ctx, token.Permissions, &wire.GetRequest{Prefixes: [][]byte{keys.Control.Key("")}})
	for key := range found.Values {
		names = append(names, string(keys.Name([]byte(key))))
	}
	return names, err
}

// versionsUsedBy returns a number past all that the old cluster, or an earlier restore of the backup, can have given out.
func (m *Manifest) versionsUsedBy(now time.Time, highest uint64) uint64 {
	return keys.JumpPast(highest+uint64(max(0, now.Sub(m.Taken).Milliseconds())), now)
}
