package cluster

import (
	"context"
	"crypto/tls"
	"fmt"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// Join learns the membership from the store replica or gateway at an address. It is for a process whose bundle is so
// old that none of the nodes in it is left. The operator's word stands in for the membership that would vouch for that node.
func (k *Keyring) Join(ctx context.Context, addr string) error {
	id, err := k.claimedAt(ctx, addr)
	if err != nil {
		return err
	}
	peer := transport.NewPeerWith(id.Name, func() string { return addr }, joinTrust{k})
	defer peer.Close()
	var told wire.Membership
	if err := peer.Call(ctx, wire.MethodMembership, &wire.Membership{}, &told); err != nil {
		return err
	}
	heard, err := parse(k.live.Config().Dir, told.Encoded)
	if err != nil {
		return fmt.Errorf("%s has no membership to give: %w", id.Name, err)
	}
	if node, _ := heard.Process(id.Name); !node.Role.KnowsMembership() {
		return errNoSource(id)
	}
	return k.live.learn(heard)
}

// claimedAt returns what the certificate at an address says. Nothing is sent or believed until that has been verified.
func (k *Keyring) claimedAt(ctx context.Context, addr string) (transport.Identity, error) {
	config := k.keys.Load().tlsConfig()
	config.InsecureSkipVerify = true
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return transport.Identity{}, err
	}
	defer conn.Close()
	return transport.IdentityOf(conn.(*tls.Conn).ConnectionState().PeerCertificates[0]), nil
}

// joinTrust admits a node that the process has not heard of, unless its certificate is revoked or an index node's.
type joinTrust struct{ keyring *Keyring }

func (t joinTrust) TLS() *tls.Config { return t.keyring.TLS() }

func (t joinTrust) Generation() uint64 { return t.keyring.Generation() }

func (t joinTrust) Admit(id transport.Identity) error {
	if role := Role(id.Role); !role.KnowsMembership() && role != Spare || id.Generation < t.keyring.table().from[id.Name] {
		return errNoSource(id)
	}
	return nil
}

func errNoSource(id transport.Identity) error {
	return fmt.Errorf("%s is not one of the cluster's store replicas or gateways", id.Name)
}
