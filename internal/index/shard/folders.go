package shard

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/keys"
)

// userAccess is what the rules say about the user of one search. It is worked out only once it is needed, since a
// search for a rare word finds no row to ask about in most shards.
type userAccess struct {
	// rulesApplied and foldersOpened say that applyRules and openFolders have run in this search.
	rulesApplied, foldersOpened bool

	principals sets.HashSet
	wallsOnly  sets.HashSet // the groups of which the user has the walls, and no grants

	// By position in the view's tree, counting the folders above.
	granted access.Subtrees // the user is a viewer
	walled  access.Subtrees // a wall keeps the user out
	tooHigh sets.Bitmap     // a level keeps the user out; it belongs to the tree
	open    []sets.Span     // granted, and seldom either of the others

	// lastLimited is twice the folder that isLimitedAway was last asked about, plus 1 if the answer was yes. They are one
	// word, since the helpers of a wide search ask at once.
	lastLimited atomic.Uint64

	rules         []uint64 // the folderRules that name the user
	grants, walls []access.FolderID

	userDepartures
}

// applyRules looks up the user's principals, and finds the folders that grant and those that are closed.
func (q *searcher) applyRules() {
	if q.rulesApplied {
		return
	}
	s, t := q.shard, q.view.tree
	q.rulesApplied, q.tooHigh = true, t.LevelMasks.Above(q.req.Level)
	q.principals.Reset(s.principalNames.AppendKeys(q.principals.Members[:0], q.req.Principals))
	q.wallsOnly.Reset(s.principalNames.AppendKeys(q.wallsOnly.Members[:0], wallsOnlyAmong(q.req.Principals)))
	q.readyJudge()

	q.rules = s.folderRules.AppendValues(q.rules[:0], q.principals.Members)
	mayGrant := len(q.rules)
	q.rules = s.folderRules.AppendValues(q.rules, q.wallsOnly.Members)
	q.grants, q.walls = q.grants[:0], q.walls[:0]
	someEnd := false
	for i, encoded := range q.rules {
		switch rule := access.FolderRule(encoded); {
		case int(rule.Folder()) >= t.Size(): // newer than the view
		case rule.Kind() == access.End:
			someEnd = true
		case rule.Kind() == access.Wall:
			q.walls = append(q.walls, rule.Folder())
		case i < mayGrant:
			q.grants = append(q.grants, rule.Folder())
		}
	}
	if someEnd {
		q.dropEndedGrants()
	}
	q.granted.Reset(t)
	q.granted.Add(t, q.grants)
	if len(t.Departed) > 0 {
		q.cutGrants()
	}
	q.walled.Reset(t)
	q.walled.Add(t, q.walls)
	q.wallWidestLimits()
}

// wallsOnlyAmong returns the groups that are hinted at as walls-only. With their hint, they are no principal's name.
func wallsOnlyAmong(principals [][]byte) (groups [][]byte) {
	for _, name := range slices.Backward(principals) {
		if len(name) == 0 || name[0] != keys.WallsOnlyHint {
			break
		}
		groups = append(groups, name[1:])
	}
	return groups
}

func (q *searcher) isClosed(position uint32) bool {
	return q.tooHigh.Has(position) || q.walled.Has(position)
}

// A gap in a plan costs more than searching the few rows in it, and refusing those that score well. So in a long
// stretch of small granted folders, a plan overlooks the odd one that is closed.
const (
	leastOverlookingSpan = 64
	// mostOverlooked is how many of 64 folders in a row may have too high a level.
	mostOverlooked = 4
)

// openFolders returns sorted spans that hold every position that is granted and not closed.
func (q *searcher) openFolders() []sets.Span {
	if q.foldersOpened {
		return q.open
	}
	q.applyRules()
	q.foldersOpened, q.open = true, q.open[:0]
	for _, span := range q.granted.Spans { // so that the cache misses overlap
		q.touched += q.tooHigh.Word(span.Start/64) + q.tooHigh.Word(span.End/64)
	}
	walls := q.walled.Spans
	for _, rest := range q.granted.Spans {
		long := rest.End-rest.Start >= leastOverlookingSpan
		for len(walls) > 0 && walls[0].End <= rest.Start {
			walls = walls[1:]
		}
		for _, wall := range walls {
			if wall.Start >= rest.End {
				break
			}
			if !long || wall.End-wall.Start > 1 || q.view.crowded.Has(wall.Start/64) {
				q.openLowEnough(sets.Span{Start: rest.Start, End: wall.Start}, long)
				rest.Start = wall.End
			}
		}
		q.openLowEnough(rest, long)
	}
	return q.open
}

// openLowEnough appends to q.open the parts of a span that the user's level allows. The span may end before it starts.
func (q *searcher) openLowEnough(rest sets.Span, mayOverlook bool) {
	for word := rest.Start / 64; int(word) < len(q.tooHigh) && word*64 < rest.End; word++ {
		closed := q.tooHigh[word]
		if mayOverlook && bits.OnesCount64(closed) <= mostOverlooked && !q.view.crowded.Has(word) {
			continue
		}
		for closed != 0 {
			first := bits.TrailingZeros64(closed)
			end := first + bits.TrailingZeros64(^(closed >> first))
			if before := min(rest.End, word*64+uint32(first)); rest.Start < before {
				q.open = append(q.open, sets.Span{Start: rest.Start, End: before})
			}
			rest.Start = max(rest.Start, word*64+uint32(end))
			closed &^= 1<<end - 1
		}
	}
	if rest.Start < rest.End {
		q.open = append(q.open, rest)
	}
}
