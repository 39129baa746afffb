package index

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A document departs from under ana's revocation. One node follows that, one loads it, and one hears of the lift while it loads.
func TestNodesFollowAndLoadFrozenRecords(t *testing.T) {
	w := newWorld(t)
	revocation, departure := keys.FrozenName([]byte("r")), keys.FrozenName([]byte("d"))
	record := func(name string, frozen *wire.Frozen) *wire.Op {
		encoded, err := frozen.MarshalVT()
		require.NoError(t, err)
		return &wire.Op{Key: keys.FrozenKey(name), Value: encoded}
	}
	revoked := func(isLifted bool) *wire.Op {
		rules := []*wire.FrozenRule{{Principal: "user:ana", Lifted: isLifted}}
		return record(revocation, &wire.Frozen{Rules: &wire.FrozenRules{Holder: "folder:old", Rules: rules}})
	}
	w.put("moved", shard0...)
	w.put("open", shard0...)
	w.stop(shard0[1])
	w.permissions.write(
		revoked(false), record(departure, &wire.Frozen{Departure: &wire.Departure{Exclusions: []string{revocation}}}),
		&wire.Op{Key: keys.FactKey("doc:moved", keys.Departure, departure)},
		&wire.Op{Key: keys.FactKey("user:ana", keys.MemberOf, "group:before")},
		&wire.Op{Key: keys.FactKey("user:"+strings.Repeat("z", 40), keys.MemberOf, "group:after")},
	)
	w.start(shard0[1])
	w.requireFinds(shard0, "open")

	w.stop(shard0[1])
	w.permissions.edit(func() { w.permissions.duringScan = func() { w.permissions.write(revoked(true)) } })
	w.start(shard0[1])
	w.eventually(func() bool {
		docs, _, _ := w.search(shard0[1])
		return len(docs) == 2
	})
	w.requireFinds(shard0, "moved", "open")
}
