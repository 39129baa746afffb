package cluster

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// holdsMajority is the naive rule: some domain has over half of several voters.
func holdsMajority(voters []string, domain func(host string) string) bool {
	return len(voters) > 1 && slices.ContainsFunc(voters, func(host string) bool {
		together := 0
		for _, other := range voters {
			if domain(other) == domain(host) {
				together++
			}
		}
		return 2*together > len(voters)
	})
}

// canSpread tries every way to choose each shard's voters from the hosts.
func canSpread(sizes []shardSize, hosts, chosen []string, from int, domain func(string) string) bool {
	if len(sizes) == 0 {
		return true
	}
	if len(chosen) == sizes[0].voters {
		return !holdsMajority(chosen, domain) && canSpread(sizes[1:], hosts, nil, 0, domain)
	}
	for i := from; i < len(hosts); i++ {
		if i > from && hosts[i] == hosts[i-1] {
			continue
		}
		rest := slices.Delete(slices.Clone(hosts), i, i+1)
		if canSpread(sizes, rest, append(slices.Clone(chosen), hosts[i]), i, domain) {
			return true
		}
	}
	return false
}

func TestVotersAreSpreadWheneverAnyLayoutWouldBe(t *testing.T) {
	outcomes := map[string]int{}
	for seed := range uint64(4000) {
		r := rand.New(rand.NewPCG(seed, 0))
		machines, zoneCount, zones := 1+r.IntN(7), r.IntN(5), Zones{}
		var hosts []string
		for range 1 + r.IntN(11) {
			host := fmt.Sprint("h", r.IntN(machines))
			if hosts = append(hosts, host); zoneCount > 0 && zones[host] == "" && r.IntN(10) > 0 {
				zones[host] = fmt.Sprint("z", r.IntN(zoneCount))
			}
		}
		sizes := evenSizes(len(hosts), 1+r.IntN(min(3, len(hosts))), 1+r.IntN(5))
		if sizes[0].voters > 3 && sizes[len(sizes)-1].voters != sizes[0].voters {
			continue // only the default of three voters allows shards that are short of some
		}
		config := &Config{Nodes: zones.newIndex(sizes, hosts), Zones: zones}

		var used []string
		for shard, size := range sizes {
			require.Len(t, config.Voters(shard), size.voters, "seed %d", seed)
			require.Len(t, config.Shard(shard), size.voters+size.copies, "seed %d", seed)
			for _, node := range config.Shard(shard) {
				used = append(used, node.Host())
			}
		}
		require.ElementsMatch(t, hosts, used, "seed %d", seed)

		domains := map[Loss]func(string) string{
			LossOfHost: func(host string) string { return host },
			LossOfZone: func(host string) string { return fmt.Sprint(zones.Site(host).zoneOrHost()) },
		}
		for loss, domain := range domains {
			exposed := slices.ContainsFunc(config.Shards(), func(shard int) bool {
				var voters []string
				for _, node := range config.Voters(shard) {
					voters = append(voters, node.Host())
				}
				return holdsMajority(voters, domain)
			})
			possible := canSpread(sizes, slices.Sorted(slices.Values(hosts)), nil, 0, domain)
			require.Equal(t, possible, !exposed, "seed %d, %s: %v in %v as %v", seed, loss, hosts, zones, sizes)
			reported := slices.ContainsFunc(config.everyRisk(), func(risk Risk) bool { return risk.Loss == loss || loss == LossOfZone })
			require.Equal(t, exposed, reported, "seed %d, %s", seed, loss)
			outcomes[fmt.Sprint(loss, possible)]++
		}
	}
	for outcome, count := range outcomes {
		require.Greater(t, count, 300, outcome)
	}
}

// initFrom makes a cluster with every role on each of the sites, which are as in a hosts file.
func initFrom(t *testing.T, acceptRisk bool, sites ...string) (*Config, error) {
	var lines []string
	for _, role := range Roles {
		for _, site := range sites {
			lines = append(lines, string(role)+" "+site)
		}
	}
	path := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	hosts, zones, err := ReadHosts(path)
	if err != nil {
		return nil, err
	}
	return Init(t.TempDir(), Options{Hosts: hosts, Zones: zones, AcceptRisk: acceptRisk})
}

func TestInitRefusesAMajorityThatOneLossWouldTake(t *testing.T) {
	for sites, refusal := range map[string]string{
		"a,a,a":                         "",
		"a,b,c":                         "",
		"a x,b x,c x":                   "",
		"a x,b y,c z":                   "",
		"a x,b y,c":                     "",
		"a,A,b":                         "host a has most of the voters of shard 0",
		"localhost,127.0.0.1,127.0.0.2": "host 127.0.0.1 has most",
		"a x,b X,c y":                   "zone x has most of the voters of the permissions store",
		"a x,a y,c z":                   "a is in zone x",
		"a x y,b,c":                     "ROLE HOST [ZONE]",
		"a x=y,b,c":                     "not a zone's name",
	} {
		config, err := initFrom(t, false, strings.Split(sites, ",")...)
		if refusal != "" {
			require.ErrorContains(t, err, refusal, sites)
			continue
		}
		require.NoError(t, err, sites)
		require.Empty(t, config.Risks(), sites)
	}
}

func TestAChangeMayNotExposeAGroupAnew(t *testing.T) {
	config, err := initFrom(t, false, "a x", "b y", "c z")
	require.NoError(t, err)
	_, err = config.Move("versions-0", "d")
	require.ErrorContains(t, err, "as d=ZONE")
	_, err = config.Move("versions-0", "d=y")
	require.ErrorContains(t, err, "zone y has most of the voters of the versions store")
	_, err = config.Add(config.Zones.NewShard(1, 3, []string{"a", "b", "a"})...)
	require.ErrorContains(t, err, "host a has most of the voters of shard 1")
	_, err = config.Add(config.Zones.NewShard(1, 3, []string{"a", "a", "b", "c"})...)
	require.NoError(t, err)

	config.AcceptRisksOf("the versions store")
	_, err = config.Move("versions-0", "d=y")
	require.NoError(t, err)
	config, err = Load(config.Dir)
	require.NoError(t, err)
	require.Equal(t, []Exposure{{"the versions store", LossOfZone}}, config.Accepted)
	_, err = config.Move("versions-0", "b")
	require.ErrorContains(t, err, "host b has most", "only the zone's loss was accepted")
	_, err = config.Move("versions-0", "a")
	require.NoError(t, err)
	_, err = config.Move("versions-0", "d=y")
	require.Error(t, err, "the acceptance ended with the risk")
}

func TestABadLayoutCanBeMendedOneMoveAtATime(t *testing.T) {
	config, err := initFrom(t, false, "a", "b", "c")
	require.NoError(t, err)
	require.NoError(t, config.SetZones("a=x", "b=x", "c=y"))
	for i, name := range []string{"permissions-0", "versions-0", "index-0-0"} {
		require.Len(t, config.Risks(), 3-i)
		require.False(t, config.Risks()[0].Accepted)
		_, err = config.Move(name, "d=z")
		require.NoError(t, err)
	}
	require.Empty(t, config.Risks())
}

func TestAClusterThatOutgrowsOneMachineKeepsItsRisksAsAccepted(t *testing.T) {
	config, err := initFrom(t, false, "a", "a", "a")
	require.NoError(t, err)
	_, err = config.Add(config.NewGateway("b"))
	require.NoError(t, err)
	require.Len(t, config.Risks(), 3)
	require.Len(t, config.Accepted, 3)
}
