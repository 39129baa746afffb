package index

import (
	"bytes"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A shard judges departures by their frozen records, which lie among the facts of users and groups. So a replica follows
// that bucket too, and drops the rest of it. The records come with the first load, as the folders do.

func isFrozen(op *wire.Op) bool { return bytes.HasPrefix(op.Key, keys.AllFrozenPrefix) }

// isRule reports whether a shard needs an op of the permission store.
func isRule(op *wire.Op) bool { return keys.BucketOf(op.Key) <= keys.Folders || isFrozen(op) }

// loadFrozen reports whether the replica goes on.
func (r *replica) loadFrozen() bool {
	req := &wire.ScanRequest{Buckets: keys.NewSet(keys.Principals), Start: keys.AllFrozenPrefix}
	records := r.scanAndAwait(&r.permissions, req, isFrozen)
	return records.ok && r.applyInSlices(&r.permissions, records.ops)
}
