package blobstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The platter keeps what was last synced of a file that has been unlinked, as a disk keeps its blocks.
func removedFilesLeaveNothing(t *testing.T) {
	for seed := range uint64(4) {
		rng, p := rand.New(rand.NewPCG(seed, 0)), newPlatter(t)
		d, next, dropped := p.open(), 0, map[int]bool{}
		for range 12 {
			more := 1 + rng.IntN(30)
			d.put(next, next+more)
			next += more
			p.writeBack()
			from := rng.IntN(next)
			for n := from; n < min(next, from+rng.IntN(40)); n++ {
				d.Drop(slot(n), tag)
				dropped[n] = true
			}
			if rng.IntN(2) == 0 {
				require.NoError(t, d.Compact(t.Context()))
			}
			require.NoError(t, d.Erase(t.Context()))

			for path, data := range p.synced {
				for n := range dropped {
					require.False(t, bytes.Contains(data, fmt.Appendf(nil, "first of %d.", n)), "blob %d is in %s", n, path)
				}
			}
			for _, path := range p.names {
				if filepath.Ext(path) == blobsSuffix {
					require.FileExists(t, path, "a power cut would bring it back")
				}
			}
			for _, files := range p.interrupted {
				after := p.restartOn(files)
				require.NoError(t, after.Scrub(func() error { return nil }))
				require.Empty(t, after.damaged, "it claims a blob that it has erased")
				for n := range next {
					require.True(t, dropped[n] || after.Has(slot(n)), "blob %d is lost", n)
				}
			}
			if rng.IntN(3) == 0 {
				d = p.open()
			}
		}
	}
}
