package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// wallOff gives a group more walls than a leaver gets copies of, and one grant. Staff may read the rest.
func wallOff(s session, group string) {
	s.permit(append(each(20, "doc:other%d viewer group:staff"), "doc:perks viewer group:"+group,
		"doc:walled viewer group:staff", "doc:open viewer group:staff")...)
	s.permit(append(each(20, "doc:other%d blocked group:"+group), "doc:walled blocked group:"+group)...)
	s.put(doc("walled", "walled"), doc("perks", "perks"), doc("open", "open"))
}

func requireLeftBehindWalls(t *testing.T, s session, when string, users ...string) {
	t.Helper()
	for _, user := range users {
		assert.Equal(t, []string{"open"}, s.texts(user, s.allWrites()), "%s, %s", user, when)
		assert.False(t, s.explain(user, "walled", "").GetAllowed() || s.explain(user, "perks", "").GetAllowed(), "%s, %s", user, when)
	}
}

func TestLeaversOfManyWallsStayBehindThemThroughACatchUpAndAnExport(t *testing.T) {
	t.Parallel()
	users := []string{"before", "after", "brief", "nested", "twice", "here"}
	sync := func(c *rig.Cluster, members ...string) {
		rows := []string{"object,relation,subject", "group:team,member,user:nested"}
		for _, user := range users {
			rows = append(rows, "group:staff,member,user:"+user)
		}
		for _, member := range members {
			rows = append(rows, "group:deal,member,"+member)
		}
		mustRun(t, "sync", "--dir", c.Dir, "--source", "hr", "--complete", inputFile(t, "hr.csv", rows...))
	}
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		wallOff(s, "deal")
		sync(c, "user:before", "user:after", "group:team", "user:twice", "user:here")
		sync(c, "user:after", "group:team", "user:here")
	}, func(c *rig.Cluster, s session) {
		sync(c, "user:brief", "user:twice", "user:here")
		sync(c, "user:here")
	})
	sync(c, "user:after", "group:team")
	_, left := catchUpAndApply(t, c, old, ".")
	require.Empty(t, left)
	requireLeftBehindWalls(t, s, "after the catch-up", users...)
	for _, user := range []string{"before", "after", "brief", "twice", "here"} {
		assert.Contains(t, mustRun(t, "lift", "--dir", c.Dir), "user:"+user, "what was kept is listed")
	}
	sync(c)
	requireLeftBehindWalls(t, s, "after the next sync", users...)
	export := inputFile(t, "export.csv", mustRun(t, "export", "--dir", c.Dir))
	mustRun(t, "lift", "--dir", c.Dir, "--all", "--source", "hr")
	requireLeftBehindWalls(t, s, "after a lift of the leavers whom the feed took out here", "after", "brief", "nested")
	require.Equal(t, []string{"walled", "open"}, provisioner{session: s}.reads("before", "walled", "perks", "open"))
	mustRun(t, "audit", "verify", "--dir", c.Dir)

	other := rig.Start(t, smallClusterWith(cluster.Embedding{}))
	s = open(t, other)
	s.put(doc("walled", "walled"), doc("perks", "perks"), doc("open", "open"))
	mustRun(t, "sync", "--dir", other.Dir, export)
	requireLeftBehindWalls(t, s, "from the export", users...)
	sync(other)
	requireLeftBehindWalls(t, s, "from the export, and synced", users...)

	sync(other, "user:here")
	mustRun(t, "revoke", "--dir", other.Dir, "group:deal", "member", "user:here")
	sync(other, "user:here")
	mustRun(t, "lift", "--dir", other.Dir, "group:deal", "member", "user:here")
	require.Equal(t, []string{"perks", "open"}, provisioner{session: s}.reads("here", "walled", "perks", "open"), "the feed's row is applied")

	mustRun(t, "revoke", "--dir", other.Dir, "doc:walled", "blocked", "group:deal")
	mustRun(t, "lift", "--dir", other.Dir, "--all", "--source", "hand")
	requireLeftBehindWalls(t, s, "from the export, once the group has lost the wall", "before")
	mustRun(t, "lift", "--dir", other.Dir, "user:before")
	require.Equal(t, []string{"walled", "open"}, provisioner{session: s}.reads("before", "walled", "perks", "open"))
	mustRun(t, "audit", "verify", "--dir", other.Dir)
}

func TestADirectorysLeaversOfManyWallsStayBehindThemUnderNewNames(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
	p := provisioner{s, c.URL(0) + "/scim/v2", key}
	ana, ben, cy := p.user("ana"), p.user("ben"), p.user("cy")
	p.group("staff", ana, ben, cy)
	team := p.group("team", cy)
	deal := p.group("deal", ana, ben, team)
	wallOff(s, "deal")

	p.patch("/Groups/"+deal, `{"op": "remove", "path": "members[value eq \"%s\"]"}`, ana)
	p.patch("/Users/"+ana, `{"op": "replace", "path": "userName", "value": "anna"}`)
	requireLeftBehindWalls(t, s, "renamed", "anna")
	p.patch("/Groups/"+deal, `{"op": "replace", "path": "displayName", "value": "merger"}`)
	s.permit("doc:perks viewer group:merger")
	requireLeftBehindWalls(t, s, "with the group renamed", "anna")

	p.patch("/Groups/"+deal, `{"op": "add", "path": "members", "value": [{"value": %q}]}`, ana)
	require.Equal(t, []string{"perks", "open"}, p.reads("anna", "walled", "perks", "open"))
	p.patch("/Users/"+ben, `{"op": "replace", "path": "userName", "value": "benny"}`)
	mustRun(t, "lift", "--dir", c.Dir, "--all")
	for _, member := range []string{"anna", "benny"} {
		require.Equal(t, []string{"perks", "open"}, p.reads(member, "walled", "perks", "open"), "what old names kept frees no member")
	}
	p.call(204, "DELETE", "/Groups/"+deal, "")
	requireLeftBehindWalls(t, s, "with the group deleted", "anna", "benny", "cy")
	p.patch("/Groups/"+team, `{"op": "replace", "path": "displayName", "value": "crew"}`)
	p.call(204, "DELETE", "/Groups/"+team, "")
	p.group("merger")
	requireLeftBehindWalls(t, s, "with the name used again", "anna", "benny", "cy")
	mustRun(t, "audit", "verify", "--dir", c.Dir)
}
