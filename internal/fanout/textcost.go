package fanout

import "sync/atomic"

// Three in four of the passages that come with candidates lose. Fetching only the winners' saves reading and sending
// those, and costs a round. That pays only where they are long and come from the disk, and only a busy gateway
// needs the saving more than the time. See journal/text-of-the-winners.md.
const (
	leastWastedBytes = 12 << 10
	leastDiskPercent = 12
)

// A textCost follows what the shards' passages have lately cost. It is safe for concurrent use.
type textCost struct {
	size, diskPercent mean
}

func (t *textCost) notePassage(size int) { t.size.add(min(size, smallPassage)) }

func (t *textCost) noteReply(readsDisk bool) {
	percent := 0
	if readsDisk {
		percent = 100
	}
	t.diskPercent.add(percent)
}

// outweighsARound reports whether so many passages cost more than a round of fetches does.
func (t *textCost) outweighsARound(passages int) bool {
	return passages*t.size.get() >= leastWastedBytes && t.diskPercent.get() >= leastDiskPercent
}

// A mean is that of about the last meanWeight numbers.
type mean struct{ scaled atomic.Int64 }

const meanWeight = 1024

func (m *mean) add(n int) { m.scaled.Add(int64(n - m.get())) }

func (m *mean) get() int { return int(m.scaled.Load() / meanWeight) }
