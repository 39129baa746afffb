package blobstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/content"
)

// A platter follows a blob store's syncs, and so knows what a power loss would leave of its directory. The blob store maps its
// files, so they are real ones.
type platter struct {
	t   *testing.T
	dir string

	mu sync.Mutex
	// names is the directory as of its last sync, and synced is each file as of its own.
	names  []string
	synced map[string][]byte
	// deaf makes syncs do nothing, as if the process had been killed just before them.
	deaf bool
	// interrupted has what a power loss would have left just before each sync, had the system written all but the
	// listings by itself.
	interrupted []map[string][]byte
}

func newPlatter(t *testing.T) *platter {
	return &platter{t: t, dir: t.TempDir(), synced: map[string][]byte{}}
}

func (p *platter) open() *fixture {
	f := &fixture{t: p.t, damaged: make(chan Slot, 1000)}
	options := Options{FileSize: 16 << 10, Damaged: func(s Slot) { f.damaged <- s }, Log: slog.New(slog.DiscardHandler)}
	options.Sync = p.sync
	var err error
	f.Store, err = Open(p.dir, options)
	require.NoError(p.t, err)
	p.t.Cleanup(f.Close)
	return f
}

func (p *platter) sync(f *os.File) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	early := p.durable()
	for path := range early {
		if data, err := os.ReadFile(path); err == nil && filepath.Ext(path) == blobsSuffix {
			early[path] = data
		}
	}
	p.interrupted = append(p.interrupted, early)
	switch {
	case p.deaf:
	case f.Name() == p.dir:
		p.names, err = filepath.Glob(filepath.Join(p.dir, "*"))
	default:
		p.synced[f.Name()], err = os.ReadFile(f.Name())
	}
	return err
}

// writeBack makes everything durable, as the system does by itself in time.
func (p *platter) writeBack() {
	p.names, _ = filepath.Glob(filepath.Join(p.dir, "*"))
	for _, path := range p.names {
		p.synced[path], _ = os.ReadFile(path)
	}
	p.interrupted = nil
}

// durable returns the files with all that is unsynced dropped.
func (p *platter) durable() map[string][]byte {
	files := map[string][]byte{}
	for _, path := range p.names {
		files[path] = p.synced[path]
	}
	return files
}

func (p *platter) restartOn(files map[string][]byte) *fixture {
	dir := p.t.TempDir()
	for path, data := range files {
		require.NoError(p.t, os.WriteFile(filepath.Join(dir, filepath.Base(path)), data, 0o600))
	}
	return open(p.t, dir)
}

func (p *platter) keeps(text string) bool {
	for data := range maps.Values(p.durable()) {
		if bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}

func TestPowerLoss(t *testing.T) {
	t.Run("what Put confirmed is kept", func(t *testing.T) {
		p := newPlatter(t)
		d := p.open()
		for n := 0; n < 120; n += 12 {
			d.put(n, n+12)
			p.restartOn(p.durable()).requireSound(0, n+12)
		}
	})

	t.Run("what a restart found is kept", func(t *testing.T) {
		p := newPlatter(t)
		killed := p.open()
		killed.put(0, 1)
		p.deaf = true
		killed.put(1, 2)
		p.deaf = false
		p.open().put(1, 2) // it has the blob, so it writes nothing
		p.restartOn(p.durable()).requireSound(0, 2)
	})

	t.Run("a file that was removed stays so, and its blocks are zeros", removedFilesLeaveNothing)

	t.Run("what was erased stays so, and costs nothing else", func(t *testing.T) {
		p := newPlatter(t)
		d := p.open()
		d.put(0, 150)
		p.writeBack()
		for n := 50; n < 150; n++ { // the end of one file, and all of the later ones
			d.Drop(slot(n), tag)
		}
		require.NoError(t, d.Blank(t.Context(), map[Slot][]uint32{slot(0): {0}}))
		require.NoError(t, d.Erase(t.Context()))
		require.False(t, p.keeps("first of 0."))
		for n := 50; n < 150; n++ {
			require.False(t, p.keeps(fmt.Sprintf("first of %d.", n)), "blob %d", n)
		}
		for n := 40; n < 50; n++ {
			d.Drop(slot(n), tag)
		}
		require.NoError(t, d.Compact(t.Context()))

		for _, files := range append(p.interrupted, p.durable()) {
			after := p.restartOn(files)
			after.requireSound(1, 40)
			require.NoError(t, after.Chunk(blob(0).Key(), 1, func(b content.Blob) { require.False(t, b.IsBlank(1)) }))
			require.NoError(t, after.Scrub(func() error { return nil }))
			require.Empty(t, after.damaged, "it claims a blob that it has erased")
		}
	})
}

func TestGarbageThatAnEarlierProcessLeftIsErased(t *testing.T) {
	d := open(t, t.TempDir())
	d.put(0, 10)
	require.NoError(t, d.Blank(t.Context(), map[Slot][]uint32{slot(3): {1}}))
	after := d.crash(nil)
	require.NoError(t, after.Erase(t.Context()))
	require.False(t, spoil(t, after.dir, "second of 3.", 0))
	got, err := after.crash(nil).Read(slot(3))
	require.NoError(t, err)
	require.Equal(t, blob(3).Blank([]uint32{1}), got)
}
