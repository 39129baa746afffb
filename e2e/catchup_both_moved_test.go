package e2e

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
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
