package reshard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAReshapeFollowsWhatIsMeasured(t *testing.T) {
	config := &cluster.Config{}
	for shard := range 20 {
		hosts := []string{fmt.Sprint("a", shard), fmt.Sprint("b", shard), fmt.Sprint("c", shard)}
		config.Nodes = append(config.Nodes, config.Zones.NewShard(shard, 3, hosts)...)
	}
	surveyOf := func(postings, disk uint64) survey {
		found := survey{corpus: cluster.EstimateCorpus(0, 0, 0, config.Settings)}
		status := func(disk uint64, provisional bool) *wire.NodeStatus {
			size := &wire.ShardSize{Postings: postings, Content: 3e9, Memory: 8 << 30, Disk: disk, Provisional: provisional}
			return &wire.NodeStatus{Ready: true, Documents: 550_000, Chunks: 7.5e6, Size: size}
		}
		require.False(t, found.add([]*wire.NodeStatus{status(1, true)}))
		for range 20 {
			require.True(t, found.add([]*wire.NodeStatus{status(1e12, false), status(disk, false)}))
		}
		return found
	}
	for name, c := range map[string]struct {
		goal           Goal
		postings, disk uint64
		want           int
		refusal        string
	}{
		"short chunks":    {postings: 1e9, disk: 30e9, want: 6},
		"long chunks":     {postings: 5.2e9, disk: 24e9, want: 20},
		"a small disk":    {postings: 1e9, disk: 12e9, want: 14},
		"memory is given": {goal: Goal{IndexMemory: 16}, postings: 5e9, disk: 1e12, want: 10},
		"enough shards":   {goal: Goal{Shards: 10}, postings: 1e9, disk: 24e9, want: 10},
		"too few shards":  {goal: Goal{Shards: 6}, postings: 5.2e9, disk: 24e9, refusal: "needs 20 shards"},
	} {
		t.Run(name, func(t *testing.T) {
			got, err := c.goal.shards(config, surveyOf(c.postings, c.disk))
			if c.refusal != "" {
				require.ErrorContains(t, err, c.refusal)
				return
			}
			require.NoError(t, err)
			require.Equal(t, c.want, got)
		})
	}
}
