package state

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// keptTerms bounds the terms that a lineage lists. Earlier revisions are known by their numbers alone.
const keptTerms = 1024

var lineageKey = []byte{spaceLineage}

// A Forker is a Machine that has something to do when its store has lost writes.
type Forker interface {
	// Fork must be deterministic. now is the leader's clock.
	Fork(tx Txn, now time.Time) error
}

// Lineage says which log the state is the sum of. It is for the writer, and is replaced, never changed.
func (s *State) Lineage() *wire.Lineage { return s.lineage }

// readSummary reads the header and the lineage. Data of protocol 1 has no lineage, and begins one with its next term.
func (s *State) readSummary() (err error) {
	if s.header, err = readHeader(s.db); err != nil {
		return err
	}
	if err := s.loadProtocol(); err != nil {
		return err
	}
	s.recent = recentClosings{after: s.header.Position.Point.Revision}
	s.ageMs.Store(s.header.AgeMs)
	s.timeFloor.Store(s.header.Position.TimeFloor)
	s.lineage = &wire.Lineage{History: s.header.Position.Point.History}
	if _, err = decode(s.db, lineageKey, s.lineage); err != nil {
		return err
	}
	gaps, err := readGaps(s.db)
	s.gaps.Store(&gaps)
	return err
}

// TermAt returns the term of an applied revision, or 0 if the lineage doesn't go back that far.
func TermAt(lineage *wire.Lineage, revision uint64) uint64 {
	later := sort.Search(len(lineage.Terms), func(i int) bool { return lineage.Terms[i].Index > revision })
	if later == 0 {
		return 0
	}
	return lineage.Terms[later-1].Term
}

// Continues reports whether a state that has applied a revision went through a point, and so has the same
// changes up to it. Where the terms are forgotten, the history ids must be the same.
func Continues(lineage *wire.Lineage, applied uint64, point *wire.Point) bool {
	if point.Revision > applied {
		return false
	}
	sameHistory := point.History == lineage.History
	term := TermAt(lineage, point.Revision)
	if term == 0 || point.Term == 0 {
		return sameHistory
	}
	return term == point.Term && (sameHistory || slices.Contains(lineage.GivenUp, point.History))
}

func (s *State) editLineage(batch *pebble.Batch, edit func(*wire.Lineage)) error {
	s.lineage = proto.CloneOf(s.lineage)
	s.lineage.History = s.header.Position.Point.History
	edit(s.lineage)
	return encode(batch, lineageKey, s.lineage)
}

// moveTo makes an entry the last applied, and follows what it says of the term and the history.
// It returns a change if the entry puts the store on hold.
func (s *State) moveTo(
	machine Machine, batch *pebble.Batch, at *wire.EntryID, entry *wire.LogEntry,
) (*wire.Change, error) {
	point, newTerm := s.header.Position.Point, at.Term != s.header.Term
	s.header.Term, point.Revision = at.Term, at.Index
	if point.History == 0 {
		point.History = entry.Mint
	}
	if newTerm || entry.Heard || point.History != s.lineage.History {
		err := s.editLineage(batch, func(lineage *wire.Lineage) {
			if newTerm {
				lineage.Terms = append(lineage.Terms[max(0, len(lineage.Terms)-keptTerms):], at)
			}
			if entry.Heard {
				lineage.HeardTerm = at.Term
			}
		})
		if err != nil {
			return nil, err
		}
	}
	if entry.Fork == nil || entry.Fork.From != point.History {
		return nil, nil
	}
	return s.fork(machine, batch, entry)
}

// fork begins a new history, on hold. Both happen in one entry, so no reader gets one without the other.
func (s *State) fork(machine Machine, batch *pebble.Batch, entry *wire.LogEntry) (*wire.Change, error) {
	fork, point, now := entry.Fork, s.header.Position.Point, time.UnixMicro(cmp.Or(entry.Fork.Clock, entry.Time)).UTC()
	point.History = fork.To
	tx := newTxn(s.db, &guard{protocol: entry.Protocol})
	err := tx.Set(keys.LossKey, keys.LossValue(now, point.Revision, fork.Evidence))
	if forker, ok := machine.(Forker); ok && err == nil {
		err = forker.Fork(tx, now)
	}
	if err = errors.Join(err, tx.close()); err != nil {
		return nil, err
	}
	err = s.editLineage(batch, func(lineage *wire.Lineage) {
		lineage.ForkedTerm = s.header.Term
		for _, history := range []uint64{fork.From, fork.Lost} {
			if history != 0 && !slices.Contains(lineage.GivenUp, history) {
				lineage.GivenUp = append(lineage.GivenUp, history)
			}
		}
	})
	change := &wire.Change{Revision: point.Revision, Stamp: &wire.Point{}, Ops: tx.ops, Time: entry.Time}
	s.noteChange(change)
	return change, errors.Join(err, tx.writeTo(batch), encode(batch, historyKey(point.Revision), change))
}

// noteStamp keeps what a reader of the whole state must know of the stamps in it.
func noteStamp(position *wire.Position, stamp *wire.Point) {
	highest := position.HighestStamp
	switch {
	case stamp == nil:
		position.LastUnstamped = position.Point.Revision
	case stamp.History == 0:
	case highest != nil && stamp.History != highest.History:
		// The other store has gone back. Its revisions before and after can't be compared.
		position.HighestStamp, position.LastUnstamped = stamp, position.Point.Revision
	case stamp.Revision >= highest.GetRevision():
		position.HighestStamp = stamp
	}
	if stamp.GetTerm() != 0 {
		position.Announced = stamp
	}
}
