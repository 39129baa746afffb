package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/keys"
)

func quickToErase() rig.Options {
	options := smallest
	options.Settings.StagingEpoch = 300 * time.Millisecond
	return options
}

// Each document meets one act in the lost writes, and perhaps its feed's put during the hold. The twin is what that act
// should have left: a feed may serve a text again only if nobody took it away.
func TestWhatTheLostWritesErasedOrHeldStaysSo(t *testing.T) {
	c, s := start(t, quickToErase())
	acts := []string{"none", "purge", "retract", "replace", "hold and retract", "hold and replace twice"}
	actOf, latest, random := map[string]string{}, map[string]string{}, seeded(1)
	ids := each(4*len(acts), "doc%02d")
	for i, at := range random.Perm(len(ids)) {
		id := ids[at]
		actOf[id], latest[id] = acts[i%len(acts)], "first of "+id
		s.share("ana", doc(id, latest[id]))
	}
	rollBack(c, []string{"versions-0"}, func() {
		var erased []string
		for _, id := range ids {
			if strings.HasPrefix(actOf[id], "hold") {
				s.hold(id, "matter")
			} else if actOf[id] != "none" {
				erased = append(erased, latest[id])
			}
			switch actOf[id] {
			case "purge":
				picket(t, "purge", "--dir", c.Dir, id)
			case "retract", "hold and retract":
				s.retract(id)
			case "hold and replace twice":
				s.put(doc(id, "interim of "+id))
				fallthrough
			case "replace":
				latest[id] = "last of " + id
				s.put(doc(id, latest[id]))
			}
		}
		s.put(doc("marker", "marker's text"))
		s.retract("marker")
		awaitErased(t, c, append(erased, "marker's text")...)
	})
	awaitHeld(t, c, 0)
	for _, id := range ids {
		if random.IntN(2) == 0 {
			s.put(doc(id, latest[id]))
		}
	}
	said := picket(t, "release", "--accept-gap", "--dir", c.Dir)

	var served, interim []string
	for _, id := range ids {
		_, err := s.PutDocuments(s.ctx(), docs(doc(id, latest[id])))
		if act := actOf[id]; act == "purge" || strings.HasSuffix(act, "retract") {
			refused(t, err, connect.CodeFailedPrecondition, "reinstate")
			require.Contains(t, said, id)
		} else {
			require.NoError(t, err, act)
			served = append(served, latest[id])
		}
		if actOf[id] == "hold and replace twice" {
			interim = append(interim, "interim of "+id, latest[id])
		}
	}
	c.WaitReady()
	s.put(doc("later", "later text"))
	s.retract("later")
	awaitErased(t, c, "later text")
	require.ElementsMatch(t, served, s.texts("ana"))
	for _, id := range ids {
		if strings.HasPrefix(actOf[id], "hold") {
			require.Equal(t, "first of "+id, s.kept(id, 1))
		}
	}
	var recovered []string
	for i := range interim {
		recovered = append(recovered, s.kept(keys.RecoveredID, uint64(i+1)))
	}
	require.ElementsMatch(t, interim, recovered)
	picket(t, "backup", "--dir", c.Dir, filepath.Join(t.TempDir(), "backup"))
	require.Contains(t, picket(t, "purge", "--dir", c.Dir, "later"), keys.RecoveredID)
	s.release(keys.RecoveredID, "")
}

func TestALostPurgeIsFoundOnceTheIndexIsBack(t *testing.T) {
	c, s := start(t, quickToErase())
	s.share("ana", doc("d", "purged text"), doc("held", "held text"))
	s.hold("held", "matter")
	rollBack(c, bothStores, func() {
		picket(t, "backup", "--dir", c.Dir, filepath.Join(t.TempDir(), "backup"))
		s.release("held", "matter")
		picket(t, "purge", "--dir", c.Dir, "d")
		picket(t, "purge", "--dir", c.Dir, "held")
	})
	awaitHeld(t, c, 0)
	c.Stop("index-0-0")
	require.Contains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), "Run picket release again")
	c.Start("index-0-0")
	rig.Eventually(t, "status says what is left to do", func() bool {
		return strings.Contains(fmt.Sprint(c.Status("gateway-0").GetFaults()), "run picket release")
	})
	rig.Eventually(t, "the gateway reaches the index node, and takes other puts", func() bool {
		return errorOf(once(c, 0).PutDocuments(s.ctx(), docs(doc("new", "new text")))) == nil
	})
	refused(t, errorOf(once(c, 0).PutDocuments(s.ctx(), docs(doc("d", "purged text")))), connect.CodeUnavailable, "picket release")
	renamed := docs(doc("renamed", "purged text"))
	renamed.Load, renamed.Documents[0].MovedFrom = &pb.Load{Source: "feed"}, []string{"d"}
	refused(t, errorOf(once(c, 0).PutDocuments(s.ctx(), renamed)), connect.CodeUnavailable, "picket release")
	require.Contains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), `version 1 of "held"`)
	refused(t, errorOf(s.PutDocuments(s.ctx(), docs(doc("d", "purged text")))), connect.CodeFailedPrecondition, "reinstate")
	picket(t, "backup", "--dir", c.Dir, filepath.Join(t.TempDir(), "backup"))
	s.release("held", "matter")
	c.WaitReady()
	require.Contains(t, picket(t, "purge", "--dir", c.Dir, "d"), "lost its record of any backups")
}

func TestMovedTextKeepsItsWallsWhenThePermissionStoreGoesBack(t *testing.T) {
	c, s := start(t, smallest)
	root := filepath.Join(t.TempDir(), "files")
	require.NoError(t, os.Mkdir(root, 0o700))
	write := func(name string, words ...string) {
		var text strings.Builder
		for _, word := range words {
			fmt.Fprintf(&text, "The %[1]s matter concerns a claimant whose %[1]s records were examined by the %[1]s committee.\n\n", word)
		}
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text.String()), 0o600))
	}
	load := func() { picket(t, "import", "--dir", c.Dir, "--folders", root) }
	rename := func(from, to string) {
		require.NoError(t, os.Rename(filepath.Join(root, from), filepath.Join(root, to)))
		load()
	}
	write("case.md", "amber", "basalt")
	write("memo.md", "cobalt", "dolomite", "emerald")
	write("open.md", "feldspar", "garnet")
	write("plain.md", "hematite")
	write("freed.md", "iolite")
	load()
	s.permit("folder:files viewer user:ben", "doc:files/case.md blocked user:ben", "doc:files/memo.md blocked user:ben",
		"doc:files/freed.md blocked user:ben")
	rename("freed.md", "freed2.md")
	s.permit("-doc:files/freed2.md blocked user:ben")
	rollBack(c, []string{"permissions-0"}, func() {
		write("memo.md", "dolomite", "emerald")
		write("open.md", "feldspar", "garnet", "cobalt")
		rename("case.md", "case2.md")
		rename("case2.md", "case3.md")
		rename("plain.md", "plain2.md")
	})
	awaitHeld(t, c, 0)
	require.Contains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), `"files/case2.md" to "files/case3.md"`)
	c.WaitReady()
	load()
	for id, visible := range map[string]bool{"case3.md": false, "open.md": false, "plain2.md": true, "freed2.md": true} {
		s.sees("ben", "files/"+id, visible)
	}
	s.sees("ben", "files/plain2.md", false, s.permit("doc:files/plain.md blocked user:ben"))

	t.Log("the audit says that it has a gap")
	picketFails(t, "the permission store went back", "audit", "changes", "--dir", c.Dir, "user:ben")
	picket(t, "audit", "changes", "--dir", c.Dir, "--from", time.Now().Format(time.RFC3339Nano), "user:ben")
}

func TestGoingBackPastARetirementStrandsNoPartition(t *testing.T) {
	options := smallest
	options.Shards = 2
	c, s := start(t, options)
	ids := each(20, "d%d")
	for _, id := range ids {
		s.share("ana", doc(id, id))
	}
	c.Stop("versions-0")
	older := c.CopyDisk("versions-0")
	c.Start("versions-0")
	c.WaitReady()
	picket(t, "shard", "retire", "--dir", c.Dir, "1")
	c.Reload()
	c.Kill("versions-0")
	older()
	c.Start("versions-0")
	awaitHeld(t, c, 0)
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	require.ElementsMatch(t, ids, s.texts("ana", s.put(doc("unshared", "text"))))
}

func TestContentThatEveryReplicaHasLostCanBePutAgain(t *testing.T) {
	c, s := start(t, smallest)
	feed := func(text string) {
		loaded, numbered := docs(doc("loaded", "loaded", "struck"), doc("held", "held")), doc("numbered", text)
		loaded.Load, numbered.SourceVersion = &pb.Load{Source: "feed"}, new(uint64(7))
		require.NoError(t, errorOf(s.PutDocuments(s.ctx(), loaded)))
		s.put(numbered)
	}
	feed("numbered")
	s.share("ana", doc("gone", "earlier"))
	s.permit("doc:loaded viewer user:ana", "doc:numbered viewer user:ana")
	s.hold("held", "matter")
	s.hold("gone", "matter")
	struck := &pb.Retraction{DocumentId: "loaded", Chunks: []uint32{1}, ExpectedVersion: new(uint64(1))}
	require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{struck}})))
	s.put(doc("gone", "later"))
	c.Kill("index-0-0")
	c.Wipe("index-0-0")
	c.Start("index-0-0")
	rig.Eventually(t, "status says what to do", func() bool { return strings.Contains(c.Status("index-0-0").GetProblem(), "put those") })

	feed("other text under the same source_version")
	s.put(doc("gone", "again"))
	said := picket(t, "release", "--accept-gap", "--dir", c.Dir)
	require.Contains(t, said, `"numbered"`)
	require.Contains(t, said, `version 1 of "gone"`)
	require.NotContains(t, said, `"held"`)
	feed("numbered")
	s.release("gone", "matter")
	c.WaitReady()
	require.ElementsMatch(t, []string{"loaded", "numbered", "again"}, s.texts("ana"))
	require.Equal(t, "held", s.kept("held", 1))
	picket(t, "backup", "--dir", c.Dir, filepath.Join(t.TempDir(), "backup"))
}

func TestConfirmingAPurgeSparesTheReplacement(t *testing.T) {
	c, s := start(t, quickToErase())
	s.share("ana", doc("d", "original"))
	c.Stop("index-0-0")
	require.Contains(t, picket(t, "purge", "--dir", c.Dir, "d"), "picket purge --receipt")
	c.Start("index-0-0")
	c.WaitReady()
	saved := s.put(&pb.Document{Id: "d", Chunks: doc("d", "redacted").Chunks, Reinstate: true})
	receipt := picket(t, "purge", "--dir", c.Dir, "--receipt", "d")
	require.Contains(t, receipt, "Erased from: index-0-0")
	require.Contains(t, receipt, "put again since")
	require.Equal(t, []string{"redacted"}, s.texts("ana", saved))
}

func TestACatchUpAcrossALossKeepsTheRecoveredVersions(t *testing.T) {
	t.Parallel()
	backup, disks := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old := rig.Start(t, smallest)
	s := open(t, old)
	s.share("ana", doc("d", "first text"))
	picket(t, "backup", "--dir", old.Dir, backup)
	rollBack(old, []string{"versions-0"}, func() {
		s.hold("d", "matter")
		s.share("ana", doc("d", "lost text"))
		require.Equal(t, []string{"lost text"}, s.texts("ana"))
	})
	awaitHeld(t, old, 0)
	serveAgain(t, old)
	retire(t, old, disks)

	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	picket(t, "catch-up", "--dir", c.Dir, disks)
	require.Contains(t, picket(t, "audit", "kept", "--dir", c.Dir), keys.RecoveredID)
	require.Equal(t, "first text", s.kept("d", 1))
	require.Equal(t, "lost text", s.kept(keys.RecoveredID, 1))
	s.release(keys.RecoveredID, "")
}
