package scim

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestARequestThatWouldBeMisreadIsRefused(t *testing.T) {
	g := newRig(t)
	ana := g.user("ana")
	group := "/Groups/" + g.group("staff", ana)
	for _, path := range []string{"/active", users.schema.ID + ".active", "User:active", "active ", "urn:scim:schemas:core:1.0:active"} {
		g.patch(http.StatusBadRequest, "/Users/"+ana, "replace", path, false)
	}
	g.patch(http.StatusBadRequest, group, "remove", `/members[value eq "x"]`, nil)
	for _, path := range []string{"urn:acme:1.0:User:active", "inactive", `addresses[type eq "work"].active`} {
		g.set("/Users/"+ana, path, false)
	}
	g.call(http.StatusBadRequest, "POST", "/Users", "{\"userName\": \"m\xfcller\"}")
	for _, value := range []string{"x;y", "100%"} {
		g.call(http.StatusBadRequest, "GET", "/Users?filter=externalId+eq+%22"+value+"%22", "")
	}
}

func TestAFiltersNestingIsBounded(t *testing.T) {
	g := newRig(t)
	for depth, status := range map[int]int{maxNesting: http.StatusOK, maxNesting + 1: http.StatusBadRequest} {
		text := strings.Repeat("(", depth) + `userName eq "(("` + strings.Repeat(")", depth)
		g.call(status, "GET", "/Users?filter="+url.QueryEscape(text), "")
	}
}

func TestLargeRemovalsAreApplied(t *testing.T) {
	g := newRig(t)
	large := strings.Repeat("x", 2*maxAttributes)
	g.call(http.StatusOK, "PUT", "/Users/"+g.user("kim"), `{"userName": "kim", "active": false, "groups": "`+large+`"}`)
	g.call(http.StatusRequestEntityTooLarge, "PUT", "/Users/"+g.user("lee"), `{"userName": "lee", "active": false, "displayName": "`+large+`"}`)
	require.True(t, g.has("user:kim,suspended,true") && g.has("user:lee,suspended,true"))

	ana := g.user("ana")
	g.patch(http.StatusOK, "/Groups/"+g.group("hr", ana), "remove", fmt.Sprintf(`members[value eq "a" or value eq "b" or value eq %q]`, ana), nil)
	require.False(t, g.has("group:hr,member,user:ana"))
}

func TestAPatchOfOneAddressKeepsTheOthers(t *testing.T) {
	g := newRig(t)
	ana, home := "/Users/"+g.user("ana"), object{"value": "home"}
	g.set(ana, "emails", []object{{"value": "work", "primary": true}, home})
	g.set(ana, "emails[primary eq true].value", "new")
	g.patch(http.StatusBadRequest, ana, "replace", `emails[value co "w"].value`, "other")
	g.patch(http.StatusBadRequest, ana, "replace", "emails.value", "other")
	after := g.patch(http.StatusOK, ana, "add", "emails", []object{home})
	require.Equal(t, []object{{"value": "new", "primary": true}, home}, items(after["emails"]))
}

func TestDetailsOfTheStandard(t *testing.T) {
	g := newRig(t)
	zoe := "/Users/" + g.user("zoë")
	require.NotContains(t, g.call(http.StatusOK, "GET", zoe+"?attributes=userName", ""), "active")
	require.NotContains(t, g.call(http.StatusOK, "GET", zoe+"?excludedAttributes=userName", ""), "userName")
	require.Len(t, g.call(http.StatusOK, "GET", "/Users?filter="+url.QueryEscape(`userName eq "zo\u00eb"`), "")["Resources"], 1)

	staff := "/Groups/" + g.group("staff", g.user("member"))
	patched := g.patch(http.StatusOK, staff+"?attributes=displayName", "replace", "displayName", "crew")
	require.Equal(t, "crew", patched["displayName"])
	require.NotContains(t, patched, "members")
	require.Equal(t, "noTarget", g.patch(http.StatusBadRequest, zoe, "remove", "", nil)["scimType"])
	require.Equal(t, "invalidPath", g.patch(http.StatusBadRequest, zoe, "remove", "emails[", nil)["scimType"])

	g.user("abe")
	found := g.call(http.StatusOK, "POST", "/Users/.search", `{"filter": "userName eq \"abe\"", "attributes": ["userName"], "count": 5}`)
	require.Len(t, found["Resources"], 1)
	require.NotContains(t, items(found["Resources"])[0], "active")
	require.Len(t, g.call(http.StatusOK, "POST", "/Users/.search", `{"startIndex": 3}`)["Resources"], 1)
	g.call(http.StatusBadRequest, "POST", "/Users/.search", `{"filter": {"userName": "abe"}}`)
	g.call(http.StatusNotImplemented, "POST", "/.search", `{}`)

	resp := httptest.NewRecorder()
	Refuse(resp, nil, connect.NewError(connect.CodeUnauthenticated, nil))
	require.Equal(t, "Bearer", resp.Header().Get("WWW-Authenticate"))
}

// A person revokes a member. The directory, which still has her, takes her out and puts her back, or makes the group anew.
func TestADirectoryThatSendsAGroupAgainUndoesNoRevocation(t *testing.T) {
	for _, how := range []string{"members", "group"} {
		g := newRig(t)
		ana := g.user("ana")
		group := "/Groups/" + g.group("claims", ana)
		g.write("", "doc:claim,viewer,group:claims")
		g.write("", "-group:claims,member,user:ana")
		if how == "members" {
			g.set(group, "members", []any{})
			g.set(group, "members", []any{object{"value": ana}})
			require.Len(t, g.held(), 1)
		} else {
			g.call(http.StatusNoContent, http.MethodDelete, group, "")
			g.group("claims", ana)
			for _, held := range g.held() {
				if strings.HasPrefix(held.Change.GetAdd().GetSubject(), "group:") {
					_, err := g.store.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Lift: true, Changes: []*picketv1.PermissionChange{held.Change}})
					require.NoError(t, err)
				}
			}
		}
		require.False(t, g.isGranted("user:ana", "doc:claim"), how)
	}
}
