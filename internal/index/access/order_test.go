package access

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/sets"
)

// randomFolders makes a forest, in which only the first so many folders have children.
func randomFolders(random *rand.Rand, count, parents int) *Folders {
	f := NewFolders(1)
	f.Grafted = nil
	for range count {
		f.ID(random.Uint64())
	}
	ids := random.Perm(count)
	for i, id := range ids[1:] {
		if random.IntN(50) > 0 {
			f.SetParent(FolderID(1+id), FolderID(1+ids[random.IntN(min(1+i, parents))]))
		}
	}
	return f
}

func TestAnOrderIsThatOfADepthFirstWalk(t *testing.T) {
	for seed := range uint64(50) {
		f := randomFolders(rand.New(rand.NewPCG(seed, 0)), 300, 1+int(seed)*6)
		f.Sweep(make([]bool, len(f.Keys)))
		f.Reorder()
		want, next := make([]sets.Span, len(f.Keys)), uint32(0)
		var walk func(FolderID)
		walk = func(id FolderID) {
			want[id].Start, next = next, next+1
			children := slices.DeleteFunc(slices.Clone(f.ByKey), func(child FolderID) bool { return f.Parent[child] != id })
			slices.SortFunc(children, func(a, b FolderID) int { return cmp.Compare(f.Keys[b], f.Keys[a]) })
			if id == NoFolder {
				children = slices.Concat(f.Free, children)
			}
			for _, child := range children {
				walk(child)
			}
			want[id].End = next
		}
		walk(NoFolder)
		want[NoFolder].End = 1
		require.Equal(t, want, f.Order.subtree)
	}
}

func TestCyclesAreCutAtGrafts(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := randomFolders(random, 40, 40)
		for id := range FolderID(40) {
			f.SetParent(1+id, 1+FolderID(random.IntN(40)))
		}
		f.Reorder()
		require.NotEmpty(t, f.Grafted)
		positions := map[uint32]bool{}
		for id, span := range f.Order.subtree {
			positions[span.Start] = true
			if above := f.Order.subtree[f.Parent[id]]; id > 0 && !f.Grafted[FolderID(id)] {
				require.True(t, above.Start < span.Start && span.End <= above.End)
			}
		}
		require.Len(t, positions, len(f.Keys))
	}
}

func BenchmarkReorder(b *testing.B) {
	f := randomFolders(rand.New(rand.NewPCG(1, 0)), 1_000_000, 20_000)
	f.Reorder()
	for b.Loop() {
		f.Reorder()
	}
}

func TestFoldersAreOrderedAgainOnceTheirGraftsHaveCostSearchesAsMuch(t *testing.T) {
	f := NewFolders(1 << 20)
	root := f.ID(1)
	f.Reorder()
	f.NextReorder, f.reorderTook = time.Now().Add(time.Hour), 1000*detourCost
	for key := range uint64(100) {
		f.SetParent(f.ID(2+key), root)
		f.SetLevel(f.ID(2+key), 1)
		f.Tree()
	}
	var granted Subtrees
	for range 11 {
		require.False(t, f.ReorderDue())
		granted.Reset(f.Tree())
		granted.Add(f.Tree(), []FolderID{root})
	}
	require.True(t, f.ReorderDue())
}
