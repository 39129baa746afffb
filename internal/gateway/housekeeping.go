package gateway

import (
	"context"
	"crypto/rand"
	"time"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

// advanceEpochs writes the first placement, and closes a staging epoch whenever
// one has lasted long enough. Gateways may race: each write expects the old value.
func (g *gateway) advanceEpochs(ctx context.Context) {
	age := loadEpochAge(g.Node.DataDir)
	clock.Every(ctx, 50*time.Millisecond, func() {
		m, err := g.follower.Mirror()
		if err != nil {
			return
		}
		config := g.Cluster.Config()
		if m.Control(token.Versions, keys.PlacementKey) == nil {
			first, _ := fanout.FirstPlacement(config.Shards()).MarshalVT() // numbers always encode
			g.swapControl(ctx, token.Versions, keys.PlacementKey, nil, first)
		}
		epoch := m.Control(token.Versions, keys.EpochKey)
		if lasted := age.of(epoch); lasted >= config.Settings.StagingEpoch || lasted >= leastHurriedEpoch && g.hurryEpoch.Swap(false) {
			g.swapControl(ctx, token.Versions, keys.EpochKey, epoch, keys.EpochValue(keys.ParseEpoch(epoch)+1))
		}
	})
}

func (g *gateway) swapControl(ctx context.Context, s token.Store, key, old, value []byte) {
	w := write{gateway: g, store: s, command: &wire.Command{RequestId: rand.Text(), Author: g.Node.Name, Stamp: &wire.Point{}}}
	swap := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: key, Value: value, Expected: append([]byte{}, old...)}}}
	var body, result transport.Message = &wire.VersionCommand{Raw: swap}, &wire.VersionResult{}
	if s == token.Permissions {
		body, result = &wire.PermissionCommand{Raw: swap}, &wire.PermissionResult{}
	}
	if _, err := w.commit(ctx, body, result); err != nil {
		g.Log.Debug("housekeeping will be tried again", "record", string(keys.Name(key)), "cause", err)
	}
}

// watchIndexLag lets searches tell a replica that is far behind the stores.
func (g *gateway) watchIndexLag(ctx context.Context) {
	g.index.WatchLag(ctx, [2]fanout.Store{g.Stores[0], g.Stores[1]})
}
