package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"time"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/wire"
)

// control returns a recent value of a control record, or nil, and its history.
// Without a mirror it asks the store, so that one store takes writes while the other is down.
func (g *gateway) control(ctx context.Context, s token.Store, key []byte) (value []byte, history uint64, err error) {
	if m, err := g.follower.Mirror(); err == nil {
		return m.Control(s, key), m.Progress().Received[s].History, nil
	}
	latest, err := g.follower.Stamp(ctx, s)
	if err != nil {
		return nil, 0, err
	}
	found, err := g.Stores[s].Get(ctx, &wire.GetRequest{Keys: [][]byte{key}, AtLeast: latest.Revision})
	if len(found.GetOps()) == 0 {
		return nil, latest.History, err
	}
	return found.Ops[0].Value, latest.History, nil
}

// placed is a layout with the record that it was read from.
type placed struct {
	value  []byte
	layout *fanout.Layout
}

func (g *gateway) currentLayout(ctx context.Context) (*fanout.Layout, error) {
	value, _, err := g.control(ctx, token.Versions, record.PlacementKey)
	if err != nil {
		return nil, err
	}
	if p := g.placed.Load(); p != nil && bytes.Equal(p.value, value) {
		return p.layout, nil
	}
	layout, err := g.index.Layout(value)
	if err == nil && layout.Whole() {
		g.placed.Store(&placed{value, layout})
	}
	return layout, err
}

// keepHouse writes the first placement, and closes a staging epoch whenever
// one has lasted long enough. Gateways may race: each write expects the old value.
func (g *gateway) keepHouse(ctx context.Context) {
	var epoch []byte
	since := time.Now()
	clock.Every(ctx, 50*time.Millisecond, func() {
		m, err := g.follower.Mirror()
		if err != nil {
			return
		}
		config := g.Cluster.Config()
		if m.Control(token.Versions, record.PlacementKey) == nil {
			first, _ := fanout.FirstPlacement(config.Shards()).MarshalVT() // numbers always encode
			g.swapControl(ctx, record.PlacementKey, nil, first)
		}
		if now := m.Control(token.Versions, record.EpochKey); !bytes.Equal(now, epoch) {
			epoch, since = now, time.Now()
		} else if time.Since(since) >= config.Settings.StagingEpoch {
			g.swapControl(ctx, record.EpochKey, epoch, record.EpochValue(record.ParseEpoch(epoch)+1))
		}
	})
}

func (g *gateway) swapControl(ctx context.Context, key, old, value []byte) {
	w := write{gateway: g, store: token.Versions, command: &wire.Command{RequestId: rand.Text(), Author: g.Node.Name, Stamp: &wire.Point{}}}
	swap := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: key, Value: value, Expected: append([]byte{}, old...)}}}
	if _, err := w.commit(ctx, &wire.VersionCommand{Raw: swap}, &wire.VersionResult{}); err != nil {
		g.Log.Debug("housekeeping will be tried again", "record", string(record.Name(key)), "cause", err)
	}
}
