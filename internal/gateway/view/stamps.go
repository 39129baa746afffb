package view

import (
	"context"
	"sync"
	"time"

	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
)

// requestStamps lets one fence of each store serve a whole request: its credential and its write.
type requestStamps [2]sharedStamp

type sharedStamp struct {
	once  sync.Once
	done  chan struct{}
	point token.Point
	err   error
}

type stampsKey struct{}

// ShareStamps must be called after the request has arrived.
func ShareStamps(ctx context.Context) context.Context {
	return context.WithValue(ctx, stampsKey{}, &requestStamps{})
}

// BeginStamp begins a request's fence of a store, unless it has one. It returns nil if ctx isn't from shareStamps.
func (v *View) BeginStamp(ctx context.Context, s token.Store) *sharedStamp {
	stamps, ok := ctx.Value(stampsKey{}).(*requestStamps)
	if !ok {
		return nil
	}
	shared := &stamps[s]
	shared.once.Do(func() {
		shared.done = make(chan struct{})
		v.Follower.Fencer.Stamp(s, func(point token.Point, err error) {
			shared.point, shared.err = point, err
			close(shared.done)
		})
	})
	return shared
}

// Stamp returns a point that covers every write that a store acknowledged before the request arrived.
func (v *View) Stamp(ctx context.Context, s token.Store) (token.Point, error) {
	shared := v.BeginStamp(ctx, s)
	if shared == nil {
		return v.Follower.Fence(ctx, s)
	}
	select {
	case <-shared.done:
	case <-ctx.Done():
	}
	select { // an answer counts even if ctx has ended too
	case <-shared.done:
		return shared.point, shared.err
	default:
		return token.Point{}, ctx.Err()
	}
}

// Mirrored returns a control record if the mirror has got as far as a point. It never waits.
func (v *View) Mirrored(s token.Store, key []byte, atLeast token.Point) (value []byte, ok bool) {
	m, err := v.Follower.Mirror()
	if err != nil {
		return nil, false
	}
	if atLeast != (token.Point{}) && !m.Progress().Received[s].Covers(atLeast) {
		return nil, false
	}
	return m.Control(s, key), true
}

// offerTimeout is ample for the mirror to take the changes that a fence's replies have brought.
const offerTimeout = 5 * time.Millisecond

// FreshControl returns a control record as it was after the request arrived, or nil.
func (v *View) FreshControl(ctx context.Context, s token.Store, key []byte) ([]byte, error) {
	latest, err := v.Stamp(ctx, s)
	if err != nil {
		return nil, err
	}
	if m, err := v.Follower.Mirror(); err == nil {
		brief, cancel := context.WithTimeout(ctx, offerTimeout)
		defer cancel()
		_ = m.Wait(brief, func(p mirror.Progress) bool { return p.Received[s].Covers(latest) }) // or the store is asked
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	if value, ok := v.Mirrored(s, key, latest); ok {
		return value, nil
	}
	return v.StoredControl(ctx, s, key, latest)
}
