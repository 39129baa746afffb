package write

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

func commandWith(t *testing.T, change *picketv1.PermissionChange) *wire.PermissionCommand {
	request, err := (&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}}).MarshalVT()
	require.NoError(t, err)
	return &wire.PermissionCommand{Request: request}
}

func TestNoCommandGoesToAStoreThatWouldMisjudgeIt(t *testing.T) {
	const old, oldest, silent = wire.OldestProtocol - 1, wire.OldestProtocol, 0
	removal := func(relation string) *wire.PermissionCommand {
		return commandWith(t, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: &picketv1.Relationship{Relation: relation}}})
	}
	filing := commandWith(t, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Relation: "parent"}}})
	renaming := commandWith(t, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{
		CopyRestrictions: &picketv1.CopyRestrictions{From: "doc:a", To: "doc:b"},
	}})
	for name, c := range map[string]struct {
		to                    token.Store
		body                  any
		permissions, versions uint32
		goes                  bool
	}{
		"a revocation before the raise":        {token.Permissions, removal("viewer"), old, oldest, false},
		"a revocation while moves are noted":   {token.Permissions, removal("viewer"), oldest, old, true},
		"a revocation beside a silent store":   {token.Permissions, removal("viewer"), oldest, silent, true},
		"a revocation for a silent store":      {token.Permissions, removal("viewer"), silent, oldest, false},
		"an unfiling while moves are noted":    {token.Permissions, removal("parent"), oldest, old, false},
		"a filing while moves are noted":       {token.Permissions, filing, oldest, old, false},
		"a renaming while moves are noted":     {token.Permissions, renaming, oldest, old, false},
		"a filing once they are":               {token.Permissions, filing, oldest, oldest, true},
		"a filing beside a silent store":       {token.Permissions, filing, wire.Protocol, silent, true},
		"a put before its own store has risen": {token.Versions, &wire.VersionCommand{}, oldest, old, false},
		"a put beside a silent store":          {token.Versions, &wire.VersionCommand{}, silent, oldest, true},
	} {
		over, cancel := context.WithCancel(t.Context())
		cancel()
		err := awaitProtocol(over, c.to, c.body, func(_ context.Context, of token.Store) (uint32, error) {
			inForce := map[token.Store]uint32{token.Permissions: c.permissions, token.Versions: c.versions}[of]
			if inForce == silent {
				return wire.Protocol, errors.New("away")
			}
			return inForce, nil
		})
		require.Equal(t, c.goes, err == nil, "%s: %v", name, err)
	}
}

func TestAWriteWaitsForTheRaise(t *testing.T) {
	inForce := uint32(wire.OldestProtocol - 3)
	require.NoError(t, awaitProtocol(t.Context(), token.Versions, &wire.VersionCommand{}, func(context.Context, token.Store) (uint32, error) {
		inForce++
		return inForce, nil
	}))
	require.EqualValues(t, wire.OldestProtocol, inForce)
}
