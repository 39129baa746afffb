package access

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

// movedFolders returns the map of a segment that was in order before some of its folders moved. One folder in step has rows.
func movedFolders(random *rand.Rand, folders, step, moves int) (m *FolderMap, rows int) {
	const parents = 10
	f := NewFolders(1)
	f.Grafted = nil
	for i := range folders {
		if id := f.ID(random.Uint64()); i >= parents {
			f.SetParent(id, FolderID(1+random.IntN(parents)))
		}
	}
	f.Reorder()
	byPosition := make([]FolderID, len(f.Keys))
	for id := range FolderID(len(f.Keys)) {
		byPosition[f.Order.Position(id)] = id
	}
	var groups []Group
	for i := 0; i < len(byPosition); i += step {
		end := rows + 1 + random.IntN([]int{20, 20, 20, 400}[random.IntN(4)])
		groups, rows = append(groups, Group{byPosition[i], sets.Run{Start: uint32(rows), End: uint32(end)}}), end
	}
	for range moves {
		f.SetParent(FolderID(1+parents+random.IntN(folders-parents)), FolderID(1+random.IntN(parents)))
	}
	f.Reorder()
	return NewFolderMap(groups, f.Order), rows
}

func TestAnOutlineLeadsToEveryRowThatItsMapDoes(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		const folders = 3000
		m, rows := movedFolders(random, folders, []int{1, 3, 200}[seed%3], int(seed)*3)
		o, strays := m.Outline([]uint32{0, 30, 128, 1 << 20}[seed%4])
		var copied []uint32
		for _, r := range strays {
			for row := r.Start; row < r.End; row++ {
				copied = append(copied, row)
			}
		}
		var spans []sets.Span
		for at, length := random.IntN(5), 1<<random.IntN(12); at < folders+50; at += random.IntN(1 + length/4) {
			spans, at = append(spans, sets.Span{Start: uint32(at)}), at+1+random.IntN(length)
			spans[len(spans)-1].End = uint32(at)
		}
		reached := sets.NewBitmap(rows)
		runs, inCopy := o.AppendRuns(nil, nil, spans)
		for _, r := range runs {
			require.Less(t, r.Start, r.End)
			reached.SetSpan(sets.Span(r))
		}
		for i, r := range inCopy {
			require.True(t, r.Start < r.End && (i == 0 || inCopy[i-1].End < r.Start))
			for _, row := range copied[r.Start:r.End] {
				reached.Set(row)
			}
		}
		exact := m.AppendRuns(nil, spans)
		for _, r := range exact {
			for row := r.Start; row < r.End; row++ {
				if !reached.Has(row) {
					require.Fail(t, "a row is left out", "seed %d, row %d", seed, row)
				}
			}
		}
	}
}

func TestAnOutlineHasFewRunsAndFewRowsTooMany(t *testing.T) {
	const folders = 20_000
	m, _ := movedFolders(rand.New(rand.NewPCG(1, 1)), folders, 1, folders/100)
	o, _ := m.Outline(128)
	spans := []sets.Span{{Start: folders / 4, End: folders / 2}}
	runs, strays := o.AppendRuns(nil, nil, spans)
	exact := m.AppendRuns(nil, spans)
	require.Len(t, strays, 1)
	require.Less(t, 2*len(runs), len(exact))
	require.InEpsilon(t, nearest.CountRows(exact), nearest.CountRows(runs)+nearest.CountRows(strays), 0.02)
}
