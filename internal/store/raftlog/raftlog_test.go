package raftlog

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

func open(fs vfs.FS) (*Log, error) {
	return Open(disk.Disk{FS: fs, Dir: "/", Log: slog.New(slog.DiscardHandler)}, 3)
}

// TestPowerLossKeepsWhatWasSaved appends, overwrites and truncates at random.
func TestPowerLossKeepsWhatWasSaved(t *testing.T) {
	fs, r := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	l, err := open(fs)
	require.NoError(t, err)
	sizes, base := []int{0}, 0 // by index
	for term := uint64(1); term < 100; term++ {
		base += r.IntN(len(sizes) - base)
		require.NoError(t, l.Truncate(uint64(base)))
		sizes = sizes[:base+1+r.IntN(len(sizes)-base)]
		var entries []*raftpb.Entry
		for range 1 + r.IntN(10) {
			entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(uint64(len(sizes))), Data: make([]byte, r.IntN(100))})
			sizes = append(sizes, len(entries[len(entries)-1].Data))
		}
		require.NoError(t, l.Save(&raftpb.HardState{Term: new(term), Vote: new(term % 3), Commit: new(uint64(base))}, entries))
		if r.IntN(2) == 0 {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, l.Close())
			l, err = open(fs)
			require.NoError(t, err)
		}
		total := 0
		for _, entry := range l.span(uint64(base)+1, l.Last().Index) {
			require.Len(t, entry.Data, sizes[entry.GetIndex()])
			total += len(entry.Data)
		}
		require.Equal(t, []uint64{term, uint64(len(sizes) - 1), term % 3, uint64(total)}, []uint64{l.Last().Term, l.Last().Index, l.Header().Vote, uint64(l.Bytes())})
	}
	require.NoError(t, l.Close())
}

// stored returns a disk whose log database holds these records.
func stored(t *testing.T, header, entry []byte) vfs.FS {
	fs := vfs.NewMem()
	l, err := open(fs)
	require.NoError(t, err)
	require.NoError(t, l.db.Set(headerKey, header, pebble.Sync))
	require.NoError(t, l.db.Set(entryKey(1), entry, pebble.Sync))
	require.NoError(t, l.Close())
	return fs
}

func TestANewerFormatIsNotTakenForDamage(t *testing.T) {
	header, _ := (&wire.LogHeader{Format: format + 1}).MarshalVT()
	_, err := open(stored(t, header, nil))
	require.ErrorContains(t, err, "run a newer release")
	require.False(t, disk.IsDamage(err))
}

func FuzzOpen(f *testing.F) {
	header, _ := (&wire.LogHeader{Format: format, Commit: 5, Base: &wire.EntryID{Term: 1, Index: 4}}).MarshalVT()
	entry, _ := proto.Marshal(&raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(5))})
	f.Add(header, entry)
	f.Fuzz(func(t *testing.T, header, entry []byte) {
		if l, err := open(stored(t, header, entry)); err == nil {
			require.Equal(t, l.Base().GetIndex()+1, l.Last().Index)
			require.NoError(t, l.Close())
		}
	})
}

func TestTheFirstFormatIsMigratedAtOnce(t *testing.T) {
	header, _ := (&wire.LogHeader{Format: 1, Term: 3}).MarshalVT()
	entry, _ := proto.Marshal(&raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(1))})
	fs := stored(t, header, entry)
	l, err := open(fs)
	require.NoError(t, err)
	value, closer, err := l.db.Get(headerKey)
	require.NoError(t, err)
	var written wire.LogHeader
	require.NoError(t, errors.Join(written.UnmarshalVT(value), closer.Close(), l.Close()))
	require.EqualValues(t, format, written.Format, "the first release must refuse the data from here on")
	require.EqualValues(t, 3, written.Term)

	_, err = Open(disk.Disk{FS: fs, Dir: "/", Log: slog.New(slog.DiscardHandler)}, 1)
	require.ErrorContains(t, err, "a store with 3 replicas")
}

func TestTruncatedEntriesLeaveTheDisk(t *testing.T) {
	l, err := open(vfs.NewMem())
	require.NoError(t, err)
	defer l.Close()
	const entries, size = 40, 1 << 20
	for index := uint64(1); index <= entries; index++ {
		require.NoError(t, l.Save(&raftpb.HardState{}, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index), Data: make([]byte, size)}}))
	}
	require.NoError(t, l.db.Compact(t.Context(), nil, []byte{0xff}, false)) // as happens to a long log by itself
	for through := range uint64(entries) {
		require.NoError(t, l.Truncate(through))
	}
	require.NoError(t, l.db.Flush())
	require.Eventually(t, func() bool { return l.db.Metrics().Table.Local.LiveSize < entries*size/2 }, 30*time.Second, 10*time.Millisecond)
}

// Each start puts the latest entries in a table. Then each table in turn has the wrong mode.
func TestATableThatCannotBeOpenedIsNoDamage(t *testing.T) {
	mem := vfs.NewMem()
	for index := uint64(1); index <= 3; index++ {
		l, err := open(mem)
		require.NoError(t, err)
		require.NoError(t, l.Save(&raftpb.HardState{Term: new(uint64(1)), Commit: new(index)}, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index)}}))
		require.NoError(t, l.Close())
	}
	names, err := mem.List("/" + disk.LogName)
	require.NoError(t, err)
	tables := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	require.NotEmpty(t, tables)
	for _, table := range tables {
		copied := vfs.NewMem()
		_, err := vfs.Clone(mem, copied, "/"+disk.LogName, "/"+disk.LogName)
		require.NoError(t, err)
		_, err = open(errorfs.Wrap(copied, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, table) {
				return os.ErrPermission
			}
			return nil
		})))
		require.ErrorIs(t, err, os.ErrPermission, table)
		require.False(t, disk.IsDamage(err), "%s: %v", table, err)
	}
}
