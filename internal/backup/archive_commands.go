package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// archiveProtocol is the first whose gateways ship to an archive, and watch for its fence.
const archiveProtocol = 6

// readJSON reads one of the version store's records. It returns nil if that is absent.
func readJSON[T any](ctx context.Context, s *operator.Session, key []byte) (*T, error) {
	value, err := readRecord(ctx, s, token.Versions, key)
	if value == "" {
		return nil, err
	}
	record := new(T)
	return record, json.Unmarshal([]byte(value), record)
}

func jsonEntry(key []byte, record any) *wire.RawWrite_Entry {
	value, _ := json.Marshal(record) // numbers, strings and times of our own always encode
	return &wire.RawWrite_Entry{Key: key, Value: value}
}

func deletion(key []byte) operator.Write {
	return operator.Write{Entries: []*wire.RawWrite_Entry{{Key: key, Delete: true}}}
}

// openArchive opens an archive as the operator names it.
func openArchive(ctx context.Context, url, keyFile string) (archiveLog, error) {
	location, err := archive.Locate(url)
	if err != nil {
		return archiveLog{}, err
	}
	key, err := archive.ReadKey(keyFile)
	if err != nil {
		return archiveLog{}, err
	}
	opened, err := archive.Open(ctx, archive.Access{Location: location, Key: key})
	return archiveLog{opened}, err
}

// seal returns what this cluster's gateways, and later commands, open the archive with.
func (l archiveLog) seal(ctx context.Context, s *operator.Session) ([]byte, error) {
	secrets, _, err := s.Secrets(ctx)
	if err != nil {
		return nil, err
	}
	return l.Seal(secrets[0])
}

func openSealed(ctx context.Context, s *operator.Session, sealed []byte) (archiveLog, error) {
	secrets, _, err := s.Secrets(ctx)
	if err != nil {
		return archiveLog{}, err
	}
	opened, err := archive.OpenSealed(ctx, sealed, secrets)
	return archiveLog{opened}, err
}

// StartArchive has the gateways keep an archive, and returns once that can be restored. Running it again gives them
// new credentials or other periods. A period that is 0 stays as it was.
func StartArchive(ctx context.Context, s *operator.Session, url, keyFile string, periods archive.Periods) error {
	location, err := archive.Locate(url)
	if err != nil {
		return err
	}
	if err := refuseIfHeld(ctx, s); err != nil {
		return err
	}
	at, err := s.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	settings, err := readJSON[archive.Settings](ctx, s, keys.ArchiveKey)
	if err != nil {
		return err
	}
	wasStopped := settings == nil
	var log archiveLog
	if wasStopped {
		log, err = openOrCreate(ctx, s, location, keyFile)
	} else {
		log, err = reopen(ctx, s, settings, location, keyFile)
	}
	if err != nil {
		return err
	}
	settings = cmp.Or(settings, &archive.Settings{URL: location.URL})
	settings.Endpoint = location.Endpoint
	if err := log.clearCluster(ctx, s, at.History); err != nil {
		return err
	}
	if settings.Periods, err = log.settlePeriods(ctx, periods, settings.Periods); err != nil {
		return err
	}
	if err := log.startIfAhead(ctx, s, at.History, wasStopped); err != nil {
		return err
	}
	if settings.Access, err = log.seal(ctx, s); err != nil {
		return err
	}
	if err := registerArchive(ctx, s, cluster.Admin, log, *settings, nil); err != nil {
		return err
	}
	entries := []*wire.RawWrite_Entry{jsonEntry(keys.ArchiveKey, settings), trailArchiveEntry(log.ID, settings.Access)}
	told, err := log.untoldEntries(ctx, s)
	if err != nil {
		return err
	}
	entries = append(entries, told...)
	if at, err = s.Write(ctx, token.Versions, operator.Write{Entries: entries}); err != nil {
		return err
	}
	if err := log.unmarkStopped(ctx, at.History); err != nil {
		return err
	}
	s.Say("Keep a copy of %s away from this site: without it the archive can't be restored.", keyFile)
	if location.SessionToken != "" {
		s.Say("These credentials are temporary. Run this command again with new ones before they expire.")
	}
	err = log.awaitRestorable(ctx, s, func(head *wire.ArchiveEntry) bool {
		return hasVersions(at)(head) && log.hasRecorded(ctx, head, settings.Periods)
	})
	if err == nil {
		s.Say("The gateways keep the archive at %s, with a snapshot every %v, for %v.", log.URL, settings.SnapshotEvery, settings.Keep)
	}
	return err
}

// trailArchiveEntry has audit questions read an archive from now on, also once nothing more is added to it.
func trailArchiveEntry(id string, sealed []byte) *wire.RawWrite_Entry {
	return &wire.RawWrite_Entry{Key: keys.Under(keys.TrailArchivesPrefix, id), Value: sealed}
}

// reopen refuses any archive but the one that the cluster keeps. Only picket archive stop leaves word in that one, without
// which a release from it would report a fence that nobody looks for.
func reopen(ctx context.Context, s *operator.Session, kept *archive.Settings, location archive.Location, keyFile string) (archiveLog, error) {
	secrets, _, err := s.Secrets(ctx)
	if err != nil {
		return archiveLog{}, err
	}
	access, _ := archive.Unseal(kept.Access, secrets) // if that secret is lost, the settings say less
	endpoint := cmp.Or(access.Endpoint, kept.Endpoint, location.Endpoint)
	refuse := func(detail string) (archiveLog, error) {
		return archiveLog{}, fmt.Errorf("the cluster has an archive at %s%s: run picket archive stop first", kept.URL, detail)
	}
	switch {
	case kept.URL != location.URL:
		return refuse("")
	case endpoint != location.Endpoint:
		return refuse(fmt.Sprintf(" on %s, and this environment names %s", endpoint, location.Endpoint))
	}
	const isGone = ", which is not what is there now. Put it back. To give it up instead"
	if isEmpty, err := location.IsEmpty(ctx); err != nil {
		return archiveLog{}, err
	} else if isEmpty {
		return refuse(isGone)
	}
	log, err := openOrCreate(ctx, s, location, keyFile)
	if err == nil && access.ID != "" && access.ID != log.ID {
		return refuse(isGone)
	}
	return log, err
}

// openOrCreate makes a key only for an archive that it makes too.
func openOrCreate(ctx context.Context, s *operator.Session, location archive.Location, keyFile string) (archiveLog, error) {
	if location.Contains(keyFile) {
		return archiveLog{}, fmt.Errorf("%s is inside the archive, where whoever has the archive has its key", keyFile)
	}
	isEmpty, err := location.IsEmpty(ctx)
	if err != nil {
		return archiveLog{}, err
	}
	if _, err := os.Lstat(keyFile); errors.Is(err, fs.ErrNotExist) {
		if !isEmpty {
			return archiveLog{}, fmt.Errorf("%s is not empty, and there is no key in %s: name that archive's key file, "+
				"or an empty place for a new archive", location.URL, keyFile)
		}
		if err := archive.MakeKey(keyFile); err != nil {
			return archiveLog{}, fmt.Errorf("making the key %s: %w", keyFile, err)
		}
		s.Say("Made a new key in %s.", keyFile)
	}
	if !isEmpty {
		log, err := openArchive(ctx, location.URL, keyFile)
		if err != nil {
			return log, err
		}
		return log, log.TestWrites(ctx) // it may have been copied to another store
	}
	key, err := archive.ReadKey(keyFile)
	if err != nil {
		return archiveLog{}, err
	}
	made, err := archive.Create(ctx, archive.Access{Location: location, Key: key})
	return archiveLog{made}, err
}

// clearCluster is checkOwner, and lets the gateways know that the cluster isn't fenced.
func (l archiveLog) clearCluster(ctx context.Context, s *operator.Session, history uint64) error {
	var present clearance
	err := operator.Retry(ctx, func() (err error) {
		_, present, err = readClearance(ctx, s.Stores[token.Permissions])
		return err
	})
	if err != nil {
		return err
	}
	if err := l.checkOwner(ctx, history); err != nil {
		return err
	}
	return present.save(ctx, s, cluster.Admin)
}

// checkOwner claims a new archive, and refuses another cluster's.
func (l archiveLog) checkOwner(ctx context.Context, cluster uint64) error {
	head, err := l.head(ctx, nil)
	if errors.Is(err, errNoEntries) {
		return l.write(ctx, logFolder, claimAfter(&wire.ArchiveEntry{CompleteUntil: time.Now().UnixMicro()}, cluster))
	}
	if err == nil && !token.SameOrigin(head.Cluster, cluster) {
		return fmt.Errorf("the archive at %s is another cluster's: choose another place. Only a restore and its release take an archive over", l.URL)
	}
	return err
}

// awaitRestorable waits for a head that is far enough, and for a snapshot that leads there.
func (l archiveLog) awaitRestorable(ctx context.Context, s *operator.Session, isFarEnough func(*wire.ArchiveEntry) bool) error {
	var head *wire.ArchiveEntry
	return s.Await(ctx, func() (waitingFor string, err error) {
		if head, err = l.head(ctx, head); err != nil || !isFarEnough(head) {
			return "a gateway to bring the archive up to date (picket status says if none can)", err
		}
		if snapshots, err := l.numbers(ctx, snapshotFolder, head.Start); len(snapshots) == 0 {
			return "the first snapshot, which goes on if this command is interrupted", err
		}
		return "", nil
	})
}

func readSettings(ctx context.Context, s *operator.Session) (*archive.Settings, error) {
	settings, err := readJSON[archive.Settings](ctx, s, keys.ArchiveKey)
	if err == nil && settings == nil {
		err = errors.New("the cluster has no archive: see picket archive start")
	}
	return settings, err
}

// StopArchive has the gateways leave the archive as it is. isLost is the operator's word that nothing will be restored from it.
func StopArchive(ctx context.Context, s *operator.Session, isLost bool) error {
	settings, err := readSettings(ctx, s)
	if err != nil {
		return err
	}
	if err := takeBackHandOver(ctx, s, settings); err != nil && !isLost {
		return fmt.Errorf("the archive may still say that it has all of this cluster's writes: %w. If nothing will ever be restored from it, pass --lost", err)
	}
	hold, err := readHold(ctx, s)
	if err != nil {
		return err
	}
	stop := deletion(keys.ArchiveKey)
	if !isShut(hold) { // otherwise the operator knows of the fence, and is undoing it
		stop.Entries = append(stop.Entries, jsonEntry(untoldKey(settings), settings))
	}
	if _, err := s.Write(ctx, token.Versions, stop); err != nil {
		return err
	}
	if _, err := s.Write(ctx, token.Permissions, deletion(keys.ArchiveClearedKey)); err != nil {
		return err
	}
	// This comes last, so that a mount that hangs can't keep the cluster from serving.
	if err := tellOfStop(ctx, s, cluster.Admin, settings); err != nil {
		s.Say("The archive can't be told of this, so until the gateways reach it a release would take this cluster for fenced: %v.", err)
	}
	s.Say("Nothing more is added to %s, or deleted from it, and it can no longer fence this cluster. "+
		"It may have the only copy of the older audit trail.", settings.URL)
	return nil
}
