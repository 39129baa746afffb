// Package cluster holds a cluster's configuration and keys, and starts and
// checks its nodes.
//
// A cluster's directory looks like this:
//
//	cluster.json   nodes and settings; no secrets
//	keys/          see keys.go
//	data/NAME/     each node's state
//	logs/NAME.log  the output of nodes started by Start
package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	configFile = "cluster.json"
	dataDir    = "data"
	// Format 2 added generation and revoked, format 3 serving copies and ports_used, format 4 vacated,
	// format 5 zones, accepted_risks, load_balancers and the settings' revision, and format 6 spares and all that a
	// merge needs.
	configFormat = 6
	// unsharedFormat is written until the cluster's protocol is 6, since a node may still go back to a binary that
	// reads no other.
	unsharedFormat = 5
)

// ErrNoCluster means that a directory holds no cluster.
var ErrNoCluster = errors.New("holds no cluster")

var errNewerFormat = errors.New("run a newer release")

// Config describes a cluster. One from Live.Config is shared: Clone it before
// changing it.
type Config struct {
	// Dir is the absolute path of the cluster's directory.
	Dir      string
	Settings Settings
	// Generation rises whenever a command adds, moves or retires a node.
	Generation uint64
	Nodes      []Node
	Revoked    []Revocation
	// PortsUsed has the highest port that each host gave to a node that has left it, whose process may still hold it.
	PortsUsed map[string]int
	// Vacated has the places that nodes have left, until the operator affirms that they are off.
	Vacated []Place
	Zones   Zones
	// Accepted has the risks that the operator has chosen to run with.
	Accepted []Exposure
	// Balancers has the DNS names and IP addresses of load balancers, for the certificate of BundleBalancer.
	Balancers []string

	// Shared says that the nodes keep the membership themselves, as they do from protocol 6 on. See merge.go. The
	// fields below need it.
	Shared bool
	// Spares wait for a node's place, and Spent names those that have been given one.
	Spares []Node
	Spent  []string
	// RepairAfter is 0 for the default. See RepairDelay.
	RepairAfter time.Duration
	// Affirmed has the places that were vacated, and that the operator has affirmed to be off.
	Affirmed []Place
	// Changed has the generation at which a command last changed each setting, and marks the finished takeovers of gateways.
	Changed map[string]uint64
	// CAs has a fingerprint of every CA that the cluster has had, which tells its membership from another cluster's.
	CAs []string

	// guarded says that cluster.json has a checksum. See checksum.go.
	guarded bool
	// saved is the configuration as Edit found it or last saved it. It is nil outside Edit.
	saved *Config
	// mayBeStale says that Edit could not bring the configuration up to date.
	mayBeStale bool
	// overlay, if set, is the directory that takes all writes to keys/. See overlay.go.
	overlay string
}

// stored is cluster.json.
type stored struct {
	// Checksum is only in a node's membership.json, which may be copied here. See checksum.go.
	Checksum string `json:"checksum,omitempty"`
	// ChangesChecksum is in both, and not in what nodes send.
	ChangesChecksum string `json:"changes_checksum,omitempty"`

	Format     int            `json:"format"`
	Settings   Settings       `json:"settings"`
	Generation uint64         `json:"generation,omitempty"`
	Nodes      []Node         `json:"nodes"`
	Revoked    []Revocation   `json:"revoked,omitempty"`
	PortsUsed  map[string]int `json:"ports_used,omitempty"`
	Vacated    []Place        `json:"vacated,omitempty"`
	Zones      Zones          `json:"zones,omitempty"`
	Accepted   []Exposure     `json:"accepted_risks,omitempty"`
	Balancers  []string       `json:"load_balancers,omitempty"`

	Spares      []Node            `json:"spares,omitempty"`
	Spent       []string          `json:"spent_spares,omitempty"`
	RepairAfter duration          `json:"repair_after,omitzero"`
	Affirmed    []Place           `json:"affirmed_off,omitempty"`
	Changed     map[string]uint64 `json:"changed,omitempty"`
	CAs         []string          `json:"cas,omitempty"`
}

// Load reads and checks the configuration in dir.
func Load(dir string) (*Config, error) {
	config, _, err := loadUnless(dir, nil)
	return config, err
}

// loadUnless is Load, and also returns the file's bytes. If those are the known ones, it returns no configuration.
func loadUnless(dir string, known []byte) (*Config, []byte, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, nil, err
	}
	path := filepath.Join(dir, configFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("%s %w: check --dir, or make one with picket init", dir, ErrNoCluster)
	}
	if err != nil || known != nil && bytes.Equal(data, known) {
		return nil, data, err
	}
	config, err := parse(dir, data)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, data, nil
}

func parse(dir string, data []byte) (*Config, error) {
	// The format comes first: a newer file's unknown fields are not the fault.
	var head struct {
		Format int `json:"format"`
	}
	if err := json.Unmarshal(data, &head); err != nil {
		return nil, err
	}
	if head.Format < 1 {
		return nil, errors.New("has no format number")
	}
	if head.Format > configFormat {
		return nil, fmt.Errorf("has format %d, and this picket reads up to %d: %w", head.Format, configFormat, errNewerFormat)
	}
	var file stored
	if err := decodeStrictly(data, &file); err != nil {
		return nil, err
	}
	config := &Config{Dir: dir, Settings: file.Settings.withDefaults(), Nodes: file.Nodes,
		Generation: file.Generation, Revoked: file.Revoked, PortsUsed: file.PortsUsed, Vacated: file.Vacated,
		Zones: file.Zones, Accepted: file.Accepted, Balancers: file.Balancers,
		Shared: file.Format > unsharedFormat, Spares: file.Spares, Spent: file.Spent, RepairAfter: time.Duration(file.RepairAfter),
		Affirmed: file.Affirmed, Changed: file.Changed, CAs: file.CAs, guarded: file.ChangesChecksum != ""}
	if err := config.check(); err != nil {
		return nil, err
	}
	if file.ChangesChecksum != config.changesChecksum() {
		return nil, errChangesChecksum
	}
	if !config.Shared {
		config.deriveGenerations()
	}
	for _, nodes := range [][]Node{config.Nodes, config.Spares} {
		for i, node := range nodes {
			if !filepath.IsAbs(node.DataDir) {
				nodes[i].DataDir = filepath.Join(dir, node.DataDir)
			}
		}
	}
	return config, nil
}

// decodeStrictly refuses unknown fields, so that a mistyped setting isn't ignored.
func decodeStrictly(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

func (c *Config) check() error {
	names := map[string]bool{}
	dataDirs := map[string]bool{}
	for _, node := range c.Processes() {
		if err := node.check(); err != nil {
			return fmt.Errorf("node %q: %w", node.Name, err)
		}
		dir := filepath.Clean(node.DataDir)
		if !filepath.IsAbs(dir) {
			dir = filepath.Join(c.Dir, dir)
		}
		if c.IsRetired(node.Name) {
			return fmt.Errorf("node %q: it was retired, and names are never used again", node.Name)
		}
		// A store that has gone back may give a spare a second place. It takes only one, and the other is repaired again.
		if names[node.Name] || dataDirs[dir] && node.Holder == "" {
			return fmt.Errorf("node %q: another node has its name or data_dir", node.Name)
		}
		names[node.Name], dataDirs[dir] = true, true
	}
	for _, role := range Roles {
		if len(c.ByRole(role)) == 0 {
			return fmt.Errorf("a cluster needs at least one %s node", role)
		}
	}
	for _, store := range []Role{Permissions, Versions} {
		replicas := c.ByRole(store)
		if len(replicas)%2 == 0 {
			return fmt.Errorf("the %s store has %d replicas, and needs an odd number such as 3 or 5",
				store, len(replicas))
		}
		for i, node := range replicas { // a replica's place in the list is its identity in Raft
			if node.Replica != i {
				return fmt.Errorf("the %s store's replicas must be listed in order from 0, with none left out", store)
			}
		}
	}
	return errors.Join(c.checkShards(), c.checkSpares(), c.Zones.check(), c.checkBalancers(), c.Settings.check())
}

// Save replaces cluster.json in one step; commands call it within Edit. Running nodes notice within a second.
func (c *Config) Save() error {
	if before := c.saved; before != nil {
		c.saved = nil
		c.recordChanges(before)
		c.saved = c.Clone()
	}
	data, err := c.encode(c.changesChecksum())
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(c.Dir, configFile), data, 0o644)
}

// Encode returns the contents of cluster.json, without a checksum.
func (c *Config) Encode() ([]byte, error) { return c.encode("") }

// encode keeps data directories relative where it can, so that they hold on other hosts.
func (c *Config) encode(changesChecksum string) ([]byte, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	file := stored{ChangesChecksum: changesChecksum, Format: unsharedFormat, Settings: c.Settings, Nodes: slices.Clone(c.Nodes),
		Generation: c.Generation, Revoked: c.Revoked, PortsUsed: c.PortsUsed, Vacated: c.Vacated,
		Zones: c.Zones, Accepted: c.Accepted, Balancers: c.Balancers}
	if c.Shared {
		file.Format, file.Spares, file.Spent = configFormat, slices.Clone(c.Spares), c.Spent
		file.RepairAfter, file.Affirmed, file.Changed, file.CAs = duration(c.RepairAfter), c.Affirmed, c.Changed, c.CAs
	}
	for _, nodes := range [][]Node{file.Nodes, file.Spares} {
		for i, node := range nodes {
			if relative, err := filepath.Rel(c.Dir, node.DataDir); err == nil && filepath.IsLocal(relative) {
				nodes[i].DataDir = relative
			}
			if !c.Shared {
				nodes[i].Generation = 0
			}
		}
	}
	data, err := json.MarshalIndent(file, "", "  ")
	return append(data, '\n'), err
}

// Clone returns a copy that may be changed.
func (c *Config) Clone() *Config {
	clone := *c
	clone.Nodes, clone.Revoked = slices.Clone(c.Nodes), slices.Clone(c.Revoked)
	clone.PortsUsed, clone.Vacated = maps.Clone(c.PortsUsed), slices.Clone(c.Vacated)
	clone.Zones, clone.Accepted = maps.Clone(c.Zones), slices.Clone(c.Accepted)
	clone.Balancers, clone.CAs = slices.Clone(c.Balancers), slices.Clone(c.CAs)
	clone.Spares, clone.Spent = slices.Clone(c.Spares), slices.Clone(c.Spent)
	clone.Affirmed, clone.Changed = slices.Clone(c.Affirmed), maps.Clone(c.Changed)
	return &clone
}

// storeSizes describes what can never change.
func (c *Config) storeSizes() string {
	return fmt.Sprintf("%d permission and %d version replicas", len(c.ByRole(Permissions)), len(c.ByRole(Versions)))
}

// Digest covers what must be the same on every host. Addresses may differ, as behind proxies.
func (c *Config) Digest() uint64 {
	names := Names(c.Nodes)
	if c.Shared && c.Generation > 0 { // hosts may have learnt of new nodes in different orders
		slices.Sort(names)
	}
	return xxhash.Sum64(fmt.Append(nil, c.Settings, c.Generation, names, c.Zones))
}

// Node finds a node by its name.
func (c *Config) Node(name string) (Node, bool) {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node, true
		}
	}
	return Node{}, false
}

// ByRole returns the nodes of one role, in the configuration's order.
func (c *Config) ByRole(role Role) []Node {
	return c.where(func(node Node) bool { return node.Role == role })
}

// Shard returns the replicas of one shard: its voters and its serving copies.
func (c *Config) Shard(shard int) []Node {
	return c.where(func(node Node) bool { return node.Role == Index && node.Shard == shard })
}

// Shards returns the shards' numbers, rising. Retired shards leave gaps.
func (c *Config) Shards() []int {
	var shards []int
	for _, node := range c.ByRole(Index) {
		shards = append(shards, node.Shard)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (c *Config) where(keep func(Node) bool) []Node {
	var nodes []Node
	for _, node := range c.Nodes {
		if keep(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Generations returns Node.Generation for each node whose is not 0.
func (c *Config) Generations() map[string]uint64 {
	generations := map[string]uint64{}
	for _, node := range c.where(func(node Node) bool { return node.Generation > 0 }) {
		generations[node.Name] = node.Generation
	}
	return generations
}

// Names returns the nodes' names.
func Names(nodes []Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.Name
	}
	return names
}

// OnHost returns the nodes and spares that run on a host.
func (c *Config) OnHost(host string) []Node {
	return slices.DeleteFunc(c.Processes(), func(node Node) bool { return node.Host() != host })
}

// OnlyHost returns the host of a cluster that is all on one machine.
func (c *Config) OnlyHost() (host string, ok bool) {
	host = c.Nodes[0].Host()
	return host, len(c.OnHost(host)) == len(c.Processes())
}
