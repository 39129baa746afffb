package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// overlayBytes is how much of an archive is gathered before it is replayed.
const overlayBytes = 64 << 20

var errNoSnapshot = errors.New("the archive has no snapshot yet, so it can't be restored")

// ArchiveOptions say how an archive is restored.
type ArchiveOptions struct {
	// Standby has the gateways go on restoring, until the release.
	Standby bool `json:"standby,omitempty"`
	// To, if set, is the time to restore.
	To                    time.Time `json:"to,omitzero"`
	DropLaterRestrictions bool      `json:"drop_later_restrictions,omitempty"`
	VectorOptions
}

// A source is the archive that a cluster is restored from, and how far that has got. It is kept under keys.ArchiveSourceKey.
type source struct {
	ArchiveOptions
	URL string `json:"url"`
	// Access is a sealed archive.Access.
	Access []byte `json:"access"`
	// Own is as in a replay.
	Own []string `json:"own"`
	// Snapshot is the number of the one that the restore began with, and Loaded says that all of it is here.
	Snapshot uint64 `json:"snapshot"`
	Loaded   bool   `json:"loaded"`
	// Manifest has the pair that is replayed, its time, and the highest version number so far.
	Manifest *Manifest `json:"manifest"`
	// Applied is the last entry that has been replayed, or whose restrictions have been brought in.
	Applied logPlace `json:"applied"`
	// HeldAfter, if set, is followed by entries with held versions whose copying waits for a list.
	HeldAfter *logPlace `json:"held_after,omitempty"`
	// ListedAfter is the place after which entries have been listed, and not replayed.
	ListedAfter *logPlace `json:"listed_after,omitempty"`
	// Final says that the old cluster took no write after that entry.
	Final bool `json:"final,omitempty"`
	// Reached has the highest revisions of which any record may be here. It is ahead of the pair while a replay is under way.
	Reached [2]uint64 `json:"reached"`
	// LacksVectors says that text which was retracted after To has not been embedded, so those retractions must hold.
	LacksVectors bool `json:"lacks_vectors,omitempty"`
}

func readSource(ctx context.Context, s *operator.Session) (*source, error) {
	return readJSON[source](ctx, s, keys.ArchiveSourceKey)
}

// save needs the gate as it is, which may be open.
func (src *source) save(ctx context.Context, s *operator.Session, g gate) error {
	return g.write(ctx, s, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{jsonEntry(keys.ArchiveSourceKey, src)}})
}

// renew takes the place and the credentials that the command was given, in place of an earlier run's.
func (src *source) renew(ctx context.Context, s *operator.Session, log archiveLog) (err error) {
	src.URL = log.URL
	src.Access, err = log.seal(ctx, s)
	return err
}

// moveTo records that the cluster is at a closed pair.
func (m *Manifest) moveTo(pair token.Pair, completeUntil int64) {
	for _, of := range token.Stores {
		m.part(of).History, m.part(of).Revision = pair[of].History, pair[of].Revision
	}
	m.Taken = time.UnixMicro(completeUntil).UTC()
}

func (m *Manifest) pair() (pair token.Pair) {
	for _, of := range token.Stores {
		pair[of] = token.Point{History: m.part(of).History, Revision: m.part(of).Revision}
	}
	return pair
}

// replaying runs work behind the gates of a cluster that has a hold.
func (src *source) replaying(ctx context.Context, s *operator.Session, hold string, work func(*replay) error) error {
	return withReplay(ctx, s, hold, string(unfinished(src.Manifest)), src.Manifest, func(p *replay) error {
		// Whoever had the gates may have got further.
		latest, err := readSource(ctx, s)
		if err != nil {
			return err
		}
		*src = *cmp.Or(latest, src)
		p.own, p.highest = src.Own, src.Manifest.VersionsUsed
		p.reembedder = newReembedder(s, src.Manifest, src.AllowMissingVectors)
		return work(p)
	})
}

// RestoreArchive is Restore for an archive.
func RestoreArchive(ctx context.Context, s *operator.Session, url, keyFile string, options ArchiveOptions) error {
	log, err := openArchive(ctx, url, keyFile)
	if err != nil {
		return err
	}
	src, err := readSource(ctx, s)
	if err == nil && (src == nil || src.Manifest.Archive != log.ID) {
		src, err = newSource(ctx, s, log, options)
	}
	if err != nil {
		return err
	}
	if options.EmbedAgain && !src.Manifest.EmbedAgain {
		return fmt.Errorf("%w, and this one has been given the archive's own vectors", errNotNew)
	}
	r := &restore{Session: s, manifest: src.Manifest, gate: unfinished(src.Manifest)}
	if err := r.checkCluster(ctx); err != nil {
		return err
	}
	loaded, err := r.begin(ctx)
	if errors.Is(err, errFinished) {
		err = src.repeat(ctx, s, log, options)
	} else if err == nil {
		err = src.replaying(ctx, s, string(r.gate), func(p *replay) error {
			if loaded != nil {
				return p.finish(ctx, loaded)
			}
			return src.restore(ctx, p, log, options)
		})
	}
	if err == nil && !options.Standby {
		err = src.update(ctx, s, log, false)
	}
	if err != nil {
		return adviseOnGap(err, options.To)
	}
	if options.Standby {
		s.Say("This cluster is a standby, and has the writes up to %s. Its gateways go on restoring until picket release.",
			trail.FormatTime(src.Applied.CompleteUntil))
		return nil
	}
	s.Say("Done, as of %s. Reads are on hold: %s.", trail.FormatTime(src.Manifest.Taken.UnixMicro()), restoredHold(src.Manifest))
	if !src.Manifest.isDated() {
		s.Say("An earlier release gave the archive that date. If a clock was ahead then, the archive ends sooner.")
	}
	return errors.Join(sayLacking(ctx, s), checkSameModel(ctx, s, src.Manifest))
}

// repeat is for a restore that has finished. It may give up the later restrictions, as long as none has been listed.
func (src *source) repeat(ctx context.Context, s *operator.Session, log archiveLog, options ArchiveOptions) error {
	o, err := readOrigin(ctx, s)
	if err != nil {
		return err
	}
	if options.DropLaterRestrictions && o != nil && !o.Diverged && !src.LacksVectors {
		src.DropLaterRestrictions = true
	}
	if options.Standby || !options.To.Equal(src.To) || options.DropLaterRestrictions != src.DropLaterRestrictions || src.Access == nil {
		return fmt.Errorf("%w, and this one has been restored with other options, or from another archive", errNotNew)
	}
	if err := src.renew(ctx, s, log); err != nil {
		return err
	}
	closed, err := readRecord(ctx, s, token.Versions, keys.RestoringKey)
	if err != nil || closed != "" && !src.DropLaterRestrictions { // update takes over an interrupted run's gates, and saves
		return err
	}
	return src.save(ctx, s, "")
}

// adviseOnGap takes the time that the operator asked for, if any, and advises none that is later.
func adviseOnGap(err error, to time.Time) error {
	gap, ok := errors.AsType[gapError](err)
	if !ok {
		return err
	}
	advice := "Put that object back, and run this again"
	if errors.Is(err, errBreak) {
		advice = "A new cluster can be restored from any snapshot after that"
	}
	if sound := time.UnixMicro(gap.soundUntil); to.IsZero() || sound.Before(to) {
		to = sound
	}
	return fmt.Errorf("%w. Nothing is served. %s. Or give up all that follows, revocations too, with "+
		"picket restore --to %s --drop-later-restrictions", err, advice, to.UTC().Format(time.RFC3339Nano))
}

// newSource chooses the latest snapshot that is sound, and early enough. It reads all of that before anything is written.
func newSource(ctx context.Context, s *operator.Session, log archiveLog, options ArchiveOptions) (*source, error) {
	snapshots, damage, err := log.snapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range slices.Backward(snapshots) {
		// A snapshot lacks the content that was replaced and erased while it was taken, and an earlier one's log has that.
		if !options.To.IsZero() && options.To.UnixMicro() < snapshot.Written && (snapshot != snapshots[0] || options.To.UnixMicro() < snapshot.CompleteUntil) {
			continue
		}
		if err := log.checkParts(ctx, snapshot); isLost(err) {
			damage = errors.Join(damage, err)
			continue
		} else if err != nil {
			return nil, err
		}
		if damage != nil {
			s.Say("Another snapshot is used, since not all are sound: %v.", damage)
		}
		options.Standby = false // until this command has done its part
		src := &source{ArchiveOptions: options, Snapshot: snapshot.Number, Applied: placeOf(snapshot)}
		if err := json.Unmarshal(snapshot.Manifest, &src.Manifest); err != nil {
			return nil, err
		}
		src.Manifest.Archive, src.Manifest.Undated = log.ID, isUndated(snapshot)
		src.Manifest.EmbedAgain = options.EmbedAgain
		src.Manifest.moveTo(pairOf(snapshot.Pair), snapshot.CompleteUntil)
		if err := newReembedder(s, src.Manifest, options.AllowMissingVectors).refuseBuiltIn(src.Manifest.Embedding.WithDefaults()); err != nil {
			return nil, err
		}
		src.Own, err = ownSettings(ctx, s)
		return src, err
	}
	if damage != nil || len(snapshots) == 0 {
		return nil, cmp.Or(damage, errNoSnapshot)
	}
	return nil, fmt.Errorf("the archive goes back only to %s", trail.FormatTime(snapshots[0].Written))
}

// restore takes a restore's steps from the third on. A standby's gates stay closed.
func (src *source) restore(ctx context.Context, p *replay, log archiveLog, options ArchiveOptions) error {
	if !options.To.IsZero() && options.To.Before(src.Manifest.Taken) {
		return fmt.Errorf("%w, and this one has got past %s", errNotNew, trail.FormatTime(options.To.UnixMicro()))
	}
	if src.LacksVectors && options.DropLaterRestrictions {
		return fmt.Errorf("%w, and this one has no vectors for the text that was retracted later", errNotNew)
	}
	src.ArchiveOptions, src.Standby = options, src.Standby && options.Standby // a standby outlasts a repeat that fails
	if p.reembedder = newReembedder(p.Session, src.Manifest, options.AllowMissingVectors); p.reembedder != nil {
		_ = p.reembedder.announce(src.Manifest.Embedding.WithDefaults()) // it has met no document yet, so it refuses none
	}
	if err := src.renew(ctx, p.Session, log); err != nil {
		return err
	}
	if err := src.save(ctx, p.Session, p.gate); err != nil {
		return err
	}
	if !src.Loaded {
		p.Say("Restoring the snapshot of %s, and the changes since.", trail.FormatTime(src.Applied.CompleteUntil))
		if err := src.loadSnapshot(ctx, p, log); err != nil {
			return err
		}
	}
	head, err := log.endToRestore(ctx)
	if err != nil {
		return err
	}
	if err := src.replayThrough(ctx, p, log, head); err != nil {
		return err
	}
	if src.Standby = options.Standby; src.Standby {
		return src.save(ctx, p.Session, p.gate)
	}
	return src.finish(ctx, p, nil)
}

func (src *source) loadSnapshot(ctx context.Context, p *replay, log archiveLog) error {
	snapshot, err := log.read(ctx, snapshotFolder, src.Snapshot)
	if err != nil {
		return err
	}
	head, err := log.endToRestore(ctx)
	if err != nil {
		return err
	}
	if err := src.readFates(ctx, p, log, head); err != nil {
		return err
	}
	// The next overlay is read while one is written.
	writing, ctx := errgroup.WithContext(ctx)
	writing.SetLimit(1)
	gathered := newOverlay()
	flush := func() {
		full := gathered
		gathered = newOverlay()
		writing.Go(func() error { return full.writeTo(ctx, p, false) })
	}
	err = log.eachPart(ctx, snapshot, func(part *wire.ArchivePart) error {
		if gathered.add(part, func(token.Store, *wire.Change) bool { return true }); gathered.bytes >= overlayBytes {
			flush()
		}
		return nil
	})
	flush()
	err = cmp.Or(writing.Wait(), err)
	src.Loaded = err == nil
	return err
}

// isAfter returns a filter for an entry's changes that come after a pair. A change with no revision
// brings content that was owed, with its record as it was before the entry.
func isAfter(pair token.Pair, e *wire.ArchiveEntry) func(token.Store, *wire.Change) bool {
	return func(of token.Store, change *wire.Change) bool {
		return change.Revision > pair[of].Revision || change.Revision == 0 && pairOf(e.After).Covers(pair)
	}
}

// notPastTo returns a time, or the time to restore if that is earlier.
func (src *source) notPastTo(micros int64) int64 {
	if src.To.IsZero() {
		return micros
	}
	return min(micros, src.To.UnixMicro())
}

var errTimeReached = errors.New("the time to restore is reached")

// replayThrough replays the entries up to a head, or as much of them as was written by the time to restore.
func (src *source) replayThrough(ctx context.Context, p *replay, log archiveLog, head *wire.ArchiveEntry) error {
	ours, err := p.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	if err := src.readFates(ctx, p, log, head); err != nil {
		return err
	}
	gathered, applied, reached := newOverlay(), src.Applied, *src.Manifest
	flush := func() error {
		if gathered.reached != [2]uint64{} {
			src.Reached = [2]uint64{max(src.Reached[0], gathered.reached[0]), max(src.Reached[1], gathered.reached[1])}
			if err := src.save(ctx, p.Session, p.gate); err != nil {
				return err
			}
		}
		gathered.upgradeAgain(src.Manifest.Format)
		if err := gathered.writeTo(ctx, p, true); err != nil {
			return err
		}
		reached.VersionsUsed = p.highest
		gathered, src.Applied, *src.Manifest = newOverlay(), applied, reached
		src.Final = applied.Number == head.Number && isFinalFor(ours.History, head)
		return src.save(ctx, p.Session, p.gate)
	}
	isThere := func() bool {
		return !src.To.IsZero() && !reached.Undated && applied.CompleteUntil >= src.To.UnixMicro()
	}
	conclude := func() error {
		if err := flush(); err != nil || src.To.IsZero() {
			return err
		}
		return src.takeLateContent(ctx, p, log, head)
	}
	if isThere() {
		return conclude()
	}
	err = log.walk(ctx, applied, head.Number, func(e *wire.ArchiveEntry) error {
		if int(e.Format) > reached.Format {
			if err := admitFormat(ctx, p.Session, int(e.Format)); err != nil {
				return err
			}
			reached.Format = int(e.Format)
		}
		if e.Kind != wire.ArchiveEntry_KIND_CLAIM { // that repeats the date before it
			reached.Undated = isUndated(e)
		}
		end, err := log.pairAt(ctx, e, src.To)
		if err != nil {
			return err
		}
		if err := keepAsLong(ctx, p.Session, &reached, time.Duration(e.KeepSupersededMs)*time.Millisecond); err != nil {
			return err
		}
		isNew := isAfter(reached.pair(), e)
		err = log.eachPart(ctx, e, func(part *wire.ArchivePart) error {
			gathered.add(part, func(of token.Store, c *wire.Change) bool { return isNew(of, c) && c.Revision <= end[of].Revision })
			if gathered.bytes < overlayBytes {
				return nil
			}
			return flush()
		})
		switch {
		case err != nil:
			return err
		case end != pairOf(e.Pair):
			reached.moveTo(end, cutCompleteUntil(applied, e, src.To))
			return errTimeReached
		case end.Covers(reached.pair()): // otherwise a catch-up has got further
			reached.moveTo(end, src.notPastTo(e.CompleteUntil))
		}
		if applied = placeOf(e); isThere() {
			reached.moveTo(end, src.To.UnixMicro())
			return errTimeReached
		}
		return nil
	})
	if err != nil && !errors.Is(err, errTimeReached) {
		return err
	}
	return conclude()
}

// finish opens the gates, unless an interrupted run has left records from beyond the pair. The origin is nil the first time.
func (src *source) finish(ctx context.Context, p *replay, o *origin) error {
	for _, of := range token.Stores {
		if src.Reached[of] > src.Manifest.part(of).Revision {
			return fmt.Errorf("%w: an interrupted run has left this one a part of some later changes", errNotNew)
		}
	}
	o = cmp.Or(o, &origin{Earlier: !src.To.IsZero()})
	o.Backup, o.VersionsUsed = src.Manifest, max(o.VersionsUsed, src.Manifest.versionsUsedBy(time.Now(), p.highest))
	src.Standby = false
	if err := src.save(ctx, p.Session, p.gate); err != nil {
		return err
	}
	return p.finish(ctx, o)
}

// update brings in what the archive has gained: by a replay if that overwrites nobody's work, and otherwise
// only its restrictions. It ends a standby if it is told to.
func (src *source) update(ctx context.Context, s *operator.Session, log archiveLog, endStandby bool) error {
	head, err := log.endToRestore(ctx)
	if err != nil || src.DropLaterRestrictions {
		return err
	}
	if src.Standby {
		return src.replaying(ctx, s, string(unfinished(src.Manifest)), func(p *replay) error {
			if err := src.replayThrough(ctx, p, log, head); err != nil || !endStandby {
				return err
			}
			return src.finish(ctx, p, nil)
		})
	}
	o, err := readOrigin(ctx, s)
	if err != nil || o.CatchingUp {
		return cmp.Or(err, errors.New(catchingUp+": run it again first"))
	}
	whyNot, err := o.replayIfUntouched(ctx, s, string(unfinished(src.Manifest)), func(p *replay) error {
		if o.pair().Covers(src.Manifest.pair()) { // a catch-up may have got further
			src.Manifest.moveTo(o.pair(), src.Manifest.Taken.UnixMicro())
		}
		p.own, p.highest = src.Own, src.Manifest.VersionsUsed
		p.reembedder = newReembedder(s, src.Manifest, src.AllowMissingVectors)
		if err := src.replayThrough(ctx, p, log, head); err != nil {
			return err
		}
		return src.finish(ctx, p, o)
	})
	if err != nil || whyNot == "" {
		return err
	}
	return src.restrictThrough(ctx, s, o, log, head)
}
