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
	first    []uint32    // by rank in occupied: where its groups start
	groups   []mappedGroup
	// breaks counts the groups whose rows don't follow the previous one's.
	breaks int
}

type mappedGroup struct {
	rows run
	// until is the first later group whose rows don't follow on from this one's.
	until uint32
}

func newFolderMap(groups []group, o *order) *folderMap {
	var pace pacer
	positions, size := make([]uint32, len(groups)), uint32(0)
	for i, g := range groups {
		pace.step(1)
		positions[i] = o.position(g.folder)
		size = max(size, positions[i]+1)
	}
	m := &folderMap{order: o, groups: make([]mappedGroup, len(groups))}
	m.occupied = newPositionSet(positions, int(size))
	m.first = make([]uint32, m.occupied.below(size)+1)
	rank := func(g group) uint32 {
		pace.step(1)
		return m.occupied.below(o.position(g.folder))
	}
	for _, g := range groups {
		m.first[rank(g)]++
	}
	for i := 1; i < len(m.first); i++ {
		m.first[i] += m.first[i-1]
	}
	for i := len(groups) - 1; i >= 0; i-- {
		next := &m.first[rank(groups[i])]
		*next--
		m.groups[*next].rows = groups[i].rows
	}
	until := len(groups)
	for i := len(groups) - 1; i >= 0; i-- {
		m.groups[i].until = uint32(until)
		if i > 0 && m.groups[i-1].rows.End != m.groups[i].rows.Start {
			until = i
			m.breaks++
		}
	}
	return m
}

func (m *folderMap) folders() int { return len(m.first) - 1 }

// appendRuns appends the rows of the folders in sorted spans of positions.
func (m *folderMap) appendRuns(runs []run, positions []span) []run {
	if few := m.occupied.sparse; m.occupied.dense == nil && len(few) < len(positions) {
		for rank, position := range few {
			if covers(positions, position) {
				runs = m.appendGroups(runs, span{m.first[rank], m.first[rank+1]})
			}
		}
		return runs
	}
	// Each of these loops is so tight that its cache misses overlap.
	var groups [64]span
	for some := range slices.Chunk(positions, len(groups)) {
		for i, s := range some {
			groups[i] = span{m.first[m.occupied.below(s.start)], m.first[m.occupied.below(s.end)]}
		}
		var touched uint32
		for _, g := range groups[:len(some)] {
			touched |= m.groups[max(g.end, 1)-1].until
		}
		runtime.KeepAlive(touched)
		for _, g := range groups[:len(some)] {
			runs = m.appendGroups(runs, g)
		}
	}
	return runs
}

func (m *folderMap) appendGroups(runs []run, groups span) []run {
	for at, end := groups.start, groups.end; at < end; {
		next := min(end, m.groups[at].until)
		runs = append(runs, run{Start: m.groups[at].rows.Start, End: m.groups[next-1].rows.End})
		at = next
	}
	return runs
}

// nearlyAllIn reports whether a few spans of positions hold seven eighths of the groups.
func (m *folderMap) nearlyAllIn(positions []span) bool {
	if len(positions) > m.breaks/8 {
		return false // counting would cost about as much as it could save
	}
	groups := uint32(0)
	for _, s := range positions {
		groups += m.first[m.occupied.below(s.end)] - m.first[m.occupied.below(s.start)]
	}
	return int(groups) >= len(m.groups)-len(m.groups)/8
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
