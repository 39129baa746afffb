package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

// A laggingIndex has a version store that moves on at each round. All its index nodes are a little behind, and one stands still.
type laggingIndex struct {
	*model
	revision uint64
	stale    cluster.Node
}

func (l *laggingIndex) Read(ctx context.Context) (Record, error) {
	record, err := l.model.Read(ctx)
	l.revision++
	record.Revision = l.revision
	return record, err
}

func (l *laggingIndex) Sound(_ context.Context, nodes []cluster.Node, through uint64) []cluster.Node {
	return filter(nodes, func(node cluster.Node) bool {
		status := &wire.NodeStatus{Ready: true, HasData: true, Versions: l.revision - 3}
		if node == l.stale {
			status.Versions = 100
		}
		return showsSound(node, status, through)
	})
}

func TestAStaleReplicaDoesNotVouchForItsShardsContent(t *testing.T) {
	m := newModel(threeZones(t, "abcabc"))
	home, standIn := m.config.Shard(0), m.config.Voters(1)[0]
	index := &laggingIndex{model: m, revision: 100, stale: home[0]}
	for _, node := range append(home[1:], standIn) {
		m.of(node).down = true
	}
	controller := &Controller{Cluster: index}
	holderAfterAWhile := func() string {
		for range 10 + m.config.RepairDelay()/time.Second {
			m.round(controller)
		}
		node, _ := m.config.Node(standIn.Name)
		return node.Holder
	}
	require.Empty(t, holderAfterAWhile())
	index.stale = cluster.Node{}
	require.NotEmpty(t, holderAfterAWhile(), "a steady lag holds up no repair")
}
