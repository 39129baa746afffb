package e2e

import (
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/lab/rig"
)

// An upgradedShare is what testdata/imports/write.sh has had a release import, in a cluster of this one.
type upgradedShare struct {
	session
	c   *rig.Cluster
	dir string
	// importedBy is the release.
	importedBy string
	// guessed is set for a release that asked no questions, and kept neither its reasons nor what succeeded a file.
	guessed bool
}

func TestImportsOfEveryRelease(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/imports/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		for name, test := range map[string]func(upgradedShare){
			"restrictions and links stay": testOldRestrictionsAndLinks, "guesses are questions": testOldGuesses, "lost text is known": testOldLosses,
		} {
			t.Run(filepath.Base(archive)+" "+name, func(t *testing.T) {
				t.Parallel()
				test(upgradeShare(t, archive))
			})
		}
	}
}

func upgradeShare(t *testing.T, archive string) upgradedShare {
	old := t.TempDir()
	tar(t, "-xzf", archive, "-C", old)
	c := rig.Start(t, rig.Options{Options: releaseShape, Prepare: func(dir string) {
		require.NoError(t, os.CopyFS(filepath.Join(dir, "data"), os.DirFS(filepath.Join(old, "data"))))
		require.NoError(t, os.Rename(filepath.Join(old, secretFile), filepath.Join(dir, secretFile)))
	}})
	release := strings.TrimSuffix(filepath.Base(archive), ".tar.gz")
	s := upgradedShare{session: open(t, c), c: c, dir: filepath.Join(old, "share"), importedBy: release, guessed: release == "0.2.0"}
	s.requireAsImported()
	mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
	s.requireAsImported()
	report := s.night("--moved")
	require.Equal(t, [4]int{}, [4]int{report.Added, report.Replaced, report.Moved, report.Withdrawn})
	s.requireAsImported()
	return s
}

func (s upgradedShare) night(flags ...string) (report struct{ Added, Replaced, Moved, Withdrawn int }) {
	out := mustRun(s.t, append([]string{"import", "--dir", s.c.Dir, "--folders", "--json", s.dir}, flags...)...)
	require.NoError(s.t, json.NewDecoder(strings.NewReader(out)).Decode(&report))
	return report
}

// requireReaders checks which of the three users see a document.
func (s upgradedShare) requireReaders(id string, want ...string) {
	s.t.Helper()
	readers := slices.DeleteFunc([]string{"ana", "ben", "cy"}, func(user string) bool { return s.get(user, id) == nil })
	require.ElementsMatch(s.t, want, readers, id)
}

func (s upgradedShare) requireAsImported() {
	for _, id := range []string{"readme.md", "held-2.md", "partly.md", "host.md", "board/agenda.md"} {
		s.requireReaders("share/"+id, "ana", "ben")
	}
	for _, id := range []string{"share/renamed-2.md", "share/edited.md", "share/split.md", "share/part.md", "claim-2"} {
		s.requireReaders(id, "ana")
	}
	for _, id := range []string{"renamed.md", "held.md", "struck.md", "struck-2.md", "deleted.md", "board/minutes.md", "open/minutes-edited.md"} {
		s.requireReaders("share/" + id)
	}
	s.requireReaders("share/open/notice.md", "ana", "ben", "cy")
	require.NotContains(s.t, s.get("ana", "share/partly.md").String(), "Partly 1 ")
}

// questions returns the held items by "GIVER > TAKER".
func (s upgradedShare) questions() map[string]*pb.HeldItem {
	listed, err := client.Service(s.Client, picketv1connect.NewReviewServiceClient).ListQuestions(s.ctx(), &pb.ListQuestionsRequest{})
	require.NoError(s.t, err)
	held := map[string]*pb.HeldItem{}
	for _, question := range listed.GetQuestions() {
		for _, item := range question.GetHeld() {
			held[strings.ReplaceAll(question.GetGiver()+" > "+item.GetObject(), "doc:share/", "")] = item
		}
	}
	return held
}

func (s upgradedShare) release(id string) {
	_, err := client.Service(s.Client, picketv1connect.NewReviewServiceClient).AnswerQuestion(s.ctx(),
		&pb.AnswerQuestionRequest{Name: "doc:share/" + id, Verdict: pb.Verdict_VERDICT_RELEASE})
	require.NoError(s.t, err)
}

func (s upgradedShare) save(name, text string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600))
}

func (s upgradedShare) read(name string) string {
	text, err := os.ReadFile(filepath.Join(s.dir, name))
	require.NoError(s.t, err)
	return string(text)
}

func (s upgradedShare) rename(from, to string) {
	require.NoError(s.t, os.Rename(filepath.Join(s.dir, from), filepath.Join(s.dir, to)))
}

func testOldRestrictionsAndLinks(s upgradedShare) {
	s.rename("renamed-2.md", "renamed-3.md")
	s.rename("held-2.md", "held-3.md")
	s.rename("struck-2.md", "struck-3.md")
	s.rename("scan.tif", "scan-2.tif")
	s.night()
	s.requireReaders("share/renamed-3.md", "ana")
	s.requireReaders("share/struck-3.md")
	access, err := client.Service(s.Client, picketv1connect.NewLoadServiceClient).DescribeAccess(s.ctx(),
		&pb.DescribeAccessRequest{Objects: []string{"doc:share/held-3.md", "doc:share/scan-2.tif"}})
	require.NoError(s.t, err)
	require.True(s.t, access.GetObjects()[0].GetOnHold())
	require.Equal(s.t, []string{"user:ben"}, access.GetObjects()[1].GetBlocked())

	s.t.Log("what closes an old id reaches the new one")
	s.retract("share/renamed.md")
	s.requireReaders("share/renamed-3.md")
	s.permit("doc:claim-1 blocked user:ana")
	s.requireReaders("claim-2")
	testOldLinkCarriesRetraction(s)
}

func testOldGuesses(s upgradedShare) {
	var held []string
	for _, item := range s.questions() {
		require.Equal(s.t, s.guessed, item.GetSuspicion().GetReason() == pb.Suspicion_REASON_EARLIER_GUESS)
		held = append(held, item.GetObject())
	}
	want := []string{"doc:share/part.md", "doc:share/open/minutes-edited.md"}
	if !s.guessed {
		want = append(want, want[1]) // the folder that it has left asks too
	}
	if s.importedBy >= "0.3.1" {
		want = append(want, want[0]) // so does the walled file that vanished as it came
	}
	require.ElementsMatch(s.t, want, held)
	s.release("part.md")
	s.release("open/minutes-edited.md")
	s.night()
	s.requireReaders("share/part.md", "ana", "ben")
	s.requireReaders("share/split.md", "ana")
	s.requireReaders("share/open/minutes-edited.md", "ana", "ben", "cy")
	require.Empty(s.t, s.questions())

	if s.guessed { // its move stands, where a release would have parted the files
		testOldLinkCarriesRetraction(s)
	}
}

func testOldLinkCarriesRetraction(s upgradedShare) {
	s.t.Log("a retraction follows a possible move, and is a question there")
	s.retract("share/board/minutes.md")
	s.requireReaders("share/open/minutes-edited.md")
	require.True(s.t, s.questions()["board/minutes.md > open/minutes-edited.md"].GetRetracted())
}

func testOldLosses(s upgradedShare) {
	const own = "This sentence is the new file's own, and no other has had it.\n\n"
	s.save("open/deleted.md", "A new file has only the name of the one that was deleted.")
	if !s.guessed {
		s.night() // a name counts only while the missing file has no successor
	}
	s.save("host.md", s.read("host.md")+archivedSentence("Edited", 30))
	s.save("heir.md", own+archivedSentence("Deleted", 7))
	s.save("quoting.md", archivedSentence("Partly", 1)+"\n# More\n\nA chunk that has nothing to do with retracted text.")
	s.save("innocent.md", "A new file shares nothing at all with any of the others.")
	s.night()

	held := s.questions()
	for taker, giver := range map[string]string{"host.md": "edited.md", "heir.md": "deleted.md", "open/deleted.md": "deleted.md"} {
		require.Nil(s.t, s.get("ben", "share/"+taker), taker)
		require.NotNil(s.t, s.get("ana", "share/"+taker), taker)
		require.Equal(s.t, []string{"user:ben"}, held[giver+" > "+taker].GetKeptOut(), taker)
	}
	require.NotContains(s.t, s.get("ana", "share/quoting.md").String(), "Partly 1 ")
	s.requireReaders("share/innocent.md", "ana", "ben")
}

// archivedSentence returns a paragraph as write.sh makes it.
func archivedSentence(name string, n int) string {
	start := fmt.Sprint(name, " ", n)
	letters := strings.Map(func(r rune) rune {
		if r <= '9' {
			return r - '0' + 'g'
		}
		return r
	}, fmt.Sprintf("%x", sha512.Sum512([]byte(start))))
	for word := range slices.Chunk([]byte(letters[:120]), 6) {
		start += " " + string(word)
	}
	return start + ".\n\n"
}
