package rules

import (
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/age"
)

// Until an upgrade from release 0.3.1 is finalized, the store ends a pin as soon as one sync lacks its row.

// DroppedRows says when a sync of that release ended pins, by files that may have been cut.
type DroppedRows struct {
	Written time.Time `json:"written"`
}

// endsPinsAtOnce reports whether the files lack a pinned row, and the store wouldn't wait for it to come back.
func (d *Diff) endsPinsAtOnce() bool {
	return !d.current.DatesMissingRows && slices.ContainsFunc(d.current.Wishes, func(wish Wish) bool {
		_, wanted := d.wanted.Get(wish.Rule)
		isOnlyReserved := wish.Relation == Parent && wish.Reason == 0 && d.current.parentOf(wish.Object) == ""
		return wish.Source == d.source && !wanted && !d.revoked[wish.slot()] && !wish.Restricts() && !isOnlyReserved
	})
}

func (n Note) recentlyDropped(now time.Time) []DroppedRows {
	return slices.DeleteFunc(slices.Clone(n.Dropped), func(night DroppedRows) bool { return now.Sub(night.Written) >= age.Memory })
}

// RestorePins makes the diff begin by revoking again the revoked rows that its source asks for anew, if such a sync
// may have ended their pins within the last 30 days.
func (d *Diff) RestorePins(note Note, now time.Time) {
	if len(note.recentlyDropped(now)) == 0 {
		return
	}
	var revocations []Step
	for _, s := range d.Steps {
		if _, isHeldBack := d.current.wish(s.Rule, d.source); !s.Remove && !isHeldBack && d.current.isRevoked(s.Rule) {
			revocations = append(revocations, revocationOf(s.Rule))
		}
	}
	d.Steps = append(revocations, d.Steps...)
}
