package fanout

import (
	"sync/atomic"

	"larkmoor.example/picket/internal/schema/keys"
)

// recentUsers is a set of users that takes a fixed 512 KiB, and may forget one when another is added. So it can only
// choose which calls to make first. It is safe for concurrent use.
type recentUsers [1 << 16]atomic.Uint64

func (r *recentUsers) slot(user string) (slot *atomic.Uint64, mark uint64) {
	hash := keys.HashBytes([]byte(user))
	return &r[hash>>1%uint64(len(r))], hash | 1
}

func (r *recentUsers) has(user string) bool {
	slot, mark := r.slot(user)
	return slot.Load() == mark
}

func (r *recentUsers) set(user string, isMember bool) {
	switch slot, mark := r.slot(user); {
	case isMember == (slot.Load() == mark):
	case isMember:
		slot.Store(mark)
	default:
		slot.Store(0)
	}
}
