package write

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

func TestAReceiptNamesRetiredIndexNodes(t *testing.T) {
	caveats := caveatsOfFormerDisks(&cluster.Config{
		Nodes:   []cluster.Node{{Name: "index-0-0"}},
		Revoked: []cluster.Revocation{{Name: "index-0-0"}, {Name: "index-0-1"}, {Name: "gateway-1"}},
	})
	require.Equal(t, []string{"Any disks that these nodes left behind may still have it: index-0-1."}, caveats)
}
