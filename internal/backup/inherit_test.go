package backup

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestOnlyAnEarlierReleasesGatewayVouchesForTheLeaderThatItSaw(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "witness-permissions"), witnessOf030(7, 40, 3), 0o600))
	seen, upgraded := Inherit(dir), speaking(7, 7, 7)
	require.True(t, clearance{History: 7, Term: 3}.isUnbrokenSince(seen, upgraded))
	for _, later := range []clearance{{History: 7, Term: 4}, {History: 8, Term: 3}, {History: 7, Term: 3, StoodStill: 1}} {
		require.False(t, later.isUnbrokenSince(seen, upgraded), later)
	}
	require.Nil(t, Inherit(dir), "this release may have written the file since")
	require.False(t, clearance{}.isUnbrokenSince(Inherit(t.TempDir()), upgraded))
}

func TestOnlyReplicasThatTellOfAStandstillLetAGatewayGoByItsPredecessor(t *testing.T) {
	leader, seen := clearance{History: 7, Term: 3}, &wire.Point{History: 7, Term: 3}
	require.True(t, leader.isUnbrokenSince(seen, speaking(7, 7, 7)))
	for _, newest := range [][]uint32{{6, 6, 6}, {7, 6, 7}, {7, 7, 0}} {
		require.False(t, leader.isUnbrokenSince(seen, speaking(newest...)), newest)
	}
}

// speaking takes the newest protocol of each replica, or 0 for one that is silent.
func speaking(newest ...uint32) func() []protocol.Range {
	return func() (replicas []protocol.Range) {
		for _, n := range newest {
			replicas = append(replicas, protocol.Range{Newest: n})
		}
		return replicas
	}
}

func witnessOf030(history, revision, term uint64) []byte {
	file := []byte{1}
	for _, field := range []uint64{history, revision, term} {
		file = binary.BigEndian.AppendUint64(file, field)
	}
	return binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file))
}
