package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAnAnnouncedLeaderIsNoClientsWrite(t *testing.T) {
	require.False(t, isClients(&wire.Change{}, nil))
	require.True(t, isClients(&wire.Change{Author: "admin"}, nil), "a repeated wall changes nothing, and must stay")
	require.True(t, isClients(&wire.Change{Ops: []*wire.Op{{}}}, nil))
}

func TestAReplicaIsCopiedWithoutLostAndFound(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(from, "lost+found"), 0))
	require.NoError(t, copyLinkingTables(from, to))
	require.NoDirExists(t, filepath.Join(to, "lost+found"))
}
