package reshard

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// AnyShard lets AddCopies choose the shards that have the fewest replicas.
const AnyShard = -1

// AddCopies adds a serving copy on each host, and returns once they have caught up. A host that already has a copy
// of the shard gets no other, so the command may be repeated.
func AddCopies(ctx context.Context, s *operator.Session, shard int, hosts []string) error {
	placed, err := s.ReadPlacement(ctx)
	if err != nil {
		return err
	}
	var names []string
	err = s.Edit(ctx, func(config *cluster.Config) (err error) {
		if shard != AnyShard && len(config.Shard(shard)) == 0 {
			return errNoShard(config, shard)
		}
		shards := []int{shard}
		if shard == AnyShard {
			shards = lastingShards(config, placed.Placement)
		}
		isCopy := func(node cluster.Node) bool { return node.Copy && slices.Contains(shards, node.Shard) }
		describe := func(planned *cluster.Config, host string) cluster.Node { return planned.NewCopy(shards, host) }
		names, err = addOrFind(s, config, hosts, isCopy, describe)
		return err
	})
	if err != nil {
		return err
	}
	if err := finishAdding(ctx, s, names); err != nil {
		return err
	}
	s.Say("%s caught up.%s", strings.Join(names, ", "), s.Cluster.Config().CopyAdvice())
	return nil
}

// lastingShards returns the shards that no unfinished command is retiring.
func lastingShards(config *cluster.Config, p *wire.Placement) []int {
	shares := Count(p.Next)
	if len(shares) == 0 {
		shares = Count(p.Owner)
	}
	leaving, _ := replacements(config)
	shards := slices.DeleteFunc(config.Shards(), func(shard int) bool {
		return shares[shard] == 0 || slices.Contains(leaving, shard)
	})
	if len(shards) == 0 { // the placement has changed since it was read
		return config.Shards()
	}
	return shards
}

// addOrFind returns the name of a node of some kind on each host, and adds those that cluster.json lacks. On a
// cluster of one machine it adds another each time, unless an earlier command has not finished adding one.
func addOrFind(
	s *operator.Session, config *cluster.Config, hosts []string,
	isKind func(cluster.Node) bool, describe func(planned *cluster.Config, host string) cluster.Node,
) (names []string, err error) {
	if hosts, err = config.Introduce(hosts...); err != nil {
		return nil, err
	}
	onlyHost, oneMachine := config.OnlyHost()
	if len(hosts) == 0 && !oneMachine {
		return nil, errors.New("name the new machines with --hosts")
	}
	if len(hosts) == 0 {
		hosts = []string{onlyHost}
	}
	planned := config.Clone()
	for _, host := range hosts {
		candidates := config.OnHost(host)
		at := slices.IndexFunc(candidates, func(node cluster.Node) bool {
			return isKind(node) && !slices.Contains(names, node.Name) && (!oneMachine || isBeingAdded(config, node.Name))
		})
		if at >= 0 {
			s.Say("%s is already in cluster.json, so this finishes adding it.", candidates[at].Name)
			names = append(names, candidates[at].Name)
			continue
		}
		node := describe(planned, host)
		if err := os.WriteFile(addingFile(config, node.Name), nil, 0o600); err != nil {
			return nil, err
		}
		planned.Nodes, names = append(planned.Nodes, node), append(names, node.Name)
	}
	if len(planned.Nodes) == len(config.Nodes) {
		return names, nil
	}
	wanted := planned.Nodes[len(config.Nodes):]
	added, err := config.Add(wanted...)
	if errors.Is(err, cluster.ErrMayBeStale) { // the names may be others', which the next attempt must not take for its own
		for _, node := range wanted {
			err = errors.Join(err, os.Remove(addingFile(config, node.Name)))
		}
	}
	if err != nil {
		return nil, err
	}
	s.Say("Added %s to cluster.json.", strings.Join(cluster.Names(added), ", "))
	sayHowToStart(s, config, added)
	return names, nil
}

// addingFile is there from before a node is in cluster.json until a command has seen it ready.
func addingFile(config *cluster.Config, name string) string {
	return filepath.Join(config.Dir, name+".adding")
}

func isBeingAdded(config *cluster.Config, name string) bool {
	_, err := os.Stat(addingFile(config, name))
	return err == nil
}

func finishAdding(ctx context.Context, s *operator.Session, names []string) error {
	err := awaitReady(ctx, s, names)
	for _, name := range names {
		if err == nil {
			err = os.RemoveAll(addingFile(s.Cluster.Config(), name))
		}
	}
	return err
}

// RemoveCopy retires a serving copy. Searches that it was answering go to the shard's other replicas.
func RemoveCopy(ctx context.Context, s *operator.Session, name string) error {
	node, removed, err := findToRemove(ctx, s, name)
	if err != nil || removed {
		return err
	}
	if !node.Copy {
		return fmt.Errorf("%s is not a serving copy: see picket status. Replace a voter with picket move", name)
	}
	// If the voters have all lost their disks, the copies are what they get the content back from.
	if err := s.Await(ctx, func() (string, error) {
		voters := cluster.Names(s.Cluster.Config().Voters(node.Shard))
		isReady := func(name string) bool { return notReady(ctx, s, name) == "" }
		if len(voters) == 0 || slices.ContainsFunc(voters, isReady) {
			return "", nil
		}
		return fmt.Sprintf("a voter of shard %d to be ready", node.Shard), nil
	}); err != nil {
		return err
	}
	if err := spareTrails(ctx, s, node); err != nil {
		return err
	}
	if err := s.Edit(ctx, func(config *cluster.Config) error { return retireNodes(ctx, config, node) }); err != nil {
		return err
	}
	sayRetired(s, name, []cluster.Node{node})
	return nil
}

// findToRemove returns a node, or reports that an earlier command has removed it.
func findToRemove(ctx context.Context, s *operator.Session, name string) (_ cluster.Node, removed bool, _ error) {
	config := s.Cluster.Config()
	node, ok := config.Node(name)
	switch {
	case config.IsRetired(name):
		s.Say("%s is retired already.", name)
		return node, true, cluster.Announce(ctx, config) // in case the command was interrupted before that
	case !ok:
		return node, false, fmt.Errorf("the cluster has no node %q: see picket status", name)
	}
	_, err := config.Authority() // the last step needs it
	return node, false, err
}

func retireNodes(ctx context.Context, config *cluster.Config, nodes ...cluster.Node) error {
	if err := config.Retire(nodes...); err != nil {
		return err
	}
	return cluster.Announce(ctx, config)
}

func sayRetired(s *operator.Session, what string, nodes []cluster.Node) {
	s.Say("Retired %s, and revoked the certificates.%s "+
		"Retired nodes stop by themselves; disable their services, and remove their data:", what, s.Cluster.Config().CopyAdvice())
	for _, node := range nodes {
		s.Say("  %s    # on %s", node.DataDir, node.Host())
	}
}
