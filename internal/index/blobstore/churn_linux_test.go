package blobstore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/content"
)

// bytesWritten counts what the process has passed to write calls.
func bytesWritten(b *testing.B) (written float64) {
	counters, err := os.ReadFile("/proc/self/io")
	require.NoError(b, err)
	var read float64
	_, err = fmt.Sscanf(string(counters), "rchar: %f\nwchar: %f", &read, &written)
	require.NoError(b, err)
	return written
}

// BenchmarkNewVersions replaces a fiftieth of the documents between sweeps, as 200 versions a second do among
// 10M chunks. It reports the bytes written for each new byte, and the most disk used for each live byte.
func BenchmarkNewVersions(b *testing.B) {
	const documents, sweeps = 5000, 60
	store, err := Open(b.TempDir(), Options{FileSize: 8 << 20, Log: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	defer store.Close()
	random, slots, added := rand.New(rand.NewPCG(1, 0)), map[int]Slot{}, 0
	chunks := make([]*picketv1.Chunk, 14)
	for i := range chunks {
		chunks[i] = &picketv1.Chunk{Text: strings.Repeat("x", 1000), Vector: make([]float32, 64)}
	}
	replace := func(docs []int) {
		var blobs []content.Blob
		for _, doc := range docs {
			blob := sealer.Encode(random.Uint64(), &picketv1.Document{Id: fmt.Sprint(doc), Chunks: chunks})
			store.Drop(slots[doc], tag)
			blobs, slots[doc], added = append(blobs, blob), SlotOf(blob.Key()), added+len(blob)
		}
		require.NoError(b, store.Put(tag, blobs))
	}
	replace(random.Perm(documents))
	added = 0
	before, mostDisk := bytesWritten(b), 0.0
	for b.Loop() {
		for range sweeps {
			replace(random.Perm(documents)[:documents/50])
			stats := store.Stats()
			mostDisk = max(mostDisk, float64(stats.Bytes)/float64(stats.LiveBytes))
			require.NoError(b, store.Erase(b.Context()))
			require.NoError(b, store.Compact(b.Context()))
		}
	}
	b.ReportMetric((bytesWritten(b)-before)/float64(added), "written/new")
	b.ReportMetric(mostDisk, "disk/live")
}
