package faults

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// retransmit is how long TCP stalls for a lost packet.
const retransmit = 200 * time.Millisecond

// condition is what happens to the bytes that some nodes send to others.
// TCP hides loss, so a cut holds bytes back, and a lost packet is a stall.
type condition struct {
	from, to []string
	cut      bool
	delay    time.Duration
	loss     float64 // the share of reads that stall; a tenth of those end the connection
}

func (c *condition) covers(from, to string) bool {
	return slices.Contains(c.from, from) && slices.Contains(c.to, to)
}

// link is one connection between two nodes.
type link struct {
	dialler, listener string
	ends              [2]net.Conn
	closed            bool // guarded by network.mu
}

// network carries all traffic between nodes through loopback proxies, one for
// each ordered pair, so that it knows both ends of every byte.
type network struct {
	mu         sync.Mutex
	changed    *sync.Cond // a condition was lifted, or a link closed
	conditions []*condition
	links      map[*link]bool
	listeners  []net.Listener
}

func newNetwork() *network {
	n := &network{links: map[*link]bool{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// route returns the address at which dialler reaches listener, whose own address is target.
func (n *network) route(dialler, listener, target string) (string, error) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, proxy)
	go func() {
		for {
			near, err := proxy.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				go n.connect(&link{dialler: dialler, listener: listener}, near, target)
			}
		}
	}()
	return proxy.Addr().String(), nil
}

func (n *network) connect(l *link, near net.Conn, target string) {
	n.pass(l, l.dialler, l.listener) // across a cut, not even a refusal comes back
	n.pass(l, l.listener, l.dialler)
	far, err := net.Dial("tcp", target)
	if err != nil {
		_ = near.Close()
		return
	}
	l.ends = [2]net.Conn{near, far}
	n.mu.Lock()
	n.links[l] = true
	n.mu.Unlock()
	go n.pump(l, near, far, l.dialler, l.listener)
	n.pump(l, far, near, l.listener, l.dialler)
}

func (n *network) pump(l *link, source, sink net.Conn, from, to string) {
	buffer := make([]byte, 128<<10)
	for {
		size, readErr := source.Read(buffer)
		delay, loss := n.pass(l, from, to)
		lost := rand.Float64()
		if lost < loss {
			delay += retransmit
		}
		time.Sleep(delay)
		if _, err := sink.Write(buffer[:size]); err != nil || readErr != nil || lost < loss/10 {
			break
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.drop(l)
}

// pass waits while the way is cut, and returns how bad it is then.
func (n *network) pass(l *link, from, to string) (delay time.Duration, loss float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for !l.closed && slices.ContainsFunc(n.conditions, func(c *condition) bool { return c.cut && c.covers(from, to) }) {
		n.changed.Wait()
	}
	for _, c := range n.conditions {
		if c.covers(from, to) {
			delay, loss = delay+c.delay, loss+c.loss
		}
	}
	return delay, loss
}

// drop needs n.mu.
func (n *network) drop(l *link) {
	l.closed = true
	delete(n.links, l)
	for _, end := range l.ends {
		_ = end.Close() // it may be closed already
	}
	n.changed.Broadcast()
}

// impose applies conditions until lift is called. With reset, lifting ends the
// connections that they covered, so what was held back is lost and not late.
func (n *network) impose(reset bool, conditions ...*condition) (lift func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conditions = append(n.conditions, conditions...)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.conditions = slices.DeleteFunc(n.conditions, func(c *condition) bool { return slices.Contains(conditions, c) })
		for l := range n.links {
			if reset && slices.ContainsFunc(conditions, func(c *condition) bool {
				return c.covers(l.dialler, l.listener) || c.covers(l.listener, l.dialler)
			}) {
				n.drop(l)
			}
		}
		n.changed.Broadcast()
	}
}

// bothWays returns c and its mirror image.
func bothWays(c condition) []*condition {
	back := c
	back.from, back.to = c.to, c.from
	return []*condition{&c, &back}
}

func (n *network) close() {
	for _, proxy := range n.listeners {
		_ = proxy.Close() // nothing is lost if this fails
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for l := range n.links {
		n.drop(l)
	}
}
