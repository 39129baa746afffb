package backup

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A pair is one key in the restored cluster and in a survivor. Either record may be nil.
type pair struct {
	key          []byte
	ours, theirs *wire.Op
}

func (p pair) differs() bool {
	return (p.ours == nil) != (p.theirs == nil) || !bytes.Equal(p.ours.GetValue(), p.theirs.GetValue())
}

// isSameRecord ignores what a record says only of the cluster that it is in.
func isSameRecord(of token.Store, p pair) bool {
	switch {
	case of == token.Permissions || p.ours == nil || p.theirs == nil:
	case isDocument(p.key):
		ours, theirs, err := parsePair[wire.Version](p)
		forgetRevisions(ours)
		forgetRevisions(theirs)
		ours.Shard = theirs.Shard
		return err == nil && proto.Equal(ours, theirs)
	case bytes.HasPrefix(p.key, keys.PurgesPrefix):
		ours, theirs, err := parsePair[wire.PurgeRecord](p)
		return err == nil && ours.Time == theirs.Time
	}
	return !p.differs()
}

// set returns the entry that gives the key a value, provided that ours is still as it was read.
func (p pair) set(value []byte) *wire.RawWrite_Entry {
	return &wire.RawWrite_Entry{Key: bytes.Clone(p.key), Value: bytes.Clone(value), Expected: append([]byte{}, p.ours.GetValue()...)}
}

// parsePair decodes both records. One that is absent is empty.
func parsePair[T any, M interface {
	*T
	UnmarshalVT([]byte) error
}](p pair) (ours, theirs M, _ error) {
	ours, theirs = new(T), new(T)
	return ours, theirs, errors.Join(ours.UnmarshalVT(p.ours.GetValue()), theirs.UnmarshalVT(p.theirs.GetValue()))
}

// clone returns a pair that outlasts the call that was given p.
func (p pair) clone() pair {
	return pair{key: bytes.Clone(p.key), ours: proto.CloneOf(p.ours), theirs: proto.CloneOf(p.theirs)}
}

// read leaves the message empty if the survivor has no such record.
func (s *survivor) read(key []byte, into interface{ UnmarshalVT([]byte) error }) error {
	found, err := s.Get([][]byte{key}, nil)
	if len(found) > 0 {
		err = into.UnmarshalVT(found[0].Value)
	}
	return err
}

// records yields a survivor's records in key order. No buckets means all.
func (s *survivor) records(buckets keys.Set) iter.Seq2[*wire.Op, error] {
	return func(yield func(*wire.Op, error) bool) {
		for start := []byte{}; start != nil; {
			ops, next, err := s.Scan(buckets, start, bufferSize)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, op := range ops {
				if !yield(op, nil) {
					return
				}
			}
			start = next
		}
	}
}

// compare gives take, in order, every key that the restored cluster or the survivor has.
func compare(ctx context.Context, s *operator.Session, old *survivor, take func(pair) error) error {
	at, err := s.Fence(ctx, old.of)
	if err != nil {
		return err
	}
	next, stop := iter.Pull2(old.records(nil))
	defer stop()
	theirs, readErr, _ := next()
	// advance takes the survivor's keys up to ours, and then ours. Nil comes after every key.
	advance := func(ours *wire.Op) error {
		for ; theirs != nil && (ours == nil || bytes.Compare(theirs.Key, ours.Key) < 0); theirs, readErr, _ = next() {
			if err := take(pair{key: theirs.Key, theirs: theirs}); err != nil {
				return err
			}
		}
		if readErr != nil || ours == nil {
			return readErr
		}
		both := pair{key: ours.Key, ours: ours}
		if bytes.Equal(theirs.GetKey(), ours.Key) {
			both.theirs = theirs
			theirs, readErr, _ = next()
		}
		return take(both)
	}
	_, err = s.Stores[old.of].Scan(ctx, &wire.ScanRequest{AtLeast: at.Revision}, func(_ *wire.Position, ops []*wire.Op) error {
		for _, op := range ops {
			if err := advance(op); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return advance(nil)
}

// A batcher sends what is added to it, batchRecords at a time, or batchBytes if it knows their size.
type batcher[T any] struct {
	send         func([]T) error
	size         func(T) int
	pending      []T
	count, bytes int
}

func (b *batcher[T]) add(items ...T) error {
	b.count += len(items)
	for _, item := range items {
		if b.size != nil {
			b.bytes += b.size(item)
		}
		if b.pending = append(b.pending, item); len(b.pending) == batchRecords || b.bytes >= batchBytes {
			if err := b.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *batcher[T]) flush() error {
	full := b.pending
	if b.pending, b.bytes = nil, 0; len(full) == 0 {
		return nil
	}
	return b.send(full)
}
