package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The shape of a cluster when Options leaves it open.
const (
	DefaultShards        = 2
	DefaultReplicas      = 3
	DefaultStoreReplicas = 3
	DefaultGateways      = 2
	DefaultBasePort      = 7400
)

// maxCount bounds every count in Options, to catch slips of the keyboard.
const maxCount = 1024

// Options shape a new cluster. Zero values mean the defaults.
type Options struct {
	Shards, StoreReplicas, Gateways int
	// Replicas counts the voters of each shard, and Copies its serving copies.
	Replicas, Copies int
	// Chunks is the size of the corpus that the index lines of Hosts must hold, with IndexMemory GiB each.
	Chunks, IndexMemory int
	// Documents is how many those chunks are in, or 0 for the usual number.
	Documents int
	// ChunkSize is the bytes of text in a usual chunk.
	ChunkSize int
	// BasePort is the first port on each host. Gateways' APIs come first.
	BasePort int
	// Hosts, if set, places the nodes and sets the counts.
	Hosts Hosts
	Zones Zones
	// AcceptRisk allows a layout in which one host or zone has a majority of a store's or shard's voters.
	AcceptRisk bool
	// TLS makes gateways speak TLS on loopback too.
	TLS bool
	// Balancers has the names of load balancers, for their own certificate. Any implies TLS.
	Balancers []string
	Settings  Settings
	// RepairAfter is as in Config.
	RepairAfter time.Duration
}

// Ports is how many ports the cluster takes when it is all on one machine.
func (o Options) Ports() int {
	hosts := o.hosts()
	ports := len(hosts[Gateway]) + len(hosts[Spare])
	for _, role := range lineRoles {
		ports += 2 * len(hosts[role])
	}
	return ports
}

func (o Options) hosts() Hosts {
	if o.Hosts != nil {
		return o.Hosts
	}
	local := func(n int) []string { return slices.Repeat([]string{loopback}, n) }
	return Hosts{
		Permissions: local(cmp.Or(o.StoreReplicas, DefaultStoreReplicas)),
		Versions:    local(cmp.Or(o.StoreReplicas, DefaultStoreReplicas)),
		Index:       local(cmp.Or(o.Shards, DefaultShards) * (cmp.Or(o.Replicas, DefaultReplicas) + o.Copies)),
		Gateway:     local(cmp.Or(o.Gateways, DefaultGateways)),
	}
}

// nodes lists the cluster's nodes, with hosts but no ports yet.
func (o Options) nodes() ([]Node, error) {
	for _, count := range []int{o.Shards, o.Replicas, o.Copies, o.StoreReplicas, o.Gateways} {
		if count < 0 || count > maxCount {
			return nil, fmt.Errorf("--shards, --replicas, --copies, --store-replicas and --gateways can't be negative "+
				"or over %d", maxCount)
		}
	}
	sizes, err := o.shardSizes()
	if err != nil {
		return nil, err
	}
	var nodes []Node
	for _, role := range lineRoles {
		hosts := o.hosts()[role]
		if role != Index {
			for i, host := range hosts {
				nodes = append(nodes, NewNode(role, 0, i, host))
			}
			continue
		}
		nodes = append(nodes, o.Zones.newIndex(sizes, hosts)...)
	}
	return nodes, nil
}

// NewNode describes a node for Config.Add, which gives it its ports.
func NewNode(role Role, shard, replica int, host string) Node {
	return Node{
		Name: nodeName(role, shard, replica), Role: role, Shard: shard, Replica: replica,
		Addr: net.JoinHostPort(host, "0"),
	}
}

// Init writes a new cluster's configuration and keys into dir. It refuses a
// directory that holds a cluster, or the keys or data of one.
func Init(dir string, options Options) (*Config, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	nodes, err := options.nodes()
	if err != nil {
		return nil, err
	}
	config := &Config{Dir: dir, Settings: options.Settings.withDefaults(), Shared: true, guarded: true, RepairAfter: options.RepairAfter}
	if len(options.Zones) > 0 {
		config.Zones = maps.Clone(options.Zones)
	}
	alwaysTLS := options.TLS || len(options.Balancers) > 0
	if err := config.place(nodes, cmp.Or(options.BasePort, DefaultBasePort), alwaysTLS); err != nil {
		return nil, err
	}
	if err := config.ChangeBalancers(options.Balancers, nil); err != nil {
		return nil, err
	}
	if options.AcceptRisk {
		config.AcceptRisks()
	}
	if err := config.checkRisks(nil); err != nil {
		return nil, err
	}
	if err := claimDir(dir); err != nil {
		return nil, err
	}
	// cluster.json comes last: whoever finds it finds the keys too.
	err = config.makeKeys()
	if err == nil {
		err = config.Save()
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(filepath.Join(dir, keysDir)))
	}
	return config, nil
}

// claimDir makes the keys directory, which only one of two racing inits can do.
func claimDir(dir string) error {
	for _, name := range []string{configFile, keysDir, dataDir} {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s already holds a cluster (it has %s): choose another --dir", dir, name)
		}
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	return os.Mkdir(filepath.Join(dir, keysDir), 0o700)
}

// place appends nodes and spares to the configuration, with ports and data directories.
func (c *Config) place(nodes []Node, base int, alwaysTLS bool) error {
	c.Nodes = append(c.Nodes, nodes...)
	nodes = c.Nodes[len(c.Nodes)-len(nodes):]
	ports := c.portCounter(base)
	for i, node := range nodes {
		if err := checkHost(node.Host()); err != nil {
			return err
		}
		if !node.mayServeAPI() {
			continue
		}
		scheme := "https://"
		if isLoopback(node.Host()) && !alwaysTLS {
			scheme = "http://"
		}
		nodes[i].URL = scheme + ports.take(node.Host())
	}
	for i, node := range nodes {
		nodes[i].Addr = ports.take(node.Host())
		nodes[i].DataDir = filepath.Join(c.Dir, dataDir, node.Name)
	}
	for i, node := range nodes {
		nodes[i].MetricsAddr = ports.take(node.Host())
	}
	c.Spares = append(c.Spares, c.ByRole(Spare)...)
	c.Nodes = c.where(func(node Node) bool { return node.Role != Spare })
	return errors.Join(ports.check(), c.check())
}
