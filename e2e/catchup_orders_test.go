package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// catchUpWith returns the command for those of the old nodes' disks that match a pattern.
func catchUpWith(t *testing.T, c *rig.Cluster, old, pattern string) []string {
	disks, err := filepath.Glob(filepath.Join(old, pattern))
	require.NoError(t, err)
	return append([]string{"catch-up", "--dir", c.Dir}, disks...)
}

// catchUpAndApply runs a catch-up, and applies any list. It returns what the catch-up said, and the lines that were left
// for a person, which it deletes without acting on them. While any is a check, the cluster must serve nothing and refuse
// a release. One that was serving is then released again.
func catchUpAndApply(t *testing.T, c *rig.Cluster, old, pattern string) (said, left string) {
	t.Helper()
	said, err := rig.Run(t, catchUpWith(t, c, old, pattern)...)
	if err != nil {
		require.ErrorContains(t, err, "all that could be read is applied or listed")
		said += err.Error()
	}
	if !strings.Contains(said, "--apply") {
		return said, ""
	}
	list := filepath.Join(c.Dir, "missing-restrictions.jsonl")
	requireHeldForChecks(t, c, list)
	if _, err := rig.Run(t, "catch-up", "--dir", c.Dir, "--apply", list); err != nil {
		require.ErrorContains(t, err, "these are left")
		requireHeldForChecks(t, c, list)
		require.NoError(t, os.WriteFile(list, []byte(`{"picket_restrictions":1}`), 0o600))
		mustRun(t, "catch-up", "--dir", c.Dir, "--apply", list)
		left = err.Error()
	}
	if strings.Contains(said, "on hold again") {
		require.NotEmpty(t, left)
		serveAgain(t, c)
	}
	return said, left
}

func requireHeldForChecks(t *testing.T, c *rig.Cluster, list string) {
	t.Helper()
	lines, err := os.ReadFile(list)
	require.NoError(t, err)
	if !strings.Contains(string(lines), `"kind":"check"`) {
		return
	}
	awaitHeld(t, c, 0)
	picketFails(t, "--apply", "release", "--accept-gap", "--dir", c.Dir)
}

// closedOrNamed checks that what must be closed is, or else that it was until catchUpAndApply deleted a line that names it.
func closedOrNamed(t *testing.T, isOpen bool, left, name string) {
	t.Helper()
	if isOpen {
		t.Logf("%s is left to a person", name)
	}
	assert.True(t, !isOpen || strings.Contains(left, `"`+name), "%s is open, and no line names it", name)
}

func loadTree(t *testing.T, c *rig.Cluster, shelf string, texts map[string]string) {
	writeAnew(t, shelf, texts, "")
	mustRun(t, "import", "--dir", c.Dir, "--folders", "--moved", "--as-of", "now", shelf)
}

// A mix is a file's fate and restriction in the old cluster, and its fate in the new one, with the names that they give it.
type mix struct{ there, act, here, folder, theirs, ours string }

// everyMix gives each a folder of its own, and returns the files at the backup, in the old cluster and in the new one.
func everyMix() (mixes []mix, backedUp, lost, present map[string]string) {
	r := rand.New(rand.NewPCG(11, 12))
	section := func() string { return "# Part\n\n" + randomParagraph(r) + "\n\n" }
	backedUp, lost, present = map[string]string{}, map[string]string{}, map[string]string{}
	for _, there := range []string{"stays", "renamed"} {
		for _, act := range []string{"retract", "wall", "level", "folder", "none", "later-wall"} {
			for _, here := range []string{"split", "copied", "moved", "edited"} {
				// A copy gets no walls. An act on a file's own id, once the text has left, is not about that text.
				if here == "copied" && act != "retract" && act != "none" || act == "later-wall" && there == "stays" {
					continue
				}
				m, first, second := mix{there: there, act: act, here: here, folder: there + "-" + act + "-" + here}, section(), section()
				name := m.folder + "/first.md"
				m.theirs, m.ours = name, m.folder+"-other/text.md"
				if there == "renamed" {
					m.theirs = m.folder + "/final.md"
				}
				backedUp[name], lost[m.theirs] = first+second, first+second
				fixture, text := m.folder+"/fixture.md", section() // or the folder would seem to have moved
				backedUp[fixture], lost[fixture], present[fixture] = text, text, text
				switch here {
				case "split":
					present[name], present[m.ours] = second, first
				case "copied":
					present[name], present[m.ours] = first+second, first+second
				case "moved":
					present[m.ours] = first + second
				case "edited":
					m.ours, present[name] = name, first+second+section()
				}
				mixes = append(mixes, m)
			}
		}
	}
	return mixes, backedUp, lost, present
}

// Whatever the operator has repeated by hand, and in whichever order the disks turn up, the restricted text is closed or named.
func TestACatchUpClosesOrNamesTheSameTextInAnyOrder(t *testing.T) {
	t.Parallel()
	mixes, backedUp, lost, present := everyMix()
	restrict := func(s session, m mix) {
		switch id := "shelf/" + m.theirs; m.act {
		case "retract":
			s.retract(id)
		case "wall":
			s.permit("doc:" + id + " blocked user:ana")
		case "level":
			s.permit("doc:" + id + " level 2")
		case "folder":
			s.permit("folder:shelf/" + m.folder + " blocked user:ana")
		}
	}
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c, shelf := rig.Start(t, smallClusterWith(cluster.Embedding{})), filepath.Join(t.TempDir(), "shelf")
		s := open(t, c)
		loadTree(t, c, shelf, backedUp)
		s.permit("folder:shelf viewer user:ana")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		loadTree(t, c, shelf, lost)
		for _, m := range mixes {
			restrict(s, m)
		}
		c.WaitReady()
		retire(t, c, old)
	}))

	orders := map[string][]string{
		"at once": {"."}, "repeated": {"."}, "versions first": {"v*", "p*"}, "versions, then all": {"v*", "."}, "permissions first": {"p*", "v*"},
	}
	for order, runs := range orders {
		t.Run(order, func(t *testing.T) {
			c, s := restoredFrom(t, backup)
			shelf := filepath.Join(t.TempDir(), "shelf")
			serveAgain(t, c)
			loadTree(t, c, shelf, present)
			for _, m := range mixes {
				if order == "repeated" && m.there == "stays" {
					restrict(s, m)
				}
			}
			var left string
			for _, disks := range runs {
				_, more := catchUpAndApply(t, c, old, disks)
				left += more
			}
			for _, m := range mixes {
				if m.act == "later-wall" {
					s.permit("doc:shelf/" + m.theirs + " blocked user:ana")
				}
			}
			for _, m := range mixes {
				isOpen := s.get("ana", "shelf/"+m.ours) != nil
				if m.act == "none" || m.ours == m.theirs { // only a move is left to a person
					assert.Equal(t, m.act == "none", isOpen, m.folder)
				} else {
					closedOrNamed(t, isOpen, left, "shelf/"+m.ours)
				}
			}
			s.permit("doc:shelf/renamed-none-split/first.md blocked user:ana")
			assert.NotNil(t, s.get("ana", "shelf/renamed-none-split-other/text.md"), "its text had left that file")
		})
	}
}

func TestALateCatchUpKeepsHeldTextAndMembershipsAndNamesTheRest(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	var key, lee string
	fromFeed := func(s session, lines ...string) {
		req := changes(lines...)
		req.Source = "hr"
		require.NoError(s.t, errorOf(s.WritePermissions(s.ctx(), req)))
	}
	rename := func(p provisioner, id, name string) {
		p.patch("/Users/"+id, `{"op": "Replace", "path": "userName", "value": %q}`, name)
	}
	var maxID string
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		key = strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
		p := provisioner{s, c.URL(0) + "/scim/v2", key}
		lee, maxID = p.user("lee"), p.user("max")
		p.group("cars", p.user("Kim"), maxID)
		s.share("ana", doc("claim", "filed by mistake"), doc("menu", "soup"))
		s.permit("doc:menu viewer group:cars")
		mustRun(t, "backup", "--dir", c.Dir, backup)

		mustRun(t, "purge", "--dir", c.Dir, "claim")
		s.put(correction("claim", "the witness"))
		s.hold("claim", "matter 7")
		s.retract("claim")
		rename(p, lee, "lee.a")
		fromFeed(s, "group:cars member user:kim", "suspend user:max")
		c.WaitReady()
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	p := provisioner{s, c.URL(0) + "/scim/v2", key}
	rename(p, lee, "lee.b")
	rename(p, maxID, "max.b")
	numbers, err := s.tryPut(doc("claim", "the engineer"))
	require.NoError(t, err)
	s.hold("claim", "matter 7")
	_, left := catchUpAndApply(t, c, old, ".")
	assert.Regexp(t, `purge "claim".*legal hold`, left)
	assert.Contains(t, left, "SCIM has changed")
	assert.NotEmpty(t, p.reads("Kim", "menu"))
	assert.Empty(t, p.reads("max.b", "menu"), "a feed's suspension reaches the other name")
	require.Contains(t, keptText(t, c, "claim", fmt.Sprint(numbers[0])), "the engineer")
}

func TestACatchUpFromPartOfTheDisksKeepsWalls(t *testing.T) {
	t.Parallel()
	backup, old, r := filepath.Join(t.TempDir(), "backup"), t.TempDir(), rand.New(rand.NewPCG(13, 14))
	clause, rest, host := randomParagraph(r)+"\n\n", randomParagraph(r)+"\n\n", randomParagraph(r)+"\n\n"+randomParagraph(r)+"\n\n"
	moved := map[string]string{"memo.md": rest, "open.md": host + clause, "new.md": randomParagraph(r)}
	moved["filed.md"], moved["refiled.md"] = randomParagraph(r)+"\n\n"+randomParagraph(r)+"\n\n", randomParagraph(r)
	filed := moved["filed.md"] + moved["refiled.md"]
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c, shelf := rig.Start(t, smallClusterWith(cluster.Embedding{})), filepath.Join(t.TempDir(), "shelf")
		s := open(t, c)
		loadTexts(t, c, shelf, map[string]string{"memo.md": clause + rest, "open.md": host, "filed.md": filed})
		s.permit("folder:legal viewer user:ana", "doc:shelf/filed.md parent folder:legal")
		s.permit("folder:shelf viewer user:ana", "folder:shelf viewer user:ben", "doc:shelf/memo.md blocked user:ben")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		loadTexts(t, c, shelf, moved)
		require.Nil(t, s.get("ben", "shelf/open.md"))
		c.WaitReady()
		retire(t, c, old)
	}))
	t.Run("without the permission store", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		picketFails(t, "no replica of the permission store", catchUpWith(t, c, old, "[iv]*")...)
		serveAgain(t, c)
		require.Nil(t, s.get("ana", "shelf/open.md"), "it may depend on a revocation that is lost")
		loadTexts(t, c, filepath.Join(t.TempDir(), "shelf"), moved)
		require.NotNil(t, s.get("ana", "shelf/open.md"))
		require.Nil(t, s.get("ben", "shelf/open.md"))
		require.Nil(t, s.get("ben", "shelf/refiled.md"))
		require.NotNil(t, s.get("ben", "shelf/new.md"))
	})
	t.Run("with every disk in the end", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		picketFails(t, "no replica of the permission store", catchUpWith(t, c, old, "v*")...)
		picketFails(t, "until they are put again", "catch-up", "--dir", c.Dir, old)
		serveAgain(t, c)
		loadTexts(t, c, filepath.Join(t.TempDir(), "shelf"), moved)
		c.WaitReady()
		require.Contains(t, strings.Join(s.texts("ana"), " "), strings.TrimSpace(clause))
		require.Equal(t, []string{moved["new.md"]}, s.texts("ben"))
	})
}

func TestARetractionUnderTheOldClustersNameReachesAPastedSectionOrIsNamed(t *testing.T) {
	t.Parallel()
	backup, old, r := filepath.Join(t.TempDir(), "backup"), t.TempDir(), rand.New(rand.NewPCG(15, 16))
	section := func() string { return "# Part\n\n" + randomParagraph(r) + "\n\n" }
	pasted, rest, host := section(), section()+section(), section()+section()+section()+section()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c, shelf := rig.Start(t, smallClusterWith(cluster.Embedding{})), filepath.Join(t.TempDir(), "shelf")
		loadTexts(t, c, shelf, map[string]string{"first.md": pasted + rest, "host.md": host})
		open(t, c).permit("folder:shelf viewer user:ana")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		loadTexts(t, c, shelf, map[string]string{"final.md": pasted + rest, "host.md": host})
		c.WaitReady()
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	loadTexts(t, c, filepath.Join(t.TempDir(), "shelf"), map[string]string{"third.md": rest, "host.md": host + pasted})
	_, left := catchUpAndApply(t, c, old, ".")
	served := strings.Join(s.texts("ana", s.retract("shelf/final.md")), " ")
	for _, id := range []string{"shelf/host.md", "shelf/third.md"} {
		closedOrNamed(t, strings.Count(served, ".") > strings.Count(host, "."), left, id)
	}
}

func TestARetractionUnderTheOldClustersNameReachesAFileThatBothRenamed(t *testing.T) {
	t.Parallel()
	shelf, r := filepath.Join(t.TempDir(), "shelf"), rand.New(rand.NewPCG(17, 18))
	texts := map[string]string{"second": randomParagraph(r), "third": randomParagraph(r), "none": randomParagraph(r)}
	rename := func(c *rig.Cluster, name string) {
		files := map[string]string{}
		for stem, text := range texts {
			files[stem+"-"+name+".md"] = text
		}
		loadTexts(t, c, shelf, files)
	}
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		rename(c, "first")
		s.permit("folder:shelf viewer user:ana")
	}, func(c *rig.Cluster, _ session) {
		rename(c, "second")
		rename(c, "third")
	})
	rename(c, "ours")
	said, _ := catchUpAndApply(t, c, old, ".")
	require.Contains(t, said, "on hold again")
	s.retract("shelf/second-second.md", "shelf/third-third.md")
	for range 2 { // before and after the next import
		for stem := range texts {
			assert.Equal(t, stem == "none", s.get("ana", "shelf/"+stem+"-ours.md") != nil, stem)
		}
		rename(c, "ours")
	}
}

func TestABackupMarksRetractedTextItself(t *testing.T) {
	t.Parallel()
	backup := filepath.Join(t.TempDir(), "backup")
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		s.texts("ana", s.share("ana", titled("innocent", "Motor wording", wrongClause, steadyClause),
			titled("struck", struckTitle, struckTitle, steadyClause), doc("whole", wrongClause), withSectionOfFirstChunk("memo", struckTitle))...)
		index := c.Role(cluster.Index)
		c.Kill(index...)
		s.strike("innocent", 0)
		s.strike("memo", 0)
		s.strike("struck", 0)
		s.retract("whole")
		c.Kill(c.Role(cluster.Gateway)...)
		c.Start(index...)
		mustRun(t, "backup", "--dir", c.Dir, backup)
	}))
	assert.False(t, occursUnder(backup, wrongClause))
	assert.False(t, occursUnder(backup, "Quillfeather"))
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	require.Equal(t, "Motor wording", s.titleOf("innocent"))
	s.put(correction("whole", rightClause))
	s.put(doc("whole", "Storms are covered from the first day."))
	s.needsReinstate("whole", wrongClause)
}
