package state

import (
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// mostScansBytes bounds recentScans. Once it is reached, they start afresh.
	mostScansBytes = 32 << 20
	// mostScanBytes bounds each of them.
	mostScanBytes = 512 << 10
	// pairOverhead is about what a key and its value take beyond their bytes.
	pairOverhead = 64
)

// recentScans repeats in memory what small commands have found under some prefixes. A change of membership lists the
// groups above some sixty others, and each list would cost a seek in every level of the database.
//
// It belongs to the writer.
type recentScans struct {
	found map[string][]pair
	// lengths has a bit for the length, modulo 64, of each prefix in a bucket. It tells which prefixes of a key to look up.
	lengths map[keys.Bucket]uint64
	bytes   int
}

type pair struct{ key, value []byte }

// learn takes all the pairs that the database has under a prefix, which has at least a bucket.
func (r *recentScans) learn(prefix []byte, pairs []pair, bytes int) {
	if r.found == nil || r.bytes > mostScansBytes {
		*r = recentScans{found: map[string][]pair{}, lengths: map[keys.Bucket]uint64{}}
	}
	r.found[string(prefix)] = pairs
	r.lengths[keys.BucketOf(prefix)] |= 1 << (len(prefix) % 64)
	r.bytes += bytes + len(prefix) + pairOverhead
}

// forget drops the prefixes under which an entry has changed a key.
func (r *recentScans) forget(ops []*wire.Op) {
	for _, op := range ops {
		lengths := r.lengths[keys.BucketOf(op.Key)]
		for length := 2; lengths != 0 && length <= len(op.Key); length++ {
			if lengths>>(length%64)&1 != 0 {
				delete(r.found, string(op.Key[:length]))
			}
		}
	}
}
