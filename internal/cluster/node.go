package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
)

// Role is what a node does.
type Role string

// The roles of nodes.
const (
	Permissions Role = "permissions"
	Versions    Role = "versions"
	Index       Role = "index"
	Gateway     Role = "gateway"
	// Spare is the role of a process that has none yet. See spares.go.
	Spare Role = "spare"
)

// Admin is the name and the role under which the command line calls nodes.
const Admin = "admin"

// Roles lists every role that a cluster needs.
var Roles = []Role{Permissions, Versions, Index, Gateway}

// Node is one process of a cluster.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Shard is 0 unless the role is Index.
	Shard int `json:"shard,omitempty"`
	// Replica counts the nodes of a store or a shard, or the gateways, from 0.
	Replica int `json:"replica"`
	// Copy marks a serving copy: an index node that answers searches and counts in no majority. The other
	// replicas of a shard are its voters.
	Copy bool `json:"copy,omitempty"`
	// Replaces names the node, on the same host, in whose place picket shard reshape added this copy.
	Replaces string `json:"replaces,omitempty"`
	// Addr is the host:port at which other nodes reach this one.
	Addr string `json:"addr"`
	// URL is where a gateway serves the API.
	URL string `json:"url,omitempty"`
	// MetricsAddr is the host:port of the node's Prometheus metrics.
	MetricsAddr string `json:"metrics_addr,omitempty"`
	DataDir     string `json:"data_dir"`
	// Generation is the configuration's when the node was added, moved or replaced. It is 0 for those of picket init.
	Generation uint64 `json:"generation,omitempty"`
	// Holder names the spare that has taken the node's place, if one has.
	Holder string `json:"holder,omitempty"`
	// Crowds says that a repair has put the node in a zone with most of its group's voters, for want of another.
	Crowds bool `json:"crowds_zone,omitempty"`
}

func nodeName(role Role, shard, replica int) string {
	if role == Index {
		return fmt.Sprintf("%s-%d-%d", role, shard, replica)
	}
	return fmt.Sprintf("%s-%d", role, replica)
}

func (n Node) check() error {
	if !slices.Contains(Roles, n.Role) && n.Role != Spare {
		return fmt.Errorf("role %q is none of %v", n.Role, Roles)
	}
	if want := nodeName(n.Role, n.Shard, n.Replica); n.Name != want || n.Shard < 0 || n.Replica < 0 {
		return fmt.Errorf("its role, shard and replica call for the name %q", want)
	}
	if n.Copy && n.Role != Index {
		return errors.New("only an index node can be a serving copy")
	}
	if _, _, err := net.SplitHostPort(n.Addr); err != nil {
		return fmt.Errorf("addr: %w", err)
	}
	if n.DataDir == "" {
		return errors.New("data_dir is missing")
	}
	if !n.mayServeAPI() {
		return nil
	}
	api, err := url.Parse(n.URL)
	if err != nil || api.Port() == "" || (api.Scheme != "http" && api.Scheme != "https") {
		return fmt.Errorf("url %q must look like https://host:port", n.URL)
	}
	if api.Scheme == "http" && !isLoopback(api.Hostname()) {
		return fmt.Errorf("url %q is not on loopback, so it must be https", n.URL)
	}
	return nil
}

// mayServeAPI reports whether the node needs a URL.
func (n Node) mayServeAPI() bool { return n.Role == Gateway || n.Role == Spare }

// Host is the machine that the node runs on.
func (n Node) Host() string {
	host, _, _ := net.SplitHostPort(n.Addr) // checked on loading
	return host
}

// SpeaksTLS reports whether the node is a gateway that serves HTTPS.
func (n Node) SpeaksTLS() bool { return strings.HasPrefix(n.URL, "https:") }

// ListenAddr is where the node listens for other nodes.
func (n Node) ListenAddr() string { return listenAddr(n.Addr) }

// APIListenAddr is where a gateway listens for clients.
func (n Node) APIListenAddr() string { return listenAddr(n.apiAddr()) }

// MetricsListenAddr is where the node serves its metrics, or "" for nowhere.
func (n Node) MetricsListenAddr() string { return listenAddr(n.MetricsAddr) }

func (n Node) apiAddr() string {
	api, err := url.Parse(n.URL)
	if err != nil {
		return ""
	}
	return api.Host
}

func (n Node) apiHost() string {
	host, _, _ := net.SplitHostPort(n.apiAddr()) // checked on loading
	return host
}

// listenAddr keeps a loopback address, and otherwise takes every interface,
// because a host's public name often isn't an address of its own.
func listenAddr(addr string) string {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || isLoopback(host) {
		return addr
	}
	return ":" + port
}

func isLoopback(host string) bool {
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// LocalNodes returns the nodes and spares whose host is this machine.
func (c *Config) LocalNodes(ctx context.Context) ([]Node, error) {
	own, err := net.InterfaceAddrs()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(c.Processes(), func(node Node) bool { return !isLocal(ctx, node.Host(), own) }), ctx.Err()
}

// isLocal reports whether a host is this machine, which has those addresses.
func isLocal(ctx context.Context, host string, own []net.Addr) bool {
	ips, _ := net.DefaultResolver.LookupIP(ctx, "ip", host) // a name that doesn't resolve here is another machine's
	return slices.ContainsFunc(ips, func(ip net.IP) bool {
		return ip.IsLoopback() || slices.ContainsFunc(own, func(addr net.Addr) bool {
			network, ok := addr.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		})
	})
}

// LogFile is where a supervised node's output is appended.
func LogFile(dir, name string) string { return filepath.Join(dir, "logs", name+".log") }
