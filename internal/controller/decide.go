package controller

import (
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/cluster"
)

// Health is what the controller has seen of one node or spare.
type Health struct {
	// Answers says whether it answered in the latest round, and For how long the rounds have all gone that way.
	Answers bool
	For     time.Duration
	// Sound says that a node serves, and has all of its group's data.
	Sound bool
}

// An Observation is all that a decision rests on.
type Observation struct {
	Config *cluster.Config
	// Health is by Node.ProcessName.
	Health map[string]Health
	// StoresProblem is empty if both stores have just served, and neither is on hold.
	StoresProblem string
	// OnlyTrails names the gateways whose audit trails no node that answers has.
	OnlyTrails []string
	// Unheard names the silent gateways that no running replica of one of the stores has heard from.
	Unheard []string
	// ReachedByOthers names the silent nodes that answer most of the version store's other replicas.
	ReachedByOthers []string
	// UnfitSpares names the spares that answer, and are not known to have a disk that works and has room.
	UnfitSpares []string
	// IdleShards has the shards that are known to own no partition. One that is only taking some over is no put's home.
	IdleShards []int
}

// A Replacement gives a node's place to a spare.
type Replacement struct{ Node, Spare cluster.Node }

// A Plan is the next step, if there is one, and an account of the whole repair for the operator.
type Plan struct {
	Next  *Replacement
	Notes []string
}

// Decide chooses one step. It keeps nothing between calls, so a new controller goes on where the last one stopped.
func Decide(o Observation) (plan Plan) {
	note := func(format string, args ...any) { plan.Notes = append(plan.Notes, fmt.Sprintf(format, args...)) }
	// A node that only waits for its turn has its spare set aside, so that no less urgent one takes it.
	planned := o.Config
	for _, node := range slices.SortedStableFunc(slices.Values(o.Config.Nodes), byUrgency) {
		switch health := o.of(node); {
		case health.Answers && !health.Sound && node.Holder != "":
			note("%s is catching up on %s", node.Name, node.Holder)
		case health.Answers:
		case !o.isGone(node):
			note("%s is silent, and a spare gets its place once that has lasted %v", node.Name, o.Config.RepairDelay())
		case o.whyUnsafe(node) != "":
			note("%s is not replaced, since %s", node.Name, o.whyUnsafe(node))
		default:
			spare, whyNone := o.chooseSpare(planned, node)
			if whyNone != "" {
				note("%s is not replaced, since %s: add a spare with picket spare add, or use picket move", node.Name, whyNone)
				continue
			}
			planned = planned.Replaced(node, spare)
			if awaited := o.awaited(node); awaited != "" {
				note("%s goes to %s after %s", node.Name, spare.Name, awaited)
				continue
			}
			if note("%s goes to %s", node.Name, spare.Name); plan.Next == nil {
				plan.Next = &Replacement{node, spare}
			}
		}
	}
	if plan.Next == nil {
		plan.Next = o.spreadAgain(planned)
	}
	return plan
}

// byUrgency puts first the nodes whose groups stop the cluster, or lose data, if another of them fails.
func byUrgency(a, b cluster.Node) int {
	rank := func(node cluster.Node) int {
		if node.Copy {
			return len(cluster.Roles)
		}
		return slices.Index(cluster.Roles, node.Role)
	}
	return rank(a) - rank(b)
}

func (o Observation) of(node cluster.Node) Health { return o.Health[node.ProcessName()] }

func (o Observation) answers(node cluster.Node) bool { return o.of(node).Answers }

func (o Observation) isGone(node cluster.Node) bool {
	return !o.of(node).Answers && o.of(node).For >= o.Config.RepairDelay()
}

func (o Observation) isSound(node cluster.Node) bool { return o.of(node).Sound }

// groupOf returns the replicas of a node's store or shard, or all the gateways.
func groupOf(config *cluster.Config, node cluster.Node) []cluster.Node {
	return filter(config.Nodes, func(other cluster.Node) bool { return other.Group() == node.Group() })
}

func filter(nodes []cluster.Node, keep func(cluster.Node) bool) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool { return !keep(node) })
}

// whyUnsafe is empty if the cluster has all that the node had. Otherwise giving it up is the operator's decision.
func (o Observation) whyUnsafe(node cluster.Node) string {
	voters := filter(groupOf(o.Config, node), func(other cluster.Node) bool { return !other.Copy })
	sound := len(filter(voters, o.isSound))
	switch {
	// A store that may have gone back serves only once it has heard its witnesses, and the silent node may be the one that knows.
	case o.StoresProblem != "" && !planted.On(planted.ForgetsWitness):
		return o.StoresProblem
	case slices.Contains(o.ReachedByOthers, node.Name):
		return "other nodes still reach it, or hear from it"
	case node.Role == cluster.Gateway && sound == 0:
		return "no gateway is ready to give a spare the gateways' keys"
	case slices.Contains(o.OnlyTrails, node.Name) && !planted.On(planted.ForgetsTrail):
		return "no node that answers has its audit trail"
	case o.missingTrailAt(node) != "" && !planted.On(planted.ForgetsTrail):
		return "it may have the last copy of the audit trail of " + o.missingTrailAt(node)
	// After a clean stop a store serves without hearing every gateway, and learns of a loss only when that one returns.
	case slices.Contains(o.Unheard, node.Name):
		return "a store has not heard from it after a restart, and it may be the only witness of a lost write"
	// Every acknowledged write is on a majority, so any sound majority has it.
	case node.Role != cluster.Gateway && 2*sound <= len(voters) && !planted.On(planted.RepairsMinority):
		return fmt.Sprintf("only %d of the %d voters of %s are sound, and those may lack acknowledged writes", sound, len(voters), node.Group())
	case node.Role == cluster.Index && !node.Copy && o.shardInNeed(node) != "":
		return fmt.Sprintf("no replica of %s is sound, and it may have the last copy of content that it took for that shard", o.shardInNeed(node))
	case o.Config.OldMajorityMayReturn(node.Name, func() []string { return cluster.Names(filter(o.Config.Nodes, o.answers)) }):
		return "most of a store's replicas would then have left their places, and could serve from there unnoticed: " +
			"use picket move, which asks whether their hosts are off"
	}
	return ""
}

// shardInNeed names another shard of which no replica is known to have all the content. While a shard is down, the
// voters of any other may take its puts. An idle shard gets none.
func (o Observation) shardInNeed(node cluster.Node) string {
	for _, shard := range o.Config.Shards() {
		if slices.Contains(o.IdleShards, shard) {
			continue
		}
		if replicas := o.Config.Shard(shard); shard != node.Shard && !slices.ContainsFunc(replicas, o.isSound) {
			return replicas[0].Group()
		}
	}
	return ""
}

// missingTrailAt names a gateway whose trail is missing, if the node is as far from the first copy as a second is kept.
// The first copy of a removed gateway's trail may be on any silent node.
func (o Observation) missingTrailAt(node cluster.Node) string {
	for _, name := range o.OnlyTrails {
		firsts := filter(o.Config.Nodes, func(other cluster.Node) bool { return other != node && !o.answers(other) })
		if gateway, listed := o.Config.Node(name); listed {
			firsts = []cluster.Node{gateway}
		}
		if slices.ContainsFunc(firsts, func(first cluster.Node) bool { return o.isFarthest(node, first) }) {
			return name
		}
	}
	return ""
}

// isFarthest reports whether no node is farther from another than this one.
func (o Observation) isFarthest(node, from cluster.Node) bool {
	home := o.Config.Zones.Sites([]cluster.Node{from})
	nearness := func(n cluster.Node) cluster.Crowding {
		return cluster.CrowdingAt(o.Config.Zones.Site(n.Host()), home, 1)
	}
	return !slices.ContainsFunc(o.Config.Nodes, func(other cluster.Node) bool { return nearness(other).Compare(nearness(node)) < 0 })
}

// awaited says what must end before the node's turn, if anything.
func (o Observation) awaited(node cluster.Node) string {
	isUnsettled := func(other cluster.Node) bool { return !o.isSound(other) && !o.isGone(other) }
	if unsettled := filter(groupOf(o.Config, node), isUnsettled); len(unsettled) > 0 && !planted.On(planted.RepairsTogether) {
		return unsettled[0].Name + " is ready"
	}
	index := o.Config.ByRole(cluster.Index)
	loading := filter(index, func(other cluster.Node) bool { return other.Holder != "" && isUnsettled(other) })
	if node.Role == cluster.Index && len(loading) >= mostLoading(len(index)) {
		return loading[0].Name + " or another index node is ready"
	}
	return ""
}

// mostLoading bounds the new index nodes that load at once, since each reads both stores while searches are fenced there.
// With a tenth at a time, a lost zone takes four turns.
func mostLoading(indexNodes int) int { return max(2, indexNodes/10) }

// spreadAgain moves a voter out of a zone that a repair has crowded, once a spare in another has been up for a while.
func (o Observation) spreadAgain(planned *cluster.Config) *Replacement {
	if gateways := o.Config.ByRole(cluster.Gateway); len(filter(gateways, o.isSound)) < len(gateways) {
		return nil // the voter may have the only other copy of that gateway's trail
	}
	for _, risk := range o.Config.Risks() {
		for _, name := range risk.Voters {
			node, _ := o.Config.Node(name)
			if group := groupOf(o.Config, node); !risk.ByRepair || !node.Crowds || len(filter(group, o.isSound)) < len(group) {
				continue
			}
			spare, whyNone := o.chooseSpare(planned, node)
			if whyNone == "" && !crowds(planned, node, spare) && o.of(spare).For >= o.Config.RepairDelay() &&
				o.whyUnsafe(node) == "" && o.awaited(node) == "" {
				return &Replacement{node, spare}
			}
		}
	}
	return nil
}
