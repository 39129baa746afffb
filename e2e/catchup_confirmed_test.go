package e2e

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// loadForAna loads one row of a feed.
func (s session) loadForAna(id, text string, movedFrom ...string) {
	s.t.Helper()
	req := docs(doc(id, text))
	req.Load, req.Documents[0].MovedFrom = &pb.Load{}, movedFrom
	_, err := s.PutDocuments(s.ctx(), req)
	require.NoError(s.t, err)
	s.permit("doc:" + id + " viewer user:ana")
}

// afterALoss returns a released restore of a backup that was taken between two steps, and the old cluster's disks.
func afterALoss(t *testing.T, backedUp, lost func(*rig.Cluster, session)) (*rig.Cluster, session, string) {
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		backedUp(c, s)
		mustRun(t, "backup", "--dir", c.Dir, backup)
		lost(c, s)
		c.WaitReady()
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	return c, s, old
}

func TestACatchUpUndoesNoWriteThatChangedNothing(t *testing.T) {
	t.Parallel()
	dir, r, roots := t.TempDir(), rand.New(rand.NewPCG(21, 22)), []string{"unchanged", "pruned", "unseen"}
	files := map[string]map[string]string{}
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		for _, root := range roots {
			files[root] = map[string]string{"a.md": randomParagraph(r), "b.md": randomParagraph(r), "c.md": randomParagraph(r)}
			loadTree(t, c, filepath.Join(dir, root), files[root])
			s.permit("folder:" + root + " viewer user:ana")
		}
		for _, id := range []string{"confirmed", "confirmed", "left", "retracted"} {
			s.loadForAna(id, "first "+id)
		}
		s.retract("retracted")
	}, func(c *rig.Cluster, s session) {
		for _, root := range roots {
			was := files[root]
			loadTree(t, c, filepath.Join(dir, root), map[string]string{
				"a.md": was["a.md"] + " " + randomParagraph(r), "b.md": was["b.md"], "c.md": was["c.md"], "new.md": randomParagraph(r),
			})
		}
		s.loadForAna("confirmed", "second confirmed")
		s.loadForAna("left", "second left")
		back := doc("retracted", "first retracted")
		back.Reinstate = true
		s.put(back)
	})
	delete(files["pruned"], "c.md")
	for _, root := range roots[:2] {
		loadTree(t, c, filepath.Join(dir, root), files[root])
	}
	s.loadForAna("confirmed", "first confirmed")
	s.retract("retracted")
	catchUpAndApply(t, c, old, ".")
	_, err := rig.Run(t, "catch-up", "--dir", c.Dir, old)
	for _, id := range []string{
		"unchanged/a.md", "unchanged/new.md", "pruned/a.md", "pruned/new.md", "confirmed", "retracted", "unseen/a.md", "unseen/new.md", "left",
	} {
		s.permit("doc:" + id + " viewer user:ana")
		assert.Nil(t, s.get("ana", id), id)
		assert.ErrorContains(t, err, `"`+id+`"`)
	}
}

func TestWhatIsClosedHereReachesTheOldClustersTakersOrIsNamed(t *testing.T) {
	t.Parallel()
	shelf, r := filepath.Join(t.TempDir(), "shelf"), rand.New(rand.NewPCG(23, 24))
	section := func() string { return "# Part\n\n" + randomParagraph(r) + "\n\n" }
	nights, secrets := [3]map[string]string{{}, {}, {}}, map[string]string{}
	for _, act := range []string{"none", "strike", "retract", "expire", "wall"} {
		for _, fate := range []string{"cut", "pasted", "cut-and-renamed", "copied"} {
			if fate == "copied" && (act == "expire" || act == "wall") { // a copy of a part gets neither
				continue
			}
			folder, secret, rest, host := act+"/"+fate, section(), section()+section()+section(), section()+section()+section()
			secrets[folder] = strings.TrimSpace(strings.TrimPrefix(secret, "# Part"))
			for night, files := range nights {
				files[folder+"/giver.md"], files[folder+"/host.md"] = rest, host
				if night == 0 || fate == "copied" {
					files[folder+"/giver.md"] = secret + rest
				}
				switch {
				case night == 0:
				case fate == "pasted":
					files[folder+"/host.md"] += secret
				case fate == "cut-and-renamed" && night == 2:
					files[folder+"/renamed.md"] = secret
				default:
					files[folder+"/taker.md"] = secret
				}
			}
		}
	}
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		loadTree(t, c, shelf, nights[0])
		s.permit("folder:shelf viewer user:ana")
	}, func(c *rig.Cluster, _ session) {
		loadTree(t, c, shelf, nights[1])
		loadTree(t, c, shelf, nights[2])
	})
	for folder := range secrets {
		switch giver := "shelf/" + folder + "/giver.md"; filepath.Dir(folder) {
		case "strike":
			s.strike(giver, 0)
		case "retract":
			s.retract(giver)
		case "expire":
			mustRun(t, "expire", "--dir", c.Dir, "--at", "2020-01-01T00:00:00Z", giver)
		case "wall":
			s.permit("doc:" + giver + " blocked user:ana")
		}
	}
	_, left := catchUpAndApply(t, c, old, ".")
	loadTree(t, c, shelf, nights[2])
	served := map[string]string{}
	for name := range nights[2] {
		served[filepath.Dir(name)] += s.get("ana", "shelf/"+name).String()
	}
	for folder, secret := range secrets {
		act := filepath.Dir(folder)
		if isOpen := strings.Contains(served[folder], secret); act == "none" {
			assert.True(t, isOpen, folder)
		} else {
			closedOrNamed(t, isOpen, left, "shelf/"+folder+"/giver.md")
		}
		if filepath.Base(folder) != "pasted" || act != "expire" && act != "wall" {
			assert.NotNil(t, s.get("ana", "shelf/"+folder+"/host.md"), folder)
		}
	}
}

func TestAnOldIDThatOnlyTheOtherClusterHadPassesOnItsRestrictionsOrIsNamed(t *testing.T) {
	t.Parallel()
	acts := []string{"none", "retract", "hold", "retract-later"}
	// Each cluster has one side's old ids, and the other side's new ones.
	write := func(c *rig.Cluster, s session, side, other string) {
		for _, act := range acts {
			s.loadForAna(side+act, "the draft of "+side+act)
			s.loadForAna("new-"+other+act, "the text of "+other+act, other+act)
		}
		s.retract(side + "retract")
		mustRun(t, "hold", "--dir", c.Dir, side+"hold", "--reason", "matter 1")
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) { s.loadForAna("menu", "soup") },
		func(c *rig.Cluster, s session) { write(c, s, "there-", "here-") })
	write(c, s, "here-", "there-")
	_, left := catchUpAndApply(t, c, old, ".")
	for _, side := range []string{"here-", "there-"} {
		s.retract(side + "retract-later")
		for _, act := range acts {
			s.loadForAna("new-"+side+act, "the text of "+side+act)
		}
		isHeld := func(id string) bool {
			return slices.ContainsFunc(holdsOf(s), func(hold *pb.LegalHold) bool { return hold.GetDocumentId() == id })
		}
		assert.True(t, isHeld(side+"hold"), side)
		assert.NotNil(t, s.get("ana", "new-"+side+"none"), side)
		closedOrNamed(t, !isHeld("new-"+side+"hold"), left, side+"hold")
		closedOrNamed(t, s.get("ana", "new-"+side+"retract") != nil, left, side+`retract"`)
		closedOrNamed(t, s.get("ana", "new-"+side+"retract-later") != nil, left, side+"retract-later")
	}
}

func TestAFileThatACatchUpLacksIsNotStaleUntilAnImportHasMissedIt(t *testing.T) {
	t.Parallel()
	dir, r, roots := t.TempDir(), rand.New(rand.NewPCG(25, 26)), []string{"kept", "deleted"}
	save := func(root, name, text string, hoursAgo int) {
		path, date := filepath.Join(dir, root, name), time.Now().Add(-time.Duration(hoursAgo)*time.Hour)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		require.NoError(t, os.Chtimes(path, date, date))
	}
	night := func(c *rig.Cluster, root string) []string {
		return []string{"import", "--dir", c.Dir, "--folders", filepath.Join(dir, root)}
	}
	prose := func() string { return "# Part\n\n" + randomParagraph(r) + " " + randomParagraph(r) + "\n\n" }
	edited, notices := map[string]string{}, map[string]string{}
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		for _, root := range roots {
			sentence, _, _ := strings.Cut(randomParagraph(r), ".")
			notice, theft := "# Notice\n\n"+sentence+".\n\n", prose()+prose()
			edited[root], notices[root] = notice+theft, sentence
			save(root, "fire.md", notice+prose()+prose(), 3)
			save(root, "theft.md", theft, 3)
			save(root, "hours.md", prose(), 3)
			mustRun(t, night(c, root)...)
			s.permit("folder:" + root + " viewer user:ana")
		}
	}, func(c *rig.Cluster, s session) {
		for _, root := range roots {
			save(root, "theft.md", edited[root], 2)
			save(root, "hours.md", prose(), 1)
			mustRun(t, night(c, root)...)
			s.strike(root+"/fire.md", 0)
			mustRun(t, night(c, root)...)
		}
	})
	catchUpAndApply(t, c, old, "[pv]*")
	mustRun(t, night(c, "kept")...)
	assert.NotNil(t, s.get("ana", "kept/theft.md"))

	require.NoError(t, os.Remove(filepath.Join(dir, "deleted", "theft.md")))
	mustRun(t, night(c, "deleted")...)
	catchUpAndApply(t, c, old, "[pv]*")
	save("deleted", "theft.md", edited["deleted"], 2)
	if _, err := rig.Run(t, night(c, "deleted")...); err != nil {
		require.ErrorContains(t, err, "theft.md is stale")
	}
	assert.NotContains(t, s.get("ana", "deleted/theft.md").String(), notices["deleted"])
}
