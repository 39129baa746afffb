package view

import (
	"bytes"
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Control returns a recent value of a control record, or nil, and its history.
// Without a mirror it asks the store, so that one store takes writes while the other is down.
func (v *View) Control(ctx context.Context, s token.Store, key []byte) (value []byte, history uint64, err error) {
	if m, err := v.Follower.Mirror(); err == nil {
		// A mirror may have just failed, or have been loaded from before a fence that didn't wait for it.
		if at := m.Progress().Received[s]; at.History != 0 && (s != token.Permissions || v.Unmirrored.reached(at)) {
			return m.Control(s, key), at.History, nil
		}
	}
	latest, err := v.Follower.Fence(ctx, s)
	if err != nil {
		return nil, 0, err
	}
	value, err = v.StoredControl(ctx, s, key, latest)
	return value, latest.History, err
}

// StoredControl asks a store for a control record, which is nil if it is absent.
func (v *View) StoredControl(ctx context.Context, s token.Store, key []byte, atLeast token.Point) ([]byte, error) {
	found, err := v.Stores[s].Get(ctx, &wire.GetRequest{Keys: [][]byte{key}, AtLeast: atLeast.Revision})
	if len(found.GetOps()) == 0 {
		return nil, err
	}
	return found.Ops[0].Value, nil
}

// placed is a layout with the record that it was read from.
type placed struct {
	value  []byte
	layout *fanout.Layout
}

func (v *View) CurrentLayout(ctx context.Context) (*fanout.Layout, error) {
	value, _, err := v.Control(ctx, token.Versions, keys.PlacementKey)
	if err != nil {
		return nil, err
	}
	if p := v.placed.Load(); p != nil && bytes.Equal(p.value, value) && v.Index.IsCurrent(p.layout) {
		return p.layout, nil
	}
	layout, err := v.Index.Layout(value)
	if err == nil && layout.Whole() {
		v.placed.Store(&placed{value, layout})
	}
	return layout, err
}

// GetLatest reads at a revision that covers every write acknowledged before the call.
func (v *View) GetLatest(ctx context.Context, s token.Store, req *wire.GetRequest) ([]*wire.Op, error) {
	if len(req.Keys)+len(req.Prefixes) == 0 {
		return nil, nil
	}
	latest, err := v.Follower.Fence(ctx, s)
	if err != nil {
		return nil, err
	}
	req.AtLeast = latest.Revision
	found, err := v.Stores[s].Get(ctx, req)
	return found.GetOps(), err
}
