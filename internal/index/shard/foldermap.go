package shard

import (
	"runtime"
	"slices"
	"sort"
)

// A group is adjacent rows whose documents are in one folder.
type group struct {
	folder folderID
	rows   run
}

// A folderMap turns spans of one order into runs of one segment. While the
// segment's rows are in that order, a span is one run; each folder or document
// that has moved since only splits it.
type folderMap struct {
	order    *order
	occupied positionSet // positions that have groups
	// pieces has all the rows in the order of their positions, in as few runs as that allows, and then an empty run.
	pieces []run
	// starts says where among the pieces each occupied position's rows begin, by its rank, and where the last ones end.
	starts []pieceRow
	groups int
}

// A pieceRow is a row in one of a folderMap's pieces.
type pieceRow struct{ piece, row uint32 }

func newFolderMap(groups []group, o *order) *folderMap {
	var pace pacer
	positions, size := make([]uint32, len(groups)), uint32(0)
	for i, g := range groups {
		pace.step(1)
		positions[i] = o.position(g.folder)
		size = max(size, positions[i]+1)
	}
	m := &folderMap{order: o, occupied: newPositionSet(slices.Clone(positions), int(size)), groups: len(groups)}
	sorted, first := m.sortByPosition(groups, positions)
	m.starts = make([]pieceRow, len(first))
	for rank := range len(first) - 1 {
		pace.step(1)
		own := sorted[first[rank]:first[rank+1]]
		m.pieces = appendRun(m.pieces, own[0])
		m.starts[rank] = pieceRow{uint32(len(m.pieces) - 1), own[0].Start}
		for _, rows := range own[1:] {
			m.pieces = appendRun(m.pieces, rows)
		}
	}
	m.starts[len(first)-1].piece = uint32(len(m.pieces))
	m.pieces = append(m.pieces, run{})
	return m
}

// sortByPosition returns the rows of some groups, and where those of each rank start among them, and end.
func (m *folderMap) sortByPosition(groups []group, positions []uint32) (sorted []run, first []uint32) {
	var pace pacer
	sorted, first = make([]run, len(groups)), make([]uint32, m.occupied.below(m.occupied.size)+1)
	for _, position := range positions {
		pace.step(1)
		first[m.occupied.below(position)]++
	}
	for i := 1; i < len(first); i++ {
		first[i] += first[i-1]
	}
	for i, g := range slices.Backward(groups) {
		pace.step(1)
		next := &first[m.occupied.below(positions[i])]
		*next--
		sorted[*next] = g.rows
	}
	return sorted, first
}

func (m *folderMap) folders() int { return len(m.starts) - 1 }

// breaks counts the groups whose rows don't follow those of the group before.
func (m *folderMap) breaks() int { return max(0, len(m.pieces)-2) }

// appendRuns appends the rows of the folders in sorted spans of positions.
func (m *folderMap) appendRuns(runs []run, positions []span) []run {
	if few := m.occupied.sparse; m.occupied.dense == nil && len(few) < len(positions) {
		for rank, position := range few {
			if covers(positions, position) {
				runs = m.appendBetween(runs, m.starts[rank], m.starts[rank+1])
			}
		}
		return runs
	}
	// Each of these loops is so tight that its cache misses overlap.
	var ranks [128]span
	var from, to [len(ranks)]pieceRow
	for some := range slices.Chunk(positions, len(ranks)) {
		n := 0
		for _, s := range some {
			ranks[n] = span{m.occupied.below(s.start), m.occupied.below(s.end)}
			n += int((ranks[n].start - ranks[n].end) >> 31) // unless it is empty
		}
		for i, r := range ranks[:n] {
			from[i], to[i] = m.starts[r.start], m.starts[r.end]
		}
		var touched uint32
		for i := range n {
			touched |= m.pieces[from[i].piece].End | m.pieces[to[i].piece].End
		}
		runtime.KeepAlive(touched)
		for i := range n {
			runs = m.appendBetween(runs, from[i], to[i])
		}
	}
	return runs
}

// appendBetween appends the runs of the rows that lie between from and to, which is left out.
func (m *folderMap) appendBetween(runs []run, from, to pieceRow) []run {
	if from.piece == to.piece {
		return append(runs, run{Start: from.row, End: to.row})
	}
	runs = append(runs, run{Start: from.row, End: m.pieces[from.piece].End})
	runs = append(runs, m.pieces[from.piece+1:to.piece]...)
	return appendRun(runs, run{Start: m.pieces[to.piece].Start, End: to.row})
}

func covers(sorted []span, position uint32) bool {
	i := sort.Search(len(sorted), func(i int) bool { return sorted[i].end > position })
	return i < len(sorted) && sorted[i].start <= position
}

// A positionSet counts its members below any position. A sparse one is a sorted list, so that a small segment costs
// little however many folders there are.
type positionSet struct {
	size   uint32
	dense  ranking
	sparse []uint32
}

// newPositionSet may keep and reorder the positions, which are below size.
func newPositionSet(positions []uint32, size int) positionSet {
	s := positionSet{size: uint32(size)}
	if len(positions) <= 16 || 1024*len(positions) < size {
		slices.Sort(positions)
		s.sparse = slices.Compact(positions)
		return s
	}
	s.dense = newRanking(size)
	for _, position := range positions {
		s.dense.add(position)
	}
	s.dense.seal()
	return s
}

// below also takes the positions of folders that are newer than the set.
func (s *positionSet) below(position uint32) uint32 {
	if s.dense != nil {
		return s.dense.below(min(position, s.size))
	}
	n, _ := slices.BinarySearch(s.sparse, position)
	return uint32(n)
}
