package e2e

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAUserWhomBothClustersRenamedIsRestrictedOrNamed(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	var key, cars string
	type user struct{ name, id, there, here, act, when string }
	var users []user
	restrict := func(p provisioner, u user, name, when string) {
		switch {
		case u.when != when:
		case u.act == "deactivated":
			p.patch("/Users/"+u.id, `{"op": "Replace", "path": "active", "value": false}`)
		case u.act == "removed":
			p.patch("/Groups/"+cars, `{"op": "Remove", "path": "members", "value": %s}`, listOf(u.id))
		case u.act == "suspended":
			p.permit("suspend user:" + name)
		case u.act == "walled":
			p.permit("doc:menu blocked user:" + name)
		case u.act == "revoked":
			p.permit("-group:cars member user:" + name)
		}
	}
	rename := func(p provisioner, u user, suffixes, where string) string {
		name := u.name
		restrict(p, u, name, "first-"+where)
		for _, suffix := range suffixes {
			name = strings.TrimSuffix(u.name+"."+string(suffix), ".0") // 0 is the first name again
			p.patch("/Users/"+u.id, `{"op": "Replace", "path": "userName", "value": %q}`, name)
		}
		restrict(p, u, name, "last-"+where)
		restrict(p, u, u.name, "old-name-"+where)
		return name
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		key = strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
		p := provisioner{s, c.URL(0) + "/scim/v2", key}
		var ids []string
		for _, names := range [][2]string{{"a", "a"}, {"a", "b"}, {"a", "ab"}, {"ab", "b"}, {"ab", "a"}, {"a", "a0"}, {"a0", "b"}} {
			add := func(act, when string) {
				u := user{name: strings.Join([]string{names[0], names[1], act, when}, "-"), there: names[0], here: names[1], act: act, when: when}
				u.id = p.user(u.name)
				users, ids = append(users, u), append(ids, u.id)
			}
			add("none", "ever")
			for _, act := range []string{"deactivated", "removed", "suspended", "walled", "revoked"} {
				for _, when := range []string{"first-there", "last-there", "old-name-there", "first-here", "last-here"} {
					add(act, when)
				}
			}
		}
		cars = p.group("cars", ids...)
		s.share("ana", doc("menu", "soup"))
		s.permit("doc:menu viewer group:cars")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		for _, u := range users {
			rename(p, u, u.there, "there")
		}
		c.WaitReady()
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	p, present := provisioner{s, c.URL(0) + "/scim/v2", key}, map[user]string{}
	for _, u := range users {
		present[u] = rename(p, u, u.here, "here")
	}
	_, left := catchUpAndApply(t, c, old, ".")
	for _, u := range users {
		for _, name := range []string{u.name, u.name + ".a", u.name + ".b"} {
			if u.act != "none" || name != present[u] {
				closedOrNamed(t, len(p.reads(name, "menu")) > 0, left, "user:"+u.name)
			}
		}
		if (u.there == "ab" && u.here == "a" || u.here == "a0") && u.act != "none" {
			assert.Empty(t, p.reads(present[u], "menu"), u.name)
		}
		if u.act == "none" {
			assert.NotEmpty(t, p.reads(present[u], "menu"), u.name)
		}
	}
}

func TestACatchUpAfterWritesNamesLaterVersionsAndServesNone(t *testing.T) {
	t.Parallel()
	backup, old, r := filepath.Join(t.TempDir(), "backup"), t.TempDir(), rand.New(rand.NewPCG(19, 20))
	section := func() string { return "# Part\n\n" + randomParagraph(r) + "\n\n" }
	shelf := filepath.Join(t.TempDir(), "shelf")
	backedUp, lost := map[string]string{}, map[string]string{"new.md": section()}
	for _, act := range []string{"none", "retract", "expire", "wall", "folder"} {
		cut, rest, fixture := section(), section()+section(), section()
		backedUp[act+"/giver.md"], backedUp[act+"/fixture.md"] = cut+rest, fixture
		lost[act+"/giver.md"], lost[act+"/fixture.md"], lost[act+".md"] = rest, fixture, cut
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		loadTree(t, c, shelf, backedUp)
		s.permit("folder:shelf viewer user:ana")
		s.share("ana", doc("claim", "first claim"), doc("struck", "a clause", "the rest"))
		s.permit("doc:claim blocked user:ana")
		s.share("ana", doc("policy", wrongClause))
		s.retract("policy")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		loadTree(t, c, shelf, lost)
		s.put(doc("claim", "second claim"), doc("struck", "more", "a clause"), correction("policy", rightClause))
		c.WaitReady()
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	s.share("ana", doc("menu", "soup"))
	s.strike("struck", 0)
	attic := filepath.Join(t.TempDir(), "attic")
	require.NoError(t, os.CopyFS(attic, fstest.MapFS{"moved.md": {Data: []byte(lost["new.md"] + section())}}))
	mustRun(t, "import", "--dir", c.Dir, "--folders", attic)
	s.permit("-doc:claim blocked user:ana")
	s.retract("shelf/retract/giver.md", "attic/moved.md")
	mustRun(t, "expire", "--dir", c.Dir, "--at", "2020-01-01T00:00:00Z", "shelf/expire/giver.md")
	s.permit("doc:shelf/wall/giver.md blocked user:ana", "folder:shelf/folder blocked user:ana")
	unkept := []string{
		"struck", "claim", "policy", "shelf/new.md", "shelf/none.md", "shelf/retract.md", "shelf/expire.md", "shelf/expire/giver.md", "shelf/wall.md", "shelf/folder.md",
	}
	catchUpAndApply(t, c, old, ".")
	_, err := rig.Run(t, "catch-up", "--dir", c.Dir, old)
	for _, id := range unkept {
		assert.ErrorContains(t, err, `"`+id+`"`)
		s.permit("doc:" + id + " viewer user:ana")
		assert.Nil(t, s.get("ana", id), id)
	}
	s.needsReinstate("policy", wrongClause)
	assert.Nil(t, s.get("ana", "shelf/wall/giver.md"))
}

// The old cluster restricts a folder or a group, and a feed takes something out of it here before the catch-up.
func TestWhatAFeedHasTakenFromBehindALostWallIsClosedOrNamed(t *testing.T) {
	t.Parallel()
	feed := func(s session, rows ...string) {
		req := changes(rows...)
		req.Source = "feed"
		for _, change := range req.Changes {
			change.Missing = change.GetRemove() != nil
		}
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for _, id := range []string{"direct", "nested", "carried", "levelled", "member", "indirect", "free"} {
			s.share("ana", doc(id, "text"))
		}
		feed(s, "doc:direct parent folder:walled", "doc:nested parent folder:inner", "folder:inner parent folder:walled",
			"doc:carried parent folder:moving", "folder:moving parent folder:walled", "doc:levelled parent folder:secret",
			"group:rivals member user:ana", "group:team member user:ana", "group:firm member group:team", "doc:free parent folder:open")
	}, func(_ *rig.Cluster, s session) {
		s.permit("folder:walled blocked user:ana", "folder:secret level 2", "doc:member blocked group:rivals", "doc:indirect blocked group:firm")
	})
	feed(s, "-doc:direct parent folder:walled", "-doc:nested parent folder:inner", "-folder:moving parent folder:walled",
		"-doc:levelled parent folder:secret", "-group:rivals member user:ana", "-group:firm member group:team", "-doc:free parent folder:open")
	_, left := catchUpAndApply(t, c, old, ".")
	for id, leaver := range map[string]string{
		"direct": "doc:direct", "nested": "doc:nested", "carried": "folder:moving", "levelled": "doc:levelled", "member": "user:ana", "indirect": "group:team",
	} {
		closedOrNamed(t, s.get("ana", id) != nil, left, leaver+`"`)
	}
	s.sees("ana", "free", true)
}
