package feed

import (
	"sort"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// mostAges bounds the ages in a poll's reply.
const mostAges = 256

// ages returns the latest revisions that the replica had reached so long ago, newest first. A revision that made
// no change counts as reached with the change before it. It needs f.mu.
func (f *Feed) ages(ago time.Duration) (ages []*wire.RevisionAge) {
	now := time.Now()
	add := func(next int, lastChange uint64, reached time.Time) {
		revision := f.applied
		if next < len(f.recent) {
			revision = f.recent[next].change.Revision - 1
		}
		if age := min(now.Sub(reached), now.Sub(f.historyAt)); age >= ago && len(ages) < mostAges {
			ages = append(ages, &wire.RevisionAge{Revision: revision, AgeUs: uint64(age.Microseconds()), LastChange: lastChange})
		}
	}
	newer := sort.Search(len(f.recent), func(i int) bool { return now.Sub(f.recent[i].at) < ago })
	for next := newer; next > max(0, newer-mostAges); next-- {
		add(next, f.recent[next-1].change.Revision, f.recent[next-1].at)
	}
	add(0, f.after, f.afterAt)
	return ages
}
