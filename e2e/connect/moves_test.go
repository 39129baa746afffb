//go:build samba

package connect

import (
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/sambatest"
)

// These stories are about which file is which. They run on the share that has Samba's defaults.
var moves = []story{
	{"AWallFollowsASavedFile", aWallFollowsASavedFile},
	{"AWallFollowsWhatMovesDuringAWalk", aWallFollowsWhatMovesDuringAWalk},
	{"AWallFollowsToAnotherShareAndNoGateDoes", aWallFollowsToAnotherShareAndNoGateDoes},
	{"AFolderKeepsItsWall", aFolderKeepsItsWall},
	{"ALinkOpensNothing", aLinkOpensNothing},
	{"TheStateIsOnlyACache", theStateIsOnlyACache},
	{"NewRulesGetNewBytes", newRulesGetNewBytes},
	{"ClosingsWaitForNoShard", closingsWaitForNoShard},
	{"AnEditAndAPurgeWaitForNoDirectory", anEditAndAPurgeWaitForNoDirectory},
	{"AFooterHidesNoLetter", aFooterHidesNoLetter},
	{"AFewPrivateCopiesOpenNothing", aFewPrivateCopiesOpenNothing},
	{"AnUnreadFileKeepsItsWall", anUnreadFileKeepsItsWall},
	{"ARenamedFolderIsNoNewOne", aRenamedFolderIsNoNewOne},
	{"AnotherSharesFooterHidesNothing", anotherSharesFooterHidesNothing},
	{"AFileFromAnArchiveIsNotTheLastWithItsNumber", aFileFromAnArchiveIsNotTheLastWithItsNumber},
	{"AnEmptiedFolderHoldsBackOnlyItself", anEmptiedFolderHoldsBackOnlyItself},
	{"AServersNamesAreTakenAsTheyAre", aServersNamesAreTakenAsTheyAre},
	{"AFailedClosingIsToldAtOnce", aFailedClosingIsToldAtOnce},
	{"AnEmptiedFileHoldsUpNothing", anEmptiedFileHoldsUpNothing},
	{"AFileOfAnyKindKeepsItsWall", aFileOfAnyKindKeepsItsWall},
	{"AFileInTwoSharesHasTheRestrictionsOfBoth", aFileInTwoSharesHasTheRestrictionsOfBoth},
	{"AnEditClosesWithoutStateOrDirectory", anEditClosesWithoutStateOrDirectory},
	{"ACopyOfATemplateIsOnlySuspected", aCopyOfATemplateIsOnlySuspected},
	{"AFolderThatIsSeenHalfCopiedKeepsItsWall", aFolderThatIsSeenHalfCopiedKeepsItsWall},
	{"ANamesakeInAnotherShareIsSuspected", aNamesakeInAnotherShareIsSuspected},
	{"AChosenFolderShedsNoGate", aChosenFolderShedsNoGate},
}

const footer = "Larkmoor Mutual is authorised and regulated by the Financial Conduct Authority, and this letter is confidential."

func about(subject string) string {
	return fmt.Sprintf("The claimant in the matter of %s is suspected of having opened the valve.", subject)
}

// teamOf returns rules that no other matter has, and that admit some users too.
func (c company) teamOf(matter string, names ...string) string {
	return fmt.Sprintf("%s(A;OICI;FR;;;%s-%d)", c.only(names...), sambatest.SID, 5000+crc32.ChecksumIEEE([]byte(matter))%1_000_000)
}

func (s *site) rename(from, to string) {
	s.t.Helper()
	if folder := path.Dir(to); folder != "." {
		require.NoError(s.t, s.admin.MkdirAll(folder, 0o777))
	}
	require.NoError(s.t, s.admin.Rename(from, to))
}

// resave does as Word does, so that the file gets another identity.
func (s *site) resave(name, text string) {
	s.t.Helper()
	s.write(name+".tmp", text, "")
	require.NoError(s.t, s.admin.Remove(name))
	s.rename(name+".tmp", name)
}

// wall takes "doc" or "folder".
func (s *site) wall(kind string, names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.picket("grant", "--allow-unknown", kind+":"+s.source+"/"+name, "blocked", "user:"+walled)
	}
}

// requireWalled wants each file served to ana, and not to the walled user.
func (s *site) requireWalled(names ...string) {
	s.t.Helper()
	for _, name := range names {
		require.NotEmpty(s.t, s.served("ana", name), name)
		require.Empty(s.t, s.served(walled, name), name)
	}
}

func (s *site) requireNoQuestion() {
	s.t.Helper()
	require.NotContains(s.t, s.picket("review"), s.source+"/")
}

func aWallFollowsASavedFile(s *site, _ company) {
	names := []string{"moved.txt", "17/smith/suit.txt", "late.txt"}
	for _, name := range append(names, "open.txt") {
		s.write(name, about(name), "")
	}
	s.pass()
	s.wall("doc", names...)
	s.resave("moved.txt", about("moved.txt")+" It is settled.")
	s.rename("moved.txt", "closed/other name.txt")
	s.resave("17/smith/suit.txt", "Not a word of it is left.")
	s.rename("17", "17 of 2027")
	require.NoError(s.t, s.admin.Remove("late.txt"))
	s.resave("open.txt", about("open.txt")+" It is settled.")
	s.rename("open.txt", "innocent/open.txt")
	s.pass()
	s.write("back/again.txt", about("late.txt")+" It was on a laptop.", "")
	s.pass()
	s.requireWalled("closed/other name.txt", "17 of 2027/smith/suit.txt", "back/again.txt")
	require.NotEmpty(s.t, s.served(walled, "innocent/open.txt"))
	require.Contains(s.t, s.picket("review"), "closed/other name.txt")
	require.NotContains(s.t, s.picket("review"), "17 of 2027", "it has kept its place")

	s.picket("review", "--release", "doc:claims/back/again.txt")
	s.pass()
	require.NotEmpty(s.t, s.served(walled, "back/again.txt"))
}

// inNextWalk acts once a walk has listed the share's top, and no folder in it.
func inNextWalk(act func()) *meddler {
	var once sync.Once
	return &meddler{afterFolder: func() { once.Do(act) }}
}

func aWallFollowsWhatMovesDuringAWalk(s *site, _ company) {
	for _, name := range []string{"both.txt", "a/b/neither.txt", "a/b/smith/suit.txt", "a/b/stays.txt"} {
		s.write(name, about(name), "")
	}
	s.pass()
	s.wall("doc", "both.txt", "a/b/neither.txt")
	s.wall("folder", "a/b/smith")
	s.passWith(inNextWalk(func() {
		for from, to := range map[string]string{"both.txt": "a/b/both.txt", "a/b/neither.txt": "neither.txt", "a/b/smith": "smith"} {
			_ = os.Rename(s.domain.Path(s.share, from), s.domain.Path(s.share, to)) // or else the files aren't served below
		}
	}))
	require.Empty(s.t, s.served(walled, "a/b/both.txt"))
	s.pass()
	s.write("smith/offer.txt", letter, "")
	s.pass()
	s.requireWalled("a/b/both.txt", "neither.txt", "smith/suit.txt", "smith/offer.txt")
	s.requireNoQuestion()
}

func aWallFollowsToAnotherShareAndNoGateDoes(s *site, c company) {
	t, other := s.t, s.another()
	other.write("list.txt", letter, "")
	s.write("stays.txt", about("stays"), "")
	for _, name := range []string{"first.txt", "second.txt", "disk.txt", "17/suit.txt", "18/suit.txt"} {
		s.write(name, about(name), c.only("ana", walled, "reader"))
	}
	s.pass()
	other.pass()
	s.wall("doc", "first.txt", "second.txt", "disk.txt")
	s.wall("folder", "17", "18")
	move := func(name string) {
		other.write(name, about(name), "")
		require.NoError(t, s.admin.Remove(name))
	}
	move("first.txt")
	move("17/suit.txt")
	move("18/suit.txt")
	other.write("18/suit.txt", about("18/suit.txt")+" It is settled.", "")
	require.NoError(t, os.Rename(s.domain.Path(s.share, "disk.txt"), s.domain.Path(other.share, "new name.txt")))
	other.write("new name.txt", "Not a word of it is left.", everyoneReads)
	other.write("stays.txt", about("stays"), "")
	other.pass()
	other.requireWalled("first.txt", "17/suit.txt", "new name.txt")
	move("second.txt")
	s.pass()
	other.write("17/offer.txt", "The payment was made on Monday.", "")
	other.write("18/offer.txt", "The payment was made on Tuesday.", "")
	other.pass()

	// Another file takes an old path, with rules of its own, and then the first share closes altogether.
	s.write("second.txt", "The roof has lost four tiles in the storm.", c.only("cleo", "reader"))
	s.pass()
	s.picket("revoke", "group:connect:claims", "member", "group:connect-sid:S-1-1-0")
	moved := []string{"first.txt", "second.txt", "17/suit.txt", "17/offer.txt", "18/offer.txt"}
	other.requireWalled(moved...)
	for _, name := range moved {
		require.NotEmpty(t, other.served("ben", name), name)
	}
	require.NotEmpty(t, other.served(walled, "stays.txt"))
}

func aFolderKeepsItsWall(s *site, _ company) {
	t := s.t
	for _, name := range []string{"disk", "bare disk"} { // Samba derives their births from times that move
		require.NoError(t, os.Mkdir(s.domain.Path(s.share, name), 0o777))
		require.NoError(t, os.Chtimes(s.domain.Path(s.share, name), time.Time{}, time.Now().Add(-time.Hour)))
	}
	require.NoError(t, s.admin.Mkdir("empty", 0o777))
	for _, name := range []string{"disk/suit.txt", "zip/zip/suit.txt", "photos/a.jpg"} {
		s.write(name, about(name), "")
	}
	s.pass()
	s.wall("folder", "disk", "bare disk", "empty", "zip/zip", "photos")
	s.rename("empty", "empty 2")
	s.rename("photos", "photos 2")
	s.pass()
	s.rename("zip/zip", "new")
	require.NoError(t, s.admin.Remove("zip"))
	s.rename("new", "zip")
	s.rename("disk", "disk 2")
	s.rename("bare disk", "bare disk 2")
	var offers []string
	for _, folder := range []string{"disk 2", "bare disk 2", "empty 2", "zip", "photos 2"} {
		offers = append(offers, folder+"/offer.txt")
		s.write(folder+"/offer.txt", about(folder), "")
	}
	s.pass()
	s.requireWalled(offers...)
	questions := s.picket("review")
	require.Contains(t, questions, "bare disk 2", "nothing but its number says that it is the same")
	require.NotContains(t, questions, "claims/disk 2")
}

func aLinkOpensNothing(s *site, c company) {
	t := s.t
	links := map[string]string{
		"pay.txt": "hr/pay.txt", "reports": "hr/reports", "table.txt": "hr/table.dat", "hidden.txt": ".hr/hidden.txt",
		"smith.txt": "smith/suit.txt", "jones.txt": "jones.txt", "brown.txt": "brown.txt", "gone.txt": "gone.txt", "offer.txt": "smith/offer.dat",
	}
	s.write("public/open.txt", letter, "")
	for link, target := range links {
		if path.Ext(target) != "" {
			s.write(target, about(link), "")
		}
		require.NoError(t, os.Symlink("../"+target, s.domain.Path(s.share, "public", link)))
	}
	s.write("hr/reports/cuts.txt", secret, "")
	require.NoError(t, os.Symlink("..", s.domain.Path(s.share, "hr/top")))
	s.admin.SetRules("hr", c.only("ben"))
	s.admin.SetRules(".hr", c.only("ben"))
	report := s.pass()
	ana, err := s.domain.Mount("ana", s.share)
	require.NoError(t, err)
	defer ana.Close()
	for _, name := range []string{"public/pay.txt", "public/reports/cuts.txt", "public/table.txt", "public/hidden.txt"} {
		_, err := ana.ReadFile(name)
		require.Error(t, err, name)
		require.Empty(t, s.served("ana", name), name)
		require.NotEmpty(t, s.served("ben", name), name)
		require.True(t, isListed(report, name), name)
	}
	require.Equal(t, letter, s.served("ana", "public/open.txt"))

	// What people put on one path holds at the other, even if that path goes before the next pass.
	s.wall("folder", "smith")
	s.wall("doc", "public/jones.txt", "public/gone.txt")
	s.picket("retract", "claims/brown.txt")
	require.NoError(t, os.Remove(s.domain.Path(s.share, "public/gone.txt")))
	s.pass()
	s.requireWalled("public/smith.txt", "public/offer.txt", "jones.txt", "gone.txt")
	require.Empty(t, s.served("ana", "public/brown.txt"))
	s.pass()
	require.False(t, s.pass().Changed)
}

func theStateIsOnlyACache(s *site, c company) {
	t, date := s.t, time.Unix(1_700_000_000, 0)
	for name, rules := range map[string]string{"ana": c.only("ana"), "ben": c.only("ben")} {
		s.write(name+".txt", about(name), rules)
		require.NoError(t, os.Chtimes(s.domain.Path(s.share, name+".txt"), date, date))
	}
	s.write("smith/suit.txt", secret, "")
	s.write("memo.txt", letter, "")
	s.pass()
	s.wall("folder", "smith")
	s.wall("doc", "memo.txt")

	// Two files of the copy, of one size and date, come back from a backup with each other's bytes.
	for name, text := range map[string]string{"ana.txt": about("ben"), "ben.txt": about("ana")} {
		require.NoError(t, os.WriteFile(filepath.Join(s.state, "files", name), []byte(text), 0o600))
		require.NoError(t, os.Chtimes(filepath.Join(s.state, "files", name), date, date))
	}
	s.write("new.txt", "The payment was made on Monday.", "")
	require.Equal(t, 3, s.pass().Counts["read"])
	require.Equal(t, about("ana"), s.served("ana", "ana.txt"))

	restore := s.saveState()
	restore()
	require.Zero(t, s.pass().Counts["read"], "a sound copy is known by its hashes")

	s.state = t.TempDir()
	s.rename("smith", "jones")
	s.rename("memo.txt", "other/note.txt")
	s.write("other/note.txt", "Not a word of it is left.", "")
	s.write("jones/offer.txt", about("offer"), "")
	s.pass()
	s.requireWalled("jones/suit.txt", "jones/offer.txt", "other/note.txt")
	s.requireNoQuestion()

	restore()
	s.pass()
	s.requireWalled("jones/suit.txt", "jones/offer.txt", "other/note.txt")
	require.Empty(t, s.served("ana", "memo.txt")+s.served("ana", "smith/suit.txt"))
}

// saveState returns what gives the connector a copy of its state as it is now, with other inodes and dates.
func (s *site) saveState() (restore func()) {
	saved := s.t.TempDir()
	require.NoError(s.t, os.CopyFS(saved, os.DirFS(s.state)))
	return func() {
		s.state = s.t.TempDir()
		require.NoError(s.t, os.CopyFS(s.state, os.DirFS(saved)))
	}
}

// A name is blacked out by a tool that keeps a file's size and date. The file is then opened by its own rules, by its folder's, or by a move.
func newRulesGetNewBytes(s *site, c company) {
	t, names := s.t, []string{"own.txt", "folder/a.txt", "private/moved.txt"}
	for _, name := range names {
		s.write(name, "The informant is Jones, says "+name, "")
	}
	for _, name := range []string{"own.txt", "folder", "private"} {
		s.admin.SetRules(name, c.only("ben"))
	}
	s.pass()
	for _, name := range names {
		onDisk := s.domain.Path(s.share, name)
		before, err := os.Stat(onDisk)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(onDisk, []byte("The informant is XXXXX, says "+name), 0o666))
		require.NoError(t, os.Chtimes(onDisk, time.Time{}, before.ModTime()))
	}
	s.admin.SetRules("own.txt", everyoneReads)
	s.admin.SetRules("folder", everyoneAll)
	s.rename("private/moved.txt", "moved.txt")
	report := s.pass()
	for _, name := range []string{"own.txt", "folder/a.txt", "moved.txt"} {
		require.Contains(t, s.served("ana", name), "XXXXX")
	}
	require.NotContains(t, report.Remarks(), "picket lift", "no gate has followed the folder's last file")
}

// allows asks the stores alone.
func (s *site) allows(user, name string, version uint64) bool {
	citation := &picketv1.Citation{DocumentId: s.source + "/" + name, Version: version}
	resp, err := s.client.Check(s.t.Context(), &picketv1.CheckRequest{User: user, Citations: []*picketv1.Citation{citation}})
	require.NoError(s.t, err)
	return resp.GetAllowed()[0]
}

func closingsWaitForNoShard(s *site, c company) {
	t, names := s.t, []string{"first.txt", "second.txt", "deleted.txt", "edited.txt"}
	for _, name := range names {
		s.write(name, about(name), "")
	}
	s.write("opened.txt", letter, c.only("ben"))
	s.pass()
	s.cluster.Pause(s.cluster.Role(cluster.Index)...)
	s.follow("--every", "50ms")
	s.admin.SetRules("opened.txt", everyoneReads)
	for i, act := range []func(){
		func() { s.admin.SetRules("first.txt", c.only("ben")) },
		func() { s.admin.SetRules("second.txt", c.only("ben")) },
		func() { require.NoError(t, s.admin.Remove("deleted.txt")) },
		func() { s.write("edited.txt", letter, "") },
	} {
		require.True(t, s.allows("ana", names[i], 1))
		act()
		rig.Eventually(t, names[i]+" closes", func() bool { return !s.allows("ana", names[i], 1) })
	}
	s.cluster.Resume(s.cluster.Role(cluster.Index)...)
	rig.Eventually(t, "the rest opens", func() bool { return s.allows("ana", "opened.txt", 1) && s.allows("ana", "edited.txt", 2) })
}

func anEditAndAPurgeWaitForNoDirectory(s *site, _ company) {
	t := s.t
	s.write("a.txt", about("Jones"), "")
	s.write("b.txt", secret, "")
	s.pass()
	s.stopAnswering()
	s.write("a.txt", letter, "")
	s.follow("--every", "50ms")
	rig.Eventually(t, "the share waits", func() bool { return len(s.note(t.Context(), "claims").WaitsFor) > 0 })
	require.Empty(t, s.served("ana", "a.txt"))
	s.picket("retract", "claims/b.txt")
	rig.Eventually(t, "the copy is erased", func() bool {
		text, _ := os.ReadFile(filepath.Join(s.state, "files", "b.txt"))
		return len(text) == 0
	})
	s.startAnswering()
	rig.Eventually(t, "the edit is served", func() bool { return s.served("ana", "a.txt") == letter })
}

// Each matter has readers of its own, and every letter the firm's footer. A retracted letter and a walled one are deleted,
// and another walled one is saved and moved.
func aFooterHidesNoLetter(s *site, c company) {
	t := s.t
	write := func(name string) {
		s.write(name, about(name)+"\n\n"+footer, c.teamOf(path.Dir(name), "ana", walled))
	}
	for i := range 12 {
		write(fmt.Sprint(i, "/", users[i%5], ".txt"))
		write(fmt.Sprint(i, "/notes.txt"))
	}
	s.pass()
	s.picket("retract", "claims/0/ana.txt")
	s.wall("doc", "1/ben.txt", "1/notes.txt", "2/cleo.txt")
	s.pass()
	require.NoError(t, s.admin.Remove("1/ben.txt"))
	require.NoError(t, s.admin.Remove("1/notes.txt"))
	s.pass()
	s.resave("2/cleo.txt", about("2/cleo.txt")+" It is settled.\n\n"+footer)
	s.rename("2/cleo.txt", "settled/2.txt")
	require.NoError(t, s.admin.Remove("0/ana.txt"))
	for _, name := range []string{"motor/adams.txt", "1/baker.txt", "home/notes.txt"} {
		write(name)
		s.pass()
		require.Contains(t, s.served(walled, name), footer, s.picket("review"))
	}
	s.requireWalled("settled/2.txt")

	// A walled file with no sentence of its own is still followed.
	s.write("form.txt", footer, "")
	s.pass()
	s.wall("doc", "form.txt")
	s.resave("form.txt", footer+" "+secret)
	s.rename("form.txt", "filled/in.txt")
	s.pass()
	s.requireWalled("filled/in.txt")
}

func aServersNamesAreTakenAsTheyAre(s *site, _ company) {
	t, earlier := s.t, filepath.Join(s.t.TempDir(), "claims")
	for _, name := range []string{"Mu\u0308ller/suit.txt", "Mu\u0308ller/walled.txt"} {
		s.write(name, about(name), "")
	}
	require.NoError(t, os.CopyFS(earlier, os.DirFS(s.domain.Path(s.share))))
	s.picket("import", "--folders", earlier)
	s.wall("doc", "Mu\u0308ller/walled.txt")
	s.pass("--moved")
	require.NotEmpty(t, s.served(walled, "M\u00fcller/suit.txt"))
	s.requireWalled("M\u00fcller/walled.txt")

	s.write("Client A/note.txt", letter, "")
	s.write("ClientA/note.txt", secret, "")
	s.pass()
	require.Equal(t, letter+secret, s.served("ana", "Client A/note.txt")+s.served("ana", "ClientA/note.txt"))
}

// Somebody has put a private file in an open folder of their own. It is renamed at the share, and she asks as the import ends.
func aChosenFolderShedsNoGate(s *site, c company) {
	t := s.t
	s.write("open.txt", letter, "")
	s.write("private/a.txt", secret, c.only("ben"))
	s.pass()
	s.picket("grant", "--allow-unknown", "folder:other", "viewer", "user:ana")
	s.picket("grant", "doc:claims/private/a.txt", "parent", "folder:other")
	s.pass()
	s.rename("private/a.txt", "private/b.txt")
	hasLooked := false
	s.passWith(&meddler{inAwait: func() {
		hasLooked = true
		require.Empty(t, s.served("ana", "private/b.txt"))
	}})
	require.True(t, hasLooked)
	require.Empty(t, s.served("ana", "private/b.txt"))
}

// The server goes down while an import is under way.
func aFailedClosingIsToldAtOnce(s *site, _ company) {
	s.write("a.txt", letter, "")
	told := make(chan error, 1)
	m := &meddler{every: 50 * time.Millisecond, warn: func(err error) { told <- err }}
	m.inAwait = sync.OnceFunc(func() {
		m.isDown.Store(true)
		rig.Eventually(s.t, "the connector warns", func() bool { return len(told) > 0 })
	})
	_, err := s.meddled(m)()
	require.ErrorIs(s.t, err, io.ErrUnexpectedEOF)
	require.ErrorIs(s.t, <-told, io.ErrUnexpectedEOF)
}

func aFewPrivateCopiesOpenNothing(s *site, c company) {
	for _, department := range []string{"hr", "legal", "board", "audit"} {
		s.write(department+"/copy.txt", secret, c.teamOf(department, "ben"))
	}
	s.write("suit.txt", secret, "")
	s.pass()
	s.picket("retract", "claims/suit.txt")
	s.write("summary.txt", secret+"\n\n"+letter, "")
	s.pass()
	require.NotContains(s.t, s.served("ana", "summary.txt"), secret)
}

// One file is locked when it is first seen in a walled folder. A walled one is renamed, rewritten and locked, and its name used again.
func anUnreadFileKeepsItsWall(s *site, _ company) {
	for _, name := range []string{"smith/a.txt", "minutes.txt"} {
		s.write(name, about(name), "")
	}
	s.pass()
	s.wall("folder", "smith")
	s.wall("doc", "minutes.txt")
	s.write("smith/suit.txt", secret, "")
	s.rename("minutes.txt", "june.txt")
	s.write("june.txt", "Not a word of it is left.", "")
	s.write("minutes.txt", letter, "")
	require.True(s.t, isListed(s.passWith(&meddler{locked: []string{"smith/suit.txt", "june.txt"}}), "june.txt"))
	s.rename("smith/suit.txt", "final.txt")
	s.pass()
	s.requireWalled("final.txt", "june.txt")
}

// A matter's folder is renamed in the pass in which it takes a file from a walled one.
func aRenamedFolderIsNoNewOne(s *site, _ company) {
	for _, name := range []string{"smith/a.txt", "smith/b.txt", "jones/c.txt"} {
		s.write(name, about(name), "")
	}
	s.pass()
	s.wall("folder", "smith")
	s.rename("jones", "jones 2")
	s.rename("smith/b.txt", "jones 2/b.txt")
	s.pass()
	s.requireWalled("jones 2/b.txt")
	require.NotEmpty(s.t, s.served(walled, "jones 2/c.txt"))
}

func anotherSharesFooterHidesNothing(s *site, c company) {
	other := s.another()
	for i := range 5 {
		s.write(fmt.Sprint(i, ".txt"), about(fmt.Sprint(i))+" "+footer, c.only("ben"))
	}
	s.pass()
	s.wall("doc", "0.txt")
	other.write("party.txt", letter+" "+footer, "")
	other.pass()
	require.NotEmpty(s.t, other.served(walled, "party.txt"))
}

// Files that are unpacked on the server's disk have one date, which Samba gives as their birth. Writing over one stands for
// a later one's getting its inode.
func aFileFromAnArchiveIsNotTheLastWithItsNumber(s *site, _ company) {
	t, date := s.t, time.Unix(1_700_000_000, 0)
	unpack := func(name, text string) {
		require.NoError(t, os.WriteFile(s.domain.Path(s.share, name), []byte(text), 0o666))
		require.NoError(t, os.Chtimes(s.domain.Path(s.share, name), date, date))
	}
	s.write("staff/list.txt", about("list"), "")
	unpack("okafor.txt", secret)
	s.pass()
	s.picket("retract", "claims/okafor.txt")
	require.NoError(t, os.Rename(s.domain.Path(s.share, "okafor.txt"), s.domain.Path(s.share, "staff/canteen.txt")))
	unpack("staff/canteen.txt", letter)
	s.pass()
	require.Equal(t, letter, s.served("ana", "staff/canteen.txt"))
}

// A scratch folder is cleared, which looks like a missing disk. Meanwhile a walled folder is moved by copying, and then a second, as more goes.
func anEmptiedFolderHoldsBackOnlyItself(s *site, _ company) {
	for i := range 60 {
		s.write(fmt.Sprint(i/10, "/", i, ".txt"), about(fmt.Sprint(i)), "")
	}
	for _, name := range []string{"smith/suit.txt", "brown/suit.txt", "jones.txt"} {
		s.write(name, about(name), "")
	}
	s.pass()
	s.wall("folder", "smith", "brown")
	s.wall("doc", "jones.txt")
	require.NoError(s.t, s.admin.Remove("jones.txt"))
	s.write("open/jones.txt", "Not a word of it is left.", "")
	for i, folder := range []string{"smith", "brown"} {
		require.NoError(s.t, s.admin.RemoveAll(fmt.Sprint(i)))
		require.NoError(s.t, s.admin.Mkdir(fmt.Sprint(i), 0o777))
		require.NoError(s.t, s.admin.RemoveAll(folder))
		s.write("open/"+folder+"/suit.txt", about(folder+"/suit.txt"), "")
		s.write("open/"+folder+"/offer.txt", about(folder), "")
		_, err := s.tryPass()
		require.ErrorContains(s.t, err, []string{"is there, but empty", "files are gone"}[i])
		s.requireWalled("open/"+folder+"/offer.txt", "open/jones.txt")
	}
}

func anEmptiedFileHoldsUpNothing(s *site, _ company) {
	s.write("todo.txt", secret, "")
	s.write("stays.txt", about("stays"), "")
	s.pass()
	s.write("todo.txt", "", "")
	s.write("new.txt", letter, "")
	s.pass()
	require.Equal(s.t, letter, s.served("ana", "todo.txt")+s.served("ana", "new.txt"))
}

// Two files of a kind without a reader become readable by a rename, and one goes the other way and back.
func aFileOfAnyKindKeepsItsWall(s *site, _ company) {
	for _, name := range []string{"suit.dat", "smith/offer.dat", "memo.txt", "open.dat", "stays.txt"} {
		s.write(name, about(name), "")
	}
	s.pass()
	s.wall("doc", "suit.dat", "memo.txt")
	s.wall("folder", "smith")
	for from, to := range map[string]string{"suit.dat": "final.txt", "smith/offer.dat": "sent.txt", "memo.txt": "old.bak", "open.dat": "open.txt"} {
		s.rename(from, to)
	}
	require.Empty(s.t, s.pass().ClosedMore)
	require.False(s.t, s.pass().Changed)
	require.Empty(s.t, s.served("ana", "memo.txt"))
	s.write("old.bak", "Not a word of it is left.", "")
	s.rename("old.bak", "back.txt")
	s.pass()
	s.requireWalled("final.txt", "sent.txt", "back.txt")
	require.NotEmpty(s.t, s.served(walled, "open.txt"))
}

// The same share is connected under two names.
func aFileInTwoSharesHasTheRestrictionsOfBoth(s *site, _ company) {
	t, twin := s.t, *s
	twin.source, twin.state = "twin", t.TempDir()
	twin.startAnswering()
	for _, name := range []string{"retracted.txt", "walled.txt", "smith/suit.txt", "open.txt"} {
		s.write(name, about(name), "")
	}
	s.write("part.txt", strings.Repeat(letter+" ", 3)+"\n\n"+strings.Repeat(secret+" ", 3), "")
	s.pass()
	twin.pass()
	s.picket("retract", "claims/retracted.txt")
	s.picket("retract", "claims/part.txt", "--version", "1", "--chunks", "1")
	s.wall("doc", "walled.txt")
	twin.wall("folder", "smith")
	twin.pass()
	s.pass()
	for _, each := range []*site{s, &twin} {
		each.requireWalled("walled.txt", "smith/suit.txt")
		require.Empty(t, each.served("ana", "retracted.txt"))
		require.NotEmpty(t, each.served(walled, "open.txt"))
		require.Contains(t, each.served("ana", "part.txt"), letter)
		require.NotContains(t, each.served("ana", "part.txt"), secret)
	}
}

func anEditClosesWithoutStateOrDirectory(s *site, _ company) {
	t := s.t
	s.write("a.txt", about("Jones"), "")
	s.write("old.txt", letter, "")
	for _, name := range []string{"smith/suit.txt", "1.txt", "2.txt", "3.txt", "4.txt"} {
		s.write(name, about(name)+" "+footer, "")
	}
	require.NoError(t, os.WriteFile(s.domain.Path(s.share, "older.txt"), []byte(secret), 0o666))
	require.NoError(t, os.Chtimes(s.domain.Path(s.share, "older.txt"), time.Unix(1_700_000_000, 0), time.Unix(1_700_000_000, 0)))
	s.pass()
	s.stopAnswering()
	s.write("a.txt", letter, "")
	s.picket("retract", "claims/4.txt")
	s.wall("folder", "smith")
	s.write("smith/suit.txt", "Not a word of it is left.", "")
	s.write("new.txt", about("new")+" "+footer, "")
	s.state = t.TempDir()
	s.follow("--every", "50ms")
	rig.Eventually(t, "the share waits", func() bool { return len(s.note(t.Context(), "claims").WaitsFor) > 0 })
	require.Equal(t, secret, s.served("ana", "a.txt")+s.served("ana", "older.txt"))
	s.startAnswering()
	rig.Eventually(t, "all is served", func() bool { return s.served("ana", "a.txt")+s.served("ana", "old.txt") == letter+letter })
	rig.Eventually(t, "the new letter is served", func() bool { return s.served("ana", "new.txt") != "" })
	require.NotEmpty(t, s.served(walled, "new.txt"), "a file that was shut for the pass still shows that the footer is open")
}

// A walled matter whose form is still blank is deleted. Another is begun from the template, in that pass or a later one.
func aCopyOfATemplateIsOnlySuspected(s *site, _ company) {
	for i, matter := range []string{"smith", "brown"} {
		blank, next := about("a blank form of the kind "+matter), fmt.Sprint("new ", i)
		s.write("templates/"+matter+".txt", blank, "")
		s.write(matter+"/form.txt", blank, "")
		s.pass()
		s.wall("folder", matter)
		require.NoError(s.t, s.admin.RemoveAll(matter))
		for range i {
			s.pass()
		}
		s.write(next+"/form.txt", blank, "")
		s.pass()
		s.requireWalled(next + "/form.txt")
		require.Contains(s.t, s.picket("review"), next+"/form.txt")
	}
}

// Three walled matters are dragged to another share, and a pass there falls in the midst. It sees a standard form, an empty file,
// and a folder that has a letter of its own.
func aFolderThatIsSeenHalfCopiedKeepsItsWall(s *site, _ company) {
	other, matters := s.another(), []string{"smith", "brown", "jones"}
	for _, matter := range append(matters, "patel", "novak", "weiss") {
		s.write(matter+"/form.txt", footer, "")
		s.write(matter+"/suit.txt", about(matter), "")
	}
	s.pass()
	s.wall("folder", matters...)
	other.write("smith/form.txt", footer, "")
	other.write("brown/suit.txt", "", "")
	other.write("jones/own.txt", letter, "")
	other.pass()
	for _, matter := range matters {
		other.write(matter+"/suit.txt", about(matter), "")
		require.NoError(s.t, s.admin.RemoveAll(matter))
	}
	other.pass()
	for _, matter := range matters {
		other.write(matter+"/advice.txt", "Counsel has advised on "+matter, "")
	}
	other.pass()
	other.requireWalled("smith/advice.txt", "brown/advice.txt", "jones/suit.txt")
	require.NotEmpty(s.t, other.served(walled, "jones/advice.txt"))
}

// Two restricted files are rewritten, and moved to another share under their names. The walled one is loaded there first.
func aNamesakeInAnotherShareIsSuspected(s *site, _ company) {
	other := s.another()
	for _, name := range []string{"hr/offers.txt", "hr/cuts.txt", "stays.txt"} {
		s.write(name, about(name), "")
	}
	s.pass()
	s.wall("doc", "hr/offers.txt")
	s.picket("retract", "claims/hr/cuts.txt")
	require.NoError(s.t, s.admin.RemoveAll("hr"))
	other.write("2027/offers.txt", letter, "")
	other.write("2027/canteen.txt", "The canteen opens at noon.", "")
	other.pass()
	s.pass()
	other.write("2028/cuts.txt", secret, "")
	other.pass()
	other.requireWalled("2027/offers.txt")
	require.Empty(s.t, other.served("ana", "2028/cuts.txt"))
	require.NotEmpty(s.t, other.served(walled, "2027/canteen.txt"))
}
