// Package raftlog keeps a replica's Raft log: whole in memory, for Raft to
// read, and in a Pebble database of its own, so that compactions of the state
// never delay a sync.
package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

// format numbers the layout of the log and of the state beside it. Format 2
// has the layout of format 1, and commands and records that format 1's release would misread.
// Format 3 adds the sum of the entries' places, which earlier releases would not keep up to date.
const format = 3

var headerKey, sumKey = []byte("h"), []byte("s")

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("e"), index) }

// A Log is a raft.Storage. It belongs to one goroutine.
type Log struct {
	*raft.MemoryStorage
	db     *pebble.DB
	voters *raftpb.ConfState
	header wire.LogHeader
	bytes  int // of all entries' data
	// sum adds up placeSum of all entries, and is stored with each write. If a file is lost that had
	// only overwritten entries, there is no gap, and nothing else shows that the old ones are back.
	sum uint64
}

// Open loads the log of a group whose Raft ids are 1 to voters. With 0 it
// takes the log of any group, for reading.
func Open(d disk.Disk, voters int) (*Log, error) {
	// Table statistics must stay on: only they tell Pebble which files a truncation has emptied.
	options := &pebble.Options{MemTableSize: 16 << 20, CacheSize: 1 << 20,
		// Entries are deleted soon and read only here, so tidiness isn't worth a stall.
		MemTableStopWritesThreshold: 4, L0CompactionThreshold: 8, L0StopWritesThreshold: 1000}
	options.Levels[0].BlockSize = 64 << 10
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db, err := d.Open(disk.LogName, options)
	if err != nil {
		return nil, err
	}
	l := &Log{db: db, voters: &raftpb.ConfState{}}
	for id := range voters {
		l.voters.Voters = append(l.voters.Voters, uint64(id)+1)
	}
	if err := l.load(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return l, nil
}

func (l *Log) load() (err error) {
	if err := l.loadHeader(); err != nil {
		return err
	}
	if err := l.restartMemory(); err != nil {
		return err
	}
	iter, err := l.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(0), UpperBound: entryKey(math.MaxUint64)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iter.Close()) }()
	for iter.First(); iter.Valid(); iter.Next() {
		value, err := iter.ValueAndErr()
		if err != nil {
			return err
		}
		entry := new(raftpb.Entry)
		if proto.Unmarshal(value, entry) != nil || entry.GetIndex() != l.Last().Index+1 {
			return disk.Damaged("the log breaks off after entry %d", l.Last().Index)
		}
		l.count(entry)
		if err := l.Append([]*raftpb.Entry{entry}); err != nil {
			return err
		}
	}
	if err := iter.Error(); err != nil { // a table that can't be opened ends the walk early, and is no damage
		return err
	}
	if l.header.Commit > l.Last().Index {
		return disk.Damaged("the log ends at %d, before its commit position %d", l.Last().Index, l.header.Commit)
	}
	if err := l.checkSum(); err != nil {
		return err
	}
	return l.migrate()
}

// checkSum passes a log of an earlier format, which has no sum.
func (l *Log) checkSum() error {
	value, closer, err := l.db.Get(sumKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if !bytes.Equal(value, l.encodedSum()) {
		err = disk.Damaged("the log's entries are not those that were last written")
	}
	return errors.Join(err, closer.Close())
}

func (l *Log) encodedSum() []byte { return binary.BigEndian.AppendUint64(nil, l.sum) }

// placeSum is a checksum of an entry's term and index, which name it.
func placeSum(entry *raftpb.Entry) uint64 {
	return uint64(crc32.ChecksumIEEE(binary.BigEndian.AppendUint64(entryKey(entry.GetIndex()), entry.GetTerm())))
}

// migrate brings a log that is opened for writing to the present format.
func (l *Log) migrate() error {
	voters := uint32(len(l.voters.Voters))
	if voters == 0 || l.header.Format == format && l.header.Voters != 0 {
		return nil
	}
	l.header.Format, l.header.Voters = format, voters
	return l.write(true, nil)
}

func (l *Log) loadHeader() error {
	voters := uint32(len(l.voters.Voters))
	value, closer, err := l.db.Get(headerKey)
	if errors.Is(err, pebble.ErrNotFound) {
		l.header.Format, l.header.Voters = format, voters
		return nil
	} else if err != nil {
		return err
	}
	if err := errors.Join(l.header.UnmarshalVT(value), closer.Close()); err != nil {
		return disk.Damaged("the log's header: %w", err)
	}
	if l.header.Format > format {
		return fmt.Errorf("the data has format %d, and this release reads up to %d: run a newer release",
			l.header.Format, format)
	}
	if voters != 0 && l.header.Voters != 0 && l.header.Voters != voters {
		return fmt.Errorf("the data is of a store with %d replicas, and cluster.json lists %d: "+
			"the number can't be changed, except by restoring a backup into a new cluster", l.header.Voters, voters)
	}
	return nil
}

func (l *Log) restartMemory() error {
	l.MemoryStorage, l.bytes = raft.NewMemoryStorage(), 0
	if l.Base().GetIndex() == 0 {
		return nil
	}
	return l.ApplySnapshot(l.SnapshotAt(l.Base()))
}

// Close closes the database.
func (l *Log) Close() error { return l.db.Close() }

// Tables lists the files that hold the database's older records. Any goroutine may call it, until Close.
func (l *Log) Tables() ([]string, error) { return disk.Tables(l.db, disk.LogName) }

// BeginFlush begins to move all records into tables. Any goroutine may call it, until Close.
func (l *Log) BeginFlush() error {
	_, err := l.db.AsyncFlush()
	return err
}

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	h := &l.header
	return &raftpb.HardState{Term: new(h.Term), Vote: new(h.Vote), Commit: new(h.Commit)}, l.SnapshotAt(nil).Metadata.ConfState, nil
}

// Snapshot implements raft.Storage. The state itself travels apart.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) { return l.SnapshotAt(l.Base()), nil }

// SnapshotAt describes, for Raft, a state that ends at a place.
func (l *Log) SnapshotAt(at *wire.EntryID) *raftpb.Snapshot {
	voters := &raftpb.ConfState{Voters: l.voters.Voters, AutoLeave: new(false)}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(at.GetIndex()), Term: new(at.GetTerm()), ConfState: voters}}
}

// Header returns what is kept beside the entries. Callers must not change it.
func (l *Log) Header() *wire.LogHeader { return &l.header }

// Base returns the last entry that was compacted away, or nil.
func (l *Log) Base() *wire.EntryID { return l.header.Base }

// Bytes returns the size of the entries' data.
func (l *Log) Bytes() int { return l.bytes }

// Last returns the place of the last entry.
func (l *Log) Last() *wire.EntryID {
	index, _ := l.LastIndex()
	term, _ := l.Term(index) // memory storage always knows its last term
	return &wire.EntryID{Term: term, Index: index}
}

// Holds reports whether the log reaches the place, and agrees with it there.
func (l *Log) Holds(at *wire.EntryID) bool {
	term, err := l.Term(at.GetIndex())
	return err == nil && term == at.GetTerm()
}

// span returns the entries from one index through another, which the log must hold.
func (l *Log) span(from, through uint64) []*raftpb.Entry {
	if from > through {
		return nil
	}
	entries, err := l.Entries(from, through+1, math.MaxUint64)
	if err != nil {
		panic(err)
	}
	return entries
}

func (l *Log) count(entry *raftpb.Entry) {
	l.bytes += len(entry.Data)
	l.sum += placeSum(entry)
}

func (l *Log) forget(from, through uint64) {
	for _, entry := range l.span(from, through) {
		l.bytes -= len(entry.Data)
		l.sum -= placeSum(entry)
	}
}

// write commits the header and the sum together with whatever fill adds.
func (l *Log) write(sync bool, fill func(*pebble.Batch) error) error {
	header, err := l.header.MarshalVT()
	if err != nil {
		return err
	}
	batch := l.db.NewBatch()
	if err = batch.Set(headerKey, header, nil); err == nil && fill != nil {
		err = fill(batch)
	}
	if err == nil {
		err = batch.Set(sumKey, l.encodedSum(), nil)
	}
	if err == nil {
		err = batch.Commit(&pebble.WriteOptions{Sync: sync})
	}
	return errors.Join(err, batch.Close())
}

func (l *Log) note(hard *raftpb.HardState) {
	if !raft.IsEmptyHardState(hard) {
		l.header.Term, l.header.Vote, l.header.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
}

// Save makes entries, a term and a vote durable. A commit position alone isn't
// written: it can be learned again, and rides with the next write.
func (l *Log) Save(hard *raftpb.HardState, entries []*raftpb.Entry) error {
	term, vote := l.header.Term, l.header.Vote
	l.note(hard)
	if len(entries) == 0 {
		if term == l.header.Term && vote == l.header.Vote {
			return nil
		}
		return l.write(true, nil)
	}
	first, last := entries[0].GetIndex(), l.Last().Index
	l.forget(first, last)
	err := l.write(!planted.On(planted.AckBeforeSync), func(batch *pebble.Batch) (err error) {
		if first <= last {
			err = batch.DeleteRange(entryKey(first), entryKey(last+1), nil)
		}
		for _, entry := range entries {
			l.count(entry)
			value, marshalErr := proto.Marshal(entry)
			err = errors.Join(err, marshalErr, batch.Set(entryKey(entry.GetIndex()), value, nil))
		}
		return err
	})
	if err != nil {
		return err
	}
	return l.Append(entries)
}

// Restart drops every entry, and goes on from the end of a durable state.
func (l *Log) Restart(hard *raftpb.HardState, at *wire.EntryID, generation uint64) error {
	l.note(hard)
	l.header.Base, l.header.Generation, l.header.Commit = at, generation, at.Index
	l.sum = 0
	err := l.write(true, func(batch *pebble.Batch) error {
		return batch.DeleteRange(entryKey(0), entryKey(math.MaxUint64), nil)
	})
	if err != nil {
		return err
	}
	return l.restartMemory()
}

// Tail returns the index after which the log holds no more than so many
// entries and bytes.
func (l *Log) Tail(entries uint64, bytes int) uint64 {
	index := l.Last().Index
	all := l.span(l.Base().GetIndex()+1, index)
	for i := len(all) - 1; i >= 0 && entries > 0; i, entries, index = i-1, entries-1, index-1 {
		if bytes -= len(all[i].Data); bytes < 0 {
			break
		}
	}
	return index
}

// Truncate drops the entries through an index, whose effects must be durable.
func (l *Log) Truncate(through uint64) error {
	from := l.Base().GetIndex() + 1
	if through < from {
		return nil
	}
	term, err := l.Term(through)
	if err != nil {
		return err
	}
	l.forget(from, through)
	l.header.Base, l.header.Commit = &wire.EntryID{Term: term, Index: through}, max(l.header.Commit, through)
	err = l.write(false, func(batch *pebble.Batch) error {
		// Pebble drops a file unread only if one deletion covers all of it, so each covers the earlier ones.
		return batch.DeleteRange(entryKey(0), entryKey(through+1), nil)
	})
	if err != nil {
		return err
	}
	return l.Compact(through)
}

// SaveProof makes a clean stop's proof durable, after all else.
func (l *Log) SaveProof(proof uint64, holders []uint32) error {
	l.header.CleanStopProof, l.header.ProofHolders = proof, holders
	return l.write(true, nil)
}
