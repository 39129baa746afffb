package shard

import (
	"slices"
	"sync/atomic"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/sets"
)

// A document's departure is a wall, and a folder's cuts off the grants from above. A search judges the departures of the
// rows that it asks the rule about, so it pays nothing for the others. That is exact, but slow for a user who is kept from
// many rows. So departures are also judged at some evenly spaced rows, the probes. If those show that leaving rows out of
// the plan costs less than refusing them, the search does so. See journal/shards-judge-departures.md.

const (
	probes = 64
	// rowsPerVerdict is how many refusals a plan must spare for each departure that it judges.
	rowsPerVerdict = 2
)

// userDepartures is the part of userAccess that is about departures.
type userDepartures struct {
	judge        access.Judge
	isJudgeReady bool
	// asked is the share of its plan's rows that the search may ask the rule about.
	asked float64
	// grantsAt has the folders of userAccess.grants, if the tree has departures.
	grantsAt sets.HashSet
	// lastCut is to isCutOff as userAccess.lastLimited is to isLimitedAway.
	lastCut atomic.Uint64
}

// readyJudge is part of applyRules.
func (q *searcher) readyJudge() {
	if q.isJudgeReady = q.shard.hasDepartures.Load(); q.isJudgeReady {
		q.judge.Reset(q.shard.frozen, q.req.Principals, q.req.Time)
	}
}

// expectPostings comes before the plan of a search that asks only about the rows of some of the current part's postings.
func (q *searcher) expectPostings(postings int) {
	q.asked = min(1, float64(postings)/float64(q.part.Rows()))
}

// isWorthJudging reports whether leaving some rows out of a plan pays for judging so many departures.
func (q *searcher) isWorthJudging(departures, rows int) bool {
	return q.asked*float64(rows) > float64(rowsPerVerdict*departures)
}

func (q *searcher) isKeptOutBy(departures []uint64) bool {
	return q.isJudgeReady && slices.ContainsFunc(departures, q.judge.KeepsOut)
}

// cutsOff reports whether no grant at or above a folder reaches into it, because of the folder's own departures.
func (q *searcher) cutsOff(folder access.FolderID) bool {
	return !q.grantsAt.Has(uint64(folder)) && q.isKeptOutBy(q.shard.folderDepartures.Get(uint64(folder)))
}

// isCutOff reports whether a departure lies between a folder and the user's nearest grant.
func (q *searcher) isCutOff(folder access.FolderID) bool {
	last := q.lastCut.Load()
	if last/2 != uint64(folder) {
		if last = 2 * uint64(folder); q.walkToGrant(folder) {
			last++
		}
		q.lastCut.Store(last)
	}
	return last%2 == 1
}

func (q *searcher) walkToGrant(folder access.FolderID) (isCutOff bool) {
	for above, link := range q.view.tree.Chain(folder) {
		if q.grantsAt.Has(uint64(above)) {
			return false
		}
		if link.HasDeparted() && q.cutsOff(above) {
			return true
		}
	}
	return false
}

// cutGrants takes out of q.granted the folders that are worth it, of those that departures cut off.
func (q *searcher) cutGrants() {
	t, members := q.view.tree, q.grantsAt.Members[:0]
	for _, folder := range q.grants {
		members = append(members, uint64(folder))
	}
	q.grantsAt.Reset(members)
	q.lastCut.Store(2 * uint64(access.NoFolder))

	var cut []access.FolderID
	isCut := func(folder access.FolderID) bool { return q.granted.Has(t.Position(folder)) && q.cutsOff(folder) }
	scatteredRows := 0 // a folder that only one probe lies in stands for others like it
	for _, probed := range q.view.probed {
		if isCut(probed.folder) {
			cut, scatteredRows = append(cut, probed.folder), scatteredRows+probed.likeRows
		}
	}
	if q.isWorthJudging(len(t.Departed), scatteredRows) {
		cut = cut[:0]
		for _, folder := range t.Departed {
			if isCut(folder) {
				cut = append(cut, folder)
			}
		}
	}
	if len(cut) > 0 {
		q.granted.Cut(t, q.grants, cut)
	}
}

// A probedFolder has a departure, and a probe at or below it.
type probedFolder struct {
	folder access.FolderID
	// likeRows is how many rows the probe stands for, or 0 if the folder has several probes.
	likeRows int
}

// probeFolders returns the folders whose departures every search judges.
func probeFolders(v *view) (probed []probedFolder) {
	if len(v.tree.Departed) == 0 {
		return nil
	}
	rows := 0
	for i := range v.parts {
		rows += v.parts[i].Rows()
	}
	step, row := rows/probes+1, 0
	for i := range v.parts {
		p := &v.parts[i]
		for ; row < p.Rows(); row += step {
			for folder, link := range v.tree.Chain(p.segment.slots[p.SlotOf(uint32(row))].state().folder()) {
				if !link.HasDeparted() {
					continue
				}
				if at := slices.IndexFunc(probed, func(other probedFolder) bool { return other.folder == folder }); at >= 0 {
					probed[at].likeRows = 0
				} else {
					probed = append(probed, probedFolder{folder, step})
				}
			}
		}
		row -= p.Rows()
	}
	return probed
}

// dropDeparted takes out of some runs the documents that their own departures hide, if that is worth it.
func (q *searcher) dropDeparted(runs []sets.Run) []sets.Run {
	p, planned, hiddenRows := q.part, 0, 0
	for _, r := range runs {
		planned += int(r.End - r.Start)
	}
	// A few probes will do, since only a user who is kept from much of the plan gains.
	step, row := planned/(probes/8)+1, 0
	for _, r := range runs {
		for ; row < int(r.End-r.Start); row += step {
			slot := &p.segment.slots[p.SlotOf(r.Start+uint32(row))]
			if slot.state().is(hasDepartures) && q.isKeptOutBy(q.shard.docDepartures.Get(slot.key)) {
				hiddenRows += step
			}
		}
		row -= int(r.End - r.Start)
	}
	if !q.isWorthJudging(p.hidden.departures.Len(), hiddenRows-int(p.Size())/64) {
		return runs
	}
	q.dropMarked(runs, q.markDeparted)
	q.other.Runs = q.appendRowsOfSlots(q.other.Runs[:0])
	return q.keep(runs, q.other.Runs)
}

// markDeparted sets the slots that had a departure which keeps the user out, when the part's index was made.
func (q *searcher) markDeparted(slots sets.Bitmap) {
	for departure, runs := range q.part.hidden.departures.All {
		if q.judge.KeepsOut(departure) {
			slots.SetRuns(runs)
		}
	}
}
