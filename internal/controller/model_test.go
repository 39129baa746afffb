package controller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

// layout makes a cluster with each node and spare on a host of its own. Each letter is one's zone.
func layout(t testing.TB, zonesOf map[cluster.Role]string) *cluster.Config {
	options := cluster.Options{Hosts: cluster.Hosts{}, Zones: cluster.Zones{}, RepairAfter: 3 * time.Second, Shards: 2}
	for role, zones := range zonesOf {
		for i, zone := range zones {
			host := fmt.Sprint(role, i)
			options.Hosts[role], options.Zones[host] = append(options.Hosts[role], host), string(zone)
		}
	}
	config, err := cluster.Init(t.TempDir(), options)
	require.NoError(t, err)
	return config
}

func threeZones(t *testing.T, spares string) *cluster.Config {
	return layout(t, map[cluster.Role]string{
		cluster.Permissions: "aabbc", cluster.Versions: "abc", cluster.Index: "abcaabcb", cluster.Gateway: "abc", cluster.Spare: spares,
	})
}

// A machine is the model of one process and its disk.
type machine struct {
	down bool
	// has counts its group's writes that are on its disk.
	has int
	// refilling is set from when a spare is given a place until it has caught up or died.
	refilling bool
	// upAt is the last step at which it was up. A machine that has been down since may be gone for good.
	upAt int
}

// A model is a cluster in which every write is on a bare majority at first. It implements Cluster, and checks each
// replacement against what is really so. It shares no logic with Decide.
type model struct {
	config   *cluster.Config
	version  int
	machines map[string]*machine
	// acknowledged counts each group's writes.
	acknowledged map[string]int
	// keepers has the process with the second copy of each gateway's trail.
	keepers map[string]string
	// roles has all that each host has ever run.
	roles map[string][]cluster.Role
	// hearingDue is set from a power cut until every gateway is up.
	hearingDue bool
	// cutOff has the nodes that only the controller can't reach.
	cutOff []string
	// unheard has the gateways that the stores have started without.
	unheard []string
	// idle has the shards that own no partition.
	idle []int

	// These are in steps. A replacement is blamed for a loss only if the danger lasted from before its round began.
	now, servedAt int
	trailCopiedAt map[string]int
	roundsBegan   []int

	// meanwhile runs before each of the controller's calls.
	meanwhile func()
	violation error
}

func newModel(config *cluster.Config) *model {
	m := &model{
		config: config, machines: map[string]*machine{}, acknowledged: map[string]int{}, keepers: map[string]string{},
		roles: map[string][]cluster.Role{}, trailCopiedAt: map[string]int{}, meanwhile: func() {},
	}
	for _, node := range config.Processes() {
		m.machines[node.Name] = &machine{}
		m.roles[node.Host()] = append(m.roles[node.Host()], node.Role)
	}
	gateways := config.ByRole(cluster.Gateway)
	for i, gateway := range gateways {
		m.keepers[gateway.Name] = gateways[(i+1)%len(gateways)].Name
	}
	return m
}

func (m *model) of(node cluster.Node) *machine { return m.machines[node.ProcessName()] }

func (m *model) isUp(node cluster.Node) bool { return !m.of(node).down }

func (m *model) isCurrent(node cluster.Node) bool {
	return m.isUp(node) && !m.of(node).refilling && m.of(node).has == m.acknowledged[node.Group()]
}

func (m *model) hasTrailCopy(gateway cluster.Node) bool {
	keeper, listed := m.config.Process(m.keepers[gateway.Name])
	return listed && m.isUp(keeper)
}

func (m *model) setZone(zone string, down bool) {
	for _, node := range m.config.Processes() {
		if m.config.Zones[node.Host()] == zone {
			m.of(node).down = down
		}
	}
}

func (m *model) catchUp(node cluster.Node) {
	if !m.isUp(node) {
		return
	}
	for _, peer := range filter(groupOf(m.config, node), m.isUp) {
		m.of(node).has = max(m.of(node).has, m.of(peer).has)
		if node.Role == cluster.Gateway && peer != node && !m.hasTrailCopy(node) {
			m.keepers[node.Name] = peer.ProcessName()
		}
	}
	m.of(node).refilling = false
}

func (m *model) write(r *rand.Rand, to cluster.Node) {
	voters := filter(groupOf(m.config, to), func(node cluster.Node) bool { return !node.Copy })
	current := filter(voters, m.isCurrent)
	if to.Role == cluster.Gateway || 2*len(current) <= len(voters) {
		return
	}
	m.acknowledged[to.Group()]++
	crashes := r.IntN(20) == 0
	for _, i := range r.Perm(len(current))[:len(voters)/2+1] {
		m.of(current[i]).has++
		m.of(current[i]).upAt, m.of(current[i]).down = m.now, crashes
	}
}

// disturb makes one thing happen.
func (m *model) disturb(r *rand.Rand) {
	all := m.config.Processes()
	node, anyone := m.config.Nodes[r.IntN(len(m.config.Nodes))], all[r.IntN(len(all))]
	switch n := r.IntN(1000); {
	case n < 2:
		m.setZone(m.config.Zones[anyone.Host()], true)
	case n < 5:
		m.setZone(m.config.Zones[anyone.Host()], false)
	case n < 6:
		m.hearingDue = true
	case n < 25:
		m.of(node).down = true
	case n < 80:
		m.of(anyone).down = false
	case n < 130:
		m.write(r, node)
	default:
		m.catchUp(node)
	}
}

func (m *model) step() {
	m.meanwhile()
	m.now++
	gateways := m.config.ByRole(cluster.Gateway)
	if m.hearingDue = m.hearingDue && len(filter(gateways, m.isUp)) < len(gateways); !m.hearingDue {
		m.servedAt = m.now
	}
	for _, gateway := range filter(gateways, m.hasTrailCopy) {
		m.trailCopiedAt[gateway.Name] = m.now
	}
	for _, node := range m.config.Nodes {
		m.of(node).refilling = m.of(node).refilling && m.isUp(node)
		if m.isUp(node) {
			m.of(node).upAt = m.now
		}
	}
}

func (m *model) round(c *Controller) Plan {
	m.roundsBegan = append(m.roundsBegan, m.now)
	defer func() { m.roundsBegan = m.roundsBegan[:len(m.roundsBegan)-1] }()
	plan, _ := c.Round(context.Background(), time.Second) // the only error is a lost race
	return plan
}

func (m *model) Read(context.Context) (Record, error) {
	m.step()
	return Record{Config: m.config, Stored: fmt.Append(nil, m.version)}, nil
}

func (m *model) Swap(_ context.Context, old Record, next *cluster.Config) error {
	if m.step(); string(old.Stored) != fmt.Sprint(m.version) {
		return errors.New("the record has changed")
	}
	placed, _ := next.Process(next.Spent[len(next.Spent)-1])
	m.roles[placed.Host()] = append(m.roles[placed.Host()], placed.Role)
	m.violation = errors.Join(m.violation, m.check(placed, next))
	m.config, m.version, m.of(placed).refilling = next, m.version+1, true
	return nil
}

func (m *model) check(placed cluster.Node, next *cluster.Config) error {
	group, roles, began := groupOf(next, placed), m.roles[placed.Host()], m.roundsBegan[len(m.roundsBegan)-1]
	_, invalid := next.Encode()
	hasAll := func(node cluster.Node) bool {
		return m.of(node).has == m.acknowledged[node.Group()] && m.of(node).upAt >= began
	}
	switch {
	case invalid != nil:
		return invalid
	case len(next.Spent) != len(m.config.Spent)+1:
		return errors.New("another controller's replacement is undone")
	case m.acknowledged[placed.Group()] > 0 && !slices.ContainsFunc(group, hasAll):
		return fmt.Errorf("%s has lost a write", placed.Group())
	case slices.ContainsFunc(group, func(node cluster.Node) bool { return m.of(node).refilling }):
		return fmt.Errorf("%s is the second empty disk of its group", placed.Name)
	case placed.Role == cluster.Gateway && m.servedAt < began:
		return fmt.Errorf("the witness %s is given up during a hearing", placed.Name)
	case placed.Role == cluster.Gateway && m.trailCopiedAt[placed.Name] < began:
		return fmt.Errorf("the trail of %s is lost", placed.Name)
	case slices.Contains(roles, cluster.Gateway) && slices.Contains(roles, cluster.Index):
		return fmt.Errorf("the index host %s has the secret", placed.Host())
	}
	return nil
}

func (m *model) Answering(_ context.Context, nodes []cluster.Node) []cluster.Node {
	m.step()
	return filter(nodes, func(node cluster.Node) bool { return m.isUp(node) && !slices.Contains(m.cutOff, node.Name) })
}

func (m *model) Sound(_ context.Context, nodes []cluster.Node, _ uint64) []cluster.Node {
	m.step()
	return filter(nodes, func(node cluster.Node) bool { return node.Role == cluster.Spare || m.isCurrent(node) })
}

func (m *model) ReachedByOthers(_ context.Context, nodes []cluster.Node) []cluster.Node {
	m.step()
	return filter(nodes, m.isUp)
}

func (m *model) Unheard(_ context.Context, gateways, _ []cluster.Node) []cluster.Node {
	return filter(gateways, func(gateway cluster.Node) bool { return slices.Contains(m.unheard, gateway.Name) })
}

func (m *model) OnlyTrails(_ context.Context, gateways, _ []cluster.Node) []cluster.Node {
	m.step()
	return filter(gateways, func(gateway cluster.Node) bool { return !m.hasTrailCopy(gateway) })
}

func (m *model) IdleShards(context.Context, []int) []int { return m.idle }

func (m *model) StoresProblem(context.Context) string {
	if m.step(); m.hearingDue {
		return "the permission store doesn't serve"
	}
	return ""
}

// settle runs a controller while every node that is up catches up, and returns its last account.
func (m *model) settle() string {
	var plan Plan
	c := &Controller{Cluster: m}
	for range 40 {
		for _, node := range m.config.Nodes {
			m.catchUp(node)
		}
		plan = m.round(c)
	}
	return strings.Join(plan.Notes, "\n")
}
