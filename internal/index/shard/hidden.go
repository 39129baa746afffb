package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/sets"
)

// hidden says which of a segment's documents their own rules and versions hid when its index was made. Its bitmaps
// are by slot, so that any mix of causes costs a search one pass over a few words for each. It may miss documents, and
// says nothing about those in index.changed.
type hidden struct {
	// gone has the dead documents, and those whose chunks are all retracted.
	gone sets.Bitmap
	// expired holds from expiredBy on.
	expired   sets.Bitmap
	expiredBy int64
	// staleAt is when so many more documents will have expired that the bitmaps are worth making again.
	staleAt int64

	levels access.LevelMasks
	// walls has runs of slots, by principal. Principals with many runs are in wideWalls too.
	walls     *sets.Postings
	wideWalls map[uint64]sets.Bitmap
	// departures has runs of slots, by departure.
	departures *sets.Postings
}

// hiddenOf takes no lock. now is in microseconds since 1970.
func (s *Shard) hiddenOf(seg *segment, now int64) hidden {
	size := int(seg.Size())
	h := hidden{gone: sets.NewBitmap(size), expired: sets.NewBitmap(size)}
	byLevel, coming := map[uint8]sets.Bitmap{}, soonest{count: s.backlogLimit(seg), cutoff: never}
	var walls, departures []sets.Posting
	var pace pace.Pacer
	for i := range seg.Size() {
		pace.Step(1)
		slot := &seg.slots[i]
		st := slot.state()
		if !st.is(live) || st.is(hasRetractions) && s.whollyRetracted(seg, i) {
			h.gone.Set(i)
			continue
		}
		if expires := slot.expires.Load(); expires <= now {
			h.expired.Set(i)
			h.expiredBy = max(h.expiredBy, expires)
		} else {
			coming.add(expires)
		}
		if level := st.level(); level > 0 {
			if byLevel[level] == nil {
				byLevel[level] = sets.NewBitmap(size)
			}
			byLevel[level].Set(i)
		}
		if st.is(hasWalls) {
			walls = sets.AppendPostings(walls, s.walls.Get(slot.key), sets.Run{Start: i, End: i + 1})
		}
		if st.is(hasDepartures) {
			departures = sets.AppendPostings(departures, s.docDepartures.Get(slot.key), sets.Run{Start: i, End: i + 1})
		}
	}
	h.staleAt, h.levels, h.walls = coming.last(), access.NewLevelMasks(byLevel), sets.PostingsOf(walls)
	h.wideWalls, h.departures = wideWallsOf(h.walls, size), sets.PostingsOf(departures)
	return h
}

func (s *Shard) whollyRetracted(seg *segment, slot uint32) bool {
	rows := seg.RowsOf(slot)
	retracted, _ := slices.BinarySearch(s.retracted.Get(seg.slots[slot].key), uint64(rows.End-rows.Start))
	return retracted == int(rows.End-rows.Start)
}

// wideWallsOf makes a bitmap for each principal whose runs would take longer to go through.
func wideWallsOf(walls *sets.Postings, slots int) map[uint64]sets.Bitmap {
	wide := map[uint64]sets.Bitmap{}
	for principal, runs := range walls.All {
		if len(runs) > 2+slots/256 {
			wide[principal] = sets.NewBitmap(slots)
			wide[principal].SetRuns(runs)
		}
	}
	return wide
}

// mark sets the slots that are hidden from a user at a time.
func (h *hidden) mark(slots sets.Bitmap, principals []uint64, level uint32, time int64) {
	slots.Add(h.gone)
	slots.Add(h.levels.Above(level))
	if time >= h.expiredBy {
		slots.Add(h.expired)
	}
	for _, principal := range principals {
		runs := h.walls.Get(principal)
		if len(runs) == 0 {
			continue
		}
		if wide, ok := h.wideWalls[principal]; ok {
			slots.Add(wide)
		} else {
			slots.SetRuns(runs)
		}
	}
}

// soonest finds the time by which a number of the given times have come.
type soonest struct {
	count  int
	cutoff int64
	times  []int64
}

func (s *soonest) add(time int64) {
	if time >= s.cutoff {
		return
	}
	if s.times = append(s.times, time); len(s.times) >= 2*s.count {
		s.last()
	}
}

// last returns never if there are too few times.
func (s *soonest) last() int64 {
	if len(s.times) >= s.count {
		slices.Sort(s.times)
		s.times, s.cutoff = s.times[:s.count], s.times[s.count-1]
	}
	return s.cutoff
}
