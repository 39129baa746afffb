package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheShapeFollowsTheHosts(t *testing.T) {
	shards := func(n, voters, copies int) []shardSize { return slices.Repeat([]shardSize{{voters, copies}}, n) }
	for name, c := range map[string]struct {
		lines   int
		options Options
		want    []shardSize
		refusal string
	}{
		"the reference cluster":  {lines: 60, want: shards(20, 3, 0)},
		"one host":               {lines: 1, want: shards(1, 1, 0)},
		"too few for two shards": {lines: 5, want: shards(1, 3, 2)},
		"a shard to stand in":    {lines: 6, want: shards(2, 3, 0)},
		"no host is left over":   {lines: 23, want: append(shards(2, 3, 1), shards(5, 3, 0)...)},
		"half the hosts":         {lines: 32, options: Options{Chunks: 150e6, ChunkSize: 100}, want: shards(8, 3, 1)},
		"twice the hosts":        {lines: 136, options: Options{Chunks: 150e6, ChunkSize: 100}, want: shards(8, 3, 14)},
		"larger hosts": {
			lines: 60, options: Options{Chunks: 150e6, ChunkSize: 100, IndexMemory: 16}, want: shards(4, 3, 12),
		},
		"documents of one chunk":   {lines: 39, options: Options{Chunks: 150e6, Documents: 150e6, ChunkSize: 100}, want: shards(13, 3, 0)},
		"ten times the data":       {lines: 60, options: Options{Chunks: 1500e6, Documents: 110e6, IndexMemory: 72}, want: shards(20, 3, 0)},
		"empty documents":          {lines: 6, options: Options{Chunks: 1, Documents: 2}, refusal: "at least as many chunks"},
		"documents alone":          {lines: 6, options: Options{Documents: 2}, refusal: "need --chunks"},
		"chunks of 1 KB":           {lines: 54, options: Options{Chunks: 150e6}, want: shards(18, 3, 0)},
		"chunks of 4 KB":           {lines: 60, options: Options{Chunks: 150e6, ChunkSize: 4096}, refusal: "of 4096 bytes need"},
		"a slip of the keyboard":   {lines: 60, options: Options{Chunks: 1 << 62, ChunkSize: 1 << 62}, refusal: "add hosts"},
		"a small corpus":           {lines: 150, options: Options{Chunks: 1}, want: shards(3, 3, 47)},
		"five voters for a corpus": {lines: 80, options: Options{Chunks: 150e6, ChunkSize: 100, Replicas: 5}, want: shards(8, 5, 5)},
		"--shards":                 {lines: 60, options: Options{Shards: 10}, want: shards(10, 3, 3)},
		"--replicas all vote":      {lines: 60, options: Options{Replicas: 5}, want: shards(12, 5, 0)},
		"--copies":                 {lines: 60, options: Options{Copies: 2}, want: shards(12, 3, 2)},
		"one machine":              {options: Options{Replicas: 1, Copies: 2}, want: shards(2, 1, 2)},
		"too large a corpus":       {lines: 12, options: Options{Chunks: 150e6, ChunkSize: 100}, refusal: "at least 24 index lines"},
		"lines left over":          {lines: 7, options: Options{Copies: 2}, refusal: "don't fill shards of 5"},
		"two ways to say it":       {lines: 6, options: Options{Chunks: 1, Shards: 2}, refusal: "without --shards"},
	} {
		t.Run(name, func(t *testing.T) {
			if c.lines > 0 {
				c.options.Hosts = Hosts{Index: make([]string, c.lines)}
			}
			sizes, err := c.options.shardSizes()
			if c.refusal != "" {
				require.ErrorContains(t, err, c.refusal)
				return
			}
			require.NoError(t, err)
			require.Equal(t, c.want, sizes)
		})
	}
}

func TestHostsWithSeveralNodesKeepAShardsReplicasApart(t *testing.T) {
	require.Equal(t, 4, PreferredShards(slices.Repeat([]string{"a", "b", "c"}, 4), 3))
	config := &Config{Nodes: Zones{}.NewShard(0, 3, []string{"a", "a", "b", "b", "c", "d"})}
	require.Equal(t, []string{"index-0-0", "index-0-2", "index-0-4"}, Names(config.Voters(0)))
	config.Nodes = append(config.Nodes, config.Zones.NewShard(1, 3, slices.Repeat([]string{"e"}, 9))...)
	require.Equal(t, "index-1-9", config.NewCopy([]int{0, 1}, "d").Name, "the smaller shard is on that host")
	require.Equal(t, "index-0-6", config.NewCopy([]int{0, 1}, "f").Name)
}

func TestARunningNodeRefusesOtherVoters(t *testing.T) {
	config := mustInit(t, Options{Shards: 1, Replicas: 5, Copies: 1})
	require.Len(t, config.Voters(0), 5)
	live, edited := Fixed(config), config.Clone()
	at := slices.IndexFunc(edited.Nodes, func(node Node) bool { return node.Name == "index-0-4" })
	edited.Nodes[at].Copy = true
	require.NoError(t, edited.Save())
	live.Reload()
	require.Contains(t, live.Broken(), "the voters of shard 0")
	require.Len(t, live.Config().Voters(0), 5)
}
