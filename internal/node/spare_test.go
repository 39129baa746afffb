package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
)

// A takeover writes the witness's file, which must not pass for that of an earlier release.
func TestAGatewayMarksItsDirectoryAsThisReleasesWhileItTakesOver(t *testing.T) {
	p := &process{self: cluster.Node{Role: cluster.Gateway, DataDir: t.TempDir()}, server: transport.NewServerWith(nil)}
	require.NoError(t, p.becomeGateway(t.Context()))
	_, err := os.Stat(filepath.Join(p.self.DataDir, "lookout"))
	require.NoError(t, err)
}
