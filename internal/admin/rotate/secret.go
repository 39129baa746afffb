// Package rotate replaces the admin key and the gateways' secret in a running cluster. Every step leaves
// a cluster that works, so a command may be interrupted, repeated, or run beside another.
package rotate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/keyring"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
)

// Secret adds a secret, and makes it the one that signs and seals.
func Secret(ctx context.Context, s *operator.Session) error {
	secret := cluster.NewGatewaySecret()
	var absent []string
	for {
		var list []byte
		var secrets [][]byte
		err := s.Await(ctx, func() (_ string, err error) {
			if secrets, list, err = s.Secrets(ctx); list == nil {
				return "a gateway to start", err
			}
			return "", err
		})
		if err != nil {
			return err
		}
		secrets = slices.Insert(secrets, 0, secret)
		if _, err := s.Cluster.Config().AddGatewaySecrets(ctx, keyring.OldestFirst(secrets)); err != nil {
			return err
		}
		if absent, err = handOut(ctx, s, keyring.OldestFirst(secrets)); err != nil {
			return fmt.Errorf("the secret is unchanged: %w", err)
		}
		_, err = s.Write(ctx, token.Versions, operator.Swap(keyring.ListKey, list, keyring.EncodeList(secrets)))
		if err == nil {
			break
		}
		if !operator.Changed(err) {
			return err
		}
	}
	s.Say("New tokens and content have the new secret. Older ones stay valid, so keys/gateway.secret keeps the old too.")
	if len(absent) > 0 {
		s.Say("No answer from %s. A gateway gets the new secret from the others when it is back.", strings.Join(absent, ", "))
	}
	return nil
}

// handOut has the gateways save the secrets, and returns those that didn't answer.
func handOut(ctx context.Context, s *operator.Session, secrets [][]byte) (absent []string, err error) {
	saved := 0
	for reply := range s.Keyring().Share(ctx, secrets) {
		switch {
		case reply.Err == nil:
			saved++
		case connect.CodeOf(reply.Err) == connect.CodeFailedPrecondition:
			return nil, fmt.Errorf("%s can't save a secret: %w", reply.Gateway, reply.Err)
		default:
			absent = append(absent, reply.Gateway)
		}
	}
	if saved == 0 {
		return nil, errors.New("no gateway answers; see picket status")
	}
	slices.Sort(absent)
	return absent, nil
}
