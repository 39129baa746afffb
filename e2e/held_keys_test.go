package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	keys "larkmoor.example/picket/internal/schema/keys"
)

// A permission store that is held may have lost a key's revocation.
func TestNoCredentialComesBackWithOldData(t *testing.T) {
	c, admin := start(t, rig.Options{Options: releaseShape})
	feed := onceWith(c, 0, strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions", "feed")))
	grant := func() error { return errorOf(feed.WritePermissions(admin.ctx(), changes("doc:memo viewer user:ana"))) }
	require.NoError(t, grant())
	session, why := operate(t, c), []byte("a test")
	for _, hold := range [][]byte{keys.HoldKey, keys.LossKey} {
		_, err := session.Write(admin.ctx(), token.Permissions, operator.Swap(hold, nil, why))
		require.NoError(t, err)
		refused(t, grant(), connect.CodeUnavailable, "only the admin key")
		admin.permit("-doc:memo viewer user:ana")
		_, err = session.Write(admin.ctx(), token.Permissions, operator.Swap(hold, why, nil))
		require.NoError(t, err)
		require.NoError(t, grant())
	}

	t.Log("a backup doesn't take its cluster's admin key to another")
	picket(t, "rotate", "admin-key", "--dir", c.Dir)
	backup := filepath.Join(t.TempDir(), "backup")
	picket(t, "backup", "--dir", c.Dir, backup)
	saved, err := os.ReadFile(filepath.Join(backup, "permissions.records"))
	require.NoError(t, err)
	require.Contains(t, string(saved), "key/feed")
	require.NotContains(t, string(saved), string(keys.AdminKeysKey))
}
