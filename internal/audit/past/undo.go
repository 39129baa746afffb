package past

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// FirstEdits is an Undo in memory, for one goroutine that reads at one revision.
// It keeps one edit a key, however long the history.
type FirstEdits struct {
	// Keep chooses the owners that will be asked for.
	Keep    func(owner []byte) bool
	byOwner map[string][]Edit
	seen    map[string]bool
}

// Add implements Undo.
func (f *FirstEdits) Add(owners [][]byte, edits []Edit) error {
	if f.seen == nil {
		f.byOwner, f.seen = map[string][]Edit{}, map[string]bool{}
	}
	for i, e := range edits {
		if owner := owners[i]; f.Keep(owner) && !f.seen[string(e.Key)] {
			f.seen[string(e.Key)] = true
			f.byOwner[string(owner)] = append(f.byOwner[string(owner)], e)
		}
	}
	return nil
}

// Edits implements Undo.
func (f *FirstEdits) Edits(owners [][]byte, _ Span, each func(Edit)) error {
	for _, owner := range owners {
		for _, e := range f.byOwner[string(owner)] {
			each(e)
		}
	}
	return nil
}

// Scratch is an Undo on disk, for any span and any number of goroutines. An
// edit's key is its owner and the rest of its key, each after its length, and its revision.
type Scratch struct{ db *pebble.DB }

type quiet struct{ pebble.Logger }

func (quiet) Infof(format string, _ ...any) { slog.Debug("scratch database", "event", format) }

// OpenScratch makes a database in dir, which the caller removes afterwards.
func OpenScratch(dir string) (*Scratch, error) {
	db, err := pebble.Open(
		dir,
		&pebble.Options{
			DisableWAL:   true,
			MemTableSize: 32 << 20,
			CacheSize:    128 << 20,
			Logger:       quiet{pebble.DefaultLogger},
		},
	)
	return &Scratch{db}, err
}

// Close ends the database's work.
func (s *Scratch) Close() error { return s.db.Close() }

func appendSized(dst, part []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(part))), part...)
}

// Add implements Undo.
func (s *Scratch) Add(owners [][]byte, edits []Edit) error {
	batch := s.db.NewBatch()
	return errors.Join(writeEdits(batch, nil, owners, edits), batch.Commit(pebble.NoSync), batch.Close())
}

// Edits implements Undo.
func (s *Scratch) Edits(owners [][]byte, within Span, each func(Edit)) error {
	return readEdits(s.db, nil, owners, within, each)
}

// writeEdits adds edits to the keys under space.
func writeEdits(batch *pebble.Batch, space []byte, owners [][]byte, edits []Edit) (err error) {
	var key, value []byte
	for i, e := range edits {
		key = appendSized(appendSized(append(key[:0], space...), owners[i]), e.Key[len(owners[i]):])
		key = binary.BigEndian.AppendUint64(key, e.Revision)
		if value = value[:0]; e.Existed {
			value = append(append(value, 1), e.Old...)
		}
		err = errors.Join(err, batch.Set(key, value, nil))
	}
	return err
}

// readEdits is Undo.Edits, for what writeEdits put under space.
func readEdits(db *pebble.DB, space []byte, owners [][]byte, within Span, each func(Edit)) error {
	iter, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	var prefix, key []byte
	for _, owner := range owners {
		prefix = appendSized(append(prefix[:0], space...), owner)
		for iter.SeekGE(prefix); iter.Valid() && bytes.HasPrefix(iter.Key(), prefix); {
			stem := iter.Key()[:len(iter.Key())-8]
			revision := binary.BigEndian.Uint64(iter.Key()[len(stem):])
			skipTo := func(revision uint64) { iter.SeekGE(binary.BigEndian.AppendUint64(bytes.Clone(stem), revision)) }
			if revision <= within.First {
				skipTo(within.First + 1)
				continue
			}
			key = append(append(key[:0], owner...), stem[len(prefix)+2:]...)
			value, err := iter.ValueAndErr()
			if err != nil { // the next seek would forget it
				return errors.Join(err, iter.Close())
			}
			e := Edit{Key: key, Revision: revision, Existed: len(value) > 0}
			if e.Existed {
				e.Old = value[1:]
			}
			if each(e); revision > within.Last {
				skipTo(math.MaxUint64)
			} else {
				iter.Next()
			}
		}
		if iter.Error() != nil {
			break
		}
	}
	return iter.Close()
}
