package copies

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/cluster"
)

// roleCost puts gateways first, whose disks are sized for trails, and last the stores, whose syncs revocations wait for.
var roleCost = map[cluster.Role]int{cluster.Index: 1, cluster.Permissions: 2, cluster.Versions: 2}

// rank returns the other nodes, with the best place for a copy of a node's files first. Another zone matters most,
// or failing that another machine, and then the role. Among equals, each gateway takes the next that the gateways
// before it have chosen least, so that they share the load.
func rank(config *cluster.Config, first string) []cluster.Node {
	sites, load := config.Zones.Sites(config.Nodes), make([]int, len(config.Nodes))
	// after returns the places of the other nodes, from the one after home, and how to compare them.
	after := func(home int) (others []int, compare func(a, b int) int) {
		for i := range config.Nodes {
			if other := (home + 1 + i) % len(config.Nodes); other != home {
				others = append(others, other)
			}
		}
		group := sites[max(home, 0) : home+1]
		return others, func(a, b int) int {
			return cmp.Or(
				cluster.CrowdingAt(sites[a], group, 1).Compare(cluster.CrowdingAt(sites[b], group, 1)),
				roleCost[config.Nodes[a].Role]-roleCost[config.Nodes[b].Role],
				load[a]-load[b],
			)
		}
	}
	home := slices.IndexFunc(config.Nodes, func(n cluster.Node) bool { return n.Name == first })
	for earlier, node := range config.Nodes[:max(home, 0)] {
		if node.Role == cluster.Gateway {
			load[slices.MinFunc(after(earlier))]++
		}
	}
	others, compare := after(home)
	slices.SortStableFunc(others, compare)
	ranked := make([]cluster.Node, len(others))
	for i, other := range others {
		ranked[i] = config.Nodes[other]
	}
	return ranked
}

// rank is worked out once for each node, since a survey may have thousands of segments.
func (s *Survey) rank(first string) []cluster.Node {
	if s.ranks[first] == nil {
		s.ranks[first] = rank(s.config, first)
	}
	return slices.Clone(s.ranks[first])
}
