package inverted

import (
	"iter"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

// A phrase of common words may be in no row, though most rows have all of its words. To spare reading their wordings,
// each row has a bit for each of keyword.PairHashes, which is set if two of its words in turn have that hash. The bits
// of one hash lie together for each window, so a phrase reads one bit a row for each of its pairs. A pair that a row
// of 1 KB lacks rules it out three times in four.

const windowGroups = windowRows / groupRows

func pairsSize(rows int) int { return 8 * keyword.PairHashes * groupsOf(rows) }

// pairsAt returns where the bits of a group and a hash are, among the pairs of an index with so many groups.
func pairsAt(group uint32, hash keyword.PairHash, groups uint32) uint32 {
	first := group &^ (windowGroups - 1)
	return first*keyword.PairHashes + uint32(hash)*min(windowGroups, groups-first) + group - first
}

func (x *Index) pairs() []uint64 {
	return segfile.Values[uint64](x.body[x.pairsStart:][:pairsSize(x.Rows())])
}

// addPairs writes the pairs, from the codes of the rows' wordings in order. It follows the rows themselves.
func (w *writer) addPairs(wordings iter.Seq2[uint32, []keyword.Code]) {
	var pace pacer
	groups, first := uint32(groupsOf(w.Rows())), uint32(0) // the first group of the window in hand
	bits := make([]uint64, keyword.PairHashes*min(windowGroups, groups))
	putUpTo := func(group uint32) {
		for ; first < group; first += windowGroups {
			w.put(segfile.Bytes(bits[:keyword.PairHashes*min(windowGroups, groups-first)]))
			clear(bits)
		}
	}
	var hashes []keyword.PairHash
	for row, codes := range wordings {
		putUpTo(row / groupRows &^ (windowGroups - 1))
		hashes = keyword.AppendPairs(hashes[:0], codes)
		for _, hash := range hashes {
			bits[pairsAt(row/groupRows-first, hash, groups-first)] |= 1 << (row % groupRows)
		}
		pace.step(len(hashes) / 2)
	}
	putUpTo(groups)
}

// keepPair keeps the rows of a batch that may have a pair.
func (b *batch) keepPair(x *Index, hash keyword.PairHash) {
	pairs, groups, masks := x.pairs(), uint32(groupsOf(x.Rows())), b.masks[:len(b.groups)]
	for i, group := range b.groups {
		masks[i] &= pairs[pairsAt(group, hash, groups)]
	}
}

// rowsWithPairs returns the rows of a group that may have all of some pairs. It verifies what it reads.
func (x *Index) rowsWithPairs(group uint32, hashes []keyword.PairHash) uint64 {
	rows := ^uint64(0)
	for _, hash := range hashes {
		bits := x.pairs()[pairsAt(group, hash, uint32(groupsOf(x.Rows()))):][:1]
		rows &= bits[0]
		x.file.Verify(segfile.Bytes(bits))
	}
	return rows
}
