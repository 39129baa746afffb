// Package model says what a search of the Larkmoor corpus should have returned,
// from the generator and the writes that were acknowledged. It shares no logic
// with the system that it checks, but for what package keyword makes of words.
package model

import (
	"sort"
	"sync"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

// Revisions is a revision of each store.
type Revisions struct{ Permissions, Versions uint64 }

// A Snapshot is what a response says it reflects.
type Snapshot struct {
	Revisions
	Time int64 // microseconds since 1970
}

// A Flip is a toggle's state from one revision on.
type Flip struct {
	Revision uint64
	On       bool
}

// A Version is a document's state from one revision on.
type Version struct {
	Revision, Number, Edition uint64
	Expires                   int64
	Retracted                 bool
	// WithoutLast means that only the last chunk is retracted.
	WithoutLast bool
	// RetractedAt is when its last retraction was acknowledged, in microseconds since 1970.
	RetractedAt int64
}

// History holds every acknowledged write since the reset that starts a run.
// Each list rises by revision. Different lists may be appended to at once, but
// nothing may be checked until all writes have been answered.
type History struct {
	// corrections has the words that took the place of each typo, by Question.
	corrections sync.Map

	World    *larkmoor.World
	Flips    [][]Flip    // by toggle
	Versions [][]Version // by place in World.Volatile
	Moves    [][]Flip    // by place in World.Moves; on means away

	// Toggles by their subject, folder and document.
	memberships, onFolder [][]int
	onDoc                 map[uint32][]int
	volatile              map[uint32]int
}

// NewHistory returns a history without writes.
func NewHistory(w *larkmoor.World) *History {
	h := &History{
		World: w, Flips: make([][]Flip, len(w.Toggles)), Versions: make([][]Version, len(w.Volatile)),
		Moves:       make([][]Flip, len(w.Moves)),
		memberships: make([][]int, len(w.MemberOf)), onFolder: make([][]int, len(w.Folders)),
		onDoc: map[uint32][]int{}, volatile: map[uint32]int{},
	}
	for i, t := range w.Toggles {
		switch t.Relation {
		case larkmoor.Member:
			h.memberships[t.Subject] = append(h.memberships[t.Subject], i)
		case larkmoor.FolderViewer:
			h.onFolder[t.Object] = append(h.onFolder[t.Object], i)
		case larkmoor.DocViewer, larkmoor.DocBlocked:
			h.onDoc[t.Object] = append(h.onDoc[t.Object], i)
		}
	}
	for i, doc := range w.Volatile {
		h.volatile[doc] = i
	}
	return h
}

func (h *History) isOn(toggle int, revision uint64) bool { return isOnAt(h.Flips[toggle], revision) }

func isOnAt(flips []Flip, revision uint64) bool {
	n := sort.Search(len(flips), func(i int) bool { return flips[i].Revision > revision })
	return n > 0 && flips[n-1].On
}

// A document is a larkmoor.Doc with the writes that concern it.
type document struct {
	larkmoor.Doc
	toggles  []int
	volatile bool
	versions []Version
	// claim is the rule of its claim's folder, and move that folder's move. Either may be nil.
	claim *larkmoor.Rule
	move  *larkmoor.Move
}

func (h *History) document(doc uint32) document {
	d := document{Doc: h.World.Doc(doc), toggles: h.onDoc[doc]}
	if i, ok := h.volatile[doc]; ok {
		d.volatile, d.versions = true, h.Versions[i]
	}
	if d.Claim != larkmoor.NoClaim {
		d.claim = &h.World.ClaimFolders[d.Claim].Rule
	}
	if uint64(d.Claim) < uint64(len(h.World.Moves)) {
		d.move = &h.World.Moves[d.Claim]
	}
	return d
}

// at returns the document's state at a revision of the version store.
func (d *document) at(revision uint64) Version {
	if !d.volatile {
		return Version{Number: 1, Expires: d.Expires}
	}
	n := sort.Search(len(d.versions), func(i int) bool { return d.versions[i].Revision > revision })
	if n == 0 {
		return Version{Retracted: true}
	}
	return d.versions[n-1]
}

// liveChunks says how many of the document's first chunks may be returned at a time.
func (d *document) liveChunks(v Version, time int64) uint32 {
	switch {
	case v.Retracted || time >= v.Expires:
		return 0
	case v.WithoutLast:
		return d.Chunks - 1
	}
	return d.Chunks
}

// MakeAllVolatile adds the other documents to World.Volatile, as they were loaded. Once one of them has been written,
// no other History fits the cluster.
func (h *History) MakeAllVolatile() {
	for doc := range uint32(h.World.Documents) {
		if d := h.document(doc); !d.volatile {
			h.volatile[doc] = len(h.World.Volatile)
			h.World.Volatile = append(h.World.Volatile, doc)
			h.Versions = append(h.Versions, []Version{d.at(0)})
		}
	}
}
