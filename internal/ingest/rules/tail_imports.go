package rules

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/ingest/age"
)

// mostImportedBytes bounds a note's size. The earliest imports' ends give way.
const mostImportedBytes = 32 << 10

// ImportedEnds are the ends of one import's files. They tell of a cut in a sync that has some of the same rows.
type ImportedEnds struct {
	// Sample has the digests of some of its rows.
	Sample []uint32 `json:"sample"`
	Tails  []Tail   `json:"tails"`
	// Filter has a bit for each of its rows. Release 0.3.0 kept none.
	Filter []byte `json:"filter,omitempty"`
	// Replaced is when a later edition first lacked one of the ends.
	Replaced time.Time `json:"replaced,omitzero"`
}

// filterBits is the size of a Filter. That of a large import is full, and so stands for any row.
const filterBits = 1024

func filterBit(r Rule) (place int, mask byte) {
	bit := xxh3.HashStringSeed(r.Subject, xxh3.HashString(r.Object)) % filterBits
	return int(bit / 8), 1 << (bit % 8)
}

func (s *Set) filter() []byte {
	filter := make([]byte, filterBits/8)
	for _, r := range s.rules {
		place, mask := filterBit(r)
		filter[place] |= mask
	}
	return filter
}

func (e ImportedEnds) mayHave(r Rule) bool {
	place, mask := filterBit(r)
	return place >= len(e.Filter) || e.Filter[place]&mask != 0
}

// WithImportedEnds returns the note with the ends of an import's files, in place of its last edition's unless it lacks those.
func (n Note) WithImportedEnds(wanted *Set, now time.Time) Note {
	var all []ImportedEnds
	for i, share := range n.sharesOfImports(wanted) {
		earlier := n.Imported[i]
		isEdition := share >= editionShare
		if isEdition && earlier.Replaced.IsZero() {
			earlier.Replaced = now
		}
		if !isEdition || slices.ContainsFunc(earlier.Tails, func(t Tail) bool { return wanted.lacks(t, 1) }) {
			all = append(all, earlier)
		}
	}
	tails, _ := wanted.tails(0) // if some don't fit there, the rest don't here
	all = append(all, ImportedEnds{Sample: wanted.sample(), Tails: witnesses(tails), Filter: wanted.filter()})
	first, size := len(all), 0
	for ; first > 0; first-- {
		encoded, _ := json.Marshal(all[first-1]) // it has only strings, numbers and a time of today
		if size += len(encoded); size > mostImportedBytes {
			break
		}
	}
	n.Imported = all[first:]
	return n
}

func (n Note) sharesOfImports(wanted *Set) []float64 {
	var samples [][]uint32
	for _, imported := range n.Imported {
		samples = append(samples, imported.Sample)
	}
	return wanted.shares(samples)
}

// latestEnds returns the ends that a sync should have: the last one's, and those of the imports since that it has rows of.
// A first sync that has rows of none may have lost any of them. A file without rows is known by its name.
// An import also counts if the sync lacks a pinned row that it may have had, since its file may have been left out.
func (n Note) latestEnds(d *Diff, now time.Time) []Tail {
	wanted, lacked := d.wanted, d.lackedPins()
	ends, shares := witnesses(n.Last), n.sharesOfImports(wanted)
	isLikeNone := len(ends) == 0 && !slices.ContainsFunc(shares, func(share float64) bool { return share > 0 })
	for i, share := range shares {
		e := n.Imported[i]
		if !e.Replaced.IsZero() && now.Sub(e.Replaced) >= age.Memory {
			continue
		}
		for _, t := range e.Tails {
			isEmptied := func(end fileEnd) bool { return len(end.tail) == 0 && t.isNamedLike(end) }
			if share > 0 || isLikeNone || slices.ContainsFunc(lacked, e.mayHave) || slices.ContainsFunc(wanted.ends, isEmptied) {
				ends = append(ends, t)
			}
		}
	}
	return ends
}
