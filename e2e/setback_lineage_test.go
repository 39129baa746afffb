package e2e

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func (f importedFolder) writeSections(name string, words ...string) {
	var text []byte
	for _, word := range words {
		text = fmt.Appendf(text, "# %[1]s\n\nThe %[1]sa %[1]sb concerns a %[1]sc whose %[1]sd records are %[1]se. They were %[1]sf by "+
			"the %[1]sg %[1]sh before the %[1]si was %[1]sj. Nobody %[1]sk the %[1]sl team has %[1]sm the %[1]sn report.\n\n", word)
	}
	require.NoError(f.t, os.WriteFile(f.path(name), text, 0o600))
}

// The twin is the cluster itself, just before it goes back. Files take the names that innocent ones have left.
func TestTheSameFilesAreServedAfterLostRenamesAndRetractions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 2, 20} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, s := start(t, smallest)
			f, random, names := newImportedFolder(t, c), seeded(seed), 0
			isRetracted, vacant := map[string]bool{}, []string(nil)
			name := func() (taken string) {
				if names++; len(vacant) == 0 || random.IntN(3) == 0 {
					return fmt.Sprintf("n%d.md", names)
				}
				taken, vacant = vacant[0], vacant[1:]
				return taken
			}
			add := func() string {
				added := name()
				f.writeSections(added, fmt.Sprintf("w%dx", names))
				isRetracted[added] = false
				return added
			}
			for range 6 {
				add()
			}
			f.load()
			s.permit("folder:files viewer user:ana")
			var want []string
			rollBack(c, []string{"versions-0"}, func() {
				last := add()
				f.load()
				for range 16 {
					if random.IntN(2) == 0 {
						last = slices.Sorted(maps.Keys(isRetracted))[random.IntN(len(isRetracted))]
					}
					switch random.IntN(4) {
					case 0:
						last = add()
					case 1:
						s.retract("files/" + last)
						isRetracted[last] = true
					default:
						to := name()
						f.move(last, to)
						isRetracted[to] = isRetracted[last]
						if delete(isRetracted, last); !isRetracted[to] {
							vacant = append(vacant, last)
						}
						last = to
					}
					f.load()
				}
				want = s.texts("ana")
			})
			awaitHeld(t, c, 0)
			if seed%2 == 1 {
				f.load()
			}
			picket(t, "release", "--accept-gap", "--dir", c.Dir)
			c.WaitReady()
			require.Subset(t, want, s.texts("ana"))
			f.load()
			c.WaitReady()
			require.NotEmpty(t, want)
			require.ElementsMatch(t, want, s.texts("ana"))
		})
	}
}

func TestALostRetractionFollowsASectionThatWasCutOut(t *testing.T) {
	c, s := start(t, smallest)
	f := newImportedFolder(t, c)
	f.writeSections("old.md", "amber", "basalt", "cobalt")
	f.writeSections("added.md", "opal", "onyx")
	f.load()
	s.permit("folder:files viewer user:ana")
	rollBack(c, []string{"versions-0"}, func() {
		f.writeSections("added.md", "zircon", "opal", "onyx")
		f.load()
		for _, id := range []string{"files/old.md", "files/added.md"} {
			req := strikeFirstChunk(id)
			req.Retractions[0].ExpectedVersion = &s.get("ana", id).Version
			require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), req)))
		}
		f.writeSections("old.md", "basalt", "cobalt")
		f.writeSections("added.md", "opal", "onyx")
		f.writeSections("cut1.md", "amber")
		f.writeSections("cut2.md", "zircon")
		f.load()
	})
	awaitHeld(t, c, 0)
	said := picket(t, "release", "--accept-gap", "--dir", c.Dir)
	f.load()
	c.WaitReady()
	require.NotRegexp(t, "amber|zircon", fmt.Sprint(s.texts("ana")))
	require.Contains(t, said, "files/cut2.md")
}

func TestALostRetractionReachesTheFileThatItsSectionCameFrom(t *testing.T) {
	t.Parallel()
	for _, importedAs := range []string{"", "other.md"} { // during the hold
		t.Run(importedAs, func(t *testing.T) {
			c, s := start(t, smallest)
			f := newImportedFolder(t, c)
			f.writeSections("a.md", "amber", "basalt", "cobalt", "zircon")
			f.writeSections("x.md", "opal")
			f.load()
			s.permit("folder:files viewer user:ana")
			rollBack(c, []string{"versions-0"}, func() {
				f.writeSections("a.md", "amber", "basalt")
				f.writeSections("half.md", "cobalt", "zircon")
				f.load()
				f.writeSections("half.md", "cobalt")
				f.writeSections("cut.md", "zircon")
				f.load()
				s.retract("files/cut.md")
			})
			if awaitHeld(t, c, 0); importedAs != "" {
				require.NoError(t, os.Remove(f.path("cut.md")))
				f.writeSections(importedAs, "zircon")
				f.load()
			}
			said := picket(t, "release", "--accept-gap", "--dir", c.Dir)
			c.WaitReady()
			require.NotContains(t, fmt.Sprint(s.texts("ana")), "zircon")
			if f.load(); importedAs == "" {
				require.Contains(t, said, "files/a.md")
				s.put(&pb.Document{Id: "files/a.md", Chunks: doc("", "The rest.").Chunks, Reinstate: true})
			}
			require.NotContains(t, fmt.Sprint(s.texts("ana")), "zircon")
			s.sees("ana", "files/a.md", true, s.allWrites())
			s.sees("ana", "files/x.md", true)
		})
	}
}

func TestALostRetractionTellsANamesakeFromASectionUnderTheOldName(t *testing.T) {
	t.Parallel()
	for _, word := range []string{"cobalt", "zircon"} {
		t.Run(word, func(t *testing.T) {
			c, s := start(t, smallest)
			f := newImportedFolder(t, c)
			f.writeSections("a.md", "amber", "basalt", "cobalt")
			f.load()
			s.permit("folder:files viewer user:ana")
			rollBack(c, []string{"versions-0"}, func() {
				f.move("a.md", "b.md")
				f.load()
				f.move("b.md", "c.md")
				f.load()
				f.writeSections("c.md", "amber", "basalt")
				f.writeSections("b.md", word)
				f.load()
				s.retract("files/b.md")
			})
			awaitHeld(t, c, 0)
			picket(t, "release", "--accept-gap", "--dir", c.Dir)
			c.WaitReady()
			require.NotContains(t, fmt.Sprint(s.texts("ana")), word)
			f.load()
			require.NotContains(t, fmt.Sprint(s.texts("ana")), word)
			if word == "zircon" {
				s.sees("ana", "files/c.md", true)
			}
		})
	}
}

func TestEachLostRetractionNeedsARepeatOfItsOwn(t *testing.T) {
	c, s := start(t, smallest)
	text := func(id string, i int) *pb.Document {
		d := doc(id, []string{"Floods of every kind are covered.", "Mr Quill has a heart condition.", "Nothing is left."}[i])
		d.Reinstate = true
		return d
	}
	// The digits of an id are the texts that are put during the hold. Each r is a retraction.
	ids := []string{"r1", "1", "r", "r1r", "r2r2", "1r2", "r1r2"}
	for _, id := range ids {
		s.share("ana", text(id, 0))
	}
	replay := func(id, acts string) {
		for _, act := range acts {
			if act == 'r' {
				s.retract(id)
			} else {
				s.put(text(id, int(act-'0')))
			}
		}
	}
	rollBack(c, []string{"versions-0"}, func() {
		for _, id := range ids {
			replay(id, "r1r2")
		}
	})
	awaitHeld(t, c, 0)
	for _, id := range ids {
		replay(id, id)
	}
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	require.NotRegexp(t, "Floods|Quill", fmt.Sprint(s.texts("ana")))
	s.sees("ana", "r1r2", true)
	for _, id := range ids {
		for i := range 2 {
			again := docs(&pb.Document{Id: id, Chunks: text(id, i).Chunks})
			refused(t, errorOf(s.PutDocuments(s.ctx(), again)), connect.CodeFailedPrecondition, "reinstate")
		}
	}
}

func TestARepeatedRetractionHoldsBackNoLaterEdit(t *testing.T) {
	c, s := start(t, smallest)
	f := newImportedFolder(t, c)
	f.writeSections("a.md", "amber")
	f.load()
	f.move("a.md", "b.md")
	f.load()
	s.permit("folder:files viewer user:ana", "doc:new viewer user:ana")
	feed := func(texts ...string) {
		require.NoError(t, errorOf(s.PutDocuments(s.ctx(), &pb.PutDocumentsRequest{Load: &pb.Load{}, Documents: []*pb.Document{doc("new", texts...)}})))
	}
	acts := func() {
		feed("Mr Quill has a heart condition.")
		s.retract("files/a.md", "new")
	}
	rollBack(c, []string{"versions-0"}, func() {
		acts()
		s.retract("files/b.md")
	})
	awaitHeld(t, c, 0)
	acts()
	for _, id := range []string{"files/b.md", "new"} {
		s.put(&pb.Document{Id: id, Chunks: doc(id, "Nothing is left.").Chunks, Reinstate: true})
	}
	require.NotContains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), "files/")
	c.WaitReady()
	f.writeSections("b.md", "zircon", "topaz")
	feed("Nothing is left.", "Floods of every kind are covered.")
	f.load()
	require.Len(t, s.texts("ana"), 4)

	o, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer o.Close()
	for _, of := range token.Stores {
		found, err := o.Read(t.Context(), of, &wire.GetRequest{Keys: [][]byte{keys.RetractionTraceKey, keys.TracesRepeatedKey}})
		require.NoError(t, err)
		require.Empty(t, found.Values, "traces are only in the history")
	}
}

func TestASecondReleaseLeavesCorrectionsAlone(t *testing.T) {
	options := smallest
	options.Replicas = 3
	c, s := start(t, options)
	f := newImportedFolder(t, c)
	f.writeSections("other.md", "opal")
	f.load()
	s.permit("folder:files viewer user:ana")
	rollBack(c, []string{"versions-0"}, func() {
		f.writeSections("other.md", "opal", "amber")
		f.load()
		s.retract("files/other.md")
	})
	awaitHeld(t, c, 0)
	c.Stop("index-0-2")
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	f.writeSections("other.md", "opal")
	picket(t, "import", "--dir", c.Dir, "--folders", "--reinstate-unknown", f.root)
	c.Start("index-0-2")
	rig.Eventually(t, "the voter answers", func() bool { return c.Status("index-0-2") != nil })
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	f.writeSections("other.md", "opal", "topaz")
	f.load()
	require.Len(t, s.texts("ana"), 2)
}

func TestAPurgeCountsThoughItsGatewayStoppedWhileThePermissionStoreWasDown(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"kept", "lost", "older"} {
		t.Run(disk, func(t *testing.T) {
			c, s := start(t, quickToErase())
			f := newImportedFolder(t, c)
			f.writeSections("a.md", "amber")
			f.writeSections("x.md", "opal")
			f.load()
			s.permit("folder:files viewer user:ana")
			c.Stop("gateway-0")
			putBack := c.CopyDisk("gateway-0")
			c.Start("gateway-0")
			c.WaitReady()
			s.put(doc("last", "This write outlasts the loss."))
			rollBack(c, []string{"versions-0"}, func() {
				f.move("a.md", "b.md")
				f.move("x.md", "y.md")
				f.load()
				c.Stop("permissions-0")
				require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "files/b.md"})))
				if c.Kill("gateway-0"); disk == "lost" {
					c.Wipe("gateway-0")
				} else if disk == "older" {
					putBack()
				}
				c.Start("permissions-0", "gateway-0")
				awaitErased(t, c, "ambera amberb")
			})
			awaitHeld(t, c, 0)
			said := picket(t, "release", "--accept-gap", "--dir", c.Dir)
			f.load()
			if s.sees("ana", "files/b.md", false); disk == "kept" {
				require.Contains(t, said, "files/b.md", "only the saved trace has this id")
			}
			require.Contains(t, said, "gateway-0 may have left no trace")
			require.Contains(t, said, "files/x.md", "the innocent file that the doubt closes is listed")
			picket(t, "import", "--dir", c.Dir, "--reinstate-unknown", f.path("y.md"))
			s.sees("ana", "files/y.md", true)
			s.sees("ana", "files/b.md", false)
		})
	}
}

func TestAPurgeCountsThoughItsGatewayWasRemovedWithTheTrace(t *testing.T) {
	options := quickToErase()
	options.Gateways = 2
	c, s := start(t, options)
	f := newImportedFolder(t, c)
	f.writeSections("a.md", "amber")
	f.writeSections("x.md", "opal")
	f.load()
	s.permit("folder:files viewer user:ana")
	rollBack(c, []string{"versions-0"}, func() {
		f.move("a.md", "b.md")
		f.load()
		c.Stop("permissions-0")
		require.NoError(t, errorOf(retentionOf(open(t, c, 1)).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "files/b.md"})))
		c.Kill("gateway-1")
		c.Start("permissions-0")
		picket(t, "gateway", "remove", "--dir", c.Dir, "--lost", "gateway-1")
		awaitErased(t, c, "ambera amberb")
	})
	awaitHeld(t, c, 0)
	said := picket(t, "release", "--accept-gap", "--dir", c.Dir)
	f.load()
	s.sees("ana", "files/b.md", false)
	s.sees("ana", "files/x.md", true)
	require.Contains(t, said, "a removed gateway")
}
