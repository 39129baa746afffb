// Package operator is the command line's connection to a cluster's nodes, for
// the work that the public API doesn't offer.
package operator

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/store"
)

const syncEvery = 5 * time.Second

// A Session calls nodes as cluster.Admin. It is safe for concurrent use.
type Session struct {
	Cluster *cluster.Live
	Stores  [2]*store.Client

	keys  *cluster.Keyring
	peers *transport.Peers
	end   context.CancelFunc

	mu  sync.Mutex
	out io.Writer
}

// Open connects to the cluster in dir. The session tells out what it is doing.
func Open(ctx context.Context, dir string, out io.Writer) (*Session, error) {
	ctx, end := context.WithCancel(ctx)
	live, err := cluster.Watch(ctx, dir)
	var keys *cluster.Keyring
	if err == nil {
		keys, err = cluster.OpenKeyring(live, cluster.Admin)
	}
	if err == nil {
		err = live.Sync(ctx)
	}
	if err != nil {
		end()
		return nil, err
	}
	s := NewSession(live, keys, out)
	s.end = end
	go s.followMembership(ctx)
	return s, nil
}

// NewSession returns a session that calls nodes with the given keys, on connections of its own. A gateway uses one
// for work that must not queue before its searches.
func NewSession(live *cluster.Live, keys *cluster.Keyring, out io.Writer) *Session {
	s := &Session{Cluster: live, keys: keys, out: out, end: func() {}}
	s.peers = transport.NewPeers(s.Dial)
	for i, role := range []cluster.Role{token.Permissions: cluster.Permissions, token.Versions: cluster.Versions} {
		s.Stores[i] = store.NewClient(cluster.Names(live.Config().ByRole(role)), s.Dial)
	}
	return s
}

// followMembership lets a long command go on when a spare takes a node's place.
func (s *Session) followMembership(ctx context.Context) {
	for clock.Sleep(ctx, syncEvery) {
		_ = s.Cluster.Sync(ctx) // the last good membership stays, and Edit reports the error
	}
}

// Close ends the session's connections, but not those from Dial.
func (s *Session) Close() {
	s.end()
	for _, client := range s.Stores {
		client.Close()
	}
	s.peers.Close()
}

// Dial returns a new connection to a node.
func (s *Session) Dial(name string) *transport.Peer { return s.keys.Peer(name) }

// Peer returns the session's own connection to a node.
func (s *Session) Peer(name string) *transport.Peer { return s.peers.To(name) }

// Index returns a way to the index nodes like a gateway's, and the sealer of their content. Call its Run too.
func (s *Session) Index(ctx context.Context) (*fanout.Index, *content.Sealer, error) {
	secrets, _, err := s.Secrets(ctx)
	if err != nil {
		return nil, nil, err
	}
	sealer := content.NewSealer(secrets...)
	return fanout.New(s.Cluster, s.Dial, sealer), sealer, nil
}

// Say writes a line for the operator.
func (s *Session) Say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.out, format+"\n", args...)
}
