package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Loss is a kind of failure that a layout should survive.
type Loss string

// The kinds of Loss.
const (
	LossOfHost Loss = "host"
	LossOfZone Loss = "zone"
)

// An Exposure says that a store or shard may lose acknowledged writes in one kind of failure.
type Exposure struct {
	// Group is as Node.Group gives it.
	Group string `json:"group"`
	Loss  Loss   `json:"loss"`
}

// A Risk is a host or zone that has a majority of a group's voters.
type Risk struct {
	Exposure
	// Where names the host or zone, and Voters what it has of the group.
	Where  string
	Voters []string
	// Accepted says that the operator has chosen to run so.
	Accepted bool
	// ByRepair says that a repair has brought it about, because a zone was lost and no other had a spare.
	ByRepair bool
}

func (r Risk) String() string {
	return fmt.Sprintf("%s %s has most of the voters of %s (%s), so losing it may lose acknowledged writes",
		r.Loss, r.Where, r.Group, strings.Join(r.Voters, ", "))
}

// Group names the store or shard that a node is a replica of. It is empty for a gateway.
func (n Node) Group() string {
	switch n.Role {
	case Gateway:
		return ""
	case Index:
		return fmt.Sprintf("shard %d", n.Shard)
	default:
		return fmt.Sprintf("the %s store", n.Role)
	}
}

// risksOf takes the replicas of one group.
func (z Zones) risksOf(replicas []Node) (risks []Risk) {
	type domain struct {
		loss Loss
		name string
	}
	var domains []domain
	within, voters := map[domain][]string{}, 0
	for _, node := range replicas {
		if node.Copy {
			continue
		}
		voters++
		site := z.Site(node.Host())
		for _, d := range []domain{{LossOfHost, site.Host}, {LossOfZone, site.Zone}} {
			if within[d] = append(within[d], node.Name); len(within[d]) == 1 && d.name != "" {
				domains = append(domains, d)
			}
		}
	}
	for _, d := range domains {
		if voters > 1 && 2*len(within[d]) > voters {
			risks = append(risks, Risk{Exposure: Exposure{replicas[0].Group(), d.loss}, Where: d.name, Voters: within[d]})
		}
	}
	return risks
}

// everyRisk includes those that come of having only one host or zone.
func (c *Config) everyRisk() []Risk {
	risks := slices.Concat(c.Zones.risksOf(c.ByRole(Permissions)), c.Zones.risksOf(c.ByRole(Versions)))
	for _, shard := range c.Shards() {
		risks = append(risks, c.Zones.risksOf(c.Shard(shard))...)
	}
	for i, risk := range risks {
		risks[i].Accepted = slices.Contains(c.Accepted, risk.Exposure)
		risks[i].ByRepair = risk.Loss == LossOfZone && slices.ContainsFunc(c.named(risk.Voters), func(node Node) bool { return node.Crowds })
	}
	return risks
}

// isConfined reports whether one such loss would take the whole cluster. Nobody expects it to survive that.
func (c *Config) isConfined(loss Loss) bool {
	sites := c.Zones.machines(c.Nodes)
	first, last := sites[0], sites[len(sites)-1]
	return first == last || loss == LossOfZone && first.Zone != "" && first.Zone == last.Zone
}

// Risks returns the hosts and zones whose loss the cluster would not survive whole. A cluster on one machine has
// none, and one in a single zone has only hosts.
func (c *Config) Risks() []Risk {
	confined := map[Loss]bool{LossOfHost: c.isConfined(LossOfHost), LossOfZone: c.isConfined(LossOfZone)}
	return slices.DeleteFunc(c.everyRisk(), func(risk Risk) bool { return confined[risk.Loss] })
}

// AcceptRisksOf lets the next change put a majority of a group on one host or in one zone.
func (c *Config) AcceptRisksOf(group string) {
	c.accept(Exposure{group, LossOfHost})
	c.accept(Exposure{group, LossOfZone})
}

// AcceptRisks accepts those that the cluster has now, and no later ones.
func (c *Config) AcceptRisks() {
	for _, risk := range c.Risks() {
		c.accept(risk.Exposure)
	}
}

func (c *Config) accept(exposure Exposure) {
	if !slices.Contains(c.Accepted, exposure) {
		c.Accepted = append(c.Accepted, exposure)
	}
}

// checkRisks refuses a change that exposes a group anew, or more of its voters, unless that is accepted. Before is nil for a new cluster.
//
// So a cluster that is laid out badly can be mended one move at a time. One that outgrows its only host or zone keeps
// the risks that it had there, as accepted ones.
func (c *Config) checkRisks(before *Config) error {
	had := map[Exposure]int{}
	if before != nil {
		for _, risk := range before.everyRisk() {
			had[risk.Exposure] = len(risk.Voters)
		}
		for _, loss := range []Loss{LossOfHost, LossOfZone} {
			if before.isConfined(loss) {
				c.acceptConfinement(before, loss)
			}
		}
	}
	c.forgetUnused()
	var refused []string
	for _, risk := range c.Risks() {
		if !risk.Accepted && len(risk.Voters) > had[risk.Exposure] {
			refused = append(refused, risk.String())
		}
	}
	if len(refused) == 0 {
		return nil
	}
	return errors.New("this layout is unsafe:\n  " + strings.Join(refused, "\n  ") +
		"\nSpread the voters over at least three hosts, and three zones if there are several, or add --accept-risk")
}

func (c *Config) acceptConfinement(before *Config, loss Loss) {
	for _, risk := range before.everyRisk() {
		if risk.Loss == loss {
			c.accept(risk.Exposure)
		}
	}
}

// forgetUnused drops the zones of hosts that have left, and the acceptance of risks that are gone, so that neither
// is applied to a later layout.
func (c *Config) forgetUnused() {
	sites, risks := c.Sites(), c.Risks()
	maps.DeleteFunc(c.Zones, func(host, zone string) bool { return !slices.Contains(sites, Site{host, zone}) })
	var accepted []Exposure
	for _, risk := range risks {
		if risk.Accepted {
			accepted = append(accepted, risk.Exposure)
		}
	}
	c.Accepted = accepted
}
