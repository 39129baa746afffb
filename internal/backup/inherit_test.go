package backup

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnEarlierReleasesGatewayVouchesForTheLeaderThatItSaw(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "witness-permissions"), witnessOf030(7, 40, 3), 0o600))
	seen := Inherit(dir)
	require.True(t, clearance{History: 7, Term: 3}.isUnbrokenSince(seen))
	for _, later := range []clearance{{History: 7, Term: 4}, {History: 8, Term: 3}, {History: 7, Term: 3, StoodStill: 1}} {
		require.False(t, later.isUnbrokenSince(seen), later)
	}
	require.Nil(t, Inherit(dir), "this release may have written the file since")
	require.False(t, clearance{}.isUnbrokenSince(Inherit(t.TempDir())))
}

func witnessOf030(history, revision, term uint64) []byte {
	file := []byte{1}
	for _, field := range []uint64{history, revision, term} {
		file = binary.BigEndian.AppendUint64(file, field)
	}
	return binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file))
}
