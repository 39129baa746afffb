package raftlog

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/store/disk"
)

// Without the file that has the overwrite the log has no gap, and would pass off the old entry as committed.
func TestALostOverwriteIsDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l, err := open(fs)
	require.NoError(t, err)
	save := func(term, index, commit uint64, size int) {
		entry := &raftpb.Entry{Term: &term, Index: &index, Data: make([]byte, size)}
		require.NoError(t, l.Save(&raftpb.HardState{Term: &term, Commit: &commit}, []*raftpb.Entry{entry}))
	}
	// Pebble's first three write-ahead logs have room for 256 KB, 512 KB and 1 MB.
	save(1, 1, 0, 200<<10)
	save(2, 1, 0, 400<<10)
	save(2, 2, 2, 400<<10)
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, l.Close())

	names, err := fs.List("/log")
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	slices.Sort(names)
	require.Len(t, names, 3)
	require.NoError(t, fs.Remove("/log/"+names[1]))
	_, err = open(fs)
	require.ErrorIs(t, err, disk.ErrDamaged)
}
