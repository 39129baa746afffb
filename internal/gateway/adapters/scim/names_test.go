package scim

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A rig is the endpoint before a real permission store.
type rig struct {
	t     *testing.T
	store *permissionstest.Store
}

func newRig(t *testing.T) rig { return rig{t, permissionstest.New(t)} }

func (g rig) Read(ctx context.Context, req *wire.GetRequest) ([]*wire.Op, error) {
	all := memory{}
	for _, op := range g.store.Keys(keys.NewSet(keys.Directory, keys.Control, keys.Principals)) {
		all[string(op.Key)] = op.Value
	}
	return all.Read(ctx, req)
}

func (g rig) Write(_ context.Context, changes []*picketv1.PermissionChange, records []*wire.RawWrite_Entry) error {
	req := &picketv1.WritePermissionsRequest{Changes: changes, Source: Source, AllowUnknown: true}
	_, err := g.store.WriteWithRecords(req, &wire.RawWrite{Entries: records})
	return err
}

func (rig) BeginListing(context.Context) error { return nil }

func (g rig) Spellings(_ context.Context, name string, _ bool) (found []string, _ error) {
	for _, op := range g.store.Keys(keys.NewSet(keys.Seen)) {
		if known := string(keys.Name(op.Key)); known != name && keys.Folded(known) == keys.Folded(name) {
			found = append(found, known)
		}
	}
	return found, nil
}

func (g rig) call(status int, method, path, body string) (answer object) {
	g.t.Helper()
	resp := httptest.NewRecorder()
	Handler(g, "").ServeHTTP(resp, httptest.NewRequestWithContext(g.t.Context(), method, credential.SCIMPath+path, strings.NewReader(body)))
	require.Equal(g.t, status/100, resp.Code/100, resp.Body.String())
	_ = json.Unmarshal(resp.Body.Bytes(), &answer) // some have no body
	return answer
}

func (g rig) user(name string) (id string) {
	return g.call(http.StatusCreated, "POST", "/Users", fmt.Sprintf(`{"userName": %q}`, name)).text("id")
}

func (g rig) group(name, member string) (id string) {
	return g.call(http.StatusCreated, "POST", "/Groups", fmt.Sprintf(`{"displayName": %q, "members": [{"value": %q}]}`, name, member)).text("id")
}

func (g rig) patch(status int, resource, op, path string, value any) object {
	g.t.Helper()
	body, err := json.Marshal(object{"Operations": []object{{"op": op, "path": path, "value": value}}})
	require.NoError(g.t, err)
	return g.call(status, "PATCH", resource, string(body))
}

func (g rig) set(resource, path string, value any) {
	g.t.Helper()
	g.patch(http.StatusOK, resource, "replace", path, value)
}

// write sends rows of CSV, of which those that begin with "-" are removals.
func (g rig) write(source string, rows ...string) {
	req := &picketv1.WritePermissionsRequest{Source: source, AllowUnknown: true}
	for _, row := range rows {
		row, remove := strings.CutPrefix(row, "-")
		set := &rules.Set{}
		require.NoError(g.t, set.ReadCSV("row", strings.NewReader(row), nil))
		req.Changes = append(req.Changes, rules.Step{Rule: set.Sorted()[0], Remove: remove}.Change())
	}
	_, err := g.store.WritePermissions(g.t.Context(), req)
	require.NoError(g.t, err)
}

func (g rig) has(row string) bool {
	page, err := g.store.ListPermissions(g.t.Context(), &picketv1.ListPermissionsRequest{})
	require.NoError(g.t, err)
	return slices.ContainsFunc(page.Permissions, func(change *picketv1.PermissionChange) bool {
		rule, err := rules.Listed(change)
		return err == nil && rule.String() == row
	})
}

// The twin knows whose each spelling is. The two people's names fold alike.
func TestAClosingUnderAnyNameReachesAllOfThatPersonsAndNobodyElses(t *testing.T) {
	type person struct {
		path, name        string
		spellings, known  []string
		walls             []string
		inactive, deleted bool
		onLeave           map[string]bool
	}
	checked := 0
	for seed := range uint64(200) {
		g, r := newRig(t), rand.New(rand.NewPCG(seed, 1))
		people := []*person{
			{spellings: []string{"Jo Ann", "jo ann", "JO ANN"}},
			{spellings: []string{"Joann", "joann", "JOANN"}},
		}
		for _, p := range people {
			p.name, p.onLeave = p.spellings[0], map[string]bool{}
			p.known, p.path = []string{p.name}, "/Users/"+g.user(p.name)
		}
		var log []string
		for step := range 14 {
			p := people[r.IntN(2)]
			spelling, doc := p.spellings[r.IntN(3)], fmt.Sprint("doc:", step)
			act := []string{"grant", "wall", "group wall", "active", "active", "delete", "leave", "leave", "walls only"}[r.IntN(9)]
			log = append(log, act+" "+spelling)
			switch {
			case act == "grant":
				g.write("hr", doc+",viewer,user:"+spelling)
				p.known = append(p.known, spelling)
			case act == "wall":
				g.write("", doc+",blocked,user:"+spelling)
				p.known, p.walls = append(p.known, spelling), append(p.walls, doc)
			case act == "group wall":
				g.write("hr", fmt.Sprintf("group:%d,member,user:%s", step, spelling))
				g.write("", fmt.Sprintf("%s,blocked,group:%d", doc, step))
				p.known = append(p.known, spelling)
				for _, name := range p.known {
					require.True(t, name == spelling || g.has(doc+",blocked,user:"+name), "seed %d: %q", seed, log)
				}
			case act == "leave":
				g.write("hr", doc+",viewer,user:"+p.spellings[1], doc+",viewer,user:"+spelling)
				row := fmt.Sprint([]string{"hr", "legal"}[r.IntN(2)], ",user:", spelling)
				if ongoing := slices.Sorted(maps.Keys(p.onLeave)); len(ongoing) > 0 && r.IntN(3) > 0 {
					row = ongoing[r.IntN(len(ongoing))]
				}
				feed, user, _ := strings.Cut(row, ",")
				if p.onLeave[row] = !p.onLeave[row]; !p.onLeave[row] {
					delete(p.onLeave, row)
				}
				g.write(feed, fmt.Sprint(user, ",suspended,", p.onLeave[row]))
				p.known, log = append(p.known, p.spellings[1], spelling), append(log, row)
			case act == "walls only":
				granted := fmt.Sprintf("group:%d,member,user:%s", step, p.spellings[r.IntN(3)])
				g.write("hr", granted)
				g.write("", fmt.Sprintf("group:%d,member_walls,user:%s", step, spelling))
				require.False(t, g.has(granted), "seed %d: %q", seed, log)
			case p.deleted:
			case act == "active":
				p.inactive = !p.inactive
				g.set(p.path, "active", !p.inactive)
			case step > 7:
				p.deleted = true
				g.call(http.StatusOK, "DELETE", p.path, "")
			}
			for _, p := range people {
				for _, name := range p.known {
					require.Equal(t, p.inactive || p.deleted || len(p.onLeave) > 0, g.has("user:"+name+",suspended,true"),
						"seed %d, %s: %q", seed, name, log)
					require.Equal(t, slices.Contains(p.walls, doc) || act == "group wall" && slices.Contains(p.spellings, spelling) && name != spelling,
						g.has(doc+",blocked,user:"+name), "seed %d, %s: %q", seed, name, log)
					for _, doc := range p.walls {
						require.True(t, g.has(doc+",blocked,user:"+name), "seed %d, %s: %q", seed, name, log)
						checked++
					}
				}
			}
		}
	}
	require.Greater(t, checked, 1000)
}

func TestEverySpellingLeavesWithARehire(t *testing.T) {
	g := newRig(t)
	g.write("hr", "doc:a,viewer,user:max lee", "doc:a,viewer,user:maxlee")
	g.call(http.StatusOK, "DELETE", "/Users/"+g.user("Max Lee"), "")
	rehire := g.user("Max Lee")
	for _, name := range []string{"Max Lee", "max lee", "maxlee"} {
		require.True(t, g.has("user:"+name+",suspended,true"))
		g.write("", "user:"+name+",suspended,false")
	}
	g.set("/Users/"+rehire, "active", false)
	require.True(t, g.has("user:max lee,suspended,true") && g.has("user:maxlee,suspended,true"))
}

func TestAUserWhoIsRenamedInCaseAloneStaysActive(t *testing.T) {
	g := newRig(t)
	g.write("hr", "doc:a,viewer,user:KIM")
	kim := "/Users/" + g.user("Kim")
	for _, name := range []string{"kim", "KIM", "Kim", "lee", "kim"} {
		g.set(kim, "userName", name)
		g.set(kim, "active", false)
		g.set(kim, "active", true)
		require.False(t, g.has("user:"+name+",suspended,true"), name)
	}
}

func TestAUnicodeFormThatTurnsUpLaterIsASpelling(t *testing.T) {
	const composed, decomposed = "ren\u00e9e", "rene\u0301e"
	for name, spelling := range map[string]string{
		composed: decomposed, decomposed: "REN\u00c9E", "kim": "\uff4bim", "\uff4cee": "lee", "strauß": "STRAUSS", "nguy\u00ea\u0303n": "nguy\u1ec5n",
	} {
		g := newRig(t)
		user := "/Users/" + g.user(name)
		g.set(user, "active", false)
		g.write("hr", "doc:a,viewer,user:"+spelling, "doc:a,viewer,user:renee")
		require.True(t, g.has("user:"+spelling+",suspended,true"), spelling)
		require.False(t, g.has("user:renee,suspended,true"))
		g.set(user, "active", true)
		require.False(t, g.has("user:"+spelling+",suspended,true"), spelling)
	}
}

func TestANameThatOnlyLostItsCaseIsASpelling(t *testing.T) {
	g := newRig(t)
	kim := "/Users/" + g.user("kim")
	g.write("hr", "doc:a,viewer,user:kim")
	for _, name := range []string{"Kim", "KIM"} {
		g.set(kim, "userName", name)
		require.False(t, g.has("user:kim,suspended,true"), name)
		g.set(kim, "active", false)
		require.True(t, g.has("user:kim,suspended,true"), name)
		g.set(kim, "active", true)
		require.False(t, g.has("user:kim,suspended,true"), name)
		g.write("", "doc:new-"+name+",blocked,user:"+name, "doc:old-"+name+",blocked,user:kim")
		require.True(t, g.has("doc:new-"+name+",blocked,user:kim") && g.has("doc:old-"+name+",blocked,user:"+name), name)
	}
	g.set(kim, "userName", "lee")
	for _, name := range []string{"kim", "Kim", "KIM"} {
		require.True(t, g.has("user:"+name+",suspended,true"), name)
	}
	g.write("", "user:lee,suspended,true")
	g.set(kim, "userName", "Lee")
	require.True(t, g.has("user:lee,suspended,true") && g.has("user:Lee,suspended,true"), "a person's suspension stays")
}

func TestARemovalHoldsWhenAUserReturnsToAnEarlierName(t *testing.T) {
	g := newRig(t)
	id := g.user("smith")
	user, deals := "/Users/"+id, "/Groups/"+g.group("deals", id)
	g.write("hr", "group:deals,member,user:smith")
	g.set(user, "userName", "jones")
	g.set(user, "userName", "brown")
	g.patch(http.StatusOK, deals, "add", "members", []object{{"value": g.user("jones")}})
	g.patch(http.StatusOK, deals, "remove", "members", []object{{"value": id}})
	require.True(t, g.has("group:deals,member,user:jones"), "that name is another's")
	g.set(user, "userName", "smith")
	g.write("hr", "group:deals,member,user:smith")
	require.False(t, g.has("group:deals,member,user:smith"))
	g.patch(http.StatusOK, deals, "add", "members", []object{{"value": id}})
	require.True(t, g.has("group:deals,member,user:smith"))
}

func TestARevocationUnderAnyNameOfAGroupHolds(t *testing.T) {
	g := newRig(t)
	ana, ben, cy := g.user("ana"), g.user("ben"), g.user("cy")
	g.write("", "-group:legal,member,user:cy", "doc:a,viewer,group:first")
	group := "/Groups/" + g.group("first", cy)
	g.patch(http.StatusOK, group, "add", "members", []object{{"value": ana}})
	g.set(group, "displayName", "legal")
	require.False(t, g.has("group:first,member,user:cy"))

	g.set(group, "displayName", "last")
	require.True(t, g.has("group:first,member,user:ana"))
	g.write("", "-group:last,member,user:ana", "-group:legal,member,user:ben", "-doc:a,viewer,group:last")
	g.patch(http.StatusOK, group, "add", "members", []object{{"value": ben}})
	for _, row := range []string{"group:first,member,user:ana", "group:first,member,user:ben", "doc:a,viewer,group:first"} {
		require.False(t, g.has(row), row)
	}
}

func TestALeaversKeysEndBeforeTheNameIsAnothers(t *testing.T) {
	g := newRig(t)
	record := func(user string) []byte { return keys.Control.Key("key/" + strings.ToLower(user)) }
	for _, user := range []string{"Ana", "ben", "cy"} {
		value, err := (&wire.KeyRecord{User: user}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, g.Write(t.Context(), nil, []*wire.RawWrite_Entry{{Key: record(user), Value: value}}))
	}
	g.call(http.StatusOK, "DELETE", "/Users/"+g.user("ana"), "")
	g.set("/Users/"+g.user("ben"), "userName", "benjamin")
	g.user("ben")
	g.set("/Users/"+g.user("cy"), "active", false)
	for user, revoked := range map[string]bool{"Ana": true, "ben": true, "cy": false} {
		stored, err := g.Read(t.Context(), &wire.GetRequest{Keys: [][]byte{record(user)}})
		require.NoError(t, err)
		var key wire.KeyRecord
		require.NoError(t, key.UnmarshalVT(stored[0].Value))
		require.Equal(t, revoked, key.Revoked, user)
	}
}

func TestANameThatNoRuleCouldUseIsRefused(t *testing.T) {
	g := newRig(t)
	for _, name := range []string{"Claims #members", "Team[uk]", "*"} {
		g.call(http.StatusBadRequest, "POST", "/Groups", fmt.Sprintf(`{"displayName": %q}`, name))
		g.call(http.StatusBadRequest, "POST", "/Users", fmt.Sprintf(`{"userName": %q}`, name))
	}
}

func TestARenameBringsADeletedGroupsWallsAndItsGrantsWait(t *testing.T) {
	g := newRig(t)
	g.call(http.StatusOK, "DELETE", "/Groups/"+g.group("Board", g.user("chair")), "")
	g.set("/Groups/"+g.group("Games", g.user("ben")), "displayName", "Board")
	require.True(t, g.has("group:Board,member_walls,group:Games"))

	page, err := g.store.ListPermissions(t.Context(), &picketv1.ListPermissionsRequest{OnlyHeld: true})
	require.NoError(t, err)
	require.Len(t, page.Held, 1)
	_, err = g.store.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Lift: true, Changes: []*picketv1.PermissionChange{page.Held[0].Change}})
	require.NoError(t, err)
	require.True(t, g.has("group:Board,member,group:Games"))
}

func TestTheDirectorysRemovalReachesEveryNameOfAGroup(t *testing.T) {
	g := newRig(t)
	ana := g.user("ana")
	group := "/Groups/" + g.group("Deals", ana)
	g.set(group, "displayName", "Transactions")
	g.write("hr", "group:Transactions,member,user:ana")
	g.patch(http.StatusOK, group, "remove", "members", []object{{"value": ana}})
	g.write("hr", "group:Transactions,member,user:ana")
	require.False(t, g.has("group:Transactions,member,user:ana"))
}

func TestAReturnToANameGivesNoMoreClearanceThanAPersonHasSetSince(t *testing.T) {
	for _, level := range []string{"", "0", "1"} {
		g := newRig(t)
		ben := "/Users/" + g.user("smith")
		g.write("hr", "user:smith,level,3")
		g.set(ben, "userName", "jones")
		if level != "" {
			g.write("", "user:jones,level,"+level)
		}
		g.set(ben, "userName", "brown")
		g.set(ben, "userName", "smith")
		require.Equal(t, level == "", g.has("user:smith,level,3"), level)
	}
}

func TestALeaversFormerNamesAreSuspendedUnlessAnothers(t *testing.T) {
	g := newRig(t)
	ben := "/Users/" + g.user("smith")
	g.set(ben, "userName", "jones")
	g.set(ben, "userName", "brown")
	g.user("jones")
	g.write("", "user:smith,suspended,false", "user:jones,suspended,false")
	g.call(http.StatusOK, "DELETE", ben, "")
	require.True(t, g.has("user:smith,suspended,true"))
	require.False(t, g.has("user:jones,suspended,true"))
}
