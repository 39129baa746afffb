package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// In the gap a letter was restricted, and a memo then copied it. One load of the recovery brings both.
func TestAReleaseWaitsForCopiesOfWhatWasRestrictedDuringItsHold(t *testing.T) {
	t.Parallel()
	const footer = "\n\nThis message is confidential, and is meant only for its addressee."
	old, s := startSmallSite(t)
	shelf, monday := filepath.Join(t.TempDir(), "shelf"), filepath.Join(t.TempDir(), "monday")
	s.permit("folder:shelf viewer user:ana")
	files := map[string]string{"notice.md": "Hail dented the bonnet of the insured car in Mill Lane." + footer}
	loadTexts(t, old, shelf, files)
	mustRun(t, "backup", "--dir", old.Dir, monday)
	old.Kill(old.All()...)

	c, s := restoredFrom(t, monday)
	commands := map[string][]string{
		"retract": nil, "purge": nil, "expire": {"--at", "2001-01-01T00:00:00Z"}, "hold": {"--reason", "matter 7"},
	}
	restrict := func(command, name string) {
		mustRun(t, append([]string{command, "--dir", c.Dir, "shelf/" + name + "-" + command + ".md"}, commands[command]...)...)
	}
	for command := range commands {
		secret := "The claimant of the file to " + command + " has been treated for depression since the spring."
		files["letter-"+command+".md"] = secret + footer
		files["memo-"+command+".md"] = "The broker rang twice on Monday about what to " + command + ".\n\n" + secret
	}
	files["innocent.md"] = "The van was parked beside the old mill all night long." + footer
	restrict("retract", "letter")
	restrict("expire", "letter")
	loadTexts(t, c, shelf, files)
	restrict("purge", "letter")
	restrict("hold", "letter")

	_, err := rig.Run(t, "release", "--dir", c.Dir, "--accept-gap")
	require.Error(t, err)
	require.NotContains(t, err.Error(), "innocent", "an older file serves that footer")
	for command := range commands {
		require.ErrorContains(t, err, `"shelf/memo-`+command+`.md" was loaded during the hold`)
		restrict(command, "memo")
	}
	serveAgain(t, c)
	require.NotNil(t, s.get("ana", "shelf/innocent.md"))
	require.Nil(t, s.get("ana", "shelf/memo-retract.md"))
}

// A scanner gives every file one name. Last week's scan has been filed, and this week's was purged in the gap.
func TestOnHoldANameThatAFileHadLeftIsNotThatFiles(t *testing.T) {
	t.Parallel()
	const hail = "Hail dented the bonnet of the insured car in Mill Lane."
	old, s := startSmallSite(t)
	shelf, monday := filepath.Join(t.TempDir(), "shelf"), filepath.Join(t.TempDir(), "monday")
	s.permit("folder:shelf viewer user:ana")
	loadTexts(t, old, shelf, map[string]string{"scan.md": hail})
	loadTexts(t, old, shelf, map[string]string{"filed.md": hail})
	mustRun(t, "backup", "--dir", old.Dir, monday)
	old.Kill(old.All()...)

	c, s := restoredFrom(t, monday)
	mustRun(t, "purge", "--dir", c.Dir, "shelf/scan.md")
	picketFails(t, `"shelf/scan.md" became "shelf/filed.md"`, "release", "--dir", c.Dir, "--accept-gap")
	mustRun(t, "release", "--dir", c.Dir, "--accept-gap", "--drop-unmatched")
	c.WaitReady()
	require.NotNil(t, s.get("ana", "shelf/filed.md"))
	mustRun(t, "retract", "--dir", c.Dir, "shelf/scan.md")
	require.Nil(t, s.get("ana", "shelf/filed.md"), "once the cluster serves, the name stands for that file again")
}

func TestANotedPurgeTakesTheFirstPutAndSparesItsCorrection(t *testing.T) {
	t.Parallel()
	c, s := heldSinceMonday(t)
	s.permit("doc:claim viewer user:ana")
	mustRun(t, "purge", "--dir", c.Dir, "claim")
	mustRun(t, "import", "--dir", c.Dir, inputFile(t, "first.jsonl", `{"id": "claim", "text": "A wrong diagnosis."}`))
	mustRun(t, "import", "--dir", c.Dir, "--reinstate", inputFile(t, "second.jsonl", `{"id": "claim", "text": "A dented bonnet."}`))
	serveAgain(t, c)
	require.Contains(t, strings.Join(s.texts("ana"), " "), "bonnet")
}

// The site is lost before a retraction has reached the archive. The claim is corrected, and a catch-up then lists that retraction.
func TestAReleaseAppliesNoListThatWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	a, old, s := startArchivedSite(t, "a wrong diagnosis")
	awaitArchive(t, old)
	require.NoError(t, os.Rename(a.dir, a.dir+".unmounted"))
	s.retract("d")
	old.Kill(old.All()...)
	require.NoError(t, os.Rename(a.dir+".unmounted", a.dir))

	c, s := startSmallSite(t)
	mustRun(t, a.restore(c)...)
	require.NoError(t, errorOf(s.PutDocuments(s.ctx(), docs(doc("d", "a dented bonnet")))))
	picketFails(t, "delete any line", "catch-up", "--dir", c.Dir, old.Dir)
	picketFails(t, "missing-restrictions.jsonl", "release", "--dir", c.Dir, "--accept-gap")
	mustRun(t, "catch-up", "--dir", c.Dir, "--apply", inputFile(t, "list.jsonl", `{"picket_restrictions":2}`))
	serveAgain(t, c)
	require.NotNil(t, s.get("ana", "d"))
}
