package e2e

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// bothStores lose the traces of retractions too when they go back, so that only the index can tell of those.
var bothStores = []string{"permissions-0", "versions-0"}

// An importedFolder is the root "files".
type importedFolder struct {
	t    *testing.T
	c    *rig.Cluster
	root string
}

func newImportedFolder(t *testing.T, c *rig.Cluster) importedFolder {
	return importedFolder{t, c, filepath.Join(t.TempDir(), "files")}
}

func (f importedFolder) path(name string) string {
	require.NoError(f.t, os.MkdirAll(filepath.Join(f.root, path.Dir(name)), 0o700))
	return filepath.Join(f.root, name)
}

func (f importedFolder) write(name string, words ...string) {
	var text []byte
	for _, word := range words {
		text = fmt.Appendf(text, "The %[1]s matter concerns a claimant whose %[1]s records were examined by the %[1]s committee.\n\n", word)
	}
	require.NoError(f.t, os.WriteFile(f.path(name), text, 0o600))
}

func (f importedFolder) move(from, to string) {
	require.NoError(f.t, os.Rename(f.path(from), f.path(to)))
}

func (f importedFolder) load() { picket(f.t, "import", "--dir", f.c.Dir, "--folders", f.root) }

// The twin is the cluster itself, just before it goes back.
func TestRenamedFoldersAndScansKeepTheirReadersWhenThePermissionStoreGoesBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, s := start(t, smallest)
			f, random, names := newImportedFolder(t, c), seeded(seed), 0
			fresh := func() string { names++; return fmt.Sprintf("n%dx", names) }
			var folders []string
			files := map[string]int{} // the base names, with their folders' positions
			add := func(folder int, extension string) string {
				name := fresh()
				files[name+extension] = folder
				f.write(folders[folder]+"/"+name+extension, name)
				return "doc:files/" + folders[folder] + "/" + name + extension
			}
			rows := []string{"folder:files viewer user:ana", "folder:files viewer user:ben", "folder:files viewer user:cy"}
			for i := range 4 {
				folders = append(folders, fresh())
				f.write(folders[i]+"/stays.md", fresh())
				f.write(folders[i]+"/stays too.md", fresh())
				switch text, scan := add(i, ".md"), add(i, ".tif"); i {
				case 0:
					rows = append(rows, "folder:files/"+folders[i]+" blocked user:ben")
				case 1:
					rows = append(rows, scan+" blocked user:cy", text+" blocked user:cy")
				}
			}
			f.load()
			walls := changes(rows...)
			walls.AllowUnknown = true // a scan is no document
			require.NoError(t, errorOf(s.WritePermissions(s.ctx(), walls)))
			// A document under each id shows what closes that. A scan gets one, and so does a file that is yet to come.
			readers := func(withScans bool) (seen []string) {
				for _, name := range append(slices.Sorted(maps.Keys(files)), "0", "1", "2", "3") {
					folder, isFile := files[name]
					if !isFile {
						folder = int(name[0] - '0')
					}
					id := "files/" + folders[folder] + "/" + name
					if strings.HasSuffix(name, ".tif") && !withScans {
						continue
					} else if !isFile {
						id = "probe" + name
					}
					if !strings.HasSuffix(name, ".md") {
						s.put(doc(id, "text of "+id))
						s.permit("doc:" + id + " parent folder:files/" + folders[folder])
					}
					for _, user := range []string{"ana", "ben", "cy"} {
						if s.get(user, id) != nil {
							seen = append(seen, user+" "+id)
						}
					}
				}
				return seen
			}
			var want []string
			walledScan := path.Base(strings.Fields(rows[4])[0])
			moveFile := func(name string, to int) {
				renamed := fresh() + path.Ext(name)
				f.move(folders[files[name]]+"/"+name, folders[to]+"/"+renamed)
				delete(files, name)
				if files[renamed] = to; name == walledScan {
					walledScan = renamed
				}
				f.load()
			}
			rollBack(c, []string{"permissions-0"}, func() {
				visitor := path.Base(add(0, ".md"))
				f.load()
				for _, i := range append(random.Perm(4), random.IntN(4)) {
					old := folders[i]
					folders[i] = fresh()
					f.move(old, folders[i])
					f.load()
					moveFile(slices.Sorted(maps.Keys(files))[random.IntN(len(files))], random.IntN(4))
				}
				if _, isThere := files[visitor]; isThere {
					moveFile(visitor, 3)
				}
				moveFile(walledScan, 2)
				want = readers(false)
			})
			awaitHeld(t, c, 0)
			picket(t, "release", "--accept-gap", "--dir", c.Dir)
			c.WaitReady()
			f.load()
			require.Equal(t, want, readers(false))
			seen, scan := readers(true), " files/"+folders[2]+"/"+walledScan
			require.Contains(t, seen, "ana"+scan)
			require.NotContains(t, seen, "cy"+scan)
		})
	}
}

// Each document loses its secret in one way, is then replaced, and meets one act during the hold.
func TestRetractedTextStaysOutThoughTheLostWritesReplacedIt(t *testing.T) {
	c, s := start(t, quickToErase())
	type story struct{ came, went, held string }
	stories := map[string]story{}
	for _, came := range []string{"before", "edited", "created"} {
		for _, went := range []string{"purged", "retracted", "struck", "replaced"} {
			for _, held := range []string{"nothing", "secret", "replacement"} {
				stories[came+"-"+went+"-"+held] = story{came, went, held}
			}
		}
	}
	secret := func(id string) *pb.Document {
		return doc(id, "The secret of "+id+" is a heart condition.", "The rest.")
	}
	replacement := func(id string) *pb.Document {
		return &pb.Document{Id: id, Chunks: doc(id, "Nothing is left in "+id).Chunks, Reinstate: stories[id].went != "replaced"}
	}
	for id, story := range stories {
		switch s.permit("doc:" + id + " viewer user:ana"); story.came {
		case "before":
			s.put(secret(id))
		case "edited":
			s.put(doc(id, "A first draft of "+id))
		}
	}
	rollBack(c, []string{"versions-0"}, func() {
		for id, story := range stories {
			if story.came != "before" {
				s.put(secret(id))
			}
			switch story.went {
			case "purged":
				require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id})))
			case "retracted":
				s.retract(id)
			case "struck":
				req := strikeFirstChunk(id)
				req.Retractions[0].ExpectedVersion = &s.get("ana", id).Version
				require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), req)))
			}
			s.put(replacement(id))
		}
		awaitErased(t, c, "is a heart condition", "A first draft of")
	})
	awaitHeld(t, c, 0)
	for id, story := range stories {
		switch story.held {
		case "secret":
			s.put(secret(id))
		case "replacement":
			s.put(replacement(id))
		}
	}
	said := picket(t, "release", "--accept-gap", "--dir", c.Dir)
	var served []string
	for id, story := range stories {
		if _, err := s.PutDocuments(s.ctx(), docs(secret(id))); story.went == "replaced" {
			require.NoError(t, err)
		} else {
			refused(t, err, connect.CodeFailedPrecondition, "reinstate")
			require.Contains(t, said, id)
		}
		s.put(replacement(id))
		if served = append(served, "Nothing is left in "+id); story.went != "replaced" {
			refused(t, errorOf(s.PutDocuments(s.ctx(), docs(secret(id)))), connect.CodeFailedPrecondition, "reinstate")
		}
	}
	c.WaitReady()
	require.ElementsMatch(t, served, s.texts("ana", s.put(doc("unshared", "text"))))
}

func TestALostRetractionIsRepeatedWhileTheIndexIsDown(t *testing.T) {
	c, s := start(t, smallest)
	s.share("ana", doc("whole", "text"), doc("struck", "a clause", "the rest"), doc("repeated", "wrong"))
	rollBack(c, []string{"versions-0"}, func() {
		c.Stop("permissions-0")
		s.retract("whole", "repeated")
		require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), strikeFirstChunk("struck"))))
		c.Start("permissions-0")
		c.WaitReady()
		rig.Eventually(t, "the last trace is written", func() bool { return isTraced(t, c, "struck") })
	})
	awaitHeld(t, c, 0)
	s.retract("repeated")
	s.put(&pb.Document{Id: "repeated", Chunks: doc("", "corrected").Chunks, Reinstate: true})
	c.Stop("index-0-0")
	require.NotContains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), `"repeated"`)
	c.Start("index-0-0")
	for _, id := range []string{"whole", "struck"} {
		rig.Eventually(t, "a put is refused for good", func() bool {
			return connect.CodeOf(errorOf(once(c, 0).PutDocuments(s.ctx(), docs(doc(id, "text"))))) == connect.CodeFailedPrecondition
		})
	}
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	require.ElementsMatch(t, []string{"the rest", "corrected"}, s.texts("ana"))
}

func isTraced(t *testing.T, c *rig.Cluster, id string) bool {
	o, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer o.Close()
	now, err := o.Fence(t.Context(), token.Permissions)
	require.NoError(t, err)
	log := past.Log{Client: o.Stores[token.Permissions], History: now.History, Retry: operator.Retry}
	changes, _, err := log.Page(t.Context(), 0, keys.NewSet(keys.Derived), true)
	require.NoError(t, err)
	return slices.ContainsFunc(changes, func(change *wire.Change) bool {
		return slices.ContainsFunc(change.Ops, func(op *wire.Op) bool { return strings.Contains(string(op.Value), id) })
	})
}

func TestReleaseTellsARenamedFileFromAPurgedOne(t *testing.T) {
	c, s := start(t, quickToErase())
	f, words := newImportedFolder(t, c), []string{"amber", "basalt", "cobalt"}
	for _, word := range words {
		f.write(word+".md", word)
	}
	f.load()
	s.permit("folder:files viewer user:ana", "folder:files viewer user:ben", "doc:files/basalt.md blocked user:ben")
	rollBack(c, []string{"versions-0"}, func() {
		for _, word := range words {
			f.move(word+".md", word+"2.md")
		}
		f.load()
		f.move("basalt2.md", "basalt3.md")
		f.load()
		picket(t, "purge", "--dir", c.Dir, "files/cobalt2.md") // which waits until the old ids' content is erased too
	})
	awaitHeld(t, c, 0)
	require.Contains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), `"files/cobalt2.md"`)
	c.WaitReady()
	picket(t, "backup", "--dir", c.Dir, filepath.Join(t.TempDir(), "backup"))
	f.move("cobalt2.md", "cobalt3.md")
	f.load()
	s.sees("ana", "files/amber2.md", true)
	s.sees("ana", "files/basalt3.md", true)
	s.sees("ben", "files/basalt3.md", false)
	require.Len(t, s.texts("ana"), 2)
}

func TestARetractionRepeatedOnErasedContentHoldsBackOnlyItsFile(t *testing.T) {
	c, s := start(t, quickToErase())
	f := newImportedFolder(t, c)
	f.write("claim.md", "amber", "basalt")
	f.load()
	s.permit("folder:files viewer user:ana")
	rollBack(c, []string{"versions-0"}, func() {
		require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), strikeFirstChunk("files/claim.md"))))
		f.write("claim.md", "cobalt")
		f.load()
		s.put(doc("marker", "marker's text"))
		picket(t, "purge", "--dir", c.Dir, "marker") // which waits until the first version is erased too
	})
	awaitHeld(t, c, 0)
	require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), strikeFirstChunk("files/claim.md"))))
	said := picket(t, "release", "--accept-gap", "--dir", c.Dir)
	f.write("claim.md", "amber", "cobalt")
	require.NoError(t, os.WriteFile(f.path("new.md"), []byte("An innocent file."), 0o600))
	f.load()
	require.Equal(t, []string{"An innocent file."}, s.texts("ana"))
	require.Contains(t, said, "alone with reinstate:\n  \"files/claim.md\"")
	f.write("claim.md", "cobalt")
	picket(t, "import", "--dir", c.Dir, "--reinstate", f.path("claim.md"))
	require.Len(t, s.texts("ana"), 2)
}

func TestAVoterThatMissedALostPurgeDoesNotUndoIt(t *testing.T) {
	options := quickToErase()
	options.Replicas = 3
	c, s := start(t, options)
	s.share("ana", doc("d", "purged text"))
	rollBack(c, []string{"versions-0"}, func() {
		c.Stop("index-0-2")
		picket(t, "purge", "--dir", c.Dir, "d")
	})
	awaitHeld(t, c, 0)
	require.Contains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), `"d"`)
	c.Start("index-0-2")
	rig.Eventually(t, "the voter answers", func() bool { return c.Status("index-0-2") != nil })
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	s.sees("ana", "d", false)
}

func TestReleaseCopiesAHeldVersionAgain(t *testing.T) {
	c, s := start(t, quickToErase())
	ids := []string{"same", "replaced", "retracted"}
	for _, id := range ids {
		s.put(doc(id, "evidence of "+id))
		s.hold(id, "matter")
	}
	rollBack(c, []string{"versions-0"}, func() {
		for _, id := range ids {
			s.release(id, "matter")
		}
		sweepKept(t, c)
		s.put(doc("marker", "marker's text"))
		picket(t, "purge", "--dir", c.Dir, "marker") // which waits until the copies are erased too
	})
	awaitHeld(t, c, 0)
	s.put(doc("replaced", "later text"))
	s.retract("retracted")
	require.NotContains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), "kept versions")
	c.WaitReady()
	s.put(doc("same", "later text"))
	for _, id := range ids {
		require.Equal(t, "evidence of "+id, s.kept(id, 1))
	}
	picket(t, "backup", "--dir", c.Dir, filepath.Join(t.TempDir(), "backup"))
}

// sweepKept drops the versions that no hold keeps, as a gateway would within two minutes.
func sweepKept(t *testing.T, c *rig.Cluster) {
	o, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer o.Close()
	sweep := &wire.VersionCommand{Retention: &wire.VersionCommand_Retention{SweepBefore: keys.Minute(time.Now()) + 1}}
	for range 3 { // each takes one minute's list
		require.NoError(t, errorOf(o.Send(t.Context(), token.Versions, operator.Write{}, sweep)))
	}
}
