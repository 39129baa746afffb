package scale

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/rig"
)

var rows = flag.Int("rows", 1_000_000, "chunks in BenchmarkShortDocuments")

// BenchmarkShortDocuments gives an index node the same number of short chunks, in documents of one and of twenty.
// The difference is what a document costs by itself.
func BenchmarkShortDocuments(b *testing.B) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 15 * *rows})
	require.NoError(b, err)
	for _, chunksEach := range []int{1, 20} {
		b.Run(fmt.Sprint(chunksEach), func(b *testing.B) {
			c := rig.Start(b, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
			node := c.ByRole(cluster.Index)[0]
			empty := liveHeap(b, node)
			putDocuments(b, c.Client(client.Config{}), world, *rows/chunksEach, chunksEach)
			rig.Eventually(b, "the shard is merged", func() bool {
				status := c.Status(node.Name)
				return int(status.GetChunks()) == *rows && !status.Merging && !status.Size.GetProvisional()
			})
			size, perChunk := c.Status(node.Name).Size, func(bytes int64) float64 { return float64(bytes) / float64(*rows) }
			b.ReportMetric(perChunk(liveHeap(b, node)-empty), "heap-B/chunk")
			b.ReportMetric(perChunk(int64(size.Postings)), "postings-B/chunk")
			b.ReportMetric(perChunk(int64(size.Content)), "content-B/chunk")
		})
	}
}

func putDocuments(b *testing.B, to *client.Client, world *larkmoor.World, documents, chunksEach int) {
	const atOnce = 1000
	var writers errgroup.Group
	writers.SetLimit(4)
	for first := 0; first < documents; first += atOnce {
		writers.Go(func() error {
			rules, puts := &picketv1.WritePermissionsRequest{AllowUnknown: true}, &picketv1.PutDocumentsRequest{}
			for doc := first; doc < min(first+atOnce, documents); doc++ {
				d := world.Doc(uint32(doc))
				d.Chunks = uint32(chunksEach)
				rules.Changes, puts.Documents = d.AppendRules(rules.Changes), append(puts.Documents, world.Document(&d, 0, larkmoor.Never))
			}
			_, err := to.WritePermissions(b.Context(), rules)
			if err == nil {
				_, err = to.PutDocuments(b.Context(), puts)
			}
			return err
		})
	}
	require.NoError(b, writers.Wait())
}

// liveHeap has a node collect its garbage first.
func liveHeap(b *testing.B, node cluster.Node) int64 {
	resp, err := http.Get("http://" + node.MetricsAddr + "/debug/pprof/heap?gc=1&debug=1")
	require.NoError(b, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	require.NoError(b, err)
	bytes, err := strconv.ParseInt(string(regexp.MustCompile(`# HeapAlloc = (\d+)`).FindSubmatch(text)[1]), 10, 64)
	require.NoError(b, err)
	return bytes
}
