// Package reshard adds and retires shards, serving copies and gateways while the cluster serves.
//
// A move is two writes of the placement. The first names the partitions' next
// owners, which load them while the present owners go on searching. The second
// makes them the owners, once all their replicas cover the partitions. Nothing
// is deleted here: index nodes do that, by their own rule. So a command may be
// interrupted anywhere and run again.
package reshard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

var (
	errRaced = errors.New("another command has changed the placement meanwhile: see picket shard list")
	errHeld  = errors.New("no partition can move while the cluster is on hold or is a standby: run this again after picket release")
)

func owners(p *wire.Placement) []int { return slices.Sorted(maps.Keys(Count(p.Owner))) }

// readToMove returns the placement, unless the cluster is on hold. A move waits for the gateways, so it could not end then.
func readToMove(ctx context.Context, s *operator.Session) (operator.Placed, error) {
	for _, of := range token.Stores {
		found, err := s.Read(ctx, of, &wire.GetRequest{Keys: [][]byte{keys.HoldKey, keys.LossKey}})
		if err != nil {
			return operator.Placed{}, err
		}
		if len(found.Values) > 0 {
			return operator.Placed{}, errHeld
		}
	}
	return s.ReadPlacement(ctx)
}

// Add makes a shard with a replica on each host, and gives it its share. If
// cluster.json has a shard without partitions, it finishes adding that one instead.
func Add(ctx context.Context, s *operator.Session, hosts []string, acceptRisk bool) error {
	placed, err := readToMove(ctx, s)
	if err != nil {
		return err
	}
	shards := owners(placed.Placement)
	if len(shards) >= keys.Partitions {
		return fmt.Errorf("a cluster has at most %d shards", keys.Partitions)
	}
	var shard int
	if err := s.Edit(ctx, func(config *cluster.Config) error {
		if err := checkListed(config, shards); err != nil {
			return err
		}
		hosts, err := config.Introduce(hosts...)
		if err != nil {
			return err
		}
		idle := slices.DeleteFunc(usableShards(s, config, placed.Placement), func(shard int) bool { return slices.Contains(shards, shard) })
		if len(idle) == 0 {
			shard = config.NextShard()
			return addNodes(s, config, shard, hosts, acceptRisk)
		}
		shard = idle[0]
		if err := checkHosts(config.Shard(shard), hosts); err != nil {
			return err
		}
		s.Say("Shard %d is in cluster.json and has no partitions yet, so this finishes adding it.", shard)
		return nil
	}); err != nil {
		return err
	}
	if _, err := move(ctx, s, placed, append(shards, shard)); err != nil {
		return err
	}
	s.Say("Shard %d is in service. The other shards free their disks over the next few minutes.", shard)
	return nil
}

// checkListed refuses to work with a shard that cluster.json lacks.
func checkListed(config *cluster.Config, shards []int) error {
	for _, shard := range shards {
		if len(config.Shard(shard)) == 0 {
			return fmt.Errorf("shard %d is not in cluster.json: another command has retired it, or this copy "+
				"of the file is old", shard)
		}
	}
	return nil
}

func checkHosts(replicas []cluster.Node, hosts []string) error {
	isOn := func(node cluster.Node, host string) bool { return node.Host() == host }
	if len(hosts) == 0 || slices.EqualFunc(replicas, hosts, isOn) {
		return nil
	}
	return fmt.Errorf("shard %d, on other hosts, has no partitions yet: finish adding it by leaving out --hosts, "+
		"or retire it", replicas[0].Shard)
}

func addNodes(s *operator.Session, config *cluster.Config, shard int, hosts []string, acceptRisk bool) error {
	model := config.Shards()[0]
	voters := len(config.Voters(model))
	if host, ok := config.OnlyHost(); ok && len(hosts) == 0 {
		hosts = slices.Repeat([]string{host}, len(config.Shard(model)))
	}
	if len(hosts) < voters {
		return fmt.Errorf("a shard has %d voters, so --hosts must name at least %d hosts; any more get serving copies",
			voters, voters)
	}
	nodes := config.Zones.NewShard(shard, voters, hosts)
	if acceptRisk {
		config.AcceptRisksOf(nodes[0].Group())
	}
	added, err := config.Add(nodes...)
	if err != nil {
		return err
	}
	s.Say("Added shard %d to cluster.json.", shard)
	sayHowToStart(s, config, added)
	return nil
}

func sayHowToStart(s *operator.Session, config *cluster.Config, nodes []cluster.Node) {
	if _, ok := config.OnlyHost(); !ok {
		s.Say("Give each new node a bundle, from picket bundle --name NAME.%s", config.CopyAdvice())
	}
	s.Say("Unless picket up runs them, start the new nodes:")
	for _, node := range nodes {
		s.Say("  picket node --dir %s --name %s    # on %s", config.Dir, node.Name, node.Host())
	}
}

// Retire gives a shard's partitions to the others, and removes it from
// cluster.json once they hold all committed content.
func Retire(ctx context.Context, s *operator.Session, shard int) error {
	config := s.Cluster.Config()
	if config.IsRetired(cluster.NewNode(cluster.Index, shard, 0, "").Name) {
		s.Say("Shard %d is retired already.", shard)
		return cluster.Announce(ctx, config) // in case the command was interrupted before that
	}
	if len(config.Shard(shard)) == 0 {
		return errNoShard(config, shard)
	}
	if _, err := config.Authority(); err != nil { // the last step needs it
		return err
	}
	return retire(ctx, s, []int{shard})
}

func errNoShard(config *cluster.Config, shard int) error {
	return fmt.Errorf("the cluster has no shard %d; its shards are %v", shard, config.Shards())
}

func retire(ctx context.Context, s *operator.Session, shards []int) error {
	placed, err := readToMove(ctx, s)
	if err != nil {
		return err
	}
	rest := slices.DeleteFunc(owners(placed.Placement), func(other int) bool { return slices.Contains(shards, other) })
	if len(rest) == 0 {
		return fmt.Errorf("shard %d is the only one in service: add another first", shards[0])
	}
	if placed, err = move(ctx, s, placed, rest); err != nil {
		return err
	}
	if err := drain(ctx, s, placed.Placement); err != nil {
		return err
	}
	if err := awaitFingerprints(ctx, s); err != nil {
		return err
	}
	leaving := slices.DeleteFunc(s.Cluster.Config().ByRole(cluster.Index), func(n cluster.Node) bool { return !slices.Contains(shards, n.Shard) })
	if err := spareTrails(ctx, s, leaving...); err != nil {
		return err
	}
	retired, err := remove(ctx, s, placed, shards)
	if err != nil {
		return err
	}
	sayRetired(s, "shard "+strings.Trim(fmt.Sprint(shards), "[]"), retired)
	return nil
}

// remove takes drained shards out of cluster.json. Writing the placement once more
// proves that nobody has given them partitions, and fails any write that is late. It also records
// the retirement, since this directory may tell the cluster of that only much later.
func remove(
	ctx context.Context, s *operator.Session, placed operator.Placed, shards []int,
) (retired []cluster.Node, err error) {
	err = s.Edit(ctx, func(config *cluster.Config) error {
		final := &wire.Placement{Owner: placed.Placement.Owner}
		for _, shard := range shards {
			final.Retired = append(final.Retired, uint32(shard))
		}
		if _, err := write(ctx, s, placed, final); err != nil {
			return err
		}
		for _, shard := range shards {
			retired = append(retired, config.Shard(shard)...)
		}
		return retireNodes(ctx, config, retired...)
	})
	return retired, err
}

// Balance shares the partitions among all the shards in cluster.json. It undoes an unfinished Retire.
func Balance(ctx context.Context, s *operator.Session) error {
	placed, err := readToMove(ctx, s)
	if err == nil {
		err = checkListed(s.Cluster.Config(), owners(placed.Placement))
	}
	if err == nil {
		_, err = move(ctx, s, placed, usableShards(s, s.Cluster.Config(), placed.Placement))
	}
	if err == nil {
		s.Say("Every shard has an equal share.")
	}
	return err
}

// move shares the partitions among the shards, and replaces any move that is under way.
// It goes on after another command's step of the same move, which may be the last write of one that was interrupted.
func move(ctx context.Context, s *operator.Session, placed operator.Placed, shards []int) (operator.Placed, error) {
	next := balance(placed.Placement.Owner, shards)
	for {
		moved, err := moveTo(ctx, s, placed, next)
		if !errors.Is(err, errRaced) {
			return moved, err
		}
		if placed, err = s.ReadPlacement(ctx); err != nil {
			return placed, err
		}
		if p := placed.Placement; !slices.Equal(p.Next, next) && (len(p.Next) > 0 || !slices.Equal(p.Owner, next)) {
			return placed, errRaced
		}
	}
}

func moveTo(ctx context.Context, s *operator.Session, placed operator.Placed, next []uint32) (_ operator.Placed, err error) {
	present := placed.Placement.Owner
	moving := map[int][]keys.Bucket{}
	count := 0
	for partition, shard := range next {
		if shard != present[partition] {
			moving[int(shard)] = append(moving[int(shard)], keys.Bucket(partition))
			count++
		}
	}
	if count > 0 {
		s.Say("Moving %d of %d partitions.", count, keys.Partitions)
		if placed, err = replace(ctx, s, placed, &wire.Placement{Owner: present, Next: next}); err != nil {
			return placed, err
		}
		if err := awaitCover(ctx, s, placed, moving); err != nil {
			return placed, err
		}
	}
	return replace(ctx, s, placed, &wire.Placement{Owner: next})
}

// replace writes the next generation of the placement, unless it would be the same.
func replace(
	ctx context.Context, s *operator.Session, placed operator.Placed, p *wire.Placement,
) (operator.Placed, error) {
	if slices.Equal(p.Owner, placed.Placement.Owner) && slices.Equal(p.Next, placed.Placement.Next) {
		return placed, nil
	}
	err := s.Edit(ctx, func(config *cluster.Config) (err error) {
		if err := checkListed(config, slices.Collect(maps.Keys(Count(slices.Concat(p.Owner, p.Next))))); err != nil {
			return err
		}
		placed, err = write(ctx, s, placed, p)
		return err
	})
	return placed, err
}

// succeed makes a placement the one that follows another, unless it would bring back a shard that is retired.
func succeed(last, p *wire.Placement) error {
	p.Generation, p.Retired = last.Generation+1, slices.Compact(slices.Sorted(slices.Values(slices.Concat(last.Retired, p.Retired))))
	for _, shard := range p.Retired {
		if slices.Contains(p.Owner, shard) || slices.Contains(p.Next, shard) {
			return fmt.Errorf(pastUndoing, shard)
		}
	}
	return nil
}

const pastUndoing = "shard %[1]d is past the last step at which its retirement could be undone: finish that with picket shard retire %[1]d"

// usableShards returns the shards of a configuration that may be given partitions, and names the others.
func usableShards(s *operator.Session, config *cluster.Config, p *wire.Placement) []int {
	return slices.DeleteFunc(config.Shards(), func(shard int) bool {
		retired := slices.Contains(p.Retired, uint32(shard))
		if retired {
			s.Say("One shard is left out, since "+pastUndoing+".", shard)
		}
		return retired
	})
}

// write stores the next generation of the placement, unless another command has.
func write(
	ctx context.Context, s *operator.Session, placed operator.Placed, p *wire.Placement,
) (operator.Placed, error) {
	if err := succeed(placed.Placement, p); err != nil {
		return placed, err
	}
	encoded, err := p.MarshalVT()
	if err != nil {
		return placed, err
	}
	at, err := s.Write(ctx, token.Versions, operator.Swap(keys.PlacementKey, placed.Encoded, encoded))
	if operator.Changed(err) {
		err = errRaced
	}
	return operator.Placed{At: at, Epoch: placed.Epoch, Encoded: encoded, Placement: p}, err
}

// drain returns once no shard outside the placement can hold the only copy of anything.
//
// A put that still uses an older placement may yet stage on such a shard. It
// read its epoch before that placement, so closing the present epoch stops its
// commit. Then it is enough that every owner covers all that is committed.
func drain(ctx context.Context, s *operator.Session, p *wire.Placement) error {
	placed, err := s.ReadPlacement(ctx)
	for open := placed.Epoch; err == nil && !keys.EpochClosed(open, placed.Epoch); {
		closing := operator.Swap(keys.EpochKey, keys.EpochValue(placed.Epoch), keys.EpochValue(open+2))
		_, err = s.Write(ctx, token.Versions, closing)
		if err == nil || operator.Changed(err) {
			placed, err = s.ReadPlacement(ctx)
		}
	}
	if err != nil {
		return err
	}
	if placed.Placement.Generation != p.Generation {
		return errRaced
	}
	owned := map[int][]keys.Bucket{}
	for partition, shard := range p.Owner {
		owned[int(shard)] = append(owned[int(shard)], keys.Bucket(partition))
	}
	return awaitCover(ctx, s, placed, owned)
}
