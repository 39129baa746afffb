package index

import (
	"sync/atomic"

	"larkmoor.example/picket/internal/index/blobstore"
)

// unnamedContent follows the blobs that no record is known to name: superseded versions, dropped copies, and whatever
// was staged and never committed. Nothing says whose text such a blob has, so a purge waits for them all.
type unnamedContent struct {
	// begun counts the sweeps that have begun. Every blob that was unnamed at the start of sweep number cleared
	// has since been erased, or named.
	begun, cleared atomic.Int64
	// since has the sweep that first found each blob, and earlier what the last sweep left of it.
	// Only the reclaimer uses them.
	since, earlier map[blobstore.Slot]int64
}

func (u *unnamedContent) beginSweep() {
	u.begun.Add(1)
	u.earlier, u.since = u.since, map[blobstore.Slot]int64{}
}

// suspect counts a blob as unnamed until it is settled, so a sweep that ends early clears nothing that it hasn't judged.
func (u *unnamedContent) suspect(slot blobstore.Slot) {
	first, known := u.earlier[slot]
	if !known {
		first = u.begun.Load()
	}
	u.since[slot] = first
}

// settle says that a record names the blob, or that the sweep will erase it.
func (u *unnamedContent) settle(slot blobstore.Slot) { delete(u.since, slot) }

// endSweep is for a sweep whose erasures have all succeeded.
func (u *unnamedContent) endSweep() {
	cleared := u.begun.Load()
	for _, first := range u.since {
		cleared = min(cleared, first-1)
	}
	u.cleared.Store(cleared)
}
