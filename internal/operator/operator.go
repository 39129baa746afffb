// Package operator is the command line's connection to a cluster's nodes, for
// the work that the public API doesn't offer.
package operator

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"sync"
	"time"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

const (
	// patience outlasts an election or a node's restart.
	patience   = 30 * time.Second
	retryPause = 100 * time.Millisecond
	// A wait says what it is waiting for after firstWord, and then now and again.
	firstWord, nextWord = 2 * time.Second, 10 * time.Second
)

// A Session calls nodes as cluster.Admin. It is safe for concurrent use.
type Session struct {
	Cluster *cluster.Live
	Stores  [2]*store.Client

	keys  *tls.Config
	peers *transport.Peers
	end   context.CancelFunc

	mu  sync.Mutex
	out io.Writer
}

// Open connects to the cluster in dir. The session tells out what it is doing.
func Open(ctx context.Context, dir string, out io.Writer) (*Session, error) {
	ctx, end := context.WithCancel(ctx)
	s := &Session{end: end, out: out}
	s.peers = transport.NewPeers(s.Dial)
	var err error
	if s.Cluster, err = cluster.Watch(ctx, dir); err == nil {
		s.keys, err = s.Cluster.Config().NodeTLS(cluster.Admin)
	}
	if err != nil {
		end()
		return nil, err
	}
	for i, role := range []cluster.Role{token.Permissions: cluster.Permissions, token.Versions: cluster.Versions} {
		s.Stores[i] = store.NewClient(cluster.Names(s.Cluster.Config().ByRole(role)), s.Dial)
	}
	return s, nil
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
func (s *Session) Dial(name string) *transport.Peer { return s.Cluster.Peer(s.keys, name) }

// Peer returns the session's own connection to a node.
func (s *Session) Peer(name string) *transport.Peer { return s.peers.To(name) }

// Say writes a line for the operator.
func (s *Session) Say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.out, format+"\n", args...)
}

// Await asks until check names nothing to wait for, and says what it does name.
func (s *Session) Await(ctx context.Context, check func() (waitingFor string, err error)) error {
	for speak := time.Now().Add(firstWord); ; {
		waitingFor, err := check()
		if err != nil || waitingFor == "" {
			return err
		}
		if time.Now().After(speak) {
			s.Say("Waiting for %s", waitingFor)
			speak = time.Now().Add(nextWord)
		}
		if !clock.Sleep(ctx, retryPause) {
			return fmt.Errorf("stopped while waiting for %s: %w", waitingFor, context.Cause(ctx))
		}
	}
}

// Retry repeats a step for a while, as long as its error is one that may pass.
func Retry(ctx context.Context, step func() error) error {
	var giveUp time.Time
	for {
		err := step()
		if !refusal.MayPass(err) {
			return err
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(patience)
		}
		if time.Now().After(giveUp) {
			return fmt.Errorf("gave up after %v, see picket status: %w", patience, err)
		}
		if !clock.Sleep(ctx, retryPause) {
			return context.Cause(ctx)
		}
	}
}

// Fence returns a point that covers all that the store had acknowledged before the call.
func (s *Session) Fence(ctx context.Context, of token.Store) (point *wire.Point, err error) {
	err = Retry(ctx, func() error {
		point, err = s.Stores[of].Latest(ctx)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the %s: %w", of, err)
	}
	return point, nil
}

// Records is some keys of a store, at one revision.
type Records struct {
	At *wire.Point
	// Values is by key. It lacks absent keys.
	Values map[string][]byte
}

// Read returns keys, and all the keys under some prefixes, no older than a fence.
func (s *Session) Read(ctx context.Context, of token.Store, req *wire.GetRequest) (Records, error) {
	fence, err := s.Fence(ctx, of)
	if err != nil {
		return Records{}, err
	}
	req.AtLeast = fence.Revision
	var resp *wire.GetResponse
	err = Retry(ctx, func() error {
		resp, err = s.Stores[of].Get(ctx, req)
		return err
	})
	records := Records{At: resp.GetPosition().GetPoint(), Values: map[string][]byte{}}
	for _, op := range resp.GetOps() {
		records.Values[string(op.Key)] = op.Value
	}
	return records, err
}

// Layout is what a put depends on, from one revision of the version store.
type Layout struct {
	At    *wire.Point
	Epoch uint64
	// Encoded is the placement as stored.
	Encoded   []byte
	Placement *wire.Placement
}

// Layout waits until there is a placement, which a new cluster's first gateway writes.
func (s *Session) Layout(ctx context.Context) (l Layout, err error) {
	err = s.Await(ctx, func() (string, error) {
		found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{record.EpochKey, record.PlacementKey}})
		l = Layout{At: found.At, Epoch: record.ParseEpoch(found.Values[string(record.EpochKey)]), Encoded: found.Values[string(record.PlacementKey)]}
		if err != nil || l.Encoded == nil {
			return "a gateway to start", err
		}
		l.Placement, err = record.ParsePlacement(l.Encoded)
		return "", err
	})
	return l, err
}

// Changed reports whether a write was refused because a key didn't hold what it expected.
func Changed(err error) bool { return refusal.ReasonOf(err) == refusal.Conflict }
