package replica

import (
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

// FuzzDamagedFile: whatever happens to one file, a replica either calls it
// damage or finds a state that it once had, as an older disk would hold.
func FuzzDamagedFile(f *testing.F) {
	disks := []usedDisk{newUsedDisk(f, 1), newUsedDisk(f, 3)}
	r := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		f.Add(r.Uint32(), r.Uint32(), byte(r.IntN(8)))
	}
	f.Fuzz(func(t *testing.T, file, offset uint32, flip byte) {
		for _, d := range disks {
			fs := d.whole.CrashClone(vfs.CrashCloneCfg{})
			damageFile(t, fs, file, offset, flip)
			found, err := reopen(t, fs, d.voters)
			require.True(t, err == nil || disk.IsDamage(err), "%v", err)
			for i := 0; err == nil && i < len(found); i++ {
				require.Equal(t, d.changes[i].String(), found[i].String())
			}
		}
	})
}

// A usedDisk is that of a store's leader, which has taken some writes and been restarted.
type usedDisk struct {
	whole   *vfs.MemFS
	voters  []string
	changes []*wire.Change
}

func newUsedDisk(f testing.TB, voters int) usedDisk {
	s := newScript(f, voters)
	commit := func() {
		if s.settle(); voters > 1 {
			s.deliver(1, s.ack(1, s.log.Last().Index))
		}
	}
	lead := func() {
		if voters > 1 {
			s.hearAll(s.log.Header().Term, s.log.Last())
			s.lead()
		}
		for commit(); s.hearingDue(); commit() { // writes wait for its end
			s.Tick()
		}
	}
	lead()
	for i := range 40 {
		s.write(&wire.Command{Stamp: &wire.Point{}, RequestId: fmt.Sprint(i)})
		if commit(); i%15 == 0 {
			require.NoError(f, s.Flush())
			s.startOn(s.synced())
			lead()
		}
	}
	changes, err := historyOf(s.Replica)
	require.NoError(f, err)
	require.GreaterOrEqual(f, len(changes), 40)
	return usedDisk{whole: s.synced(), voters: s.cfg.Voters, changes: changes}
}

// damageFile flips some bits of a file, or cuts it short (flip 0), or removes it (flip 1).
func damageFile(t *testing.T, fs vfs.FS, file, offset uint32, flip byte) {
	var paths []string
	for _, dir := range []string{"/d/log", "/d/state-0"} {
		names, err := fs.List(dir)
		require.NoError(t, err)
		for _, name := range slices.Sorted(slices.Values(names)) {
			paths = append(paths, fs.PathJoin(dir, name))
		}
	}
	path := paths[int(file)%len(paths)]
	t.Log(path)
	in, err := fs.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(in)
	require.NoError(t, err)
	if flip == 1 || len(data) == 0 {
		require.NoError(t, fs.Remove(path))
		return
	}
	at := int(offset) % len(data)
	if data[at] ^= flip; flip == 0 {
		data = data[:at]
	}
	out, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = out.Write(data)
	require.NoError(t, err)
}

// reopen returns the history that a replica finds on a disk.
func reopen(t *testing.T, fs vfs.FS, voters []string) ([]*wire.Change, error) {
	r, err := Open(Config{Voters: voters, Machine: nothing{}, Host: &script{t: t}, Rand: rand.New(rand.NewPCG(2, 2)),
		Disk: disk.Disk{FS: fs, Dir: "/d", Log: slog.New(slog.DiscardHandler), OnFault: func(error) {}}})
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return historyOf(r)
}

func historyOf(r *Replica) ([]*wire.Change, error) {
	view, err := r.state.Load().View()
	if err != nil {
		return nil, err
	}
	batch, err := view.Changes(&wire.Point{History: r.history}, math.MaxInt)
	return batch.GetChanges(), err
}
