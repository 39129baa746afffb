package index

import (
	"fmt"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/wire"
)

// measure returns the size of the node's shard and of its machine.
func (n *node) measure(s *shard.Shard) *wire.ShardSize {
	stats, content := s.Stats(), n.blobs.Stats()
	live := float64(stats.Rows) / float64(max(1, stats.Rows+stats.DeadRows))
	return &wire.ShardSize{
		Postings: uint64(live * float64(stats.PostingsBytes)), Content: uint64(content.LiveBytes),
		Provisional: stats.WordlessRows > 0,
		Memory:      pages.MachineMemory(),
		Disk:        uint64(s.DiskBytes()) + uint64(content.Bytes),
	}
}

// outgrown says what a shard of so many documents and chunks lacks on its machine.
func outgrown(size *wire.ShardSize, documents, chunks, dimensions int) (warnings []string) {
	corpus := cluster.Corpus{
		Documents: documents, Chunks: chunks, Dimensions: dimensions, Postings: int(size.Postings), Content: int(size.Content),
	}
	needs := corpus.Needs()
	if has := int(size.Memory); has > 0 && needs.Memory > has {
		warnings = append(warnings, fmt.Sprintf("its shard has outgrown its memory, so searches by words wait for the "+
			"disk: it needs %.1f GiB and has %.1f; add memory, or run picket shard add", gib(needs.Memory), gib(has)))
	}
	if has := int(size.Disk); chunks > 0 && needs.Disk > has {
		warnings = append(warnings, fmt.Sprintf("its shard has outgrown its disk, which has no room for a whole merge: "+
			"it needs %.1f GiB and has %.1f; free some space, or run picket shard add", gib(needs.Disk), gib(has)))
	}
	return warnings
}

func gib(bytes int) float64 { return float64(bytes) / (1 << 30) }
