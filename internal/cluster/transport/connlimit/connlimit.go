// Package connlimit bounds the connections that a listener holds open, so that no client can use
// up a process's memory, or the file descriptors that it needs for its disk and for other nodes.
//
// A full listener goes on accepting, since refusing would let idle connections lock everyone out.
// It closes an old connection of whoever has the most. Those that have not yet shown a credential
// count as one owner's.
package connlimit

import (
	"container/list"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// idleSearch is how many of an owner's oldest connections are looked at to find an idle one.
const idleSearch = 64

// A Listener accepts TCP connections, and keeps a bounded number of them.
type Listener struct {
	net.Listener
	limit int

	mu sync.Mutex
	// owners has each owner's connections, the least recently used first.
	owners map[string]*list.List
	count  int
}

// Wrap returns a Listener that keeps at most limit connections, and at most
// the given fraction of the file descriptors that the process may have.
func Wrap(tcp net.Listener, limit int, fraction float64) *Listener {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		limit = int(min(float64(limit), float64(files.Cur)*fraction))
	}
	return &Listener{Listener: tcp, limit: max(1, limit), owners: map[string]*list.List{}}
}

// Accept returns a *Conn.
func (l *Listener) Accept() (net.Conn, error) {
	tcp, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{TCPConn: tcp.(*net.TCPConn), listener: l}
	l.mu.Lock()
	victim := l.chooseVictim()
	l.add(c, "")
	l.mu.Unlock()
	if victim != nil {
		_ = victim.Close() // it may have closed itself meanwhile
	}
	return c, nil
}

// chooseVictim returns nil if there is room for one more.
func (l *Listener) chooseVictim() *Conn {
	if l.count < l.limit {
		return nil
	}
	largest := l.owners[""]
	for _, conns := range l.owners {
		if largest == nil || conns.Len() > largest.Len() {
			largest = conns
		}
	}
	for e, n := largest.Front(), 0; e != nil && n < idleSearch; e, n = e.Next(), n+1 {
		if c := e.Value.(*Conn); c.requests.Load() == 0 {
			return c
		}
	}
	return largest.Front().Value.(*Conn)
}

func (l *Listener) add(c *Conn, owner string) {
	if l.owners[owner] == nil {
		l.owners[owner] = list.New()
	}
	c.owner, c.element = owner, l.owners[owner].PushBack(c)
	l.count++
}

func (l *Listener) remove(c *Conn) {
	if c.element == nil {
		return
	}
	conns := l.owners[c.owner]
	conns.Remove(c.element)
	if conns.Len() == 0 {
		delete(l.owners, c.owner)
	}
	c.element = nil
	l.count--
}

// A Conn is a connection that its Listener may close to make room.
type Conn struct {
	*net.TCPConn
	listener *Listener
	requests atomic.Int32
	// The listener's mutex guards these. element is nil once the connection no longer counts.
	owner   string
	element *list.Element
}

// Begin says that the connection is serving a request of the named owner's, until End.
func (c *Conn) Begin(owner string) {
	c.requests.Add(1)
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case c.element == nil:
	case c.owner == owner:
		l.owners[owner].MoveToBack(c.element)
	default:
		l.remove(c)
		l.add(c, owner)
	}
}

// End ends what Begin began.
func (c *Conn) End() { c.requests.Add(-1) }

// Exempt keeps the connection from being counted or closed by its listener.
func (c *Conn) Exempt() {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.listener.remove(c)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.Exempt()
	return c.TCPConn.Close()
}
