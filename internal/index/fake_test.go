package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

var errCutOff = errors.New("cut off")

// fakeStore is a store of one replica, in memory.
type fakeStore struct {
	mu      sync.Mutex
	history uint64
	log     []*wire.Change
	state   map[string][]byte
	cutOff  bool
	// lagsAt, unless 0, is the last revision of a follower that gives the feed, and answers each read that it can.
	lagsAt uint64
	// duringScan runs after a scan has chosen its revision.
	duringScan func()
}

func newFakeStore(history uint64) *fakeStore {
	return &fakeStore{history: history, state: map[string][]byte{}}
}

func (s *fakeStore) edit(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *fakeStore) write(ops ...*wire.Op) (revision uint64) {
	s.edit(func() {
		for _, op := range ops {
			if s.state[string(op.Key)] = op.Value; op.Deleted {
				delete(s.state, string(op.Key))
			}
		}
		revision = uint64(len(s.log) + 1)
		s.log = append(s.log, &wire.Change{Revision: revision, Ops: ops})
	})
	return revision
}

func (s *fakeStore) wipe(history uint64) {
	s.edit(func() { s.history, s.log, s.state = history, nil, map[string][]byte{} })
}

func (s *fakeStore) point() *wire.Point {
	return &wire.Point{History: s.history, Revision: uint64(len(s.log))}
}

func (s *fakeStore) follower() *fakeStore {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lagsAt == 0 {
		return nil
	}
	follower := newFakeStore(s.history)
	for _, change := range s.log[:s.lagsAt] {
		follower.write(change.Ops...)
	}
	return follower
}

func (s *fakeStore) read(wanted func(key []byte) bool) (*wire.GetResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cutOff {
		return nil, errCutOff
	}
	resp := &wire.GetResponse{Position: &wire.Position{Point: s.point()}}
	for _, key := range slices.Sorted(maps.Keys(s.state)) {
		if wanted([]byte(key)) {
			resp.Ops = append(resp.Ops, &wire.Op{Key: []byte(key), Value: s.state[key]})
		}
	}
	return resp, nil
}

func (s *fakeStore) Fence(context.Context) (*wire.Point, error) {
	resp, err := s.read(func([]byte) bool { return false })
	return resp.GetPosition().GetPoint(), err
}

func (s *fakeStore) Get(ctx context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	if f := s.follower(); f != nil && f.point().Revision >= req.AtLeast {
		return f.Get(ctx, req)
	}
	return s.read(func(key []byte) bool {
		return slices.ContainsFunc(req.Keys, func(k []byte) bool { return bytes.Equal(key, k) }) ||
			slices.ContainsFunc(req.Prefixes, func(p []byte) bool { return bytes.HasPrefix(key, p) })
	})
}

func (s *fakeStore) Scan(_ context.Context, req *wire.ScanRequest, each func(*wire.Position, []*wire.Op) error) (*wire.Position, error) {
	resp, err := s.read(func(key []byte) bool {
		return keys.Set(req.Buckets).Has(keys.BucketOf(key)) && string(key) >= string(req.Start)
	})
	if err != nil {
		return nil, err
	}
	var hook func()
	if s.edit(func() { hook = s.duringScan }); hook != nil {
		hook()
	}
	return resp.Position, each(resp.Position, resp.Ops)
}

func (s *fakeStore) Follow(ctx context.Context, req *wire.FollowRequest) (*wire.Batch, error) {
	for deadline := time.Now().Add(time.Duration(req.WaitMs) * time.Millisecond); ; {
		batch, err := s.since(req)
		if err != nil || batch.Gone || batch.Through > batch.After || time.Now().After(deadline) || !clock.Sleep(ctx, 2*time.Millisecond) {
			return batch, err
		}
	}
}

func (s *fakeStore) since(req *wire.FollowRequest) (*wire.Batch, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cutOff {
		return nil, errCutOff
	}
	batch := &wire.Batch{History: s.history, After: req.After.Revision, Through: cmp.Or(s.lagsAt, uint64(len(s.log))), Gone: req.After.History != s.history}
	if batch.Gone {
		return batch, nil
	}
	for _, change := range s.log[batch.After:batch.Through] {
		ops := slices.DeleteFunc(slices.Clone(change.Ops), func(op *wire.Op) bool { return !keys.Set(req.Buckets).Has(keys.BucketOf(op.Key)) })
		batch.Changes = append(batch.Changes, &wire.Change{Revision: change.Revision, Ops: ops})
	}
	return batch, nil
}
