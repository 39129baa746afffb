package cluster

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// stragglerTime is how long the other nodes are waited for once most of the version store has answered.
const stragglerTime = 200 * time.Millisecond

// Sync brings an operator's configuration and the cluster's membership up to date with each other, as far as the nodes
// answer. It writes what it learns to cluster.json, unless that is read-only or another command is changing it.
func (l *Live) Sync(ctx context.Context) error {
	if _, err := l.exchange(ctx); err != nil || !l.isFileBehind() {
		return err
	}
	lock := flock.New(filepath.Join(l.Config().Dir, lockFile))
	if locked, _ := lock.TryLock(); locked {
		defer lock.Close()
		if l.Reload(); l.Broken() == "" {
			_ = l.Config().Save() // every command learns it again
		}
	}
	return nil
}

// LoadLatest is Load and then Sync.
func LoadLatest(ctx context.Context, dir string) (*Config, error) {
	config, err := Load(dir)
	if err != nil {
		return nil, err
	}
	live := Fixed(config)
	err = live.Sync(ctx)
	return live.Config(), err
}

func (l *Live) isFileBehind() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.file.Shared != l.Config().Shared || l.file.ChangesDigest() != l.Config().ChangesDigest()
}

// exchanged says how far an exchange got.
type exchanged struct {
	// informed says that most of the version store's replicas have told what they know.
	informed bool
	// delivered says that a store or gateway now has all that this process knows.
	delivered bool
}

// exchange learns from the nodes, and tells them of what they lack.
func (l *Live) exchange(ctx context.Context) (result exchanged, err error) {
	keyring, keysErr := OpenKeyring(l, Admin)
	if keysErr != nil {
		return result, nil //nolint:nilerr // a directory without the operator's keys can ask nobody, and its command says so
	}
	peers := transport.NewPeers(keyring.Peer)
	defer peers.Close()
	var mu sync.Mutex
	var digests []uint64
	answered := callNodes(ctx, l.Config().MembershipSources(), func(ctx context.Context, node Node) bool {
		_, known := l.Membership()
		var heard wire.Membership
		if peers.To(node.Name).Call(ctx, wire.MethodMembership, &wire.Membership{Digest: known.GetDigest()}, &heard) != nil {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		if !slices.Contains(digests, heard.Digest) {
			digests, err = append(digests, heard.Digest), errors.Join(err, l.Learn(heard.Encoded))
		}
		return true
	})
	result.informed = most(l.Config().ByRole(Versions), func(name string) bool { return slices.Contains(Names(answered), name) })
	if err != nil || !l.Config().Shared {
		return result, err
	}
	if err := l.ShareFile(); err != nil {
		return result, err
	}
	if _, latest := l.Membership(); len(digests) == 0 || slices.Equal(digests, []uint64{latest.Digest}) {
		result.delivered = len(digests) > 0
	} else {
		result.delivered = l.Publish(ctx, peers)
	}
	return result, nil
}

// Publish sends the membership to every node and spare, and reports whether a store or gateway has taken it. Those
// that don't answer in time get it from one that has.
func (l *Live) Publish(ctx context.Context, peers *transport.Peers) bool {
	_, latest := l.Membership()
	told := callNodes(ctx, l.Config().Processes(), func(ctx context.Context, node Node) bool {
		return peers.To(node.Name).Call(ctx, wire.MethodPublish, latest, &wire.Empty{}) == nil
	})
	return slices.ContainsFunc(told, func(node Node) bool { return node.Role.KnowsMembership() })
}

// callNodes calls all the nodes at once, and returns those that answered. A silent zone doesn't hold it up.
func callNodes(ctx context.Context, nodes []Node, call func(context.Context, Node) bool) (answered []Node) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	store := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.Role != Versions })
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			if !call(ctx, node) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answered = append(answered, node)
			if node.Role == Versions && most(store, func(name string) bool { return slices.Contains(Names(answered), name) }) {
				time.AfterFunc(stragglerTime, cancel)
			}
		})
	}
	calls.Wait()
	return answered
}

// CopyAdvice is what a command adds to its last sentence if the nodes can't yet learn of its change by themselves.
func (c *Config) CopyAdvice() string {
	if c.Shared {
		return ""
	}
	return " Copy cluster.json to any other hosts. After picket upgrade finalize, nodes learn of changes by themselves."
}
