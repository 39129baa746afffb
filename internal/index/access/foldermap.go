package access

import (
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/sets"
)

// A Group is adjacent rows whose documents are in one folder.
type Group struct {
	Folder FolderID
	Rows   sets.Run
}

// A FolderMap turns spans of one order into runs of one segment. While the
// segment's rows are in that order, a span is one run; each folder or document
// that has moved since only splits it.
type FolderMap struct {
	Order    *Order
	occupied positionSet // positions that have groups
	// pieces has all the rows in the order of their positions, in as few runs as that allows, and then an empty run.
	pieces []sets.Run
	// Starts says where among the pieces each occupied position's rows begin, by its rank, and where the last ones end.
	Starts []PieceRow
	Groups int
	// Crowded has a bit for each 64 positions, which is set if they have crowdedRows or more. It is nil if none have.
	Crowded sets.Bitmap
}

// crowdedRows makes folders of about 64 rows each. From there on, a plan gains by leaving out a single folder.
const crowdedRows = 64 * 64

func crowdedOf(groups []Group, positions []uint32, size uint32) (crowded sets.Bitmap) {
	if len(groups) == 0 || groups[len(groups)-1].Rows.End < crowdedRows {
		return nil
	}
	rows := make([]uint32, size/64+1)
	for i, g := range groups {
		word := positions[i] / 64
		if rows[word] += g.Rows.End - g.Rows.Start; rows[word] >= crowdedRows {
			if crowded == nil {
				crowded = sets.NewBitmap(len(rows))
			}
			crowded.Set(word)
		}
	}
	return crowded
}

// A PieceRow is a row in one of a folderMap's pieces.
type PieceRow struct{ piece, row uint32 }

// NewFolderMap maps one order of the folders to a segment's rows.
func NewFolderMap(groups []Group, o *Order) *FolderMap {
	var pace pace.Pacer
	positions, size := make([]uint32, len(groups)), uint32(0)
	for i, g := range groups {
		pace.Step(1)
		positions[i] = o.Position(g.Folder)
		size = max(size, positions[i]+1)
	}
	m := &FolderMap{Order: o, occupied: newPositionSet(slices.Clone(positions), int(size)), Groups: len(groups)}
	m.Crowded = crowdedOf(groups, positions, size)
	sorted, first := m.sortByPosition(groups, positions)
	m.Starts = make([]PieceRow, len(first))
	for rank := range len(first) - 1 {
		pace.Step(1)
		own := sorted[first[rank]:first[rank+1]]
		m.pieces = sets.AppendRun(m.pieces, own[0])
		m.Starts[rank] = PieceRow{uint32(len(m.pieces) - 1), own[0].Start}
		for _, rows := range own[1:] {
			m.pieces = sets.AppendRun(m.pieces, rows)
		}
	}
	m.Starts[len(first)-1].piece = uint32(len(m.pieces))
	m.pieces = append(m.pieces, sets.Run{})
	return m
}

// sortByPosition returns the rows of some groups, and where those of each rank start among them, and end.
func (m *FolderMap) sortByPosition(groups []Group, positions []uint32) (sorted []sets.Run, first []uint32) {
	var pace pace.Pacer
	sorted, first = make([]sets.Run, len(groups)), make([]uint32, m.occupied.below(m.occupied.size)+1)
	for _, position := range positions {
		pace.Step(1)
		first[m.occupied.below(position)]++
	}
	for i := 1; i < len(first); i++ {
		first[i] += first[i-1]
	}
	for i, g := range slices.Backward(groups) {
		pace.Step(1)
		next := &first[m.occupied.below(positions[i])]
		*next--
		sorted[*next] = g.Rows
	}
	return sorted, first
}

func (m *FolderMap) Folders() int { return len(m.Starts) - 1 }

// Breaks counts the groups whose rows don't follow those of the group before.
func (m *FolderMap) Breaks() int { return max(0, len(m.pieces)-2) }

// AppendRuns appends the rows of the folders in sorted spans of positions.
func (m *FolderMap) AppendRuns(runs []sets.Run, positions []sets.Span) []sets.Run {
	var from, to pieceRows
	for some := range slices.Chunk(positions, len(from)) {
		n := m.locate(some, &from, &to)
		var touched uint32
		for i := range n { // so that the cache misses overlap
			touched |= m.pieces[from[i].piece].End | m.pieces[to[i].piece].End
		}
		runtime.KeepAlive(touched)
		for i := range n {
			runs = m.appendBetween(runs, from[i], to[i])
		}
	}
	return runs
}

type pieceRows [128]PieceRow

// locate sets where the rows of some sorted spans start and end, leaves out the spans that have none, and counts the others.
func (m *FolderMap) locate(positions []sets.Span, from, to *pieceRows) (n int) {
	var ranks [len(from)]sets.Span
	if m.occupied.dense == nil {
		n = m.occupied.rankSparse(positions, ranks[:])
	} else { // each of these loops is so tight that its cache misses overlap
		for _, s := range positions {
			ranks[n] = sets.Span{Start: m.occupied.below(s.Start), End: m.occupied.below(s.End)}
			n += int((ranks[n].Start - ranks[n].End) >> 31) // unless it is empty
		}
	}
	for i, r := range ranks[:n] {
		from[i], to[i] = m.Starts[r.Start], m.Starts[r.End]
	}
	return n
}

// rankSparse sets the ranks of those of some sorted spans that have members, and counts them.
func (s *positionSet) rankSparse(positions, ranks []sets.Span) (n int) {
	const stride = 16
	occupied, rank := s.sparse, int(s.below(positions[0].Start))
	rankOf := func(position uint32) uint32 {
		for rank+stride < len(occupied) && occupied[rank+stride] < position {
			rank += stride
		}
		for rank < len(occupied) && occupied[rank] < position {
			rank++
		}
		return uint32(rank)
	}
	for _, span := range positions {
		if rank == len(occupied) {
			break
		}
		if span.End <= occupied[rank] {
			continue
		}
		if from, to := rankOf(span.Start), rankOf(span.End); from < to {
			ranks[n], n = sets.Span{Start: from, End: to}, n+1
		}
	}
	return n
}

// appendBetween appends the runs of the rows that lie between from and to, which is left out.
func (m *FolderMap) appendBetween(runs []sets.Run, from, to PieceRow) []sets.Run {
	if from.piece == to.piece {
		return append(runs, sets.Run{Start: from.row, End: to.row})
	}
	runs = append(runs, sets.Run{Start: from.row, End: m.pieces[from.piece].End})
	runs = append(runs, m.pieces[from.piece+1:to.piece]...)
	return sets.AppendRun(runs, sets.Run{Start: m.pieces[to.piece].Start, End: to.row})
}

// A positionSet counts its members below any position. A sparse one is a sorted list, so that a small segment costs
// little however many folders there are.
type positionSet struct {
	size   uint32
	dense  sets.Ranking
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
	s.dense = sets.NewRanking(size)
	for _, position := range positions {
		s.dense.Add(position)
	}
	s.dense.Seal()
	return s
}

// below also takes the positions of folders that are newer than the set.
func (s *positionSet) below(position uint32) uint32 {
	if s.dense != nil {
		return s.dense.Below(min(position, s.size))
	}
	n, _ := slices.BinarySearch(s.sparse, position)
	return uint32(n)
}
