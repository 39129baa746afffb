package controller

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

type withFullSpare struct{ *model }

func (withFullSpare) Sound(_ context.Context, nodes []cluster.Node, through uint64) []cluster.Node {
	return filter(nodes, func(node cluster.Node) bool {
		return showsSound(node, &wire.NodeStatus{Ready: node.Role != cluster.Spare, HasData: true, DiskUnfit: node.Name == "spare-0"}, through)
	})
}

func TestASpareWithAFullDiskIsPassedOver(t *testing.T) {
	m := newModel(threeZones(t, "aa"))
	lost := m.config.ByRole(cluster.Versions)[0]
	m.of(lost).down = true
	controller := &Controller{Cluster: withFullSpare{m}}
	for range 10 {
		m.round(controller)
	}
	placed, _ := m.config.Node(lost.Name)
	require.Equal(t, "spare-1", placed.Holder)
}
