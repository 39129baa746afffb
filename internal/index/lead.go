package index

import (
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// A node tells gateways how far puts may run ahead of what it has made searchable. Every version that it has yet to
// take in costs a search another round, so that is short while anyone searches, or memory is short. Otherwise it only
// has to keep new versions well within their 30 s, and large batches index faster. A first load, which nobody
// has searched yet, may run as far ahead as it likes.
const (
	searchedLead, unsearchedLead, firstLoadLead = time.Second, 12 * time.Second, time.Hour
	// searchedFor is how long a search counts.
	searchedFor = 5 * time.Second
	// A disk counts as hung once some content has taken longestStore to reach it.
	longestStore = 5 * time.Second
)

// withPutLead returns the progress of a view that is serving.
func (v *view) withPutLead(now time.Time) *wire.Progress {
	p, r := v.progress, v.replica
	lead := putLead(r.isMoving(now), now, r.shard.LastSearched(), v.memoryPressure())
	return &wire.Progress{
		Permissions: p.Permissions, PermissionsHistory: p.PermissionsHistory, Versions: p.Versions, VersionsHistory: p.VersionsHistory,
		Covers: p.Covers, PutLeadMs: uint32(lead.Milliseconds()), Cold: r.shard.IsCold(),
	}
}

// isMoving reports whether the replica follows the version store, and its disk takes the content that it fetches.
func (r *replica) isMoving(now time.Time) bool {
	stuckAt := r.versions.stuckAt.Load()
	return stuckAt != nil && now.Before(*stuckAt) && r.puts.longestWait(now) < longestStore
}

// putLead is 0 for a node that is cut off from the version store, or whose disk hangs, which fewer puts would not help.
func putLead(isMoving bool, now, searched time.Time, memoryPressure float64) time.Duration {
	switch {
	case !isMoving:
		return 0
	case now.Sub(searched) < searchedFor, memoryPressure > 0:
		return searchedLead
	case searched.UnixNano() == 0:
		return firstLoadLead
	}
	return unsearchedLead
}

// restAfter returns how long a node rests after it has worked so long on new versions. While memory is short, that lets
// merges free what those have superseded. Puts then slow down, since they go by the node's progress.
func restAfter(worked time.Duration, memoryPressure float64) time.Duration {
	const mostRest, longest = 8, followWait
	return min(longest, time.Duration(mostRest*memoryPressure*float64(worked)))
}

func (v *view) memoryPressure() float64 {
	if v.replica == nil {
		return 0
	}
	return v.replica.shard.MemoryPressure()
}

func (v *view) memoryWarnings() []string {
	if v.memoryPressure() == 0 {
		return nil
	}
	return []string{"is short of memory, so searches are slower, and so are puts: if that lasts, add memory, or run picket shard add"}
}
