package tree

import (
	"slices"

	"larkmoor.example/picket/internal/schema/traceset"
)

// These compare what closes two files. Viewers and walls are compared by name, without looking into groups, which errs
// towards closing.

// isStricter reports whether a file has a wall, level or expiry that another lacks. What the other has only provisionally
// doesn't count, since one answer may take it away.
func (m *matcher) isStricter(from, to string) bool {
	return m.expiresSooner(from, to) || !m.ownsWalls(from, to) && m.hasMoreWalls(from, to)
}

func (m *matcher) hasMoreWalls(from, to string) bool {
	theirs, own := m.accessOf(from), m.accessOf(to)
	if own.Provisional {
		own = Access{}
	}
	return theirs.Level > own.Level || !isSubset(theirs.Walls, own.Walls)
}

func (t *Tree) expiresSooner(from, to string) bool {
	theirs, own := t.stored[from].GetExpiresAt(), t.stored[to].GetExpiresAt()
	return theirs != nil && (own == nil || theirs.AsTime().Before(own.AsTime()))
}

// mayRestrict reports whether a link between two files could pass on anything but retracted text. Only the permission
// store can tell what a revocation, or a folder that a person has chosen, means for the other.
func (m *matcher) mayRestrict(from, to string) bool {
	a := m.accessOf(from)
	isPinned := slices.ContainsFunc(a.Pinned, func(object string) bool { return !slices.Contains(m.accessOf(to).Pinned, object) })
	mayRegain := a.Excludes && !isSubset(m.viewersToCome(to), a.Viewers)
	return m.isStricter(from, to) || a.Held || (isPinned || mayRegain || a.Hidden) && !m.ownsWalls(from, to)
}

// isRestricted is mayRestrict, and counts any retraction.
func (m *matcher) isRestricted(from, to string) bool {
	return m.restrictsText(from) || m.mayRestrict(from, to)
}

// IsByPath reports whether the sources of both files own their access lists.
func (t *Tree) IsByPath(from, to string) bool { return t.roots.isByPath(from) && t.roots.isByPath(to) }

// ownsWalls reports whether walls stay behind when text moves. They follow it into a root by path from any other, and out of
// a connected share: that says its own rules with gates, so its walls are people's.
func (t *Tree) ownsWalls(from, to string) bool { return t.IsByPath(from, to) && !t.isConnected(from) }

// witnessBatch is how many files' rules are read at once. The first few nearly always show that a common sentence is open.
const witnessBatch = 32

// isOpen reports whether everybody who will read a file can read one of its traces already: files with no restriction
// that it lacks serve the trace, and between them have all of its viewers. Those that skip picks don't count.
func (m *matcher) isOpen(t traceset.Trace, to string, skip func(id string) bool) bool {
	unserved, servers := m.viewersToCome(to), m.whereabouts[t].servers
	gates, common := m.gatesToCome(to), m.newCommonness(t)
	for size := witnessBatch; len(servers) > 0; size *= 4 {
		batch := servers[:min(size, len(servers))]
		servers = servers[len(batch):]
		m.readAccess(batch)
		for _, id := range batch {
			a := m.accessOf(id)
			if id == to || skip != nil && skip(id) || a.Hidden || a.Unplaced && len(unserved) > 0 || m.isStricter(id, to) {
				continue
			}
			if !isSubset(m.gatesOfWitness(id), gates) {
				if m.isConnected(to) && common.add(id) {
					return true
				}
				continue
			}
			if unserved = slices.DeleteFunc(unserved, func(viewer string) bool { return slices.Contains(a.Viewers, viewer) }); len(unserved) == 0 {
				return true
			}
		}
	}
	return false
}

// viewersToCome has those of a file's folder too, which it lacks while it is withheld or has no text.
func (m *matcher) viewersToCome(id string) []string {
	return slices.Concat(m.accessOf(id).Viewers, m.accessOfFolder(m.Parent(id)).Viewers)
}

// gatesToCome goes by the server, since a file also has its earlier gates until the import is done.
func (m *matcher) gatesToCome(id string) []string {
	if share := m.shareOf(id); share != nil {
		return share.Files[id].Gates
	}
	return m.accessOf(id).Gates
}

// gatesOfWitness goes by the server too for a file whose text is unchanged. The cluster may have more for the time being:
// a pass shuts what it can't yet vouch for, and a directory keeps its joiners out.
func (m *matcher) gatesOfWitness(id string) []string {
	if m.isUnchanged(id) {
		return m.gatesToCome(id)
	}
	return m.accessOf(id).Gates
}

// isSubset takes sorted lists.
func isSubset(some, all []string) bool {
	return !slices.ContainsFunc(some, func(s string) bool { _, found := slices.BinarySearch(all, s); return !found })
}
