package operator

import (
	"context"

	"larkmoor.example/picket/internal/cluster/keyring"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// Keyring returns the secrets of the session's directory.
func (s *Session) Keyring() keyring.Ring { return keyring.Ring{Cluster: s.Cluster, Peer: s.Peer} }

// Secrets returns the cluster's secrets, newest first, and their list as stored.
// Until a gateway has written the list, it is nil, and the secrets are the directory's.
func (s *Session) Secrets(ctx context.Context) (secrets [][]byte, list []byte, err error) {
	found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keyring.ListKey}})
	if err != nil {
		return nil, nil, err
	}
	if list = found.Values[string(keyring.ListKey)]; list == nil {
		secrets, err = s.Cluster.Config().GatewaySecrets()
	} else {
		secrets, err = s.Keyring().Load(ctx, list)
	}
	return secrets, list, err
}
