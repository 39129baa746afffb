// Package keyring says which of a host's secrets are the cluster's, and passes them between hosts.
//
// The gateways' secret signs tokens and seals content. A rotation adds a secret and removes none, so
// whatever was signed or sealed before stays usable. Hosts keep the secrets in keys/gateway.secret. The
// version store keeps only a list of their fingerprints, whose last entry names the one in use. A secret
// is on the disks of the operator and of a gateway before it is listed.
package keyring

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	listFormat  = 1
	callTimeout = 2 * time.Second
)

// ListKey is the key of the wire.SecretList in the version store.
var ListKey = keys.Control.Key("secrets")

func fingerprint(secret []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("picket secret fingerprint 1"))
	return mac.Sum(nil)
}

// EncodeList returns the list of some secrets, which are newest first as those of Load are.
func EncodeList(secrets [][]byte) []byte {
	list := &wire.SecretList{Format: listFormat}
	for _, secret := range slices.Backward(secrets) {
		list.Fingerprints = append(list.Fingerprints, fingerprint(secret))
	}
	encoded, _ := list.MarshalVT() // bytes always encode
	return encoded
}

// ErrWrongSecret refuses work on a host whose secret is not the cluster's.
func ErrWrongSecret() error {
	return refusal.Unavailable(refusal.WrongSecret, "keys/gateway.secret on this host is not the secret that "+
		"the cluster's content is sealed with: copy that file from another gateway, or from where picket init ran")
}

// A Ring is one host's secrets, and its way to the gateways.
type Ring struct {
	Cluster *cluster.Live
	Peer    func(name string) *transport.Peer
}

// Load returns the secrets of a stored list, newest first. A host that has only missed a rotation
// gets what it lacks from the gateways or their deposit, and saves it. If none answers, it returns those that it has, with the error.
func (r Ring) Load(ctx context.Context, stored []byte) ([][]byte, error) {
	var list wire.SecretList
	if err := list.UnmarshalVT(stored); err != nil || list.Format != listFormat {
		return nil, fmt.Errorf("the list of secrets is damaged, or a later release's (format %d)", list.Format)
	}
	held, err := r.Cluster.Config().GatewaySecrets()
	if err != nil {
		return nil, err
	}
	secrets := listed(&list, held)
	switch len(secrets) {
	case 0:
		return nil, ErrWrongSecret()
	case len(list.Fingerprints):
		return secrets, nil
	}

	asking, stop := context.WithCancel(ctx)
	defer stop()
	for _, replies := range []<-chan Reply{r.Share(asking, secrets), r.askDeposits(asking)} {
		for reply := range replies {
			if secrets = listed(&list, append(secrets, reply.Secrets...)); len(secrets) == len(list.Fingerprints) {
				_, err := r.Cluster.Config().AddGatewaySecrets(ctx, OldestFirst(secrets))
				return secrets, err
			}
		}
	}
	return secrets, refusal.Unavailable(refusal.WrongSecret, "this host missed a rotation of the secret, and no gateway "+
		"that has the new one answers: start one, or copy keys/gateway.secret from where picket rotate secret ran")
}

// OldestFirst returns the secrets of Load in the order of the file.
func OldestFirst(secrets [][]byte) [][]byte {
	reversed := slices.Clone(secrets)
	slices.Reverse(reversed)
	return reversed
}

// listed returns those of the secrets that the list has, newest first.
func listed(list *wire.SecretList, secrets [][]byte) (found [][]byte) {
	byFingerprint := map[string][]byte{}
	for _, secret := range secrets {
		byFingerprint[string(fingerprint(secret))] = secret
	}
	for _, wanted := range slices.Backward(list.Fingerprints) {
		if secret, ok := byFingerprint[string(wanted)]; ok {
			found = append(found, secret)
		}
	}
	return found
}

// A Reply is what one gateway answered to Share.
type Reply struct {
	Gateway string
	Secrets [][]byte
	Err     error
}

// Share sends secrets to every gateway at once. The channel is closed after the last reply.
func (r Ring) Share(ctx context.Context, secrets [][]byte) <-chan Reply {
	return r.askAll(ctx, cluster.Gateway, func(ctx context.Context, peer *transport.Peer) ([][]byte, error) {
		var theirs wire.Secrets
		err := peer.Call(ctx, wire.MethodShareSecrets, &wire.Secrets{Secrets: secrets}, &theirs)
		return theirs.Secrets, err
	})
}

// askDeposits asks the permission store's replicas for the copy that gateways keep there. They answer only a gateway.
func (r Ring) askDeposits(ctx context.Context) <-chan Reply {
	return r.askAll(ctx, cluster.Permissions, func(ctx context.Context, peer *transport.Peer) ([][]byte, error) {
		var deposit wire.GatewayKeys
		err := peer.Call(ctx, wire.MethodGatewayKeys, &wire.Empty{}, &deposit)
		return deposit.Secrets, err
	})
}

func (r Ring) askAll(ctx context.Context, role cluster.Role, ask func(context.Context, *transport.Peer) ([][]byte, error)) <-chan Reply {
	nodes := r.Cluster.Config().ByRole(role)
	replies := make(chan Reply, len(nodes))
	go func() {
		defer close(replies)
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for _, node := range nodes {
			calls.Go(func() {
				secrets, err := ask(ctx, r.Peer(node.Name))
				replies <- Reply{node.Name, secrets, err}
			})
		}
		calls.Wait()
	}()
	return replies
}

// Serve answers Share at a gateway. It saves the operator's secrets, and tells its own only to
// the operator or another gateway that already has one of them.
func (r Ring) Serve(ctx context.Context, req *wire.Secrets) (*wire.Secrets, error) {
	config := r.Cluster.Config()
	held, err := config.GatewaySecrets()
	if err != nil {
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.WrongSecret, "%v", err)
	}
	role := transport.Caller(ctx).Role
	if role != cluster.Admin && role != string(cluster.Gateway) {
		return nil, refusal.New(connect.CodePermissionDenied, refusal.NoRight, "only gateways and the operator have secrets")
	}
	has := func(secret []byte) bool {
		return slices.ContainsFunc(held, func(own []byte) bool { return hmac.Equal(own, secret) })
	}
	related := slices.ContainsFunc(req.Secrets, has)
	if role == cluster.Admin && slices.ContainsFunc(req.Secrets, func(secret []byte) bool { return !has(secret) }) {
		if _, err := config.AddGatewaySecrets(ctx, req.Secrets); err != nil {
			return nil, refusal.New(connect.CodeFailedPrecondition, refusal.WrongSecret, "%v", err)
		}
	}
	if !related {
		return &wire.Secrets{}, nil
	}
	return &wire.Secrets{Secrets: held}, nil
}
