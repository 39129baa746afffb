package cluster

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// LeftCluster is what a node logs before it exits, with 0, because it was replaced or retired.
const LeftCluster = "stopping, since this node is no longer part of the cluster"

// A Revocation ends every certificate of one name whose generation is lower. The CA
// signs it, so any node can pass it on. Revocations only add up: for each name the
// highest holds, whichever copy of cluster.json a node has.
type Revocation struct {
	Name      string `json:"name"`
	Below     uint64 `json:"below"`
	Signature []byte `json:"signature"`
}

const announceTimeout = 2 * time.Second

// forEver retires a name. It is the highest number that every reader of JSON keeps exactly.
const forEver = 1<<53 - 1

// RetiresGateway reports whether it ends a gateway's name for good.
func (r Revocation) RetiresGateway() bool {
	return r.Below == forEver && strings.HasPrefix(r.Name, string(Gateway))
}

func (r Revocation) statement() []byte {
	return fmt.Appendf(nil, "picket revokes %q below %d", r.Name, r.Below)
}

// raise returns a new list, in which the revocation holds unless a higher one does.
func raise(list []Revocation, r Revocation) []Revocation {
	if revokedBelow(list, r.Name) > r.Below {
		return list
	}
	others := slices.DeleteFunc(slices.Clone(list), func(other Revocation) bool { return other.Name == r.Name })
	return append(others, r)
}

func revokedBelow(list []Revocation, name string) uint64 {
	for _, r := range list {
		if r.Name == name {
			return r.Below
		}
	}
	return 0
}

// IsRetired reports whether a name is revoked for good.
func (c *Config) IsRetired(name string) bool { return revokedBelow(c.Revoked, name) == forEver }

// Revoke ends the names' certificates below a generation, once the configuration is saved.
// It signs the earlier revocations again, in case the CA has changed.
func (c *Config) Revoke(ca Authority, below uint64, names ...string) (err error) {
	revoked := slices.Clone(c.Revoked)
	for _, name := range names {
		revoked = raise(revoked, Revocation{Name: name, Below: below})
	}
	for i, r := range revoked {
		if revoked[i].Signature, err = ca.sign(r.statement()); err != nil {
			return err
		}
	}
	c.Revoked = revoked
	return nil
}

// checkRevocationsBeyond refuses a file with a revocation that the membership lacks, unless a trusted CA has signed it.
// People edit the file, so it has no checksum. Those that the membership has may be signed by a CA that is gone.
func (c *Config) checkRevocationsBeyond(known *Config) error {
	for _, r := range c.Revoked {
		if r.Below <= revokedBelow(known.Revoked, r.Name) {
			continue
		}
		trusted, err := c.Authorities()
		if err != nil {
			return err
		}
		if !signedByAny(parseCertificates(trusted), r.statement(), r.Signature) {
			return fmt.Errorf("%s is damaged, for the CA has not signed its revocation of %q: replace it with another host's copy",
				filepath.Join(c.Dir, configFile), r.Name)
		}
	}
	return nil
}

// Revocations returns the configuration's revocations, for sending to a node.
func (c *Config) Revocations() *wire.Revocations { return encodeRevocations(c.Revoked) }

func encodeRevocations(list []Revocation) *wire.Revocations {
	message := &wire.Revocations{}
	for _, r := range list {
		message.Revocations = append(message.Revocations,
			&wire.Revocation{Name: r.Name, Below: r.Below, Signature: r.Signature})
	}
	return message
}

// Announce tells the nodes of the configuration's revocations. Those that don't
// answer in time hear of them from the first node that they reach.
func Announce(ctx context.Context, config *Config) error {
	_, err := announce(ctx, config)
	return err
}

// announce returns the names of the nodes that answered.
func announce(ctx context.Context, config *Config) ([]string, error) {
	keyring, err := OpenKeyring(Fixed(config), Admin)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	var telling sync.WaitGroup
	told := make([]string, len(config.Nodes))
	for i, node := range config.Nodes {
		telling.Go(func() {
			peer := keyring.Peer(node.Name)
			defer peer.Close()
			if peer.Call(ctx, wire.MethodRevocations, config.Revocations(), &wire.Revocations{}) == nil {
				told[i] = node.Name
			}
		})
	}
	telling.Wait()
	return slices.DeleteFunc(told, func(name string) bool { return name == "" }), nil
}
