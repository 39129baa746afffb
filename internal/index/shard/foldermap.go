package shard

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
	occupied ranking  // positions that have groups
	first    []uint32 // by rank in occupied: where its groups start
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
	m := &folderMap{order: o, occupied: newRanking(o.size()), groups: make([]mappedGroup, len(groups))}
	for _, g := range groups {
		m.occupied.add(o.subtree[g.folder].start)
	}
	m.first = make([]uint32, m.occupied.seal()+1)
	rank := func(g group) uint32 { return m.occupied.below(o.subtree[g.folder].start) }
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

func (m *folderMap) appendRuns(runs []run, positions []span) []run {
	for _, s := range positions {
		lo, hi := m.occupied.below(s.start), m.occupied.below(s.end)
		if lo == hi {
			continue
		}
		for at, end := m.first[lo], m.first[hi]; at < end; {
			next := min(end, m.groups[at].until)
			runs = append(runs, run{Start: m.groups[at].rows.Start, End: m.groups[next-1].rows.End})
			at = next
		}
	}
	return runs
}
