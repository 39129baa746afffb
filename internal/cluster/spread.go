package cluster

import (
	"cmp"
	"slices"
)

// This file decides where replicas go: voters, serving copies and the second copies of audit trails.
// All of it rests on CrowdingAt. risks.go judges the result, and shares none of this logic.

// Crowding says how much a site has in common with the replicas that a group has so far. Less is better.
type Crowding struct {
	// hostIsFull is 1 if the host has as many as it should.
	hostIsFull     int
	inZone, onHost int
}

// CrowdingAt rates a site for the next replica of a group, of which a host should have perHost at most.
//
// A full host is worst, since hosts fail more often than zones. Short of that, the emptiest zone is best, and then
// the emptiest host. So replicas that are placed one by one never fill a host or a zone while another has room.
func CrowdingAt(site Site, group []Site, perHost int) Crowding {
	var c Crowding
	for _, member := range group {
		if member == site {
			c.onHost++
		}
		if member.zoneOrHost() == site.zoneOrHost() {
			c.inZone++
		}
	}
	if c.onHost >= perHost {
		c.hostIsFull = 1
	}
	return c
}

// Compare is negative if c is the better.
func (c Crowding) Compare(other Crowding) int {
	return cmp.Or(c.hostIsFull-other.hostIsFull, c.inZone-other.inZone, c.onHost-other.onHost)
}

// Minority returns how many of a group's voters may be lost with one host or zone: fewer than a majority. A group
// of one has nothing to spread.
func Minority(voters int) int { return max(1, voters/2) }

// zoneOrHost is the widest part of the site that is known to fail as one.
func (s Site) zoneOrHost() Site {
	if s.Zone == "" {
		return s
	}
	return Site{Zone: s.Zone}
}

func compareSites(a, b Site) int {
	return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Host, b.Host))
}

// NewShard describes the nodes of a shard for Config.Add, one on each host. The voters are as far apart as the
// hosts allow, and otherwise come first.
func (z Zones) NewShard(shard, voters int, hosts []string) []Node {
	nodes := make([]Node, len(hosts))
	var rest []int
	for replica, host := range hosts {
		nodes[replica] = NewNode(Index, shard, replica, host)
		nodes[replica].Copy = true
		rest = append(rest, replica)
	}
	sites := z.Sites(nodes)
	var voting []Site
	for len(voting) < voters && len(rest) > 0 {
		crowding := func(replica int) Crowding { return CrowdingAt(sites[replica], voting, Minority(voters)) }
		best := slices.MinFunc(rest, func(a, b int) int { return crowding(a).Compare(crowding(b)) })
		nodes[best].Copy = false
		voting = append(voting, sites[best])
		rest = slices.DeleteFunc(rest, func(replica int) bool { return replica == best })
	}
	return nodes
}

// NewCopy describes a serving copy for Config.Add. It is of that one of the shards which has least near the host,
// and then the fewest replicas in all.
func (c *Config) NewCopy(shards []int, host string) Node {
	crowding := func(shard int) Crowding { return CrowdingAt(c.Zones.Site(host), c.Zones.Sites(c.Shard(shard)), 1) }
	shard := slices.MinFunc(shards, func(a, b int) int {
		return cmp.Or(crowding(a).Compare(crowding(b)), len(c.Shard(a))-len(c.Shard(b)))
	})
	node := c.newUnused(Index, shard, host)
	node.Copy = true
	return node
}

// newIndex makes shards of the given sizes, largest first, from a node on each of the hosts.
//
// Dealing the hosts out by zone avoids a majority in one zone whenever any layout does, and dealing them out by host
// does the same for hosts. The order of the list is kept unless one of those is better.
func (z Zones) newIndex(sizes []shardSize, hosts []string) []Node {
	var listed [][]string
	rest := hosts
	for _, size := range sizes {
		replicas := size.voters + size.copies
		listed, rest = append(listed, rest[:replicas]), rest[replicas:]
	}
	byZone := z.deal(hosts, len(sizes), Site.zoneOrHost)
	byHost := z.deal(hosts, len(sizes), func(site Site) Site { return site })
	var best []Node
	var least []int
	for _, layout := range [][][]string{listed, byZone, byHost} {
		var nodes []Node
		var hostRisks, zoneRisks, sharing int
		for shard, hosts := range layout {
			replicas := z.NewShard(shard, sizes[shard].voters, hosts)
			nodes = append(nodes, replicas...)
			for _, risk := range z.risksOf(replicas) {
				if risk.Loss == LossOfHost {
					hostRisks++
				} else {
					zoneRisks++
				}
			}
			sites := z.Sites(replicas)
			for i, site := range sites {
				sharing += CrowdingAt(site, sites[:i], 1).inZone
			}
		}
		if flaws := []int{hostRisks, zoneRisks, sharing}; best == nil || slices.Compare(flaws, least) < 0 {
			best, least = nodes, flaws
		}
	}
	return best
}

// deal sorts the hosts by their domains, largest first, and gives one to each shard in turn. Every shard then has
// an even share of each domain. It also has an even share of all the small domains together, which are the ones that
// it can run short of.
func (z Zones) deal(hosts []string, shards int, domainOf func(Site) Site) [][]string {
	size := map[Site]int{}
	for _, host := range hosts {
		size[domainOf(z.Site(host))]++
	}
	sorted := slices.SortedStableFunc(slices.Values(hosts), func(hostA, hostB string) int {
		a, b := z.Site(hostA), z.Site(hostB)
		return cmp.Or(size[domainOf(b)]-size[domainOf(a)], compareSites(a, b))
	})
	dealt := make([][]string, shards)
	for i, host := range sorted {
		dealt[i%shards] = append(dealt[i%shards], host)
	}
	return dealt
}
