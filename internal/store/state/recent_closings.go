package state

import (
	"encoding/binary"
	"slices"
	"sort"
)

// recentClosings repeats in memory every closing after a revision. Nearly every basis is within it.
type recentClosings struct {
	after    uint64
	closings []closingRecord
	// added counts the bytes of all the closings that it has ever had.
	added int
	// last has the revision that last closed each of their hashes.
	last map[uint64]uint64
}

type closingRecord struct {
	revision uint64
	hashes   []byte
	// before is recentClosings.added without it.
	before int
}

func (r *recentClosings) add(c closingRecord) {
	if r.last == nil {
		r.last = map[uint64]uint64{}
	}
	for hash := range slices.Chunk(c.hashes, hashSize) {
		r.last[binary.LittleEndian.Uint64(hash)] = c.revision
	}
	c.before, r.added = r.added, r.added+len(c.hashes)
	r.closings = append(r.closings, c)
	for len(r.closings) > keptClosings || r.bytesOf(r.closings) > maxClosingsRead {
		r.dropOldest()
	}
}

func (r *recentClosings) dropOldest() {
	oldest := r.closings[0]
	for encoded := range slices.Chunk(oldest.hashes, hashSize) {
		if hash := binary.LittleEndian.Uint64(encoded); r.last[hash] == oldest.revision {
			delete(r.last, hash)
		}
	}
	r.closings[0] = closingRecord{}
	r.closings, r.after = r.closings[1:], oldest.revision
}

// since returns the closings after a revision that is no older than r.after.
func (r *recentClosings) since(revision uint64) []closingRecord {
	return r.closings[sort.Search(len(r.closings), func(i int) bool { return r.closings[i].revision > revision }):]
}

// bytesOf takes the newest closings.
func (r *recentClosings) bytesOf(newest []closingRecord) int {
	if len(newest) == 0 {
		return 0
	}
	return r.added - newest[0].before
}

// findLate notes what a guard would find by reading the closings after oldest, in up to most bytes, and reports whether
// that is all. It costs the same however old the basis is. Reading doesn't, so a backlog would make each write dearer.
func (r *recentClosings) findLate(g *guard, oldest uint64, most int) (complete bool) {
	if oldest < r.after || r.bytesOf(r.since(oldest)) >= most {
		return false
	}
	for hash := range g.opened {
		last := r.last[hash]
		if last <= g.basisOf(hash).GetRevision() {
			continue
		}
		_, isOwn := slices.BinarySearch(g.own, last)
		if _, hasValue := g.values[hash]; isOwn || hasValue {
			return false // that closing may not count, and an earlier one may
		}
		g.noteLate(hash)
	}
	return true
}
