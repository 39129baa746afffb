package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestARestoreRefusesToDropAnEarlierReleasesRecentCopies(t *testing.T) {
	keeping := releaseShape
	keeping.Settings = cluster.Settings{KeepSuperseded: 720 * time.Hour}
	c, s := start(t, rig.Options{Options: keeping})
	s.put(doc("policy", "first wording"))
	s.put(doc("policy", "second wording"))
	_, err := rig.Run(t, "restore", "--dir", rig.Start(t, rig.Options{Options: releaseShape}).Dir, backUpWithoutTheSetting(t, c))
	require.ErrorContains(t, err, "--keep-superseded")
}

func TestAnEarlierReleasesBackupIsRestoredJustAfterAHoldWasReleased(t *testing.T) {
	c, s := start(t, rig.Options{Options: releaseShape})
	s.put(doc("policy", "first wording"))
	s.hold("policy", "matter 7")
	s.put(doc("policy", "second wording"))
	mustRun(t, "hold", "--dir", c.Dir, "policy", "--release")
	backup := backUpWithoutTheSetting(t, c)
	require.Contains(t, mustRun(t, "restore", "--dir", rig.Start(t, rig.Options{Options: releaseShape}).Dir, backup), "had just been released")
}

// backUpWithoutTheSetting writes format 3, as release 0.1.2 did.
func backUpWithoutTheSetting(t *testing.T, c *rig.Cluster) (backup string) {
	backup = filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", c.Dir, backup)
	path := filepath.Join(backup, "manifest.json")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var manifest map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(data, &manifest))
	manifest["format"] = json.RawMessage("3")
	delete(manifest, "keep_superseded")
	delete(manifest, "sha256")
	data, err = json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return backup
}
