package state

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

// A transfer brings all that applying needs, and leaves the history for later: that may be a hundred
// times as large. But a replica never gives up history that it has, or the last copies could vanish
// while no disk is lost. So the next generation begins with the history of this one, and the transfer
// brings the changes of the entries that the replica's log holds and will drop. If the source lacks those,
// the replica applies them itself first (replica/transfer.go).

// Successor opens a generation that has this one's history and nothing else, for Load to complete.
// The two share their files by hard links. It may run beside the writer.
func (s *State) Successor(generation uint64) (*State, error) {
	// A crash during the checkpoint leaves a directory that RemoveOthers deletes.
	err := s.use(func() error {
		if err := s.db.Flush(); err != nil {
			return err
		}
		return s.db.Checkpoint(s.disk.Path(dirName(generation)))
	})
	if err != nil {
		return nil, err
	}
	next, err := Open(s.disk, generation)
	if err != nil {
		return nil, err
	}
	if err := next.db.DeleteRange([]byte{spaceHistory + 1}, []byte{0xff}, pebble.NoSync); err != nil {
		return nil, errors.Join(err, next.Close())
	}
	return next, nil
}

// TransferPage fills in about limit bytes of the answer to a request. The first page has only the header and
// the lineage. Then come the history that was asked for, if the view has all of it, and the other keys.
func (v *View) TransferPage(req *wire.TransferRequest, limit int, answer *wire.TransferPage) error {
	after, through := max(req.History.GetAfter(), v.Position.KeptAfter), req.History.GetThrough()
	gaps, err := v.gapsWithin(after, through)
	if err != nil {
		return err
	}
	var p page
	err = v.iterate(nil, func(iter *pebble.Iterator) error {
		if len(req.Start) == 0 {
			answer.WithHistory, answer.Next = len(gaps) == 0, []byte{spaceKeys}
			if answer.WithHistory {
				answer.Next = historyKey(after + 1)
			}
			return errors.Join(v.copyKey(&p, headerKey), v.copyKey(&p, lineageKey))
		}
		for iter.SeekGE(req.Start); iter.Valid() && p.size < limit; {
			key := iter.Key()
			if key[0] < spaceKeys && bytes.Compare(key, historyKey(through)) > 0 {
				iter.SeekGE([]byte{spaceKeys})
				continue
			}
			p.add(key, iter.Value())
			if err := v.copyChangeOfReceipt(&p, key, iter.Value()); err != nil {
				return err
			}
			iter.Next()
		}
		if iter.Valid() {
			answer.Next = bytes.Clone(iter.Key())
		}
		return nil
	})
	answer.Pairs = p.ops
	return err
}

// copyKey adds a key to a page, if it exists.
func (v *View) copyKey(p *page, key []byte) error {
	value, closer, err := v.snapshot.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	p.add(key, value)
	return closer.Close()
}

// copyChangeOfReceipt adds the only history that applying reads: the change that tells
// whose a receipt of protocol 1 is.
func (v *View) copyChangeOfReceipt(p *page, key, value []byte) error {
	if !isAnonymousReceipt(key) {
		return nil
	}
	var receipt wire.Receipt
	if err := receipt.UnmarshalVT(value); err != nil {
		return disk.Damaged("record %q: %w", key, err)
	}
	return v.copyKey(p, historyKey(receipt.Revision))
}

// Load writes the pages of a transfer into a Successor, in order. After the last the state is whole and durable,
// but for its Gaps. history is the range that the transfer asked for.
func (s *State) Load(page *wire.TransferPage, history *wire.Revisions) error {
	return s.use(func() (err error) {
		s.stored.stop()
		batch := s.db.NewBatch()
		for _, pair := range page.Pairs {
			s.ids.add(pair.Key)
			err = errors.Join(err, batch.Set(pair.Key, pair.Value, nil))
		}
		if err = errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			return err
		}
		if len(page.Start) == 0 {
			err = s.noteGaps(page.WithHistory, history)
		}
		if err != nil || len(page.Next) > 0 {
			return err
		}
		return s.db.Flush()
	})
}

// noteGaps follows a transfer's first page, and works out what history the state will lack.
func (s *State) noteGaps(withHistory bool, history *wire.Revisions) error {
	own, ownHistory := s.Applied()
	gaps := s.Gaps()
	if err := s.readSummary(); err != nil {
		return err
	}
	at, batch := s.header.Position, s.db.NewBatch()
	dropThrough := at.KeptAfter
	if Continues(s.lineage, at.Point.Revision, &wire.Point{History: ownHistory, Revision: own.Index, Term: own.Term}) {
		gaps = append(gaps.within(0, own.Index), &wire.Revisions{After: own.Index, Through: at.Point.Revision})
	} else {
		dropThrough, gaps = lastRevision-1, Gaps{{Through: at.Point.Revision}}
	}
	if withHistory {
		gaps = gaps.without(history.After, history.Through)
	}
	gaps = gaps.within(at.KeptAfter, at.Point.Revision)
	s.gaps.Store(&gaps)
	err := errors.Join(batch.DeleteRange(historyKey(0), historyKey(dropThrough+1), nil), writeGaps(batch, gaps))
	return errors.Join(err, batch.Commit(pebble.NoSync), batch.Close())
}
