package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestANewStoreHasNothingToUpgrade(t *testing.T) {
	a := newArchive(t)
	a.apply(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{plainPut("first")}})
	require.Zero(t, a.upgrade())
}
