package reshard

import (
	"cmp"
	"context"
	"fmt"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// A survey is what the index nodes have measured: the whole corpus, and the least that any of their machines has.
type survey struct {
	corpus  cluster.Corpus
	machine cluster.Machine
}

// takeSurvey needs a ready replica of each shard.
func takeSurvey(ctx context.Context, s *operator.Session, config *cluster.Config) (survey, error) {
	found := survey{corpus: cluster.EstimateCorpus(0, 0, 0, config.Settings)}
	for _, shard := range config.Shards() {
		var statuses []*wire.NodeStatus
		for _, node := range config.Shard(shard) {
			if status, err := askStatus(ctx, s, node.Name); err == nil {
				statuses = append(statuses, status)
			}
		}
		if !found.add(statuses) {
			return found, fmt.Errorf("shard %d has no replica that is ready and has all its postings, "+
				"to say how large it is: see picket status", shard)
		}
	}
	return found, nil
}

// add takes the statuses of a shard's replicas, and reports whether any knew its size.
func (s *survey) add(statuses []*wire.NodeStatus) (measured bool) {
	least := func(so, far int) int { return min(cmp.Or(so, far), cmp.Or(far, so)) } // 0 is unknown
	for _, status := range statuses {
		size := status.Size
		if !status.Ready || size == nil || size.Provisional {
			continue
		}
		s.machine.Memory, s.machine.Disk = least(s.machine.Memory, int(size.Memory)), least(s.machine.Disk, int(size.Disk))
		if !measured {
			s.corpus.Documents += int(status.Documents)
			s.corpus.Chunks += int(status.Chunks)
			s.corpus.Postings += int(size.Postings)
			s.corpus.Content += int(size.Content)
		}
		measured = true
	}
	return measured
}

// shards returns how many of a cluster's shards should stay.
func (g Goal) shards(config *cluster.Config, found survey) (int, error) {
	if g.IndexMemory > 0 {
		found.machine.Memory = min(g.IndexMemory, 1<<20) << 30
	}
	needed := found.corpus.ShardsOn(found.machine)
	if g.Shards != 0 && g.Shards < needed {
		needs, has := found.corpus.Needs(), found.machine
		return 0, fmt.Errorf("the corpus needs %d shards on these machines: with %d, each index node would need %.1f GiB "+
			"of memory and %.1f of disk, and the smallest has %.1f and %.1f", needed, g.Shards,
			gib(needs.Memory/g.Shards), gib(needs.Disk/g.Shards), gib(has.Memory), gib(has.Disk))
	}
	var hosts []string
	for _, node := range config.ByRole(cluster.Index) {
		hosts = append(hosts, node.Host())
	}
	voters := len(config.Voters(config.Shards()[0]))
	return cmp.Or(g.Shards, max(needed, cluster.PreferredShards(hosts, voters))), nil
}

func gib(bytes int) float64 { return float64(bytes) / (1 << 30) }
