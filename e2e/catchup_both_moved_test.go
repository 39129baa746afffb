package e2e

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/keys"
)

func TestARestrictionUnderALostIDReachesWhatBothClustersMoved(t *testing.T) {
	t.Parallel()
	shelf, r := filepath.Join(t.TempDir(), "shelf"), rand.New(rand.NewPCG(19, 20))
	acts, refills, texts := []string{"none", "wall", "retract", "lostwall"}, []string{"neither", "there", "here", "there-here"}, map[string]string{}
	for _, act := range acts {
		for _, refill := range append(refills, "feed") {
			texts[act+refill], texts["new"+act+refill] = randomParagraph(r), randomParagraph(r)
		}
	}
	move := func(c *rig.Cluster, s session, name string) {
		files := map[string]string{}
		for _, act := range acts {
			for _, refill := range refills {
				files[act+refill+"."+name+".md"] = texts[act+refill]
				if strings.Contains("-"+refill, "-"+name) {
					files[act+refill+".first.md"] = texts["new"+act+refill]
				}
			}
			var from []string
			if name != "first" {
				from = []string{act + "feed.first"}
			}
			s.loadForAna(act+"feed."+name, texts[act+"feed"], from...)
		}
		loadTexts(t, c, shelf, files)
	}
	ids := func(act, name string) []string {
		all := []string{act + "feed." + name}
		for _, refill := range refills {
			all = append(all, "shelf/"+act+refill+"."+name+".md")
		}
		return all
	}
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		move(c, s, "first")
		s.permit("folder:shelf viewer user:ana")
	}, func(c *rig.Cluster, s session) {
		move(c, s, "there")
		for _, id := range ids("lostwall", "there") {
			s.permit("doc:" + id + " blocked user:ana")
		}
	})
	move(c, s, "here")
	catchUpAndApply(t, c, old, ".")
	s.retract(ids("retract", "there")...)
	for _, id := range append(ids("wall", "there"), "shelf/nonehere.first.md") {
		s.permit("doc:" + id + " blocked user:ana")
	}
	for _, act := range acts {
		for _, id := range ids(act, "here") {
			assert.Equal(t, act == "none", s.get("ana", id) != nil, id)
		}
	}
	assert.NotNil(t, s.get("ana", "shelf/wallthere-here.first.md"))
	assert.NotNil(t, s.get("ana", "shelf/retractthere-here.first.md"))
}

func TestALateCatchUpRepeatsDenialsForWhatHasLeftTheirPlaces(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for _, name := range []string{"wall", "level", "requires", "none"} {
			s.share("ana", doc(name, "the text of "+name))
			s.permit("doc:"+name+" parent folder:in-"+name, "folder:in-"+name+" parent folder:"+name)
		}
		s.permit("group:desk member user:bo", "group:traders member group:desk", "doc:none viewer user:bo", "doc:wall viewer user:cy")
	}, func(_ *rig.Cluster, s session) {
		s.permit("folder:wall blocked user:ana", "folder:level level 2", "folder:requires requires group:desk", "doc:none blocked group:traders")
	})
	s.permit("doc:wall parent folder:done", "folder:in-level parent folder:done", "doc:requires parent folder:done", "doc:none parent folder:done")
	s.permit("-group:desk member user:bo")
	catchUpAndApply(t, c, old, ".")
	assert.Equal(t, []string{"the text of none"}, s.texts("ana"))
	assert.Empty(t, s.texts("bo"))
	assert.Equal(t, []string{"the text of wall"}, s.texts("cy"))
}

func TestALateCatchUpKeepsOutWhomAnEarlierOneWouldHave(t *testing.T) {
	t.Parallel()
	ended := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	// Each document lies in the folder in-NAME, and that in NAME. Bo views only "done", and ana views that and some others.
	names := []string{"revoked", "group", "ended", "private", "cut", "own", "inside", "staged", "repeated", "again", "entered", "none", "dropped", "other"}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for _, name := range names {
			s.put(doc(name, name))
			moveByFeed(t, s, "doc:"+name, "in-"+name)
			moveByFeed(t, s, "folder:in-"+name, name)
		}
		for _, name := range []string{"revoked", "ended", "private", "cut", "staged", "repeated", "again", "entered", "none", "other"} {
			s.permit("folder:" + name + " viewer user:ana")
		}
		s.permit("folder:done viewer user:ana", "folder:done viewer user:bo", "doc:own viewer user:ana", "doc:inside viewer user:ana",
			"group:desk member user:ana", "folder:group viewer group:desk", "folder:in-other viewer group:desk",
			"folder:vault viewer user:cy", "folder:vault blocked user:ana")
		req := changes("folder:dropped viewer user:ana")
		req.Source = "hr"
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	}, func(_ *rig.Cluster, s session) {
		s.permit("-folder:revoked viewer user:ana", "-folder:group viewer group:desk", "folder:in-private inherit false", "-folder:in-cut parent folder:cut",
			"-doc:own viewer user:ana", "-doc:inside viewer user:ana", "-folder:staged viewer user:ana", "folder:repeated blocked user:ana",
			"-folder:again viewer user:ana", "folder:entered parent folder:vault", "-folder:other viewer user:ana")
		s.permitUntil("folder:ended viewer user:ana", ended)
		req := changes("-folder:dropped viewer user:ana")
		req.Source = "hr"
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	})
	for _, name := range names {
		switch name {
		case "inside":
			moveByFeed(t, s, "folder:in-inside", "done")
		case "staged":
			moveByFeed(t, s, "doc:staged", "staging")
		default:
			moveByFeed(t, s, "doc:"+name, "done")
		}
	}
	s.permit("folder:repeated blocked user:ana", "-folder:again viewer user:ana")
	catchUpAndApply(t, c, old, ".")
	moveByFeed(t, s, "doc:staged", "done")
	assert.ElementsMatch(t, []string{"none", "dropped", "other"}, s.texts("ana"))
	assert.ElementsMatch(t, slices.DeleteFunc(names, func(name string) bool { return name == "private" || name == "cut" }), s.texts("bo", s.allWrites()))
}

func TestALateCatchUpKeepsOutAGroupWhoseEndHasPassed(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.put(doc("plan", "plan"))
		moveByFeed(t, s, "doc:plan", "job")
		s.permit("folder:job viewer group:temps", "folder:open viewer group:staff",
			"group:temps member user:ana", "group:staff member user:ana", "group:staff member user:bo")
	}, func(_ *rig.Cluster, s session) {
		s.permitUntil("folder:job viewer group:temps", time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
	})
	moveByFeed(t, s, "folder:job", "open")
	catchUpAndApply(t, c, old, ".")
	assert.Empty(t, s.texts("ana"))
	assert.Equal(t, []string{"plan"}, s.texts("bo", s.allWrites()))
}

func TestALateCatchUpKeepsARevokedViewerFromAFileThatWasMovedAway(t *testing.T) {
	t.Parallel()
	const plan, menu = "The reserve for the flood is nine hundred thousand.", "The canteen opens at nine on all weekdays."
	const note = "The car park is closed for the whole of August."
	shelf := filepath.Join(t.TempDir(), "shelf")
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		loadTexts(t, c, shelf, map[string]string{"deal/plan.md": plan, "deal/note.md": note, "done/menu.md": menu})
		s.permit("folder:shelf/deal viewer user:ana", "folder:shelf/done viewer user:ana", "folder:shelf/done viewer user:bo")
	}, func(_ *rig.Cluster, s session) { s.permit("-folder:shelf/deal viewer user:ana") })
	loadTexts(t, c, shelf, map[string]string{"done/plan.md": plan, "deal/note.md": note, "done/menu.md": menu})
	catchUpAndApply(t, c, old, ".")
	assert.Equal(t, []string{menu}, s.texts("ana"))
	assert.ElementsMatch(t, []string{menu, plan}, s.texts("bo"))
}

func TestWhatTheOldClusterHadStagedKeepsItsRevocationAfterALateCatchUp(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.put(doc("d", "d"))
		moveByFeed(t, s, "doc:d", "deal")
		s.permit("folder:deal viewer user:ana", "folder:done viewer user:ana", "folder:done viewer user:bo")
	}, func(_ *rig.Cluster, s session) {
		s.permit("-folder:deal viewer user:ana")
		moveByFeed(t, s, "doc:d", "staging")
	})
	catchUpAndApply(t, c, old, ".")
	s.permit("doc:d parent folder:staging") // the catch-up has left it walls-only
	moveByFeed(t, s, "doc:d", "staging")
	moveByFeed(t, s, "doc:d", "done")
	assert.Nil(t, s.get("ana", "d"))
	assert.NotNil(t, s.get("bo", "d"))
}

func moveByFeed(t *testing.T, s session, object, folder string) {
	req := changes(object + " parent folder:" + folder)
	req.Source = "feed"
	require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
}

func TestATemporaryWallIsNoMoveToALateCatchUp(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.share("ana", doc("x", "x"), doc("y", "y"))
		s.permit("group:temps member user:dan", "doc:x viewer user:dan", "doc:y viewer user:dan")
	}, func(_ *rig.Cluster, s session) { s.permit("doc:y blocked group:temps", "doc:x blocked user:dan") })
	passTemporaryWall(t, s, "doc:x", "user:dan")
	said, left := catchUpAndApply(t, c, old, ".")
	assert.Empty(t, left)
	assert.NotContains(t, said, "on hold")
	assert.Empty(t, s.texts("dan"))
}

func TestARestoreToATimeRepeatsNoTemporaryWall(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSmallSite(t)
	s.share("ana", doc("x", "x"))
	mustRun(t, a.start(old)...)
	to := time.Now().UTC().Format(time.RFC3339Nano)
	passTemporaryWall(t, s, "doc:x", "user:ana")
	awaitArchive(t, old)
	old.Kill(old.All()...)
	c, s := startSmallSite(t)
	mustRun(t, a.restore(c, "--to", to)...)
	serveAgain(t, c)
	assert.NotContains(t, mustRun(t, "export", "--dir", c.Dir), keys.HoldPrefix)
	assert.Equal(t, []string{"x"}, s.texts("ana"))
}

// passTemporaryWall puts one up and takes it down, as a large load does.
func passTemporaryWall(t *testing.T, s session, object, member string) {
	const group = keys.HoldPrefix + "1-members"
	for _, sign := range []string{"", "-"} {
		req := changes(sign+group+" member "+member, sign+object+" blocked "+group)
		req.Source, req.AllowUnknown = "feed", true
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	}
}

func TestAFileThatTookAPurgedFilesNameAfterTheBackupIsServedAgain(t *testing.T) {
	t.Parallel()
	const secret, innocent = "Quill has been treated for a long illness since last spring.", "The canteen opens at nine on all weekdays."
	const other = "Marlow was dismissed in the autumn, after a long inquiry."
	shelf := filepath.Join(t.TempDir(), "shelf")
	last := map[string]string{"quill.md": secret, "marlow.md": other, "report.md": innocent, "note.md": "The car park is closed for the whole of August."}
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		loadTexts(t, c, shelf, map[string]string{"report.md": secret, "note.md": other})
		s.permit("folder:shelf viewer user:ana")
	}, func(c *rig.Cluster, s session) {
		loadTexts(t, c, shelf, map[string]string{"quill.md": secret, "marlow.md": other})
		loadTexts(t, c, shelf, last)
		for _, id := range []string{"shelf/quill.md", "shelf/marlow.md"} {
			require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id})))
		}
	})
	catchUpAndApply(t, c, old, ".")
	last["note.md"] = other // purged text that returns to its first name stays out
	loadTexts(t, c, shelf, last)
	require.Equal(t, []string{innocent}, s.texts("ana"))
}

func TestAUserWhomBothClustersRenamedKeepsTheirLevelAndWalls(t *testing.T) {
	t.Parallel()
	var key string
	ids := map[string]string{}
	rename := func(c *rig.Cluster, s session, suffix string) {
		for name, id := range ids {
			provisioner{s, c.URL(0) + "/scim/v2", key}.patch("/Users/"+id, `{"op": "Replace", "path": "userName", "value": %q}`, name+suffix)
			s.permit("user:" + name + suffix + " level 2") // a clearance stays with its name
		}
	}
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		key = strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
		p := provisioner{s, c.URL(0) + "/scim/v2", key}
		ids["same"], ids["less"] = p.user("same"), p.user("less")
		p.group("cars", ids["same"], ids["less"])
		for _, id := range []string{"open", "one", "two", "walled", "later"} {
			s.share("ana", doc(id, id))
			s.permit("doc:" + id + " viewer group:cars")
		}
		s.permit("doc:one level 1", "doc:two level 2", "user:same level 2", "user:less level 2", "doc:walled blocked user:same", "doc:walled blocked user:less")
	}, func(c *rig.Cluster, s session) {
		rename(c, s, ".a")
		rename(c, s, ".b")
		s.permit("user:less.b level 1", "doc:later blocked user:less.b")
	})
	rename(c, s, ".a")
	require.ElementsMatch(t, []string{"open", "one", "two", "later"}, s.texts("same.a"))
	catchUpAndApply(t, c, old, ".")
	assert.ElementsMatch(t, []string{"open", "one", "two", "later"}, s.texts("same.a"))
	assert.ElementsMatch(t, []string{"open", "one"}, s.texts("less.a"))
}
