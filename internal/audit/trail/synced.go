package trail

import "larkmoor.example/picket/internal/schema/wire"

// An entry is sent to other nodes while the gateway's disk syncs it. So after a power loss a copy may be further on than
// that disk, which then has lost no response. Each entry therefore says how far the disk was when it was made.

// synced returns the last entry that a frame proves to have been on its gateway's disk.
func (f Frame) synced() uint64 {
	var entry wire.TrailEntry
	if f.offset == firstFrame || entry.UnmarshalVT(f.Payload) != nil || entry.Synced == nil {
		return f.Number
	}
	return min(*entry.Synced, f.Number)
}

// syncedIn returns the last entry that a segment proves to have been on its gateway's disk.
func syncedIn(data []byte) uint64 {
	var last Frame
	for f := range frames(data) {
		last = f
	}
	return last.synced()
}
