package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxReplicas bounds a shard's voters and copies together. A gateway keeps sets of them in one word.
	MaxReplicas = 64
	// DefaultIndexMemory is the memory of an index node, in GiB, unless Options says otherwise.
	DefaultIndexMemory = 8
	// MostAdvisedShards is the widest fan-out that has been measured. A larger corpus is better held by larger nodes.
	MostAdvisedShards = 20

	// preferredReplicas is the most that a reshape gives a shard, unless told to. Losing a node then costs a tenth.
	preferredReplicas = 10
)

// A shardSize counts the replicas of one shard.
type shardSize struct{ voters, copies int }

// shardSizes shares the index nodes out among shards.
//
// Every search visits every shard, so more shards hold more and serve no more, while more copies serve more. So there
// are as few shards as will hold the corpus. If its size is not known, there are as many as the voters allow, since a
// reshape can make fewer later, while more would need further hosts.
func (o Options) shardSizes() ([]shardSize, error) {
	nodes, voters := len(o.hosts()[Index]), cmp.Or(o.Replicas, DefaultReplicas)
	switch {
	case o.Chunks > 0 && (o.Hosts == nil || o.Shards > 0 || o.Copies > 0):
		return nil, errors.New("--chunks chooses the shards for a hosts file: use it with --hosts, " +
			"and without --shards or --copies")
	case (o.IndexMemory > 0 || o.ChunkSize > 0 || o.Documents > 0) && o.Chunks == 0:
		return nil, errors.New("--index-memory, --documents and --chunk-size need --chunks")
	case o.Documents > o.Chunks:
		return nil, fmt.Errorf("%d documents have at least as many chunks, not %d", o.Documents, o.Chunks)
	case o.Chunks > 0:
		machine := Machine{Memory: min(cmp.Or(o.IndexMemory, DefaultIndexMemory), 1<<20) << 30}
		shards := max(leastShards(nodes, voters), o.Corpus().ShardsOn(machine))
		if shards > 1 && shards*voters > nodes {
			return nil, fmt.Errorf("%d chunks of %d bytes need %d shards, and so at least %d index lines, not %d: "+
				"add hosts, or give the real sizes with --index-memory, --documents and --chunk-size",
				o.Chunks, cmp.Or(o.ChunkSize, DefaultChunkSize), shards, shards*voters, nodes)
		}
		return evenSizes(nodes, shards, voters), nil
	case o.Hosts == nil || o.Replicas > 0 || o.Copies > 0:
		size := voters + o.Copies
		if nodes%size != 0 {
			return nil, fmt.Errorf("%d index lines don't fill shards of %d replicas: change --replicas or --copies, "+
				"or leave both out", nodes, size)
		}
		return evenSizes(nodes, nodes/size, voters), nil
	case o.Shards > 0:
		return evenSizes(nodes, min(o.Shards, nodes), voters), nil
	default:
		return evenSizes(nodes, max(1, nodes/voters), voters), nil
	}
}

// Corpus returns the likely size of the corpus that the options describe.
func (o Options) Corpus() Corpus {
	return EstimateCorpus(o.Documents, o.Chunks, cmp.Or(o.ChunkSize, DefaultChunkSize), o.Settings)
}

// PreferredShards returns how many shards a small corpus should have. It is given the host of each index node.
func PreferredShards(hosts []string, voters int) int {
	nodes, size := len(hosts), preferredReplicas
	// A second replica on one machine would only take its memory. With fewer machines than voters, this is a rehearsal.
	if machines := len(slices.Compact(slices.Sorted(slices.Values(hosts)))); machines >= max(voters, 2) {
		size = min(size, machines)
	}
	shards := max(leastShards(nodes, voters), divideUp(nodes, size))
	return min(shards, max(1, nodes/voters))
}

// leastShards is two where the nodes allow it, so that one shard can take the puts of another that is down.
func leastShards(nodes, voters int) int {
	return max(divideUp(nodes, MaxReplicas), min(2, nodes/voters))
}

func divideUp(n, by int) int { return (n-1)/by + 1 }

// evenSizes makes shards whose sizes differ by one at most.
func evenSizes(nodes, shards, voters int) []shardSize {
	sizes := make([]shardSize, shards)
	for i := range sizes {
		size := nodes / shards
		if i < nodes%shards {
			size++
		}
		sizes[i] = shardSize{voters: min(size, voters), copies: max(0, size-voters)}
	}
	return sizes
}

// Voters returns the replicas of a shard that make its content durable. They never change, because content that
// one majority has acknowledged must be known to every later majority.
func (c *Config) Voters(shard int) []Node {
	return slices.DeleteFunc(c.Shard(shard), func(node Node) bool { return node.Copy })
}

// NewGateway describes a gateway for Config.Add.
func (c *Config) NewGateway(host string) Node { return c.newUnused(Gateway, 0, host) }

// newUnused describes a node whose name the cluster has never had.
func (c *Config) newUnused(role Role, shard int, host string) Node {
	used := append(Names(c.Processes()), c.Spent...)
	for replica := 0; ; replica++ {
		node := NewNode(role, shard, replica, host)
		if !slices.Contains(used, node.Name) && !c.IsRetired(node.Name) {
			return node
		}
	}
}

// checkShards refuses a shard that can't take content, or that a gateway can't keep track of.
func (c *Config) checkShards() error {
	for _, shard := range c.Shards() {
		if len(c.Voters(shard)) == 0 {
			return fmt.Errorf("shard %d has only serving copies, and needs a voter", shard)
		}
		if size := len(c.Shard(shard)); size > MaxReplicas {
			return fmt.Errorf("shard %d has %d replicas, and the most is %d: use more shards", shard, size, MaxReplicas)
		}
	}
	return nil
}

// checkSameVoters refuses a later configuration in which a shard has other voters.
func (c *Config) checkSameVoters(later *Config) error {
	for _, shard := range c.Shards() {
		before, after := Names(c.Voters(shard)), Names(later.Voters(shard))
		if len(after) > 0 && !slices.Equal(before, after) {
			return fmt.Errorf("the voters of shard %d are %v, and can't be changed: use picket move to replace one, "+
				"or picket copy to change the number of replicas", shard, before)
		}
	}
	return nil
}
