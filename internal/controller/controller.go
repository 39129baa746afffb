// Package controller keeps the membership in the version store, and gives the places of lost nodes to spares.
//
// It runs on the version store's leader, so Raft elects it. Nothing rests on there being only one: each step is a
// compare-and-swap of the membership that was read before the nodes were asked. No search or write waits for it.
//
// A replacement keeps the node's name, and so its vote, and starts with an empty disk. That is a fault which every
// store and shard survives, one replica at a time. The controller sees to it that it is one at a time, and that the
// disk which is given up had nothing that the cluster lacks.
//
// decide.go and spares.go make the decisions, and do no I/O. live.go connects them to a cluster.
package controller

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/cluster"
)

// longestRound is the most that one round adds to a node's silence. A controller that stood still has seen nothing meanwhile.
const longestRound = 5 * time.Second

// A Record is the membership as the store has it.
type Record struct {
	Config *cluster.Config
	Stored []byte
	// Revision covers all that the version store had acknowledged before the read.
	Revision uint64
}

// A Cluster is all that a Controller can see and do.
type Cluster interface {
	// Read returns the latest record.
	Read(ctx context.Context) (Record, error)
	// Swap replaces the record, unless it has changed.
	Swap(ctx context.Context, old Record, next *cluster.Config) error
	// Answering returns those of the nodes and spares that answer.
	Answering(ctx context.Context, nodes []cluster.Node) []cluster.Node
	// Sound returns those of the nodes that serve, with all of their groups' data. An index node must have its
	// shard's content through a revision of the version store. A spare needs only a disk that works and has room.
	Sound(ctx context.Context, nodes []cluster.Node, through uint64) []cluster.Node
	// ReachedByOthers returns those of the nodes that most of the version store's other replicas reach, and
	// the gateways that still reach a store.
	ReachedByOthers(ctx context.Context, nodes []cluster.Node) []cluster.Node
	// OnlyTrails returns those of the gateways whose audit trails no node that answers has, as far as those asked can tell.
	OnlyTrails(ctx context.Context, gateways, asked []cluster.Node) []cluster.Node
	// Unheard returns those of the gateways that no running replica of one of the stores has heard from.
	Unheard(ctx context.Context, gateways, replicas []cluster.Node) []cluster.Node
	// StoresProblem is empty if both stores serve, and neither is on hold.
	StoresProblem(ctx context.Context) string
	// IdleShards returns those of the shards that own no partition, or none if the placement can't be read.
	IdleShards(ctx context.Context, shards []int) []int
}

// A Controller repairs a cluster, a round at a time. A new one has heard no silence yet.
type Controller struct {
	Cluster Cluster
	// health is of the nodes in listed. One that has moved since begins again.
	health map[string]Health
	listed []cluster.Node
	// silentThrough is a revision of the version store that covers every put that a silent index node may have taken.
	silentThrough uint64
}

// Round looks at the cluster, some time after the last round began, and makes one replacement at most.
func (c *Controller) Round(ctx context.Context, elapsed time.Duration) (Plan, error) {
	record, err := c.Cluster.Read(ctx)
	if err != nil || !repairs(record.Config) {
		c.health = nil
		return Plan{}, err
	}
	plan := Decide(c.observe(ctx, record, min(elapsed, longestRound)))
	if plan.Next == nil {
		return plan, nil
	}
	// A process that stood still has seen nothing meanwhile, and its context may have yet to notice the time.
	if deadline, bounded := ctx.Deadline(); bounded && time.Now().After(deadline) {
		return Plan{}, nil
	}
	next := record.Config.Replaced(plan.Next.Node, plan.Next.Spare)
	if planted.On(planted.UncheckedDecision) {
		record, _ = c.Cluster.Read(ctx)
	}
	return plan, c.Cluster.Swap(ctx, record, next)
}

// repairs reports whether repair is on. A cluster that has used up its spares is still told what it lacks.
func repairs(config *cluster.Config) bool {
	return len(config.Spares)+len(config.Spent) > 0 && config.RepairAfter != cluster.NeverRepair
}

func (c *Controller) observe(ctx context.Context, record Record, elapsed time.Duration) Observation {
	config := record.Config
	o := Observation{Config: config, Health: map[string]Health{}}
	answering := c.Cluster.Answering(ctx, config.Processes())
	for _, node := range config.Processes() {
		now := Health{Answers: slices.Contains(answering, node)}
		if before, seen := c.health[node.ProcessName()]; seen && before.Answers == now.Answers && slices.Contains(c.listed, node) {
			now.For, now.Sound = before.For+elapsed, before.Sound
			if node.Role == cluster.Index && !now.Answers && before.For == 0 { // this is the first record since it fell silent
				c.silentThrough = record.Revision
			}
		}
		o.Health[node.ProcessName()] = now
	}
	c.health, c.listed = o.Health, config.Processes()

	// A status costs a node far more than a sign of life does, so a cluster that is whole isn't asked for any.
	gone := filter(config.Nodes, o.isGone)
	mayAct := len(gone) > 0 || slices.ContainsFunc(config.Risks(), func(risk cluster.Risk) bool { return risk.ByRepair })
	if mayAct {
		o.ReachedByOthers = cluster.Names(c.Cluster.ReachedByOthers(ctx, gone))
		gateways, replicas := config.ByRole(cluster.Gateway), slices.Concat(config.ByRole(cluster.Permissions), config.ByRole(cluster.Versions))
		mayLackTrail := func(gateway cluster.Node) bool { return !o.answers(gateway) || gateway.Holder != "" }
		doubted := append(filter(gateways, mayLackTrail), removedGateways(config)...)
		o.OnlyTrails = cluster.Names(c.Cluster.OnlyTrails(ctx, doubted, filter(gateways, o.answers)))
		o.Unheard = cluster.Names(c.Cluster.Unheard(ctx, filter(gateways, o.isGone), filter(replicas, o.answers)))
		spares := filter(config.Spares, o.answers)
		fit := c.Cluster.Sound(ctx, spares, 0)
		o.UnfitSpares = cluster.Names(filter(spares, func(spare cluster.Node) bool { return !slices.Contains(fit, spare) }))
		o.IdleShards = c.Cluster.IdleShards(ctx, config.Shards())
		o.StoresProblem = c.Cluster.StoresProblem(ctx)
	}
	asked := filter(config.Nodes, func(node cluster.Node) bool { return o.of(node).Answers && (mayAct || !o.isSound(node)) })
	sound := c.Cluster.Sound(ctx, asked, c.silentThrough)
	for _, node := range asked {
		o.Health[node.ProcessName()] = Health{Answers: true, For: o.of(node).For, Sound: slices.Contains(sound, node)}
	}
	return o
}

// removedGateways returns nodes that have only their names. Their trails are still kept.
func removedGateways(config *cluster.Config) (gateways []cluster.Node) {
	for _, revocation := range config.Revoked {
		if revocation.RetiresGateway() {
			gateways = append(gateways, cluster.Node{Name: revocation.Name})
		}
	}
	return gateways
}
