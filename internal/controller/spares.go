package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/cluster"
)

// chooseSpare returns the fitting spare that is farthest from the rest of the node's group, or says why none fits.
func (o Observation) chooseSpare(config *cluster.Config, node cluster.Node) (_ cluster.Node, whyNone string) {
	peers := filter(groupOf(config, node), func(peer cluster.Node) bool { return peer != node && (node.Copy || !peer.Copy) })
	sites, perHost := config.Zones.Sites(peers), 1
	if node.Role != cluster.Gateway && !node.Copy {
		perHost = cluster.Minority(len(peers) + 1)
	}
	crowding := func(spare cluster.Node) cluster.Crowding {
		return cluster.CrowdingAt(config.Zones.Site(spare.Host()), sites, perHost)
	}
	spares := filter(config.Spares, func(spare cluster.Node) bool { return o.of(spare).Answers })
	slices.SortStableFunc(spares, func(a, b cluster.Node) int { return crowding(a).Compare(crowding(b)) })
	for _, spare := range spares {
		why := o.whyUnfit(config, node, spare)
		if why == "" {
			return spare, ""
		}
		whyNone = cmp.Or(whyNone, fmt.Sprintf("no spare fits (with %s, %s)", spare.Name, why))
	}
	return cluster.Node{}, cmp.Or(whyNone, "no free spare answers")
}

func crowds(config *cluster.Config, node, spare cluster.Node) bool {
	placed, _ := config.Replaced(node, spare).Node(node.Name)
	return placed.Crowds
}

// whyUnfit is empty if the spare may have the node's place.
func (o Observation) whyUnfit(config *cluster.Config, node, spare cluster.Node) string {
	if slices.Contains(o.UnfitSpares, spare.Name) {
		return "its disk would be nearly full, refuse writes, or hang"
	}
	if mixesSealsAndIndex(config, node.Role, spare) && !planted.On(planted.SealsOnIndexHost) {
		return "an index node's host would have the gateways' secret"
	}
	for _, risk := range config.Replaced(node, spare).Risks() {
		// Two zones can't hold a group so that either may go. Short of a voter, it would not survive one more host.
		noOtherWay := risk.Loss == cluster.LossOfZone && (node.Crowds || o.isZoneLost(node))
		if slices.Contains(risk.Voters, node.Name) && !risk.Accepted && !noOtherWay {
			return fmt.Sprintf("%s %s would have most of the voters of %s", risk.Loss, risk.Where, risk.Group)
		}
	}
	return ""
}

// isZoneLost reports whether nothing answers in the node's zone.
func (o Observation) isZoneLost(node cluster.Node) bool {
	zoneOf := func(n cluster.Node) string { return o.Config.Zones.Site(n.Host()).Zone }
	return zoneOf(node) != "" && !slices.ContainsFunc(o.Config.Processes(), func(other cluster.Node) bool {
		return o.of(other).Answers && zoneOf(other) == zoneOf(node)
	})
}

// mixesSealsAndIndex reports whether the role would bring a gateway and an index node together on the spare's host,
// where the operator has not. With the secret, an index node could seal text of its own. A host keeps what it has had.
func mixesSealsAndIndex(config *cluster.Config, role cluster.Role, spare cluster.Node) bool {
	places := slices.Concat(config.Vacated, config.Affirmed)
	for _, node := range config.Nodes {
		places = append(places, node.Place())
	}
	hasHad := func(role cluster.Role) bool {
		return slices.ContainsFunc(places, func(place cluster.Place) bool {
			return strings.HasPrefix(place.Name, string(role)) && config.Zones.Site(place.Host()) == config.Zones.Site(spare.Host())
		})
	}
	other, matters := map[cluster.Role]cluster.Role{cluster.Gateway: cluster.Index, cluster.Index: cluster.Gateway}[role]
	return matters && hasHad(other) && !hasHad(role)
}
