package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestADirectorysRequestOfManyStepsEnds(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
	p := provisioner{s, c.URL(0) + "/scim/v2", key}
	ids := []string{p.user("ana")}
	for i := range 60_000 { // they name nobody, take steps all the same, and sort first
		ids = append(ids, fmt.Sprint("-", i))
	}
	group := "/Groups/" + p.group("claims")
	require.Len(t, p.call(200, "PUT", group, `{"displayName": "claims", "members": %s}`, listOf(ids...)).Members, 1)
}
