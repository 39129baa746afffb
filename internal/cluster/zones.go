package cluster

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
)

// Zones has the zone of each host that has one. A zone is whatever may fail as one, such as a rack or a data centre.
// Its keys are as canonicalHost spells them.
type Zones map[string]string

// A Site is what a node shares its fate with. Equal sites are one machine.
type Site struct {
	Host string
	// Zone is empty if it is unknown. Such a host counts as a zone of its own.
	Zone string
}

// canonicalHost gives one spelling to the names that are plainly of one machine.
func canonicalHost(host string) string {
	if host = strings.ToLower(host); host == "localhost" {
		return loopback
	}
	if ip := net.ParseIP(host); ip != nil {
		return ip.String()
	}
	return host
}

// Site returns the site of a host.
func (z Zones) Site(host string) Site {
	host = canonicalHost(host)
	return Site{Host: host, Zone: z[host]}
}

// Sites returns the site of each node.
func (z Zones) Sites(nodes []Node) []Site {
	sites := make([]Site, len(nodes))
	for i, node := range nodes {
		sites[i] = z.Site(node.Host())
	}
	return sites
}

// set puts a host in a zone. Zones that differ only in case are one, since a slip must not make a second.
func (z Zones) set(host, zone string) error {
	if !hostName.MatchString(zone) {
		return fmt.Errorf("%q is not a zone's name: use letters, digits, and . _ - between them", zone)
	}
	z[canonicalHost(host)] = strings.ToLower(zone)
	return nil
}

// add is set for a host that must not be in another zone already.
func (z Zones) add(host, zone string) error {
	if had := z.Site(host).Zone; had != "" && !strings.EqualFold(had, zone) {
		return fmt.Errorf("%s is in zone %s, so it can't be in %s", host, had, zone)
	}
	return z.set(host, zone)
}

func (z Zones) check() error {
	for host, zone := range z {
		if host != canonicalHost(host) || zone != strings.ToLower(zone) || !hostName.MatchString(zone) {
			return fmt.Errorf("zones: %q: %q must be a host and a zone, in lower case: use picket zones set", host, zone)
		}
	}
	return nil
}

// Introduce takes the hosts of new nodes, as HOST or HOST=ZONE, notes their zones, and returns the bare hosts.
// A cluster that has zones takes no new host without one.
func (c *Config) Introduce(hosts ...string) (bare []string, err error) {
	zones, known := Zones{}, c.Sites()
	maps.Copy(zones, c.Zones)
	for _, given := range hosts {
		host, zone, named := strings.Cut(given, "=")
		if bare = append(bare, host); named {
			if err := zones.add(host, zone); err != nil {
				return nil, err
			}
		}
	}
	for _, host := range bare {
		was := c.Zones.Site(host)
		switch site, isNew := zones.Site(host), !slices.Contains(known, was); {
		case !isNew && site != was:
			return nil, fmt.Errorf("%s has nodes and no zone: give it one with picket zones set", host)
		case isNew && site.Zone == "" && len(c.Zones) > 0:
			return nil, fmt.Errorf("the cluster's hosts have zones, so name this one's too, as %s=ZONE", host)
		}
	}
	if len(zones) > 0 {
		c.Zones = zones
	}
	return bare, nil
}

// SetZones records where hosts of the cluster are, each given as HOST=ZONE. It moves no node.
func (c *Config) SetZones(hosts ...string) error {
	named, known := Zones{}, c.Sites()
	for _, given := range hosts {
		host, zone, ok := strings.Cut(given, "=")
		if !ok {
			return fmt.Errorf("%q should be HOST=ZONE", given)
		}
		if !slices.Contains(known, c.Zones.Site(host)) {
			return fmt.Errorf("no node runs on %q: see picket zones list", host)
		}
		if err := named.add(host, zone); err != nil {
			return err
		}
	}
	if c.Zones == nil {
		c.Zones = Zones{}
	}
	maps.Copy(c.Zones, named)
	c.forgetUnused()
	return nil
}

// Sites returns each machine of the cluster once, by zone and host.
func (c *Config) Sites() []Site { return c.Zones.machines(c.Processes()) }

func (z Zones) machines(nodes []Node) []Site {
	sites := z.Sites(nodes)
	slices.SortFunc(sites, compareSites)
	return slices.Compact(sites)
}

// Unzoned returns the hosts that have no zone, although others do.
func (c *Config) Unzoned() (hosts []string) {
	for _, site := range c.Sites() {
		if site.Zone == "" && len(c.Zones) > 0 {
			hosts = append(hosts, site.Host)
		}
	}
	return hosts
}
