package state

import (
	"slices"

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
	found   map[string][]pair
	lengths prefixLengths
	// examples has a key that was once under each of some prefixes. To read it is quicker than to seek another.
	examples map[string][]byte
	bytes    int
}

type pair struct{ key, value []byte }

// learn takes all the pairs that the database has under a prefix, which has at least a bucket.
func (r *recentScans) learn(prefix []byte, pairs []pair, bytes int) {
	r.makeRoom()
	r.found[string(prefix)] = pairs
	r.lengths.add(prefix)
	r.bytes += bytes + len(prefix) + pairOverhead
}

func (r *recentScans) learnExample(prefix, key []byte) {
	r.makeRoom()
	r.examples[string(prefix)] = slices.Clone(key)
	r.bytes += len(prefix) + len(key) + pairOverhead
}

func (r *recentScans) makeRoom() {
	if r.found == nil || r.bytes > mostScansBytes {
		*r = recentScans{found: map[string][]pair{}, examples: map[string][]byte{}, lengths: prefixLengths{}}
	}
}

// forget drops the prefixes under which an entry has changed a key.
func (r *recentScans) forget(ops []*wire.Op) {
	for _, op := range ops {
		for prefix := range r.lengths.of(op.Key) {
			delete(r.found, string(prefix))
		}
	}
}
