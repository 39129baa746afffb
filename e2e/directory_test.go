package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// A provisioner calls SCIM at one gateway, and its session asks the other.
type provisioner struct {
	session
	base, key string
}

type scimAnswer struct {
	ID, UserName, ScimType string
	Detail                 string
	Active                 bool
	TotalResults           int
	Name                   any
	Emails                 []map[string]any
	Members                []struct{ Value string }
	Resources              []scimAnswer
}

func (p provisioner) try(method, path, body string) (status int, answer scimAnswer, err error) {
	req, err := http.NewRequestWithContext(p.ctx(), method, p.base+path, strings.NewReader(body))
	if err != nil {
		return 0, answer, err
	}
	req.Header = http.Header{"Authorization": {"Bearer " + p.key}, "Content-Type": {"application/scim+json"}}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, answer, err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err == nil && len(data) > 0 {
		err = json.Unmarshal(data, &answer)
	}
	return resp.StatusCode, answer, err
}

// call repeats what is refused for the moment, as a directory does.
func (p provisioner) call(want int, method, path, body string, args ...any) (answer scimAnswer) {
	p.t.Helper()
	var status int
	rig.Eventually(p.t, "the gateway serves", func() bool {
		var err error
		status, answer, err = p.try(method, path, fmt.Sprintf(body, args...))
		require.NoError(p.t, err)
		return status != http.StatusServiceUnavailable
	})
	require.Equal(p.t, want, status, "%s %s: %+v", method, path, answer)
	return answer
}

func (p provisioner) user(name string) string {
	return p.call(201, "POST", "/Users", `{"userName": %q, "active": true}`, name).ID
}

func (p provisioner) group(name string, members ...string) string {
	return p.call(201, "POST", "/Groups", `{"displayName": %q, "members": %s}`, name, listOf(members...)).ID
}

func listOf(ids ...string) string {
	members := make([]string, len(ids))
	for i, id := range ids {
		members[i] = fmt.Sprintf(`{"$ref": null, "value": %q}`, id)
	}
	return "[" + strings.Join(members, ",") + "]"
}

func (p provisioner) patch(path, operations string, args ...any) scimAnswer {
	p.t.Helper()
	status := http.StatusOK
	if strings.HasPrefix(path, "/Groups") {
		status = http.StatusNoContent
	}
	return p.call(status, "PATCH", path, `{"Operations": [`+operations+`]}`, args...)
}

func (p provisioner) find(endpoint, filter string, args ...any) []scimAnswer {
	return p.call(200, "GET", endpoint+"?filter="+url.QueryEscape(fmt.Sprintf(filter, args...)), "").Resources
}

// reads returns which of the documents a user can get, which is never late.
func (p provisioner) reads(user string, ids ...string) (found []string) {
	for _, id := range ids {
		if p.get(user, id) != nil {
			found = append(found, id)
		}
	}
	return found
}

func TestTheDirectory(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}})
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
	for name, test := range map[string]func(provisioner){
		"Entra": provisionAsEntra, "Okta": provisionAsOkta, "a renamed user": renameAUser, "many at once": provisionAtOnce,
		"another spelling": spellAUserAnotherWay,
	} {
		t.Run(name, func(t *testing.T) { test(provisioner{open(t, c, 1), c.URL(0) + "/scim/v2", key}) })
	}

	p := provisioner{open(t, c, 1), c.URL(0) + "/scim/v2", key}
	p.call(200, "GET", "/ServiceProviderConfig", "")
	require.Len(t, p.call(200, "GET", "/ResourceTypes", "").Resources, 2)
	p.call(400, "POST", "/Users", `{"userName": `)
	p.call(400, "POST", "/Users", `{"displayName": "nameless"}`)
	p.call(400, "GET", "/Users?filter=userName+is+bad", "")
	p.call(404, "DELETE", "/Users/none", "")
	require.Contains(t, picket(t, "export", "--dir", c.Dir, "--source", "scim"), "group:Crowd,member,user:crowd0")
	picket(t, "key", "revoke", "--dir", c.Dir, "directory")
	p.call(401, "GET", "/Users", "")
}

func provisionAsEntra(p provisioner) {
	const enterprise = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User"
	require.Empty(p.t, p.find("/Users", `userName eq "Eve@example.com"`))
	id := p.call(201, "POST", "/Users", `{"externalId": "e1", "userName": "eve@example.com", "active": true, "roles": [],
		"emails": [{"primary": true, "type": "work", "value": "old@example.com"}], "meta": {"resourceType": "User"},
		"name": {"familyName": "Old", "givenName": "Eve"}, %q: {"department": "Claims"}}`, enterprise).ID
	require.Equal(p.t, "uniqueness", p.call(409, "POST", "/Users", `{"userName": "EVE@example.com"}`).ScimType)
	for _, filter := range []string{
		`userName eq "Eve@example.com"`, `externalId eq "e1"`, `emails[type eq "work"]`,
		`emails[type eq "work"].value eq "old@example.com"`,
	} {
		require.Len(p.t, p.find("/Users", "%s", filter), 1, filter)
	}
	changed := p.patch("/Users/"+id, `{"op": "Replace", "path": "emails[type eq \"work\"].value", "value": "new@example.com"},
		{"op": "Replace", "value": {"name.familyName": "New", "%s:employeeNumber": "7"}}`, enterprise)
	require.Equal(p.t, map[string]any{"familyName": "New", "givenName": "Eve"}, changed.Name)
	require.Equal(p.t, []map[string]any{{"primary": true, "type": "work", "value": "new@example.com"}}, changed.Emails)

	north := p.group("North")
	claims := p.group("Claims", north)
	p.put(doc("manual", "text"))
	p.permit("doc:manual viewer group:Claims")
	sees := func() bool { return p.get("eve@example.com", "manual") != nil }
	p.patch("/Groups/"+north, `{"op": "Add", "path": "members", "value": %s}`, listOf(id))
	require.True(p.t, sees())
	for _, filter := range []string{`id eq %q and members[value eq %q]`, `id eq %q and members eq %q`, `id eq %q and members.value eq %q`} {
		require.Len(p.t, p.find("/Groups", filter, north, id), 1)
	}
	p.user(`CORP\jo`)
	require.Len(p.t, p.find("/Users", `userName eq %q`, `CORP\jo`), 1)
	require.Empty(p.t, p.call(200, "GET", "/Groups/"+north+"?excludedAttributes=members", "").Members)

	p.patch("/Users/"+id, `{"op": "Add", "path": "%s:manager", "value": "m1"},
		{"op": "Replace", "path": "active", "value": "False"}`, enterprise)
	require.False(p.t, sees())
	p.patch("/Users/"+id, `{"op": "Replace", "path": "active", "value": "True"}`)
	require.True(p.t, sees())

	p.patch("/Groups/"+claims, `{"op": "Replace", "path": "displayName", "value": "Losses"}`)
	require.True(p.t, sees(), "rules on the old name hold")
	p.call(409, "POST", "/Groups", `{"displayName": "Claims"}`)
	p.put(doc("bid", "text"))
	p.group("Empty")
	p.permit("doc:bid viewer user:temp", "group:Losses member user:temp", "doc:bid blocked group:Empty")
	p.permit("doc:bid blocked group:Claims")
	require.Empty(p.t, p.reads("temp", "bid"), "walls on it reach whoever joins under the new name")
	p.patch("/Groups/"+north, `{"op": "Remove", "path": "members", "value": %s}`, listOf(id))
	require.False(p.t, sees())
	p.patch("/Groups/"+north, `{"op": "Add", "path": "members", "value": %s}`, listOf(id))
	p.permit("doc:manual blocked group:Losses")
	require.False(p.t, sees(), "and so do those on the new one")
	p.call(204, "DELETE", "/Groups/"+claims, "")
	p.permit("doc:manual viewer user:eve@example.com")
	require.False(p.t, sees(), "a wall outlives its group")
}

func provisionAsOkta(p provisioner) {
	id := p.call(201, "POST", "/Users", `{"userName": "oz", "password": "secret", "groups": [], "locale": "en-US"}`).ID
	group := p.group("Sales")
	p.put(doc("prices", "text"))
	p.permit("doc:prices viewer group:Sales")
	sees := func() bool { return p.get("oz", "prices") != nil }
	join := func() {
		p.patch("/Groups/"+group, `{"op": "replace", "value": {"id": %q, "displayName": "Sales"}},
			{"op": "replace", "path": "members", "value": %s}`, group, listOf(id))
	}
	setActive := func(active bool) { p.patch("/Users/"+id, `{"op": "replace", "value": {"active": %t}}`, active) }
	join()
	require.True(p.t, sees())
	setActive(false)
	require.False(p.t, p.call(200, "PUT", "/Users/"+id, `{"userName": "oz"}`).Active, "silence reactivates nobody")
	require.False(p.t, sees())
	p.call(200, "PUT", "/Users/"+id, `{"userName": "oz", "active": true}`)
	require.True(p.t, sees())

	p.permit("-group:Sales member user:oz")
	join()
	require.False(p.t, sees(), "a person's revocation sticks")
	p.patch("/Groups/"+group, `{"op": "remove", "path": "members[value eq \"%s\"]"}`, id)
	require.Empty(p.t, p.call(200, "GET", "/Groups/"+group, "").Members)
	join()
	require.False(p.t, sees(), "also when the directory takes the member out and puts them back")
	p.permit("group:Sales member user:oz")
	require.True(p.t, sees())

	p.permit("suspend user:oz")
	setActive(false)
	setActive(true)
	require.False(p.t, sees(), "and so does their suspension")
	p.permit("resume user:oz", "doc:prices viewer user:oz")
	p.call(204, "DELETE", "/Users/"+id, "")
	require.False(p.t, sees())
	p.call(404, "GET", "/Users/"+id, "")
}

func renameAUser(p provisioner) {
	all := []string{"open", "own-wall", "group-wall", "hand-wall", "revoked", "later"}
	id := p.user("ann.old")
	p.group("Everyone", id)
	p.group("Conflicted", id)
	p.group("Board", id)
	for _, id := range all {
		p.put(doc(id, "text"))
		p.permit("doc:" + id + " viewer group:" + map[bool]string{true: "Board", false: "Everyone"}[id == "revoked"])
	}
	p.permit("doc:own-wall blocked user:ann.old", "doc:group-wall blocked group:Conflicted",
		"group:by-hand member user:ann.old", "doc:hand-wall blocked group:by-hand", "-group:Board member user:ann.old")
	rename := func(to string) { p.patch("/Users/"+id, `{"op": "Replace", "path": "userName", "value": %q}`, to) }

	for _, names := range [][2]string{{"ann.old", "ann.new"}, {"ann.new", "Ann.New"}, {"Ann.New", "ann.old"}, {"ann.old", "ann"}} {
		rename(names[1])
		require.Equal(p.t, []string{"open", "later"}, p.reads(names[1], all...), names)
		require.Empty(p.t, p.reads(names[0], all...), names)
	}
	p.permit("doc:later blocked user:ann.new")
	require.Equal(p.t, []string{"open"}, p.reads("ann", all...), "a wall on an old name reaches the new one")

	p.put(doc("walled-group", "text"), doc("joined-group", "text"), doc("hers", "text"))
	p.permit("doc:walled-group viewer group:Everyone", "doc:joined-group viewer group:Everyone", "doc:hers viewer user:ann.old",
		"group:rival member user:zed", "doc:joined-group blocked group:rival")
	require.Len(p.t, p.reads("ann", "walled-group", "joined-group"), 2)
	p.permit("doc:walled-group blocked group:by-hand")
	p.permit("group:rival member user:ann.new")
	require.Empty(p.t, p.reads("ann", "walled-group", "joined-group"), "and so does one by way of a group")
	p.call(409, "POST", "/Groups", `{"displayName": "Rival"}`)

	p.user("ann.old")
	require.Empty(p.t, p.reads("ann.old", "hers"), "a newcomer doesn't inherit grants")
	require.Equal(p.t, []string{"open"}, p.reads("ann", all...), "a newcomer with an old name is somebody else")
	p.permit("suspend user:ann")
	rename("ann.again")
	require.Empty(p.t, p.reads("ann.again", all...))
}

func spellAUserAnotherWay(p provisioner) {
	p.put(doc("guide", "text"), doc("deal", "text"))
	p.permit("doc:guide viewer user:kim")
	kim := p.user("Kim")
	p.permit("doc:guide viewer user:Kim", "doc:deal viewer user:Kim")
	p.permit("doc:deal blocked user:kim")
	for _, active := range []bool{false, true} {
		p.patch("/Users/"+kim, `{"op": "replace", "value": {"active": %t}}`, active)
		for _, name := range []string{"kim", "Kim"} {
			require.Equal(p.t, map[bool][]string{true: {"guide"}}[active], p.reads(name, "guide", "deal"), name)
		}
	}
}

// provisionAtOnce renames people while they join a group. Each must end up in it under the new name alone.
func provisionAtOnce(p provisioner) {
	const people = 12
	group := p.group("Crowd")
	p.put(doc("notice", "text"))
	p.permit("doc:notice viewer group:Crowd")
	var calls errgroup.Group
	send := func(path, operation string) {
		calls.Go(func() error {
			for {
				status, _, err := p.try("PATCH", path, `{"Operations": [`+operation+`]}`)
				if err != nil || status != http.StatusServiceUnavailable {
					return err
				}
			}
		})
	}
	for i := range people {
		id := p.user(fmt.Sprint("early", i))
		send("/Groups/"+group, `{"op": "add", "path": "members", "value": `+listOf(id)+`}`)
		send("/Users/"+id, fmt.Sprintf(`{"op": "replace", "path": "userName", "value": "crowd%d"}`, i))
	}
	require.NoError(p.t, calls.Wait())
	for i := range people {
		require.NotNil(p.t, p.get(fmt.Sprint("crowd", i), "notice"))
		require.Nil(p.t, p.get(fmt.Sprint("early", i), "notice"))
	}
	page := p.call(200, "GET", "/Users?startIndex=11&count=5&filter="+url.QueryEscape(`userName sw "crowd"`), "")
	require.Equal(p.t, people, page.TotalResults)
	require.Len(p.t, page.Resources, 2)
}
