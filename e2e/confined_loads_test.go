package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

// A marineFeed has files, and a confined key to load them with.
type marineFeed struct {
	t        *testing.T
	c        *rig.Cluster
	key, dir string
}

func (f marineFeed) path(name string) string { return filepath.Join(f.dir, name) }

func (f marineFeed) write(name string, lines ...string) {
	require.NoError(f.t, os.MkdirAll(filepath.Dir(f.path(name)), 0o755))
	require.NoError(f.t, os.WriteFile(f.path(name), []byte(strings.Join(lines, "\n")+"\n"), 0o644))
}

func (f marineFeed) run(succeeds bool, args string) string {
	f.t.Helper()
	cmd := commandWith(f.t, f.c, f.key, strings.Fields(args+" --source=marine")...)
	cmd.Dir = f.dir
	out, err := cmd.CombinedOutput()
	require.Equal(f.t, succeeds, err == nil, string(out))
	return string(out)
}

func (f marineFeed) importAsAdmin(root string) {
	mustRun(f.t, "import", "--dir", f.c.Dir, "--cache", f.path("cache"), "--folders", f.path(root))
}

const importMarine = "import --cache=cache --folders marine"

func TestOnlyFilesWhoseTextCrossesRootsWaitForAnotherKey(t *testing.T) {
	withConfinedKeys(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		const master, pilots = "The master is suspected of scuttling the vessel off Spain.", "Pilots must have a licence."
		f := marineFeed{t, c, key, t.TempDir()}
		f.write("law/advice.md", "Counsel advises that the estate should settle without delay.")
		f.write("law/minutes.md", "The partners met in June and resolved nothing.")
		f.write("law/retainer.md", "The retainer is renewed each spring.")
		f.write("law/notes.md")
		f.write("marine/port.md", master, "", pilots)
		f.write("marine/hull.md", "The hull is covered for two million pounds.")
		f.importAsAdmin("law")
		f.run(true, importMarine)
		admin.permit("folder:marine viewer user:bo", "folder:law viewer user:bo", "doc:marine/port.md blocked user:bo",
			"doc:law/advice.md blocked user:bo", "doc:law/notes.md blocked user:bo", "doc:law/minutes.md blocked user:bo")

		require.NoError(t, os.Remove(f.path("law/minutes.md")))
		f.importAsAdmin("law")
		f.write("marine/notes.md", "Tides are high at the equinox in this harbour.")
		f.write("marine/minutes.md", "The underwriters agreed on new rates for tankers.")
		f.run(true, importMarine)
		require.NoError(t, os.Remove(f.path("law/notes.md")))
		f.importAsAdmin("law")
		for _, namesake := range []string{"marine/notes.md", "marine/minutes.md"} {
			require.NotNil(t, admin.get("ana", namesake))
			require.Nil(t, admin.get("bo", namesake), namesake)
		}

		f.write("law/new.md", master)
		f.importAsAdmin("law")
		f.write("marine/port.md", pilots)
		require.NoError(t, os.Rename(f.path("law/advice.md"), f.path("marine/moved.md")))
		f.write("marine/hull.md", "The hull is no longer covered.")
		for range 2 {
			require.Contains(t, f.run(false, importMarine), `served: "marine/moved.md" "marine/port.md".`)
			require.Equal(t, uint64(2), admin.get("ana", "marine/hull.md").GetVersion())
			require.Nil(t, admin.get("ana", "marine/moved.md"))
		}
		f.importAsAdmin("marine")
		f.run(true, importMarine)
		require.NotNil(t, admin.get("ana", "marine/moved.md"))
		require.Nil(t, admin.get("bo", "marine/moved.md"))
		require.Nil(t, admin.get("bo", "law/new.md"))
	})
}

func TestAConfinedKeysNamesakeOfARetractedFileIsAQuestion(t *testing.T) {
	withConfinedKeys(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		f := marineFeed{t, c, key, t.TempDir()}
		f.write("law/index.md", "Counsel thinks that the claim against the broker will fail.")
		f.write("law/other.md", "Another matter altogether is noted here.")
		f.importAsAdmin("law")
		mustRun(t, "retract", "--dir", c.Dir, "law/index.md")
		require.NoError(t, os.Remove(f.path("law/index.md")))
		f.importAsAdmin("law")
		admin.permit("folder:marine viewer user:ana", "folder:law viewer user:ana")
		f.write("marine/index.md", "Cargo on deck is not covered.")
		for range 2 {
			f.run(true, importMarine)
			require.Nil(t, admin.get("ana", "marine/index.md"))
		}
		mustRun(t, "review", "--dir", c.Dir, "--release", "doc:marine/index.md")
		f.run(true, importMarine)
		require.NotNil(t, admin.get("ana", "marine/index.md"))
		f.importAsAdmin("law")
		require.Nil(t, admin.get("ana", "law/index.md"))

		keyed, moved := c.Client(client.Config{Key: key, RetryFor: rig.Patience}), docs(doc("marine/index.md", "rust"))
		for giver, isFiles := range map[string]bool{"law/other.md": true, "law/index.md": false} {
			moved.Load, moved.Documents[0].MovedFrom = &pb.Load{Source: "marine", Files: isFiles}, []string{giver}
			refused(t, errorOf(keyed.PutDocuments(admin.ctx(), proto.CloneOf(moved))), connect.CodePermissionDenied, giver)
		}
	})
}

func TestWhatClosesAppliesBesideARowThatAKeyMayNotWrite(t *testing.T) {
	c, admin := start(t, smallClusterWith(cluster.Embedding{}))
	f := marineFeed{t, c, createKey(t, c, "--scope=documents,permissions", "--folder=marine", "marine"), t.TempDir()}
	rows := []string{"doc:marine/hull,parent,folder:marine", "folder:marine,viewer,user:ben", "folder:marine,viewer,user:ana"}
	f.write("acl.csv", append(rows, "folder:marine,viewer,user:leaver")...)
	f.run(true, "sync acl.csv")
	admin.put(doc("marine/hull", "rust"))
	f.write("acl.csv", append(rows, "doc:marine/hull,blocked,user:ben", "folder:marine,viewer,user:cy", "folder:marnie,viewer,user:cy")...)
	require.Contains(t, f.run(false, "sync --complete acl.csv"), "marnie")
	for user, reads := range map[string]bool{"ana": true, "leaver": false, "ben": false, "cy": false} {
		require.Equal(t, reads, admin.get(user, "marine/hull") != nil, user)
	}

	admin.permit("-folder:marine viewer user:ana")
	f.write("acl.csv", rows[0], rows[1], "folder:marnie,viewer,user:ana")
	f.run(false, "sync --complete acl.csv")
	f.write("acl.csv", append(rows, "folder:marine,viewer,user:joiner")...)
	f.run(true, "sync --complete acl.csv")
	require.Nil(t, admin.get("ana", "marine/hull"), "a refused sync ends no pin")
}

func TestEveryKindOfRestrictionAppliesBesideARowThatAKeyMayNotWrite(t *testing.T) {
	closings := map[string][]string{
		"level":    {"doc:marine/level,level,2,"},
		"until":    {"doc:marine/until,viewer,user:ben,2020-01-01T00:00:00Z"},
		"inherit":  {"doc:marine/inherit,inherit,false,"},
		"requires": {"doc:marine/requires,requires,group:cleared,"},
		"walled":   {"doc:marine/walled,parent,folder:marine/board,", "folder:marine/board,blocked,user:ben,"},
		"moved":    {"doc:marine/moved,parent,folder:marine/new,", "folder:marine/new,parent,folder:marine,"},
	}
	for name, foreign := range map[string][]string{
		"sync":   {"folder:marnie,viewer,user:cy,", "doc:marine/stray,parent,folder:marnie,"},
		"import": {"folder:marnie,blocked,user:cy,", "group:cleared,member,user:ben,"},
		"beside": {"folder:marnie,blocked,user:cy,", "folder:marine,veiwer,user:cy,"},
	} {
		t.Run(name, func(t *testing.T) {
			withConfinedKeys(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
				f := marineFeed{t, c, key, t.TempDir()}
				rows := []string{"object,relation,subject,until", "folder:marine/open,parent,folder:marine,", "folder:marine/open,viewer,user:ben,",
					"folder:marine/board,parent,folder:marine/open,", "doc:marine/hull,parent,folder:marine/open,"}
				before, after := slices.Clone(rows), slices.Concat(rows, []string{"folder:marine/open,viewer,user:cy,"}, foreign)
				for id, closing := range closings {
					row := "doc:marine/" + id + ",parent,folder:marine/open,"
					if id == "until" {
						row = "doc:marine/until,viewer,user:ben,"
						before, after = append(before, "doc:marine/until,parent,folder:marine,"), append(after, "doc:marine/until,parent,folder:marine,")
					} else if !strings.Contains(closing[0], ",parent,") {
						after = append(after, row)
					}
					before, after = append(before, row), append(after, closing...)
				}
				f.write("acl.csv", before...)
				f.run(true, "sync acl.csv")
				for id := range closings {
					admin.put(doc("marine/"+id, "rust"))
					require.NotNil(t, admin.get("ben", "marine/"+id), id)
				}
				admin.put(doc("marine/hull", "rust"))
				f.write("acl.csv", after...)
				require.Contains(t, f.run(false, strings.Replace(name, "beside", "sync", 1)+" --allow-unknown acl.csv"), "only what closes")
				for id := range closings {
					assert.Nil(t, admin.get("ben", "marine/"+id), id)
				}
				require.NotNil(t, admin.get("ben", "marine/hull"))
				require.Nil(t, admin.get("cy", "marine/hull"), "nothing is granted")

				f.write("acl.csv", append(slices.DeleteFunc(after, func(row string) bool { return slices.Contains(foreign, row) }),
					"folder:marine/new,viewer,user:cy,")...)
				f.run(true, "sync --allow-unknown --complete acl.csv")
				for _, id := range []string{"hull", "walled", "moved"} {
					assert.NotNil(t, admin.get("cy", "marine/"+id), "the mended file puts back what was taken out: "+id)
				}
			})
		})
	}
}

func TestAConfinedFeedsExpiriesAndDeletionsApplyBesideWhatItMayNotWrite(t *testing.T) {
	withConfinedKeys(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		const text = `"chunks": [{"text": "rust"}]`
		admin.permit("folder:marine viewer user:ana", "doc:policy viewer user:ana")
		admin.put(doc("policy", "paint"))
		for i, bad := range []struct{ line, row string }{
			{line: `{"id": "marnie/hull", ` + text + `}`},
			{line: `{"id": "policy", "deleted": true}`},
			{line: `{"id": "policy", "moved_from": ["marine/other"], ` + text + `}`},
			{line: `{"id": "marine/taken", "moved_from": ["policy"], ` + text + `}`},
			{row: "folder:marnie,viewer,user:cy"},
		} {
			f := marineFeed{t, c, key, t.TempDir()}
			ended, deleted := fmt.Sprint("marine/ended", i), fmt.Sprint("marine/deleted", i)
			f.write("acl.csv", "doc:"+ended+",parent,folder:marine", "doc:"+deleted+",parent,folder:marine", "doc:marine/other,parent,folder:marine")
			f.write("feed.jsonl", `{"id": "`+ended+`", `+text+`}`, `{"id": "`+deleted+`", `+text+`}`, `{"id": "marine/other", `+text+`}`)
			f.run(true, "import --cache=cache feed.jsonl acl.csv")
			require.NotNil(t, admin.get("ana", ended))
			f.write("more.csv", "folder:marine,viewer,user:ana", bad.row)
			f.write("feed.jsonl", `{"id": "`+ended+`", "expires_at": "2020-01-01", `+text+`}`, `{"id": "`+deleted+`", "deleted": true}`, bad.line)
			f.run(false, "import --cache=cache feed.jsonl more.csv")
			assert.Nil(t, admin.get("ana", ended), bad)
			assert.Nil(t, admin.get("ana", deleted), bad)
			assert.Contains(t, admin.get("ana", "policy").String(), "paint", bad)
		}
	})
}

func TestAFolderKeysLoadRestrictsWhileTheVersionStoreIsDown(t *testing.T) {
	t.Parallel()
	for _, load := range []string{"sync --allow-unknown", "sync", "import --cache=cache", "import --cache=cache feed.jsonl"} {
		t.Run(load, func(t *testing.T) {
			c, admin := start(t, smallClusterWith(cluster.Embedding{}))
			f := marineFeed{t, c, createKey(t, c, "--scope=documents,permissions", "--folder=marine", "marine"), t.TempDir()}
			admin.permit("folder:marine viewer user:ben", "folder:marine viewer user:ana")
			rows := []string{"doc:marine/hull,parent,folder:marine", "doc:marine/early,viewer,user:ben"}
			f.write("acl.csv", rows...)
			f.run(true, "sync acl.csv")
			admin.put(doc("marine/hull", "rust"))
			f.write("feed.jsonl", `{"id": "marine/hull", "chunks": [{"text": "paint"}]}`)

			// Only the version store can say that the key may name the ids that are in no folder.
			const wall = "doc:marine/hull,blocked,user:ben"
			later := []string{"doc:marine/early,blocked,user:ana", "folder:marine/new,parent,folder:marine", "folder:marine/new,blocked,user:ben"}
			f.write("acl.csv", slices.Concat(rows, later, []string{wall})...)
			c.Kill(c.Role(cluster.Versions)...)
			cmd := commandWith(t, c, f.key, strings.Fields(load+" acl.csv --source=marine")...)
			var output bytes.Buffer
			cmd.Dir, cmd.Stdout, cmd.Stderr = f.dir, &output, &output
			require.NoError(t, cmd.Start())
			rig.Eventually(t, "the wall is saved", func() bool { return strings.Contains(mustRun(t, "export", "--dir", c.Dir), wall) })

			c.Start(c.Role(cluster.Versions)...)
			if cmd.Wait() != nil { // on a slow machine, the store's start may outlast the client's patience
				require.Contains(t, output.String(), "unavailable")
				c.WaitReady()
				f.run(true, load+" acl.csv")
			}
			c.WaitReady()
			require.NotContains(t, output.String(), "outside")
			exported := mustRun(t, "export", "--dir", c.Dir)
			for _, row := range later {
				require.Contains(t, exported, row)
			}
			require.Nil(t, admin.get("ben", "marine/hull"))
			require.NotNil(t, admin.get("ana", "marine/hull"))
		})
	}
}

func TestAKeyOfAFolder(t *testing.T) {
	service := embedtest.Start(t)
	c, admin := start(t, smallClusterWith(cluster.Embedding{
		Space:  embed.Space{Dimensions: 1536, Model: embedtest.Model},
		Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
	}))
	admin.permit("folder:marine viewer user:ana", "folder:legal viewer user:lee")
	key := createKey(t, c, "--scope=documents,permissions", "--folder=marine", "marine")
	keyed := session{c.Client(client.Config{Key: key, RetryFor: rig.Patience}), t}
	denied := func(t *testing.T, req *pb.WritePermissionsRequest) {
		t.Helper()
		refused(t, errorOf(keyed.WritePermissions(keyed.ctx(), req)), connect.CodePermissionDenied, "key:marine")
	}

	t.Run("has no power over what only takes the folder's walls", func(t *testing.T) {
		admin.in(t).permit("doc:memo parent folder:board", "folder:board parent_walls folder:marine")
		denied(t, changes("doc:memo viewer user:ana"))
	})
	t.Run("gets the first answer to a repeat", func(t *testing.T) {
		keyed.in(t).permit("doc:marine/keel parent folder:marine", "doc:marine/keel viewer user:lee")
		req, other := changes("-doc:marine/keel parent folder:marine"), changes("doc:marine/keel viewer user:ana")
		req.RequestId, other.RequestId = "unfile", "unfile"
		first, err := keyed.WritePermissions(keyed.ctx(), req)
		require.NoError(t, err)
		second, err := keyed.WritePermissions(keyed.ctx(), req)
		require.NoError(t, err)
		require.Equal(t, first.Token, second.Token)
		denied(t, other)
	})
	t.Run("overwrites nothing that leaves while its put is embedded", func(t *testing.T) {
		admin := admin.in(t)
		admin.permit("doc:marine/wreck parent folder:marine")
		admin.put(doc("marine/wreck", "the evidence"))
		move := sync.OnceValue(func() error {
			return errorOf(admin.WritePermissions(admin.ctx(), changes("doc:marine/wreck parent folder:legal")))
		})
		service.SetFault(func(http.ResponseWriter, *http.Request, embedtest.Request) bool { return move() != nil })
		defer service.SetFault(nil)
		require.ErrorContains(t, errorOf(keyed.tryPut(doc("marine/wreck", "something else"))), "NO_RIGHT")
		require.Equal(t, uint64(1), admin.get("lee", "marine/wreck").GetVersion())
	})
	t.Run("files again what its own sync took out, and not what a person did", func(t *testing.T) {
		f, admin := marineFeed{t, c, key, t.TempDir()}, admin.in(t)
		night := func(folder string, badRows ...string) {
			f.write("acl.csv", append(badRows, "folder:marine/"+folder+",parent,folder:marine",
				"doc:marine/a,parent,folder:marine/"+folder, "doc:marine/b,parent,folder:marine/"+folder)...)
			f.run(len(badRows) == 0, "sync --complete acl.csv")
		}
		night("open")
		keyed.in(t).put(doc("marine/a", "rust"), doc("marine/b", "paint"))
		night("closed", "doc:marine/a,viewer,user:lee", "doc:marine/a,vewer,user:bo")
		require.Nil(t, admin.get("ana", "marine/a"))
		admin.permit("-doc:marine/b parent folder:marine/open")
		night("closed")
		require.NotNil(t, admin.get("ana", "marine/a"))
		require.Nil(t, admin.get("ana", "marine/b"))
		denied(t, changes("doc:marine/b viewer user:ana"))
	})
	t.Run("deletes the rest when a person has moved a deleted document out", func(t *testing.T) {
		f, admin := marineFeed{t, c, key, t.TempDir()}, admin.in(t)
		admin.permit("doc:marine/kept parent folder:legal", "doc:marine/gone parent folder:marine")
		admin.put(doc("marine/kept", "the evidence"), doc("marine/gone", "an old rate"))
		f.write("feed.jsonl", `{"id": "marine/kept", "deleted": true}`, `{"id": "marine/gone", "deleted": true}`)
		require.Contains(t, f.run(false, "import --cache=cache feed.jsonl"), `served: "marine/kept".`)
		require.Nil(t, admin.get("ana", "marine/gone"))
		require.NotNil(t, admin.get("lee", "marine/kept"))
	})
	t.Run("fails for a line of what a person has moved out only while that brings something new", func(t *testing.T) {
		f, admin := marineFeed{t, c, key, t.TempDir()}, admin.in(t)
		admin.permit("doc:marine/deck parent folder:marine")
		for i, fields := range []string{`"title": "Deck"`, `"title": "Decks"`, `"title": "Decks", "expires_at": "2099-01-01"`} {
			f.write("feed.jsonl", `{"id": "marine/deck", `+fields+`, "chunks": [{"text": "teak"}]}`)
			f.run(i == 0, "import --cache=cache feed.jsonl")
			admin.permit("doc:marine/deck parent folder:legal")
			mustRun(t, "import", "--dir", c.Dir, "--source=marine", f.path("feed.jsonl"))
			f.run(true, "import --cache=cache feed.jsonl")
		}
	})
	t.Run("files a new id that only its own source has granted", func(t *testing.T) {
		f, admin := marineFeed{t, c, key, t.TempDir()}, admin.in(t)
		f.write("acl.csv", "doc:marine/early,viewer,user:ben", "folder:marine/later,viewer,user:cy", "doc:marine/shared,viewer,user:ben")
		f.run(true, "import --cache=cache acl.csv")
		admin.permit("doc:marine/shared viewer user:lee")
		denied(t, changes("doc:marine/shared parent folder:marine"))
		f.write("places.csv", "folder:marine/later,parent,folder:marine", "doc:marine/early,parent,folder:marine/later")
		f.write("feed.jsonl", `{"id": "marine/early", "chunks": [{"text": "teak"}]}`)
		f.run(true, "import --cache=cache places.csv feed.jsonl")
		require.NotNil(t, admin.get("cy", "marine/early"))
	})
	t.Run("imports the rest when a person has moved some files out", func(t *testing.T) {
		f, admin := marineFeed{t, c, key, t.TempDir()}, admin.in(t)
		f.write("marine/hull.md", "The hull is covered for two million pounds.")
		f.write("marine/fraud/master.md", "The master is suspected of scuttling the vessel.")
		f.run(true, importMarine)
		admin.permit("folder:marine/fraud parent folder:legal")
		f.write("marine/hull.md", "The hull is no longer covered.")
		f.run(true, importMarine)

		f.write("marine/hull.md", "The hull has been sold for scrap.")
		f.write("marine/fraud/master.md", "The master has been cleared by the court.")
		f.write("marine/fraud/crew/mate.md", "The mate was seen ashore that night.")
		require.Contains(t, f.run(false, importMarine), `served: "marine/fraud/crew/mate.md" "marine/fraud/master.md".`)
		require.Equal(t, uint64(3), admin.get("ana", "marine/hull.md").GetVersion())
		require.Equal(t, uint64(1), admin.get("lee", "marine/fraud/master.md").GetVersion())
		require.Nil(t, admin.get("ana", "marine/fraud/master.md"))
	})
}
