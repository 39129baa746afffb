package node

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/cluster"
)

func TestSpareThreadsRaiseNoBoundOnWork(t *testing.T) {
	before := runtime.GOMAXPROCS(4)
	t.Cleanup(func() { admission.SetThreads(before, 0) })
	t.Setenv("GOMAXPROCS", "")
	self := cluster.Node{Name: "gateway-0", Role: cluster.Gateway, Addr: "127.0.0.1:1"}

	chooseThreads(&cluster.Config{Nodes: []cluster.Node{self}}, self)

	require.Equal(t, 4+gatewaySpares, runtime.GOMAXPROCS(0))
	require.Equal(t, 4, admission.Threads())
}
