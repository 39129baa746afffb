package reshard

import (
	"context"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/operator"
)

// A Goal says how many shards Reshape leaves. With no Shards, it leaves one for every ten index nodes, or more if
// the corpus needs them. It never leaves fewer than the corpus needs.
type Goal struct {
	Shards int
	// IndexMemory is the memory of an index node in GiB, or 0 for what they measure.
	IndexMemory int
}

// Reshape turns many small shards into a few large ones with serving copies, on the same hosts:
//
//  1. The first shards stay, with their voters. Beside each node of the others, it adds a copy of one that stays.
//  2. Once those have caught up, the other shards' partitions move.
//  3. The other shards are retired.
//
// No voter changes, so content never depends on a majority that didn't have it. Each new copy names the node that it
// replaces, which is how a repeated command finds where the last one stopped.
func Reshape(ctx context.Context, s *operator.Session, goal Goal) error {
	if _, err := s.Cluster.Config().Authority(); err != nil {
		return err
	}
	if _, err := readToMove(ctx, s); err != nil {
		return err
	}
	begin := func(config *cluster.Config) error { return beginReshape(ctx, s, config, goal) }
	if err := s.Edit(ctx, begin); err != nil {
		return err
	}
	config := s.Cluster.Config()
	leaving, copies := replacements(config)
	if len(leaving) == 0 {
		return cluster.Announce(ctx, config) // in case the last command was interrupted before that
	}
	if err := awaitReady(ctx, s, copies); err != nil {
		return err
	}
	return retire(ctx, s, leaving)
}

// replacements returns the shards that a reshape has yet to retire, and the copies that replace their nodes.
func replacements(config *cluster.Config) (leaving []int, copies []string) {
	for _, node := range config.Nodes {
		if old, ok := config.Node(node.Replaces); ok {
			leaving, copies = append(leaving, old.Shard), append(copies, node.Name)
		}
	}
	slices.Sort(leaving)
	return slices.Compact(leaving), copies
}

// beginReshape adds the copies, unless an earlier command has, or there are few enough shards.
func beginReshape(ctx context.Context, s *operator.Session, config *cluster.Config, goal Goal) error {
	shards := config.Shards()
	if leaving, _ := replacements(config); len(leaving) > 0 {
		staying := len(shards) - len(leaving)
		if goal.Shards != 0 && goal.Shards != staying {
			return fmt.Errorf("a reshape to %d shards is unfinished: finish it first, by leaving out --shards", staying)
		}
		s.Say("Finishing the reshape to %d shards.", staying)
		return nil
	}
	if goal.Shards > len(shards) {
		return fmt.Errorf("the cluster has %d shards, and a reshape only makes fewer: use picket shard add",
			len(shards))
	}
	found, err := takeSurvey(ctx, s, config)
	if err != nil {
		return err
	}
	staying, err := goal.shards(config, found)
	if err != nil {
		return err
	}
	if staying >= len(shards) {
		s.Say("The cluster has %d shards, so there is nothing to do.", len(shards))
		return nil
	}
	planned := config.Clone()
	for _, shard := range shards[staying:] {
		for _, old := range config.Shard(shard) {
			node := planned.NewCopy(shards[:staying], old.Host())
			node.Replaces = old.Name
			planned.Nodes = append(planned.Nodes, node)
		}
	}
	added, err := config.Add(planned.Nodes[len(config.Nodes):]...)
	if err != nil {
		return err
	}
	s.Say("Reshaping %d shards to %d. Added %d serving copies to cluster.json.", len(shards), staying, len(added))
	sayHowToStart(s, config, added)
	return nil
}
