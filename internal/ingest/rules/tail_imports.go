package rules

import (
	"encoding/json"
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/age"
)

// mostImportedBytes bounds a note's size. The earliest imports' ends give way.
const mostImportedBytes = 32 << 10

// ImportedEnds are the ends of one import's files. They tell of a cut in a sync that has some of the same rows.
type ImportedEnds struct {
	// Sample has the digests of some of its rows.
	Sample []uint32 `json:"sample"`
	Tails  []Tail   `json:"tails"`
	// Replaced is when a later edition first lacked one of the ends.
	Replaced time.Time `json:"replaced,omitzero"`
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
	all = append(all, ImportedEnds{Sample: wanted.sample(), Tails: witnesses(tails)})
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
func (n Note) latestEnds(d *Diff, now time.Time) []Tail {
	wanted := d.wanted
	ends, shares := witnesses(n.Last), n.sharesOfImports(wanted)
	isLikeNone := len(ends) == 0 && !slices.ContainsFunc(shares, func(share float64) bool { return share > 0 })
	for i, share := range shares {
		e := n.Imported[i]
		if !e.Replaced.IsZero() && now.Sub(e.Replaced) >= age.Memory {
			continue
		}
		for _, t := range e.Tails {
			isEmptied := func(end fileEnd) bool { return len(end.tail) == 0 && t.isNamedLike(end) }
			if share > 0 || isLikeNone || slices.ContainsFunc(wanted.ends, isEmptied) {
				ends = append(ends, t)
			}
		}
	}
	return ends
}
