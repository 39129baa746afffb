package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// register tells the cluster of a backup before it is taken, so that a purge's receipt can name it. ended then notes
// its revision, or with nil that it has failed. If that is lost, receipts name the backup too often, and never too seldom.
func register(ctx context.Context, s *operator.Session, dir string) (ended func(*Manifest), _ error) {
	host, path, err := placeOfBackup(dir)
	record := &wire.BackupRecord{Host: host, Path: path, Time: time.Now().UnixMicro()}
	if err == nil {
		record.Began, err = s.Fence(ctx, token.Versions)
	}
	entry := &wire.RawWrite_Entry{Key: keys.Under(keys.BackupsPrefix, rand.Text())}
	save := func(ctx context.Context) (err error) {
		if entry.Value, err = record.MarshalVT(); err == nil {
			_, err = s.Write(ctx, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{entry}})
		}
		return err
	}
	return func(m *Manifest) {
		if entry.Delete = m == nil; m != nil {
			record.History, record.Revision = m.part(token.Versions).History, m.part(token.Versions).Revision
		}
		brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		defer cancel()
		_ = save(brief)
	}, errors.Join(err, save(ctx))
}

func placeOfBackup(dir string) (host, path string, _ error) {
	host, hostErr := os.Hostname()
	path, pathErr := filepath.Abs(dir)
	return host, path, errors.Join(hostErr, pathErr)
}

// registerArchive does the same for an archive, whose oldest snapshot is at a point. That is nil if it isn't known.
func registerArchive(ctx context.Context, s *operator.Session, author string, log archiveLog, settings archive.Settings, oldest *wire.Point) error {
	record := &wire.BackupRecord{
		Host: "archive", Path: log.URL, Time: time.Now().UnixMicro(), History: oldest.GetHistory(), Revision: oldest.GetRevision(),
		LapseMs: uint64((settings.Keep + settings.SnapshotEvery).Milliseconds()),
	}
	key, err := keyOfArchive(ctx, s, log)
	if err != nil {
		return err
	}
	value, err := record.MarshalVT()
	if err == nil {
		_, err = s.Write(ctx, token.Versions, operator.Write{Author: author, Entries: []*wire.RawWrite_Entry{{Key: key, Value: value}}})
	}
	return err
}

// keyOfArchive gives each place of an archive a record, since its copies share its id. The first has the id alone.
func keyOfArchive(ctx context.Context, s *operator.Session, log archiveLog) ([]byte, error) {
	key, first := keys.Under(keys.BackupsPrefix, log.ID), &wire.BackupRecord{}
	stored, err := readRecord(ctx, s, token.Versions, key)
	if err = cmp.Or(err, first.UnmarshalVT([]byte(stored))); stored != "" && first.Path != log.URL {
		key = keys.Under(keys.BackupsPrefix, log.ID+" "+log.URL)
	}
	return key, err
}
