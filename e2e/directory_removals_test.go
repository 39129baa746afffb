package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestADirectorysRemovalsAreAlwaysApplied(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
	p := provisioner{s, c.URL(0) + "/scim/v2", key}
	stays, newcomer := p.user("stays"), p.user("newcomer")
	p.patch("/Groups/"+p.group("Given up"), `{"op": "replace", "path": "displayName", "value": "Taken"}`)
	const remove = `{"op": "remove", "path": "members[value eq \"LEAVER\"]"}`
	const onlyOthers = `"members": [{"value": "STAYS"}, {"value": "NEWCOMER"}]`

	for i, test := range []struct {
		request, body string
		status        int
		left          string
	}{
		{"PUT GROUP", `{"displayName": "Given up", ` + onlyOthers + `}`, 409, "stays"},
		{"PUT GROUP", `{"displayName": "Taken", ` + onlyOthers + `}`, 409, "stays"},
		{"PUT GROUP", `{` + onlyOthers + `}`, 400, "stays"},
		{"PUT GROUP", `{"displayName": "NAME", "externalId": 7, ` + onlyOthers + `}`, 400, "stays"},
		{"PUT GROUP", `{"displayName": "NAME", "members": [{"value": "STAYS"}, {"display": "who"}]}`, 400, "stays"},
		{"PUT GROUP", `{"displayName": "NAME", "members": null}`, 200, ""},
		{"PUT GROUP", `{"displayName": "NAME", "urn:ietf:params:scim:schemas:core:2.0:Group:Members": null}`, 200, ""},
		{"PUT GROUP", `{"displayName": "NAME"}`, 200, "stays leaver"},
		{"PUT GROUP", `{"displayName": "NAME", "members": "STAYS"}`, 400, "stays leaver"},
		{"PATCH GROUP", `{"Operations": [{"op": "move"}, ` + remove + `]}`, 400, "stays"},
		{"PATCH GROUP", `{"Operations": [` + remove + `, {"op": "replace", "value": {"displayName": "Taken"}}]}`, 409, "stays"},
		{"PUT USER", `{"userName": "stays", "active": false}`, 409, "stays"},
		{"PUT USER", `{"active": false}`, 400, "stays"},
		{"PATCH USER", `{"Operations": [{"op": "add", "path": "displayName", "value": 7}, {"op": "add", "value": {"active": "False"}}]}`, 400, "stays"},
	} {
		name := fmt.Sprint("case", i)
		leaver := p.user(name)
		group := p.group(name, stays, leaver)
		s.put(doc(name, "the bid"))
		s.permit("doc:" + name + " viewer group:" + name)
		fill := strings.NewReplacer("GROUP", "/Groups/"+group, "USER", "/Users/"+leaver,
			"NAME", name, "STAYS", stays, "LEAVER", leaver, "NEWCOMER", newcomer)
		method, path, _ := strings.Cut(fill.Replace(test.request), " ")
		p.call(test.status, method, path, "%s", fill.Replace(test.body))

		for role, user := range map[string]string{"stays": "stays", "leaver": name, "newcomer": "newcomer"} {
			require.Equal(t, strings.Contains(test.left, role), s.get(user, name) != nil, "%s after %s", role, test.body)
		}
	}
}
