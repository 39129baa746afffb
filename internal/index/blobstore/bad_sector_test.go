package blobstore

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A badSector fails every read that reaches its byte.
type badSector struct {
	io.ReaderAt
	at int64
}

func (b badSector) ReadAt(into []byte, from int64) (int, error) {
	if from <= b.at && b.at < from+int64(len(into)) {
		return 0, unix.EIO
	}
	return b.ReaderAt.ReadAt(into, from)
}

func TestABadSectorCostsOnlyItsOwnRecords(t *testing.T) {
	d := open(t, t.TempDir())
	d.put(0, 200)
	onDisk, err := os.ReadFile(d.allFiles()[0].Name())
	require.NoError(t, err)
	all, err := findRecords(onDisk, 1)
	require.NoError(t, err)
	var want []item
	for _, it := range all {
		if it.offset+it.size <= sectorSize || it.offset-headerSize >= 2*sectorSize {
			want = append(want, it)
		}
	}
	require.Less(t, len(want), len(all))
	require.Equal(t, all[len(all)-1], want[len(want)-1])

	data := make([]byte, len(onDisk))
	isWhole, err := readAroundDamage(badSector{bytes.NewReader(onDisk), sectorSize + 7}, data)
	require.NoError(t, err)
	require.False(t, isWhole)
	found, err := findRecords(data, 1)
	require.NoError(t, err)
	require.Equal(t, want, found)
}
