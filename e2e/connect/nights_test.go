//go:build samba

package connect

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/sambatest"
)

// Each night people edit, move and delete files, and change rules and groups. Others put up walls, retract, hold and purge.
// Files move during a walk and to another share, and get links. The connector is killed and loses its state, a shard pauses, and the cluster is restored.
// Each morning every user opens every file, at the server and in Picket.

type nights struct {
	*site
	company company
	rand    *rand.Rand
	files   map[string]*file
	folders []string
	// paths has every path that a file has ever had.
	paths      map[string]bool
	members    map[[2]string]bool
	isDisabled map[string]bool
	count      int
	// hasOpened has each user and text that the server has let meet on some morning.
	hasOpened map[[2]string]bool
	// agreed counts the unlisted files that both have opened, and that both have refused.
	agreed map[bool]int
	// links last for one night. Each is among files, with its target's.
	links []string
}

type file struct {
	text                          string
	isWalled, isRetracted, isHeld bool
}

func runNights(t *testing.T, c company, share string, seed uint64) {
	n := &nights{
		site: newSite(t, c.Domain, share), company: c, rand: rand.New(rand.NewPCG(seed, uint64(len(share)))),
		files: map[string]*file{}, folders: []string{"."}, paths: map[string]bool{}, members: map[[2]string]bool{},
		isDisabled: map[string]bool{}, hasOpened: map[[2]string]bool{}, agreed: map[bool]int{},
	}
	defer n.tidy()
	if n.flags = []string{"--max-removals", "100"}; share == sambatest.WindowsShare && seed%2 == 1 {
		n.flags = append(n.flags, "--windows")
	}
	for range 8 {
		n.changeMember()
		n.addFolder()
	}
	for range 30 {
		n.addFile()
	}
	changes := []func(){
		n.addFile, n.addFolder, n.edit, n.saveByRename, n.saveAndMove, n.moveFile, n.moveFile, n.moveAndReplace, n.moveFolder, n.deleteFile, n.swap,
		n.changeFileRules, n.changeFileRules, n.changeFolderRules, n.changeMember, n.changeMember, n.changeAccount,
	}
	backup := filepath.Join(t.TempDir(), "backup")
	var oldState func()
	for night := range 10 {
		t.Log("night", night)
		n.unlink()
		for range min(night, 1) * 10 {
			pick(n, changes)()
		}
		if night == 3 || night == 4 {
			n.domain.SetShareRules(share, []string{"D:(D;;0x1200a9;;;" + c.sids["temps"] + ")(A;;0x1f01ff;;;WD)", "D:(A;;0x1f01ff;;;WD)"}[night-3])
		}
		if night == 8 {
			n.restore(backup, seed%2 == 0 == (share == sambatest.WindowsShare))
		}
		n.readDirectory()
		switch night {
		case 1:
			oldState = n.saveState()
		case 2, 5:
			n.link()
		case 3:
			n.state = t.TempDir()
		case 4, 9:
			n.moveDuringAWalk()
		case 6:
			oldState()
			n.moveToAnotherShare()
		case 7:
			n.closeWithoutAShard()
		}
		opened := n.openAll()
		if night%3 == 2 {
			delay := time.Duration(n.rand.IntN(600)) * time.Millisecond // any moment must do
			n.killAfter(delay, false)
			n.killAfter(delay, true)
		}
		n.compare(n.pass(), opened)
		if night%4 == 1 {
			again := n.pass()
			require.Zero(t, again.Counts["read"]+again.Counts["rules_changed"], "%+v", again)
		}
		if night < 6 {
			n.restrict((night + int(seed)) % 6)
			n.restrict(4)
		} else if night == 6 {
			n.picket("backup", backup)
		}
	}
	t.Logf("of the unlisted files, both opened %d and refused %d", n.agreed[true], n.agreed[false])
	require.Positive(t, min(n.agreed[true], n.agreed[false]))
}

// killAfter counts from the start of a pass, or from the end of its wait for the directory, after which it opens.
func (n *nights) killAfter(delay time.Duration, isPastWait bool) {
	before := n.note(n.t.Context(), "claims")
	kill := n.follow("--once")
	rig.Eventually(n.t, "the directory answers, or the pass ends", func() bool {
		now := n.note(n.t.Context(), "claims")
		return !isPastWait || len(now.WaitsFor) == 0 && (now.Question != before.Question || now.ReadAt.After(before.ReadAt))
	})
	time.Sleep(delay)
	kill()
	n.checkHalfway()
}

// restore loses what has happened since the backup, or catches up with that from the old disks.
func (n *nights) restore(backup string, catchesUp bool) {
	old := n.cluster
	old.Kill(old.All()...)
	n.use(rig.Start(n.t, smallest))
	n.picket("restore", backup)
	if catchesUp {
		n.t.Log(n.picket("catch-up", "--allow-unrecovered", filepath.Join(old.Dir, "data")))
	}
	n.picket("release", "--accept-gap")
	n.cluster.WaitReady()
}

// tidy leaves the domain as it was.
func (n *nights) tidy() {
	for pair := range n.members {
		n.domain.SetMember(pair[0], pair[1], false)
	}
	for user := range n.isDisabled {
		n.domain.SetEnabled(user, true)
	}
}

func pick[T any](n *nights, from []T) T { return from[n.rand.IntN(len(from))] }

func (n *nights) anyFile() string { return pick(n, slices.Sorted(maps.Keys(n.files))) }

func (n *nights) anyWalledFile() string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(n.files)), func(name string) bool { return !n.files[name].isWalled })
	if len(names) == 0 {
		return n.anyFile()
	}
	return pick(n, names)
}

func (n *nights) newName(folder, ending string) string {
	n.count++
	return path.Join(folder, fmt.Sprint(pick(n, []string{"n", "Café ", "#"}), n.count, ending))
}

func (n *nights) newText() string {
	n.count++
	return fmt.Sprintf("Ledger entry %d says that the adjuster found %d litres of water in the cellar.", n.count, n.rand.Int())
}

// newRules gives mostly what Windows' own tools write, and sometimes what only other programs do.
func (n *nights) newRules(isFolder bool) string {
	var denies, allows []string
	isOdd := n.rand.IntN(5) == 0
	sid := func() string {
		if isOdd && n.rand.IntN(3) == 0 {
			return pick(n, []string{"S-1-3-4", "S-1-5-32-545", "S-1-5-2", "S-1-5-4", "S-1-5-18", "S-1-3-0", "S-1-1-0"})
		}
		return n.company.sids[pick(n, slices.Concat(users, groups, groups))]
	}
	flags := func() string {
		if !isFolder {
			return ""
		}
		return pick(n, []string{"OICI", "OICI", "OICI", "OICI", "", "OICIIO"})
	}
	mask := func(usual ...string) string {
		if isOdd {
			usual = append(usual, "0x1", "0x20000", "0x120088", "0x100089", "0x20")
		}
		return pick(n, usual)
	}
	for range n.rand.IntN(2) {
		denies = append(denies, fmt.Sprintf("(D;%s;%s;;;%s)", flags(), mask("0x1f01ff", "0x200a9", "0x116"), sid()))
	}
	for range 1 + n.rand.IntN(3) {
		allows = append(allows, fmt.Sprintf("(A;%s;%s;;;%s)", flags(), mask("0x1f01ff", "0x1200a9", "0x1301bf"), sid()))
	}
	if n.rand.IntN(4) == 0 || isFolder && n.rand.IntN(4) > 0 {
		allows = append(allows, fmt.Sprintf("(A;%s;0x1200a9;;;%s)", flags(), pick(n, []string{"S-1-1-0", "S-1-5-11", sambatest.DomainUsers})))
	}
	entries := slices.Concat(denies, allows)
	if isOdd {
		n.rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	}
	return "O:" + pick(n, []string{sambatest.DomainAdmins, n.company.sids[pick(n, users)]}) + "D:P" + strings.Join(entries, "")
}

func (n *nights) setRules(name string, isFolder bool) {
	rules := n.newRules(isFolder)
	n.t.Log("rules", name, rules)
	n.admin.SetRules(name, rules)
}

func (n *nights) put(name string, f *file) {
	n.t.Log("write", name)
	f.text = n.newText()
	n.write(name, f.text, "")
	n.files[name], n.paths[name] = f, true
}

func (n *nights) addFolder() {
	name := n.newName(pick(n, n.folders), "")
	require.NoError(n.t, n.admin.Mkdir(name, 0o777))
	if n.folders = append(n.folders, name); n.rand.IntN(2) == 0 {
		n.setRules(name, true)
	}
}

func (n *nights) addFile() {
	name := n.newName(pick(n, n.folders), ".txt")
	if n.put(name, &file{}); n.rand.IntN(2) == 0 {
		n.setRules(name, false)
	}
}

func (n *nights) edit() {
	name := n.anyFile()
	n.editAt(name, name)
}

// editAt keeps the first sentence, by which a file that has also moved, and has a new identity, is still known.
func (n *nights) editAt(name, written string) {
	n.t.Log("edit", name)
	f := n.files[name]
	first, _, _ := strings.Cut(f.text, ".")
	f.text = first + ". " + n.newText()
	n.write(written, f.text, "")
}

// saveByRename does as Word does. The new file has its folder's rules.
func (n *nights) saveByRename() { n.saveAt(n.anyFile()) }

// saveAndMove takes a walled file, if there is one.
func (n *nights) saveAndMove() {
	name := n.anyWalledFile()
	n.saveAt(name)
	n.rename(name, n.newName(pick(n, n.folders), ".txt"))
}

func (n *nights) saveAt(name string) {
	n.editAt(name, name+".tmp")
	require.NoError(n.t, n.admin.Rename(name, name+".bak"))
	require.NoError(n.t, n.admin.Rename(name+".tmp", name))
	require.NoError(n.t, n.admin.Remove(name+".bak"))
}

func (n *nights) rename(from, to string) {
	n.t.Log("move", from, "to", to)
	require.NoError(n.t, n.admin.Rename(from, to))
	n.noteMove(from, to)
}

func (n *nights) noteMove(from, to string) {
	moved := func(name string) string {
		if name == from || strings.HasPrefix(name, from+"/") {
			return to + name[len(from):]
		}
		return name
	}
	files := map[string]*file{}
	for name, f := range n.files {
		files[moved(name)], n.paths[moved(name)] = f, true
	}
	n.files = files
	for i, name := range n.folders {
		n.folders[i] = moved(name)
	}
}

func (n *nights) moveFile() {
	to := n.newName(pick(n, n.folders), ".txt")
	if n.rename(n.anyFile(), to); n.rand.IntN(2) == 0 {
		n.setRules(to, false)
	}
}

// moveAndReplace gives a file's path to another. An id keeps its retraction, so it spares the files that have one.
func (n *nights) moveAndReplace() {
	if from := n.anyFile(); !n.files[from].isRetracted {
		n.rename(from, n.newName(pick(n, n.folders), ".txt"))
		n.put(from, &file{})
		n.setRules(from, false)
	}
}

func (n *nights) swap() {
	if a, b := n.anyFile(), n.anyFile(); a != b && !n.files[a].isRetracted && !n.files[b].isRetracted {
		n.rename(a, "swap.txt")
		n.rename(b, a)
		n.rename("swap.txt", b)
	}
}

func (n *nights) moveFolder() {
	if from, into := pick(n, n.folders[1:]), pick(n, n.folders); !strings.HasPrefix(into+"/", from+"/") {
		n.rename(from, n.newName(into, ""))
	}
}

func (n *nights) deleteFile() {
	name := n.anyFile()
	n.t.Log("delete", name)
	require.NoError(n.t, n.admin.Remove(name))
	delete(n.files, name)
}

func (n *nights) changeFileRules()   { n.setRules(n.anyFile(), false) }
func (n *nights) changeFolderRules() { n.setRules(pick(n, n.folders[1:]), true) }

// changeMember often takes somebody out, and later puts them back.
func (n *nights) changeMember() {
	pair := [2]string{pick(n, groups), pick(n, slices.Concat(users, users, groups))}
	if pair[0] == pair[1] {
		return
	}
	n.t.Log("member", pair, !n.members[pair])
	n.domain.SetMember(pair[0], pair[1], !n.members[pair])
	if n.members[pair] = !n.members[pair]; !n.members[pair] {
		delete(n.members, pair)
	}
}

func (n *nights) changeAccount() {
	user := pick(n, users[:2])
	n.domain.SetEnabled(user, n.isDisabled[user])
	n.isDisabled[user] = !n.isDisabled[user]
}

// restrict is what people do in Picket.
func (n *nights) restrict(kind int) {
	name := n.anyFile()
	f, id := n.files[name], "claims/"+name
	switch {
	case kind == 0 && !f.isRetracted:
		n.picket("retract", id)
		f.isRetracted = true
	case kind == 1 && !f.isRetracted:
		n.picket("hold", id, "--reason", "matter 7")
		f.isHeld = true
	case kind == 2 && !f.isRetracted && !f.isHeld:
		n.picket("retract", id)
		if _, err := rig.Run(n.t, "purge", "--dir", n.cluster.Dir, id); err != nil {
			require.ErrorContains(n.t, err, "hold") // an id keeps the hold of a file that has had it
		}
		f.isRetracted = true
	case kind == 3 && path.Dir(name) != ".":
		n.picket("grant", "folder:"+path.Dir(id), "blocked", "user:"+walled)
		for other, f := range n.files {
			f.isWalled = f.isWalled || strings.HasPrefix(other, path.Dir(name)+"/")
		}
	default:
		n.picket("grant", "doc:"+id, "blocked", "user:"+walled)
		f.isWalled = true
	}
	n.t.Logf("restrict %s %+v", name, *f)
	// A person's grant opens nothing that the server keeps closed.
	n.picket("grant", "doc:claims/"+n.anyFile(), "viewer", "user:"+pick(n, users))
}

// openAll asks the server.
func (n *nights) openAll() map[[2]string]bool {
	opened := map[[2]string]bool{}
	for _, user := range users {
		share, err := n.domain.Mount(user, n.share)
		if err != nil {
			require.True(n.t, n.isDisabled[user] || os.IsPermission(err), "%s: %v", user, err)
			continue
		}
		for name, f := range n.files {
			text, err := share.ReadFile(name)
			if err == nil {
				require.Equal(n.t, f.text, string(text))
				opened[[2]string{user, name}], n.hasOpened[[2]string{user, f.text}] = true, true
			} else {
				require.True(n.t, os.IsPermission(err), "%s: %v", user, err)
			}
		}
		share.Close()
	}
	return opened
}

// checkHalfway follows a kill. The groups are tonight's, so an old text may have new readers by its old rules. A new text has none but its own.
func (n *nights) checkHalfway() {
	for name, f := range n.files {
		for _, user := range users {
			if text := n.served(user, name); text == f.text && !n.isOld(text) {
				require.True(n.t, n.hasOpened[[2]string{user, text}], "after a kill, %s is served %s", user, name)
			}
		}
	}
}

func (n *nights) isOld(text string) bool { return n.hasOpened[[2]string{"", text}] }

func (n *nights) compare(report connect.Report, opened map[[2]string]bool) {
	for _, user := range users {
		var served []string
		for name := range n.paths {
			text, f, opens := n.served(user, name), n.files[name], opened[[2]string{user, name}]
			mayServe := opens && !f.isRetracted && (user != walled || !f.isWalled)
			if text != "" {
				served = append(served, "claims/"+name)
				if !mayServe {
					n.t.Fatalf("%s is served %s: %+v\n%s", user, name, f, n.explain(user, name))
				}
				require.Equal(n.t, f.text, text)
			}
			if f == nil || isListed(report, name) || user == walled {
				continue
			}
			if mayServe && text == "" {
				n.t.Fatalf("%s is kept from %s, unlisted\n%+v\n%s", user, name, report, n.explain(user, name))
			}
			n.agreed[mayServe]++
		}
		found, err := n.client.Search(n.t.Context(), &picketv1.SearchRequest{User: user, Text: "ledger", Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD, Limit: 1000})
		require.NoError(n.t, err)
		var ids []string
		for _, result := range found.GetResults() {
			if result.GetDocumentId() != "other/moved.txt" { // which moveToAnotherShare checks
				ids = append(ids, result.GetDocumentId())
			}
		}
		require.ElementsMatch(n.t, served, slices.Compact(slices.Sorted(slices.Values(ids))), user)
	}
	for name, f := range n.files {
		n.hasOpened[[2]string{"", f.text}] = true
		if f.isHeld {
			_, err := rig.Run(n.t, "purge", "--dir", n.cluster.Dir, "claims/"+name)
			require.ErrorContains(n.t, err, "hold")
		}
	}
}

func (n *nights) explain(user, name string) string {
	out, err := rig.Run(n.t, "explain", "--dir", n.cluster.Dir, "--user", user, "--doc", "claims/"+name)
	for ; name != "."; name = path.Dir(name) {
		rules, _ := n.admin.SecurityInfo(name, smb2.OwnerSecurityInformation|smb2.DACLSecurityInformation)
		out += fmt.Sprintln(name, rules)
	}
	return fmt.Sprint(out, err, "\n", n.picket("review"), n.company.sids, "\n", n.members)
}
