package e2e

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAPurgeBeforeACatchUpCoversOnlyItsOwnFile(t *testing.T) {
	t.Parallel()
	backup, old, r := filepath.Join(t.TempDir(), "backup"), t.TempDir(), rand.New(rand.NewPCG(17, 18))
	keeping, files := smallClusterWith(cluster.Embedding{}), map[string]string{}
	keeping.Settings.KeepSuperseded = 720 * time.Hour
	fill := func(names ...string) {
		for _, name := range names {
			files[name] = randomParagraph(r) + "\n\n" + randomParagraph(r) + "\n\n" + randomParagraph(r)
		}
	}
	edit := func(names ...string) {
		for _, name := range names {
			files[name] += " " + strings.SplitAfter(randomParagraph(r), ".")[0]
		}
	}
	rename := func(from, to string) {
		files[to] = files[from]
		delete(files, from)
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c, shelf := rig.Start(t, keeping), filepath.Join(t.TempDir(), "shelf")
		fill("a.md", "b.md", "e.md", "refilled.md", "late.md")
		loadTexts(t, c, shelf, files)
		rename("a.md", "exact.md")
		rename("e.md", "saved-over.md")
		rename("b.md", "guessed.md")
		edit("guessed.md")
		rename("refilled.md", "c.md")
		loadTexts(t, c, shelf, files)
		fill("exact.md", "refilled.md")
		edit("guessed.md")
		loadTexts(t, c, shelf, files)
		mustRun(t, "backup", "--dir", c.Dir, backup)
		fill("saved-over.md")
		for range 3 {
			edit("exact.md", "guessed.md", "refilled.md", "late.md")
			loadTexts(t, c, shelf, files)
		}
		c.WaitReady()
		retire(t, c, old)
	}))
	c, shelf := rig.Start(t, keeping), filepath.Join(t.TempDir(), "shelf")
	mustRun(t, "restore", "--dir", c.Dir, backup)
	serveAgain(t, c)
	mustRun(t, "purge", "--dir", c.Dir, "shelf/e.md")
	rename("late.md", "d.md")
	loadTexts(t, c, shelf, files)
	fill("late.md")
	loadTexts(t, c, shelf, files)
	mustRun(t, "purge", "--dir", c.Dir, "shelf/a.md", "--spare", "shelf/exact.md")
	mustRun(t, "purge", "--dir", c.Dir, "shelf/b.md", "--spare", "shelf/guessed.md")
	mustRun(t, "purge", "--dir", c.Dir, "shelf/c.md")
	mustRun(t, "purge", "--dir", c.Dir, "shelf/d.md")
	for range 2 {
		picketFails(t, `reinstate: "shelf/saved-over.md";`, "catch-up", "--dir", c.Dir, old)
		for name, isKept := range map[string]bool{"exact.md": true, "guessed.md": true, "refilled.md": true, "late.md": false} {
			_, err := rig.Run(t, "audit", "kept", "--dir", c.Dir, "shelf/"+name, "--version", "3")
			assert.Equal(t, isKept, err == nil, "%s: %v", name, err)
		}
		picketFails(t, "not kept", "audit", "kept", "--dir", c.Dir, "shelf/exact.md", "--version", "1")
		picketFails(t, "not kept", "audit", "kept", "--dir", c.Dir, "shelf/refilled.md", "--version", "1")
	}
}

func TestAUserWhomBothClustersRenamedKeepsTheirAccess(t *testing.T) {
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
	for range 2 {
		picketFails(t, `"user:a-b-none-ever.a"`, "catch-up", "--dir", c.Dir, old)
	}
	for _, u := range users {
		for _, name := range []string{u.name, u.name + ".a", u.name + ".b"} {
			assert.Equal(t, u.act == "none" && name == present[u], len(p.reads(name, "menu")) > 0, name)
		}
		name := rename(p, u, u.there[len(u.there)-1:], "later")
		assert.Equal(t, u.act == "none", len(p.reads(name, "menu")) > 0, "provisioned again as "+name)
	}
}

func TestACatchUpAfterWritesRecoversTheVersionsThatTheyDontBearOn(t *testing.T) {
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
	unkept := []string{"struck", "shelf/new.md", "shelf/retract.md", "shelf/expire.md", "shelf/expire/giver.md", "shelf/wall.md", "shelf/folder.md"}
	for range 2 {
		_, err := rig.Run(t, "catch-up", "--dir", c.Dir, old)
		for _, id := range unkept {
			assert.ErrorContains(t, err, `"`+id+`"`)
		}
	}
	for _, id := range append(unkept, "shelf/none.md") {
		s.permit("doc:" + id + " viewer user:ana")
		assert.Equal(t, id == "shelf/none.md", s.get("ana", id) != nil, id)
	}
	c.WaitReady() // what the catch-up has put may be searchable late
	assert.Contains(t, s.texts("ana"), "second claim")
	assert.Contains(t, s.texts("ana"), rightClause)
	s.needsReinstate("policy", wrongClause)
	assert.NotNil(t, s.get("ana", "shelf/none/giver.md"))
	assert.Nil(t, s.get("ana", "shelf/wall/giver.md"))
	s.retract(append(unkept, "shelf/retract/giver.md")...)
	picketFails(t, `left out: "doc:shelf/none.md parent folder:shelf";`, "catch-up", "--dir", c.Dir, old)
	s.permit("doc:shelf/none.md parent folder:shelf")
	mustRun(t, "catch-up", "--dir", c.Dir, old)
}
