package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// restoredFrom starts a cluster, and restores a backup into it.
func restoredFrom(t *testing.T, backup string) (*rig.Cluster, session) {
	c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, "restore", "--dir", c.Dir, backup)
	return c, open(t, c)
}

func serveAgain(t *testing.T, c *rig.Cluster) {
	mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
}

func requireSameHolds(t *testing.T, want, got []*pb.LegalHold) {
	t.Helper()
	require.True(t, slices.EqualFunc(want, got, func(a, b *pb.LegalHold) bool { return proto.Equal(a, b) }), "%v became %v", want, got)
}

func TestCatchUpRestrictsWhatTheBackupLacks(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	feed := inputFile(t, "claims.csv", "object,relation,subject",
		"group:claims,member,user:ben", "group:claims,member,user:eve", "group:claims,member,user:new",
		"group:claims,member,user:joiner", "group:claims,member,user:demoted", "user:demoted,level,3", "user:ben,level,3",
		"doc:ceo,viewer,group:claims", "doc:revoked,viewer,group:claims", "doc:plain,viewer,group:claims",
		"doc:placed,parent,folder:open", "doc:nested,parent,folder:inner", "folder:inner,viewer,group:claims",
		"folder:open,viewer,group:claims", "doc:secret,viewer,group:claims", "doc:secret,level,3")
	ids := []string{"ceo", "revoked", "plain", "placed", "nested", "secret"}
	load := func(t *testing.T, c *rig.Cluster, s session) map[string][]string {
		mustRun(t, "import", "--dir", c.Dir, "--source", "claims", feed)
		mustRun(t, "import", "--dir", c.Dir, "--source", "leave", inputFile(t, "back.csv", "user:away,suspended,false"))
		reads := map[string][]string{}
		for _, id := range ids {
			s.put(doc(id, id))
		}
		for _, user := range []string{"ben", "eve", "new", "joiner", "demoted", "away"} {
			reads[user] = provisioner{session: s}.reads(user, ids...)
		}
		return reads
	}
	var before map[string][]string
	var holds []*pb.LegalHold
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		s.permit("group:claims member user:away", "group:claims member user:zed", "folder:board viewer user:lee",
			"folder:board blocked user:zed", "folder:board level 3")
		mustRun(t, "import", "--dir", c.Dir, "--source", "leave", inputFile(t, "away.csv", "user:away,suspended,true"))
		mustRun(t, "backup", "--dir", c.Dir, backup)

		mustRun(t, "import", "--dir", c.Dir, "--source", "claims", feed)
		s.permit("doc:ceo parent folder:board", "folder:board blocked user:ben", "folder:inner parent folder:board",
			"doc:placed parent folder:private", "-doc:revoked viewer group:claims", "user:demoted level 1",
			"suspend user:new", "suspend user:away", "group:rivals member group:temps", "group:temps member user:joiner",
			"doc:plain blocked group:rivals")
		before = load(t, c, s)
		require.Equal(t, map[string][]string{
			"ben": {"plain", "secret"}, "eve": {"plain"}, "demoted": {"plain"}, "new": nil, "joiner": nil, "away": nil,
		}, before)
		fillRestricted(c, s)
		holds = holdsOf(s)
		retire(t, c, old)
	}))

	t.Run("as an exact copy", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		require.Contains(t, mustRun(t, "catch-up", "--dir", c.Dir, old), "as the old one last was")
		serveAgain(t, c)
		require.Equal(t, before, load(t, c, s))
		requireSameHolds(t, holds, holdsOf(s))
		loadRestricted(t, c, filepath.Join(t.TempDir(), "shelf"), restrictedFiles)
		key := strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "new-directory"))
		requireRestricted(t, c, key, false)
	})

	t.Run("after an urgent revocation", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		s.permit("-group:claims member user:zed")
		said, _ := catchUpAndApply(t, c, old, ".")
		require.Contains(t, said, "only the restrictions")
		require.Contains(t, said, `"doc:ceo parent folder:board"`)
		serveAgain(t, c)
		require.Equal(t, before, load(t, c, s))
		require.True(t, slices.EqualFunc(holds, holdsOf(s), func(a, b *pb.LegalHold) bool { // a list's are dated when it is applied
			return a.GetDocumentId() == b.GetDocumentId() && a.GetReason() == b.GetReason()
		}), "%v became %v", holds, holdsOf(s))

		loadRestricted(t, c, filepath.Join(t.TempDir(), "shelf"), restrictedFiles)
		served := strings.Join(s.texts("fay"), "\n")
		require.Contains(t, served, coveredClause)
		for _, text := range []string{retractedClause, "Yellowhammer", "marzipan", "quillfeather"} {
			require.NotContains(t, served, text)
		}
		require.Empty(t, s.texts("gus"))
		require.Empty(t, s.texts("hal"))

		s.permit("folder:shelf viewer user:ida", "doc:shelf/warranty.md blocked user:ida.old")
		require.Equal(t, []string{"shelf/late.md"},
			provisioner{session: s}.reads("ida", "shelf/clauses.md", "shelf/warranty.md", "shelf/late.md"),
			"walls on her old name, from before the catch-up and after it")
	})
}

func TestCatchUpRepeatsHoldsReleasesAndPurges(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	stores := []string{filepath.Join(old, "permissions-0"), filepath.Join(old, "versions-0")}
	hold := func(s session, id, reason string) {
		require.NoError(s.t, errorOf(retentionOf(s).Hold(s.ctx(), &pb.HoldRequest{DocumentId: id, Reason: reason})))
	}
	release := func(s session, id, reason string) {
		require.NoError(s.t, errorOf(retentionOf(s).ReleaseHold(s.ctx(), &pb.ReleaseHoldRequest{DocumentId: id, Reason: reason})))
	}
	receiptOf := func(s session, id string) (*pb.PurgeReceipt, error) {
		return retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id, ReceiptOnly: true})
	}
	var holds []*pb.LegalHold
	var receipt *pb.PurgeReceipt
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		purge := func(id string) {
			require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id})))
		}
		for _, id := range []string{"purged", "reborn", "edited", "swapped", "freed", "early"} {
			s.share("ana", doc(id, "first "+id))
			hold(s, id, "matter 1")
		}
		s.share("ana", doc("late", "first late"))
		for range 40 { // a new cluster's revisions are lower than the purge's
			s.put(doc("busy", "busy"))
		}
		release(s, "early", "matter 1")
		purge("early")
		mustRun(t, "backup", "--dir", c.Dir, backup)

		s.put(doc("purged", "second purged"), doc("edited", "second edited"), doc("new", "first new"))
		for _, id := range []string{"swapped", "late", "new"} {
			hold(s, id, "matter 2")
		}
		for _, id := range []string{"purged", "reborn", "swapped", "freed"} {
			release(s, id, "matter 1")
		}
		purge("purged")
		purge("reborn")
		s.put(with(doc("reborn", "second reborn"), func(d *pb.Document) { d.Reinstate = true }))
		hold(s, "reborn", "matter 3")
		s.retract("late", "new")
		holds = holdsOf(s)
		receipt, _ = receiptOf(s, "purged")
		retire(t, c, old)
	}))

	t.Run("without the index's disks", func(t *testing.T) {
		c, _ := restoredFrom(t, backup)
		picketFails(t, "kept text is missing", append([]string{"catch-up", "--dir", c.Dir}, stores...)...)
		serveAgain(t, c)
		require.Contains(t, keptText(t, c, "late", "1"), "first late")
		picketFails(t, "name the stores'", catchUpWith(t, c, old, "index*")...)
		mustRun(t, "catch-up", "--allow-unrecovered", "--dir", c.Dir, old)
		require.Contains(t, keptText(t, c, "reborn", "2"), "second reborn")
	})

	t.Run("with the index's disks found later", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		picketFails(t, `version 1 of "new", version 2 of "edited", version 2 of "reborn"`, append([]string{"catch-up", "--dir", c.Dir}, stores...)...)
		mustRun(t, "catch-up", "--dir", c.Dir, old)
		serveAgain(t, c)
		require.Contains(t, keptText(t, c, "late", "1"), "first late")

		requireSameHolds(t, holds, holdsOf(s))
		for _, kept := range [][3]string{
			{"edited", "1", "first"}, {"edited", "2", "second"}, {"swapped", "1", "first"}, {"new", "1", "first"}, {"reborn", "2", "second"},
		} {
			require.Contains(t, keptText(t, c, kept[0], kept[1]), kept[2]+" "+kept[0])
		}
		picketFails(t, "not kept", "audit", "kept", "--dir", c.Dir, "reborn", "--version", "1")
		awaitErased(t, c, "first purged", "first reborn")
		for _, id := range []string{"purged", "early"} {
			rig.Eventually(t, "the receipt is complete", func() bool {
				again, err := receiptOf(s, id)
				require.NoError(t, err)
				require.True(t, id == "early" || proto.Equal(receipt.GetTime(), again.GetTime()))
				return len(again.GetErased()) == len(c.Role(cluster.Index))
			})
		}
		require.Equal(t, []string{"first freed", "first swapped", "second edited", "second reborn"}, s.texts("ana"))
		c.WaitReady()
	})

	t.Run("beside holds of the new cluster's own", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		hold(s, "purged", "matter 9")
		hold(s, "freed", "matter 9")
		release(s, "edited", "matter 1")
		picketFails(t, "--apply", "catch-up", "--dir", c.Dir, old)
		picketFails(t, "--apply", "release", "--accept-gap", "--dir", c.Dir)
		_, left := catchUpAndApply(t, c, old, ".")
		require.Regexp(t, `purge "purged".*legal hold`, left)
		serveAgain(t, c)
		require.Nil(t, s.get("ana", "purged"))
		require.Contains(t, keptText(t, c, "purged", "1"), "first purged")
		require.Error(t, errorOf(receiptOf(s, "purged")), "a receipt, though a copy is kept")
		listed := mustRun(t, "audit", "kept", "--dir", c.Dir)
		require.Contains(t, listed, "freed")
		require.NotContains(t, listed, "edited")

		release(s, "purged", "matter 1")
		release(s, "purged", "matter 9")
		mustRun(t, "purge", "--dir", c.Dir, "purged")
		awaitErased(t, c, "first purged", "first reborn")
		mustRun(t, "catch-up", "--allow-unrecovered", "--dir", c.Dir, old)
		require.Contains(t, keptText(t, c, "reborn", "2"), "second reborn")
	})
}

func TestCatchUpWithholdsRetractedTitles(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	titled := func(id, title string) *pb.Document {
		return with(doc(id, "The "+id+" heading names the zebrawood informant", "The rest of it is harmless."),
			func(d *pb.Document) { d.Title = title })
	}
	documents := []*pb.Document{
		titled("early", "The early heading names the zebrawood informant"),
		titled("late", "The late heading names the zebrawood informant"), titled("innocent", "Annual report"),
	}
	titles := func(s session) (found []string) {
		for _, document := range documents {
			found = append(found, s.get("ana", document.GetId()).GetDocument().GetTitle())
		}
		return found
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		s.share("ana", documents...)
		mustRun(t, "retract", "--dir", c.Dir, "early", "--version", "1", "--chunks", "0")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		mustRun(t, "retract", "--dir", c.Dir, "late", "--version", "1", "--chunks", "0")
		mustRun(t, "retract", "--dir", c.Dir, "innocent", "--version", "1", "--chunks", "0")
		awaitErased(t, c, "zebrawood")
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	mustRun(t, "catch-up", "--dir", c.Dir, old)
	serveAgain(t, c)
	require.Equal(t, []string{"", "", "Annual report"}, titles(s))
	awaitErased(t, c, "zebrawood")
	require.Equal(t, []string{"", "", "Annual report"}, titles(s))
	require.Len(t, s.texts("ana"), len(documents))

	t.Log("a correction keeps the title out")
	for _, document := range documents {
		document.Chunks, document.Reinstate = document.Chunks[1:], true
	}
	s.put(documents...)
	require.Equal(t, []string{"", "", "Annual report"}, titles(s))
}

func TestCatchUpKeepsDebtsInheritedMarksAndTheAgesOfFiles(t *testing.T) {
	t.Parallel()
	backup, old, folder := filepath.Join(t.TempDir(), "backup"), t.TempDir(), filepath.Join(t.TempDir(), "in")
	line := func(id, expires string, texts ...string) string {
		return fmt.Sprintf(`{"id": %q, "expires_at": %q, "chunks": [{"text": "%s"}]}`, id, expires, strings.Join(texts, `"}, {"text": "`))
	}
	feedOf := func(age time.Duration, lines ...string) string {
		path := inputFile(t, "feed.jsonl", lines...)
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
		return path
	}
	lapsed, owed := line("lapsed", "2020-01-01", "lapsed cover"), line("owed", "2200-01-01", coveredClause, unmarkedClause)
	const shared = unmarkedClause + "\n\n" + coveredClause
	const original = shared + "\n\n" + retractedClause
	require.NoError(t, os.Mkdir(folder, 0o700))
	write := func(name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}

	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		open(t, c).permit("doc:lapsed viewer user:ana", "doc:owed viewer user:ana", "folder:in viewer user:bo")
		write("a.md", original)
		write("b.md", shared)
		mustRun(t, "import", "--dir", c.Dir, "--folders", folder, feedOf(72*time.Hour, lapsed))
		mustRun(t, "backup", "--dir", c.Dir, backup)

		mustRun(t, "retract", "--dir", c.Dir, "in/a.md", "--version", "1", "--chunks", "2")
		require.NoError(t, os.Remove(filepath.Join(folder, "a.md"))) // b.md is unchanged, and takes its place
		mustRun(t, "import", "--dir", c.Dir, "--folders", folder, feedOf(time.Hour, lapsed, owed))
		c.Pause(c.Role(cluster.Index)...)
		mustRun(t, "retract", "--dir", c.Dir, "owed", "--version", "1", "--chunks", "1")
		retire(t, c, old)
	}))

	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	mustRun(t, "import", "--dir", c.Dir, feedOf(60*time.Hour, lapsed)) // both clusters have now changed the source's history
	catchUpAndApply(t, c, old, ".")
	picketFails(t, "--as-of", "import", "--dir", c.Dir, feedOf(48*time.Hour, line("lapsed", "2200-01-01", "lapsed cover")))
	mustRun(t, "import", "--dir", c.Dir, feedOf(0, lapsed, owed))
	require.Subset(t, []string{coveredClause}, s.texts("ana"))
	write("b.md", original)
	mustRun(t, "import", "--dir", c.Dir, "--folders", folder)
	require.Equal(t, []string{unmarkedClause, coveredClause}, s.texts("bo"))
	c.WaitReady()
}

func TestACatchUpNamesWhatTheOldClusterMovedAndTheNewOneRestricted(t *testing.T) {
	t.Parallel()
	backup, old, shelf := filepath.Join(t.TempDir(), "backup"), t.TempDir(), filepath.Join(t.TempDir(), "shelf")
	texts := map[string]string{
		"retracted": restrictedFiles["retracted.md"], "expired": restrictedFiles["expired.md"], "walled": restrictedFiles["late.md"],
		"partly": restrictedFiles["clauses.md"], "held": heldWording, "purged": restrictedFiles["purged.md"],
	}
	named := func(suffix string) map[string]string {
		files := map[string]string{}
		for name, text := range texts {
			files[name+suffix] = text
		}
		return files
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		loadRestricted(t, c, shelf, named("-1.md"))
		key := strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
		p := provisioner{open(t, c), c.URL(0) + "/scim/v2", key}
		ida := p.user("ida.old")
		p.group("Adjusters", ida)
		mustRun(t, "backup", "--dir", c.Dir, backup)
		loadRestricted(t, c, shelf, named("-2.md"))
		loadRestricted(t, c, shelf, named("-3.md"))
		for name := range texts { // nothing but the old cluster's records now ties these files to their first places
			texts[name] = "A wholly new wording of " + name
		}
		texts["partly"] = strings.Repeat("This part is new. ", 8) + "\n\n" + retractedClause
		loadRestricted(t, c, shelf, named("-3.md"))
		p.patch("/Users/"+ida, `{"op": "Replace", "path": "userName", "value": "ida"}`)
		retire(t, c, old)
	}))

	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	s.retract("shelf/retracted-1.md")
	s.permit("doc:shelf/walled-1.md blocked user:fay", "suspend user:ida.old")
	mustRun(t, "retract", "--dir", c.Dir, "shelf/partly-1.md", "--version", "1", "--chunks", "1")
	mustRun(t, "expire", "--dir", c.Dir, "--at", "2020-01-01T00:00:00Z", "shelf/expired-1.md")
	mustRun(t, "hold", "--dir", c.Dir, "shelf/held-1.md", "--reason", "matter 1")
	mustRun(t, "purge", "--dir", c.Dir, "shelf/purged-1.md")
	_, left := catchUpAndApply(t, c, old, ".")
	for name := range texts {
		require.Contains(t, left, `"shelf/`+name+`-1.md"`)
	}
	require.Contains(t, left, `"user:ida.old"`)
}
