package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// A state that came by a transfer has gaps in its history, until the replica has fetched them from
// its peers. The record of the gaps is the one key in which replicas at the same revision may differ.
// It is always written in one batch with the changes that it accounts for.

var gapsKey = []byte{spaceGaps}

// ErrHistoryMissing is the answer for history that the store keeps and this replica has yet to fetch.
var ErrHistoryMissing = refusal.Unavailable(refusal.CatchingUp, "the replica is still copying that part of the history")

// Gaps are ranges of revisions, oldest first and apart. They are replaced, never changed.
type Gaps []*wire.Revisions

// Newest returns nil if there are no gaps.
func (g Gaps) Newest() *wire.Revisions {
	if len(g) == 0 {
		return nil
	}
	return g[len(g)-1]
}

// within returns the parts of the gaps that lie in (after, through].
func (g Gaps) within(after, through uint64) (parts Gaps) {
	for _, gap := range g {
		if from, to := max(gap.After, after), min(gap.Through, through); from < to {
			parts = append(parts, &wire.Revisions{After: from, Through: to})
		}
	}
	return parts
}

// without returns the parts of the gaps that lie outside (after, through].
func (g Gaps) without(after, through uint64) Gaps {
	if after >= through {
		return g
	}
	return slices.Concat(g.within(0, after), g.within(through, lastRevision))
}

func readGaps(r pebble.Reader) (Gaps, error) {
	var stored wire.Gaps
	_, err := decode(r, gapsKey, &stored)
	return stored.Gaps, err
}

func writeGaps(batch *pebble.Batch, gaps Gaps) error {
	if len(gaps) == 0 {
		return batch.Delete(gapsKey, nil)
	}
	return encode(batch, gapsKey, &wire.Gaps{Gaps: gaps})
}

// Gaps returns the history that the state lacks. Any goroutine may call it.
func (s *State) Gaps() Gaps { return *s.gaps.Load() }

// dropHistory deletes the changes through a revision, and whatever gaps lie among them.
func (s *State) dropHistory(batch *pebble.Batch, after, through uint64) error {
	if gaps := s.Gaps(); len(gaps) > 0 {
		gaps = gaps.without(0, through)
		s.gaps.Store(&gaps)
		if err := writeGaps(batch, gaps); err != nil {
			return err
		}
	}
	return batch.DeleteRange(historyKey(after), historyKey(through+1), nil)
}

// gapsWithin returns what the view lacks of the history in (after, through].
func (v *View) gapsWithin(after, through uint64) (gaps Gaps, err error) {
	err = v.state.use(func() error {
		gaps, err = readGaps(v.snapshot)
		return err
	})
	return gaps.within(after, through), err
}

// HistoryPage returns about limit bytes of the newest changes that a peer asks for, as far as the view has them all.
func (v *View) HistoryPage(req *wire.HistoryRequest, limit int) (*wire.HistoryPage, error) {
	through := req.Through.GetRevision()
	answer := &wire.HistoryPage{Through: req.Through, After: through}
	gaps, err := v.gapsWithin(0, through)
	if err != nil {
		return nil, err
	}
	after := max(req.After, v.Position.KeptAfter, gaps.Newest().GetThrough())
	if after >= through || through > v.Position.Point.Revision {
		return answer, nil
	}
	var p page
	bounds := &pebble.IterOptions{LowerBound: historyKey(after + 1), UpperBound: historyKey(through + 1)}
	err = v.iterate(bounds, func(iter *pebble.Iterator) error {
		for iter.Last(); iter.Valid(); iter.Prev() {
			if p.size >= limit {
				after = binary.BigEndian.Uint64(iter.Key()[1:])
				break
			}
			p.add(iter.Key(), iter.Value())
		}
		return nil
	})
	slices.Reverse(p.ops) // the memtable takes rising keys fastest
	answer.After, answer.Pairs = after, p.ops
	return answer, err
}

// Fill writes a peer's HistoryPage. It may run beside the writer. When it closes the last gap, the history is durable.
func (s *State) Fill(page *wire.HistoryPage) error {
	return s.use(func() error {
		if err := s.fill(page); err != nil || len(s.Gaps()) > 0 {
			return err
		}
		return s.db.Flush()
	})
}

func (s *State) fill(page *wire.HistoryPage) (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	dropped := historyKey(s.header.Position.KeptAfter)
	for _, pair := range page.Pairs {
		if bytes.Compare(pair.Key, dropped) > 0 {
			err = errors.Join(err, batch.Set(pair.Key, pair.Value, nil))
		}
	}
	gaps := s.Gaps().without(page.After, page.Through.GetRevision())
	if err = errors.Join(err, writeGaps(batch, gaps)); err != nil {
		return err
	}
	s.gaps.Store(&gaps)
	return batch.Commit(pebble.NoSync)
}
