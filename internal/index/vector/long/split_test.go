package long

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

// idleCores is a Searcher.Borrow with so many cores, each of which is wanted back after so many steps.
func idleCores(cores, steps int) func(func() bool, func()) bool {
	idle := semaphore.NewWeighted(int64(cores))
	return func(step func() bool, done func()) bool {
		if !idle.TryAcquire(1) {
			return false
		}
		go func() {
			for taken := 1; step() && taken < steps; taken++ {
				continue
			}
			idle.Release(1)
			done()
		}()
		return true
	}
}

func newSplitFixture(t *testing.T, kind string) *fixture {
	f := newFixture(t, kind, 200, 16<<10)
	f.engine.shareRows = 300
	return f
}

func TestASplitSearchKeepsItsRecall(t *testing.T) {
	for _, kind := range []string{"like a model's", "stored by topic", "near-duplicates"} {
		t.Run(kind, func(t *testing.T) {
			f := newSplitFixture(t, kind)
			for _, steps := range []int{1, 5, math.MaxInt} {
				f.searcher.Borrow = idleCores(3, steps)
				f.requireRecall(fmt.Sprint("with helpers that take ", steps, " shares"), 10, func() ([]float32, nearest.Filter) {
					filter := f.some(0.7)
					filter.Allow = func(row uint32) bool { return row%3 != 0 }
					return f.draw(f.rng.Float64()), filter
				})
				require.GreaterOrEqual(t, f.searcher.split.hired, 3)
			}
		})
	}
}

func TestDamageThatOnlyAHelperMeetsFailsTheSearch(t *testing.T) {
	f, path := newSplitFixture(t, "uniform"), filepath.Join(t.TempDir(), "segment")
	b := f.engine.NewBuilder()
	b.AddFrom(f.seg, f.all().Runs[0])
	seg := f.finish(b, path)
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	f.searcher.Borrow = func(step func() bool, done func()) bool {
		require.NoError(t, os.Truncate(path, 0))
		for step() {
			continue
		}
		require.NoError(t, os.WriteFile(path, sound, 0o600))
		done()
		return true
	}
	require.ErrorIs(t, segfile.Guard(func() error {
		f.searcher.Start(f.vectors[0], 10, noMinimum)
		f.searcher.Search(seg, f.all(), 0)
		return nil
	}), segfile.ErrDamaged)
}
