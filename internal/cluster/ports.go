package cluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
)

// portCounter hands out rising ports on each host.
type portCounter struct {
	base int
	next map[string]int
	// oneMachine is set when some host is loopback. Then all hosts must be one
	// machine, whatever they are called, and they share one count.
	oneMachine bool
}

// portCounter starts at base, or above the ports that nodes have or have had.
func (c *Config) portCounter(base int) *portCounter {
	counter := &portCounter{base: base, next: map[string]int{}}
	counter.oneMachine = slices.ContainsFunc(c.Nodes, func(node Node) bool { return isLoopback(node.Host()) })
	for host, port := range c.PortsUsed {
		counter.next[counter.machine(host)] = max(counter.next[counter.machine(host)], port+1)
	}
	for _, node := range c.Processes() {
		machine := counter.machine(node.Host())
		for _, port := range node.ports() {
			counter.next[machine] = max(counter.next[machine], port+1)
		}
	}
	return counter
}

func (c *Config) leavePorts(nodes ...Node) {
	if c.PortsUsed == nil {
		c.PortsUsed = map[string]int{}
	}
	for _, node := range nodes {
		c.PortsUsed[node.Host()] = slices.Max(append(node.ports(), c.PortsUsed[node.Host()]))
	}
}

func (p *portCounter) machine(host string) string {
	if p.oneMachine {
		return loopback
	}
	return host
}

func (p *portCounter) take(host string) string {
	machine := p.machine(host)
	port := max(p.next[machine], p.base)
	p.next[machine] = port + 1
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func (p *portCounter) check() error {
	for _, next := range p.next {
		if p.base < 1 || next > 1<<16 {
			return fmt.Errorf("ports from %d to %d don't fit between 1 and 65535: change --base-port", p.base, next-1)
		}
	}
	return nil
}

// ports returns the ports that the node has been given.
func (n Node) ports() []int {
	var ports []int
	for _, addr := range []string{n.apiAddr(), n.Addr, n.MetricsAddr} {
		_, text, _ := net.SplitHostPort(addr)
		if port, err := strconv.Atoi(text); err == nil && port > 0 {
			ports = append(ports, port)
		}
	}
	return ports
}

// Free ports are sought in aligned blocks, below the range from which the
// kernel gives ports to outgoing connections.
const (
	firstFreePort = 10240
	portsInBlock  = 32
	portBlocks    = 640
)

// claims has the []io.Closer that keeps each base port's blocks claimed.
var claims sync.Map

// FreeBasePort finds n consecutive free ports on loopback; Options.Ports says
// how many a cluster needs. No other caller, in this process or another, gets
// them until ReleasePorts or this process ends, even when their nodes are down.
func FreeBasePort(n int) (int, error) {
	blocks := (n + portsInBlock - 1) / portsInBlock
	for _, block := range rand.Perm(max(portBlocks-blocks, 0)) {
		base := firstFreePort + block*portsInBlock
		if claimPorts(base, n) {
			return base, nil
		}
	}
	return 0, errors.New("found no run of free ports")
}

// claimPorts uses the UDP twin of each block's first port as a lock that the
// kernel releases when the process ends.
func claimPorts(base, n int) bool {
	var held []io.Closer
	for port := base; port < base+n; port += portsInBlock {
		lock, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(loopback), Port: port})
		if err != nil {
			break
		}
		held = append(held, lock)
	}
	if len(held)*portsInBlock < n || !PortsFree(base, n) {
		closeAll(held)
		return false
	}
	claims.Store(base, held)
	return true
}

// ReleasePorts gives back what FreeBasePort returned, once nothing uses it.
func ReleasePorts(base int) {
	if held, ok := claims.LoadAndDelete(base); ok {
		closeAll(held.([]io.Closer))
	}
}

func closeAll(locks []io.Closer) {
	for _, lock := range locks {
		_ = lock.Close() // nothing was written to it
	}
}

// PortsFree reports whether nothing listens on n loopback ports, from base up.
func PortsFree(base, n int) bool {
	for port := base; port < base+n; port++ {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(loopback), Port: port})
		if err != nil {
			return false
		}
		_ = listener.Close()
	}
	return true
}

func (c *Config) basePort() int {
	base := 1<<16 - 1
	for _, node := range c.Nodes {
		base = slices.Min(append(node.ports(), base))
	}
	return base
}
