package backup

import (
	"errors"
	"os"
	"path/filepath"

	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// lookoutFile is an empty file in a gateway's data directory. It says that a gateway with a lookout has run there.
const lookoutFile = "lookout"

// Inherit returns the last point of the permission store that an earlier release's gateway saw in a data directory, or nil.
// It does so at the first start after the upgrade only, and must run before the witness's file is written: a gateway
// with a lookout also sees leaders under which it may not serve.
func Inherit(dataDir string) *wire.Point {
	mark, err := os.OpenFile(filepath.Join(dataDir, lookoutFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil || errors.Join(mark.Close(), durable.SyncDir(dataDir)) != nil {
		return nil
	}
	seen, _ := store.ReadWitness(filepath.Join(dataDir, store.WitnessPrefix+string(cluster.Permissions))) // the witness reports it
	return seen
}
