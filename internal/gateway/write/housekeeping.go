package write

import (
	"context"
	"crypto/rand"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// advanceEpochs writes the first placement, and closes a staging epoch whenever
// one has lasted long enough. Gateways may race: each write expects the old value.
func (svc *Service) advanceEpochs(ctx context.Context) {
	age := loadEpochAge(svc.Node.DataDir)
	clock.Every(ctx, 50*time.Millisecond, func() {
		m, err := svc.Follower.Mirror()
		if err != nil {
			return
		}
		config := svc.Cluster.Config()
		if m.Control(token.Versions, keys.PlacementKey) == nil {
			first, _ := fanout.FirstPlacement(config.Shards()).MarshalVT() // numbers always encode
			svc.SwapControl(ctx, token.Versions, keys.PlacementKey, nil, first)
		}
		epoch := m.Control(token.Versions, keys.EpochKey)
		if lasted := age.of(epoch); lasted >= config.Settings.StagingEpoch || lasted >= leastHurriedEpoch && svc.hurryEpoch.Swap(false) {
			svc.SwapControl(ctx, token.Versions, keys.EpochKey, epoch, keys.EpochValue(keys.ParseEpoch(epoch)+1))
		}
	})
}

func (svc *Service) SwapControl(ctx context.Context, s token.Store, key, old, value []byte) {
	w := write{Service: svc, store: s, command: &wire.Command{RequestId: rand.Text(), Author: svc.Node.Name, Stamp: &wire.Point{}}}
	swap := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: key, Value: value, Expected: append([]byte{}, old...)}}}
	var body, result transport.Message = &wire.VersionCommand{Raw: swap}, &wire.VersionResult{}
	if s == token.Permissions {
		body, result = &wire.PermissionCommand{Raw: swap}, &wire.PermissionResult{}
	}
	if _, err := w.commit(ctx, body, result); err != nil {
		svc.Log.Debug("housekeeping will be tried again", "record", string(keys.Name(key)), "cause", err)
	}
}
