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
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", c.Dir, backup)

	// Release 0.1.2 wrote format 3, which doesn't have the setting.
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

	_, err = rig.Run(t, "restore", "--dir", rig.Start(t, rig.Options{Options: releaseShape}).Dir, backup)
	require.ErrorContains(t, err, "--keep-superseded")
}
