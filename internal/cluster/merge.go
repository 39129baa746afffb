package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkmoor.example/picket/internal/base/planted"
)

// The membership is the configuration as the cluster itself keeps it. The version store has it, and so has every
// node's disk and every operator's directory. Any of those may be old, and an operator must be able to move a node
// while the stores are down. So no copy replaces another: they are merged, and a merge undoes nothing.
//
//   - Each node and each setting has the generation at which it was last changed, and the higher one wins.
//   - Revocations, spent spares and vacated places only add up.
//   - On a tie a copy keeps its own, so that a host's file may have other addresses, as behind proxies.

// The parts of the configuration that have their generations in Config.Changed. So has each host's zone.
const (
	settingsPart  = "settings"
	repairPart    = "repair_after"
	acceptedPart  = "accepted_risks"
	balancersPart = "load_balancers"
)

func zonePart(host string) string { return "zone " + host }

// Merge returns the configuration with every change that the other has and it lacks.
func (c *Config) Merge(other *Config) *Config {
	merged := c.Clone()
	merged.Shared = c.Shared || other.Shared
	merged.Generation = max(c.Generation, other.Generation)
	for _, r := range other.Revoked {
		if r.Below > revokedBelow(merged.Revoked, r.Name) {
			merged.Revoked = raise(merged.Revoked, r)
		}
	}
	merged.Spent, merged.CAs = union(c.Spent, other.Spent), union(c.CAs, other.CAs)
	merged.Affirmed, merged.Vacated = union(c.Affirmed, other.Affirmed), union(c.Vacated, other.Vacated)
	merged.AffirmOff(merged.Affirmed)
	merged.PortsUsed, merged.Changed = highest(c.PortsUsed, other.PortsUsed), highest(c.Changed, other.Changed)

	hasLeft := func(node Node) bool { return merged.IsRetired(node.Name) || slices.Contains(merged.Spent, node.Name) }
	merged.Nodes = slices.DeleteFunc(mergeNodes(c.Nodes, other.Nodes), hasLeft)
	merged.Spares = slices.DeleteFunc(mergeNodes(c.Spares, other.Spares), hasLeft)

	isNewer := func(part string) bool { return other.Changed[part] > c.Changed[part] }
	merged.mergeSettings(c, other)
	if isNewer(repairPart) {
		merged.RepairAfter = other.RepairAfter
	}
	if isNewer(acceptedPart) {
		merged.Accepted = slices.Clone(other.Accepted)
	}
	if isNewer(balancersPart) {
		merged.Balancers = slices.Clone(other.Balancers)
	}
	zones := Zones{}
	for _, node := range merged.Processes() {
		host := canonicalHost(node.Host())
		zone := cmp.Or(c.Zones[host], other.Zones[host])
		if isNewer(zonePart(host)) {
			zone = cmp.Or(other.Zones[host], zone)
		}
		if zone != "" {
			zones[host] = zone
		}
	}
	merged.Zones = zones
	return merged
}

// settingParts has the parts of Settings that a command can change, each with the function that copies it.
var settingParts = map[string]func(to *Settings, from Settings){
	"staging_epoch": func(to *Settings, from Settings) { to.StagingEpoch = from.StagingEpoch },
	"log_keep":      func(to *Settings, from Settings) { to.LogKeep = from.LogKeep },
	"retention": func(to *Settings, from Settings) {
		to.HistoryKeep, to.KeepSuperseded, to.Revision = from.HistoryKeep, from.KeepSuperseded, from.Revision
	},
}

// settingGeneration returns when one of settingParts was last changed. Release 0.3.0 records only settingsPart, so a
// change that no part accounts for is one of all.
func (c *Config) settingGeneration(part string) uint64 {
	for other := range settingParts {
		if c.Changed[other] == c.Changed[settingsPart] {
			return c.Changed[part]
		}
	}
	return c.Changed[settingsPart]
}

// mergeSettings gives the merge of two configurations the later value of each setting.
func (c *Config) mergeSettings(own, other *Config) {
	latest, implied := map[string]uint64{}, true
	for part, take := range settingParts {
		if other.settingGeneration(part) > own.settingGeneration(part) {
			take(&c.Settings, other.Settings)
		}
		latest[part] = max(own.settingGeneration(part), other.settingGeneration(part))
		implied = implied && latest[part] == c.settingGeneration(part)
	}
	if !implied {
		maps.Copy(c.Changed, latest)
	}
}

// mergeNodes leaves out the nodes of generation 0 that only the other list has. Every copy has those from the start,
// and the first release retired nodes without a record. But a shard comes whole, or its majority would be miscounted.
func mergeNodes(own, other []Node) []Node {
	merged := slices.Clone(own)
	for _, node := range other {
		ofShard := func(peer Node) bool { return node.Role == Index && peer.Group() == node.Group() }
		changedInShard := func(peer Node) bool { return ofShard(peer) && peer.Generation > 0 }
		switch at := slices.IndexFunc(own, func(known Node) bool { return known.Name == node.Name }); {
		case at >= 0 && node.supersedes(own[at]):
			merged[at] = node
		case at >= 0:
		case node.Generation > 0 || !slices.ContainsFunc(own, ofShard) && slices.ContainsFunc(other, changedInShard):
			merged = append(merged, node)
		}
	}
	return merged
}

// supersedes orders the places that one name has had. Two spares can have one generation if the store has gone back.
func (n Node) supersedes(other Node) bool {
	if planted.On(planted.LastCopyWins) {
		return n.Generation != other.Generation
	}
	return cmp.Or(cmp.Compare(n.Generation, other.Generation), cmp.Compare(n.Holder, other.Holder)) > 0
}

func union[T comparable](own, other []T) []T {
	all := slices.Clone(own)
	for _, item := range other {
		if !slices.Contains(all, item) {
			all = append(all, item)
		}
	}
	return all
}

func highest[V cmp.Ordered](own, other map[string]V) map[string]V {
	all := map[string]V{}
	maps.Copy(all, own)
	for key, value := range other {
		all[key] = max(all[key], value)
	}
	return all
}

// ChangesDigest is the same for two configurations if neither has a change that the other lacks. It is never 0.
func (c *Config) ChangesDigest() uint64 {
	changes := slices.Concat(c.Spent, c.CAs, []string{fmt.Sprint(c.Generation, c.Changed)})
	for _, node := range c.Processes() {
		if node.Generation > 0 {
			changes = append(changes, fmt.Sprintln("node", node.Name, node.Generation, node.Holder))
		}
	}
	for _, r := range c.Revoked {
		changes = append(changes, fmt.Sprintln("revoked", r.Name, r.Below))
	}
	for _, place := range c.Vacated {
		changes = append(changes, fmt.Sprintln("vacated", place))
	}
	for _, place := range c.Affirmed {
		changes = append(changes, fmt.Sprintln("affirmed", place))
	}
	slices.Sort(changes)
	return xxhash.Sum64String(strings.Join(changes, "\n")) | 1
}

// recordChanges gives a new generation to each setting that a command has changed.
func (c *Config) recordChanges(before *Config) {
	changed := map[string]bool{
		settingsPart:  c.Settings != before.Settings,
		repairPart:    c.RepairAfter != before.RepairAfter,
		acceptedPart:  !slices.Equal(c.Accepted, before.Accepted),
		balancersPart: !slices.Equal(c.Balancers, before.Balancers),
	}
	for host, zone := range c.Zones {
		changed[zonePart(host)] = zone != before.Zones[host]
	}
	generations := map[string]uint64{}
	for part, differs := range changed {
		if differs {
			generations[part] = max(c.Changed[part]+1, uint64(time.Now().UnixMilli()))
		}
	}
	for part, take := range settingParts {
		unchanged := c.Settings
		if take(&unchanged, before.Settings); unchanged != c.Settings {
			generations[part] = generations[settingsPart]
		} else if last := before.settingGeneration(part); last > 0 && changed[settingsPart] {
			generations[part] = last
		}
	}
	c.Changed = highest(c.Changed, generations)
	stillVacated := func(place Place) bool { return slices.Contains(c.Vacated, place) }
	c.Affirmed = union(c.Affirmed, slices.DeleteFunc(slices.Clone(before.Vacated), stillVacated))
}

// deriveGenerations is for a file of format 5 or less, which has one generation for all nodes. Adding or moving a node
// revoked its name below that change's generation. A rotation may have raised that since, without moving anything.
func (c *Config) deriveGenerations() {
	for i, node := range c.Nodes {
		c.Nodes[i].Generation = min(revokedBelow(c.Revoked, node.Name), c.Generation)
	}
}
