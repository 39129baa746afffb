package index

import (
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// A node tells gateways how far puts may run ahead of what it has made searchable. Every version that it has yet to
// take in costs a search another round, so that is short while anyone searches. Otherwise it only has to keep new
// versions well within their 30 s, and large batches index faster.
const (
	searchedLead, unsearchedLead = time.Second, 12 * time.Second
	// searchedFor is how long a search counts.
	searchedFor = 5 * time.Second
)

// withPutLead returns the progress of a view that is serving.
func (v *view) withPutLead(now time.Time) *wire.Progress {
	p, r := v.progress, v.replica
	isFollowing := r.versions.applying.Load() || now.Sub(v.versionsHeard) < 2*followWait
	return &wire.Progress{
		Permissions: p.Permissions, PermissionsHistory: p.PermissionsHistory, Versions: p.Versions, VersionsHistory: p.VersionsHistory,
		Covers: p.Covers, PutLeadMs: uint32(putLead(isFollowing, now.Sub(r.shard.LastSearched())).Milliseconds()),
	}
}

// putLead is 0 for a node that is cut off from the version store, which fewer puts would not help.
func putLead(isFollowing bool, sinceSearch time.Duration) time.Duration {
	switch {
	case !isFollowing:
		return 0
	case sinceSearch < searchedFor:
		return searchedLead
	}
	return unsearchedLead
}
