package e2e

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// storedRecord reads one of the version store's.
func storedRecord(t *testing.T, c *rig.Cluster, key []byte) []byte {
	admin, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer admin.Close()
	found, err := admin.Read(t.Context(), token.Versions, &wire.GetRequest{Keys: [][]byte{key}})
	require.NoError(t, err)
	return found.Values[string(key)]
}

func replaceStoredRecord(t *testing.T, c *rig.Cluster, key, value []byte) {
	admin, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer admin.Close()
	require.NoError(t, errorOf(admin.Write(t.Context(), token.Versions, operator.Swap(key, storedRecord(t, c, key), value))))
}

func TestABackupTakesOverWhatAKilledOneLeft(t *testing.T) {
	t.Parallel()
	c, s := startSmallSite(t)
	s.share("ana", doc("d", "a memo"))
	backup := t.TempDir()
	require.NoError(t, os.Mkdir(backup+"/unfinished", 0o700))
	for _, name := range []string{"unfinished/in-use", "unfinished/documents.records", "permissions.records"} {
		require.NoError(t, os.WriteFile(filepath.Join(backup, name), []byte("half"), 0o600))
	}
	host, err := os.Hostname()
	require.NoError(t, err)
	pin := keys.Under(keys.PinPrefix, host+":"+backup+"/unfinished")
	replaceStoredRecord(t, c, pin, keys.PinValue(time.Now().Add(time.Hour)))

	mustRun(t, "backup", "--dir", c.Dir, backup)
	mustRun(t, "backup", "verify", backup)
	require.NoDirExists(t, backup+"/unfinished")
	require.Empty(t, storedRecord(t, c, pin))
	picketFails(t, "not empty", "backup", "--dir", c.Dir, backup)
}

func TestARestoreIsNotReleasedWithAnAdminKeyThatHadEnded(t *testing.T) {
	t.Parallel()
	old, _ := startSmallSite(t)
	backup, ended := t.TempDir(), adminKeyOf(t, old.Dir)
	mustRun(t, "rotate", "admin-key", "--dir", old.Dir)
	mustRun(t, "backup", "--dir", old.Dir, backup)
	old.Kill(old.All()...)
	old.Wipe(old.All()...)
	require.NoError(t, os.WriteFile(cluster.AdminKeyFile(old.Dir), []byte(ended+"\n"), 0o600)) // as in its first bundles
	old.Start(old.All()...)
	old.WaitReady()

	mustRun(t, "restore", "--dir", old.Dir, backup)
	picketFails(t, "rotate admin-key", "release", "--accept-gap", "--dir", old.Dir)
	mustRun(t, "rotate", "admin-key", "--dir", old.Dir)
	serveAgain(t, old)
}

func TestAnUpgradeDatesTheReleaseOfAnEarlierRestore(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSmallSite(t)
	s.share("ana", doc("d", "a memo"))
	mustRun(t, a.start(old)...)
	old.Kill(old.All()...)
	c, s := startSmallSite(t)
	mustRun(t, a.restore(c)...)
	before := time.Now()
	serveAgain(t, c)
	after := time.Now()
	replaceStoredRecord(t, c, keys.ReleasedKey, nil) // release 0.3.0 wrote none

	mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
	require.Empty(t, s.whoSawSince("d", after).GetUncertain())
	released, _ := binary.Varint(storedRecord(t, c, keys.ReleasedKey))
	require.WithinRange(t, time.UnixMicro(released), before, after)
}

func TestARestoreToATimeRevivesNoOldIDOfWhatExpiredLater(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSmallSite(t)
	s.loadForAna("a", "the claim")
	s.loadForAna("b", "the claim", "a")
	s.loadForAna("menu", "soup")
	mustRun(t, a.start(old)...)
	to := time.Now().UTC().Format(time.RFC3339Nano)
	mustRun(t, "expire", "--dir", old.Dir, "b", "--at", "2020-01-01T00:00:00Z")
	awaitArchive(t, old)
	old.Kill(old.All()...)
	c, s := startSmallSite(t)
	mustRun(t, a.restore(c, "--to", to)...)
	serveAgain(t, c)
	require.Equal(t, []string{"soup"}, s.texts("ana"))
}

func TestAnArchiveRemembersHowLongItIsKept(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, _ := startSmallSite(t)
	mustRun(t, a.start(old, "--keep", "1h")...)
	mustRun(t, a.start(old, "--keep", "8760h")...) // no snapshot follows this
	mustRun(t, "archive", "stop", "--dir", old.Dir)
	require.Contains(t, mustRun(t, a.start(old)...), "for 8760h")
	old.Kill(old.All()...)
	c, _ := startSmallSite(t)
	mustRun(t, a.restore(c)...)
	serveAgain(t, c)
	require.Contains(t, mustRun(t, a.start(c)...), "for 8760h")
}
