package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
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

func TestAConfinedKeyImportsNoFiles(t *testing.T) {
	withConfinedKey(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		f := marineFeed{t, c, key, t.TempDir()}
		f.write("marine/port.md", "Pilots must have a licence.")
		for _, args := range []string{"--folders marine", "marine/port.md"} {
			require.Contains(t, f.run(false, "import --cache=cache "+args), "use a key that isn't confined")
		}
		require.Nil(t, admin.get("ana", "marine/port.md"))
	})
}

// A document is split, and a person files one part in another's folder. The key gives the rest its footer back, and moves it.
func TestAConfinedFeedSplitsAndMovesItsDocuments(t *testing.T) {
	withConfinedKey(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		const (
			rest   = `{"text": "Hail damage to a roof is covered in full."}, {"text": "Claims are paid within thirty days of the survey."}`
			part   = `{"text": "The reserve for the Tern claim is nine hundred pounds."}`
			footer = `{"text": "Larkmoor is authorised and regulated by the conduct authority."}`
			split  = `"moved_from": ["marine/a"], "moved_at": "2026-01-01T02:00:00Z", `
		)
		f := marineFeed{t, c, key, t.TempDir()}
		line := func(id, move string, chunks ...string) string {
			return `{"id": "` + id + `", ` + move + `"chunks": [` + strings.Join(chunks, ", ") + `]}`
		}
		night := func(lines ...string) {
			f.write("feed.jsonl", lines...)
			f.run(true, "import --cache=cache --as-of=now feed.jsonl")
		}
		admin.permit("doc:marine/a parent folder:marine", "doc:marine/b parent folder:marine", "doc:marine/c parent folder:marine")
		admin.permit("folder:marine viewer user:bo", "doc:marine/a blocked user:bo")
		night(line("marine/a", "", rest, part, footer))
		night(line("marine/a", split, rest), line("marine/b", split, part, footer))
		require.NotNil(t, admin.get("ana", "marine/b"))
		require.Nil(t, admin.get("bo", "marine/b"))

		admin.permit("doc:marine/b parent folder:legal")
		night(line("marine/a", split, rest, footer))
		require.Contains(t, admin.get("ana", "marine/a").String(), "authorised")
		night(line("marine/c", `"moved_from": ["marine/a"], "moved_at": "2026-01-03T02:00:00Z", `, rest))
		require.NotNil(t, admin.get("ana", "marine/c"))
		require.Nil(t, admin.get("bo", "marine/c"))
	})
}

// The key's folder lies in the company's, which the key can't list. A load replaces a draft and files it there.
func TestAConfinedLoadKeepsTheViewersAboveItsFolderFromWhatItMoves(t *testing.T) {
	withConfinedKey(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		admin.permit("folder:marine parent folder:company", "folder:company viewer user:cy")
		f := marineFeed{t, c, key, t.TempDir()}
		f.write("feed.jsonl", `{"id": "marine/plan", "chunks": [{"text": "the draft"}]}`)
		f.run(true, "import --cache=cache feed.jsonl")

		// The put is denied, which ends the load between the move and the replacement.
		f.write("acl.csv", "doc:marine/plan,parent,folder:marine")
		f.write("feed.jsonl", `{"id": "marine/plan", "text_from": ["contract"], "chunks": [{"text": "the final text"}]}`)
		f.run(false, "import --cache=cache feed.jsonl acl.csv")
		require.Contains(t, mustRun(t, "export", "--dir", c.Dir), "doc:marine/plan,parent,folder:marine")
		require.Nil(t, admin.get("cy", "marine/plan"))

		f.write("feed.jsonl", `{"id": "marine/plan", "chunks": [{"text": "the final text"}]}`)
		f.run(true, "import --cache=cache feed.jsonl acl.csv")
		require.Contains(t, admin.get("cy", "marine/plan").String(), "final")
		require.NotContains(t, mustRun(t, "export", "--dir", c.Dir), "picket-hold")
	})
}

func TestWhatClosesAppliesBesideARowThatAKeyMayNotWrite(t *testing.T) {
	c, admin := start(t, smallClusterWith(cluster.Embedding{}))
	f := marineFeed{t, c, createKey(t, c, "--scope=documents,permissions", "--prefix=marine/", "marine"), t.TempDir()}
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
	t.Parallel()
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
			withConfinedKey(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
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
	withConfinedKey(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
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

func TestAConfinedKeysLoadRestrictsWhileTheVersionStoreIsDown(t *testing.T) {
	t.Parallel()
	for _, load := range []string{"sync --allow-unknown", "sync", "import --cache=cache", "import --cache=cache feed.jsonl"} {
		t.Run(load, func(t *testing.T) {
			c, admin := start(t, smallClusterWith(cluster.Embedding{}))
			f := marineFeed{t, c, createKey(t, c, "--scope=documents,permissions", "--prefix=marine/", "marine"), t.TempDir()}
			admin.permit("folder:marine viewer user:ben", "folder:marine viewer user:ana")
			rows := []string{"doc:marine/hull,parent,folder:marine", "doc:marine/early,viewer,user:ben"}
			f.write("acl.csv", rows...)
			f.run(true, "sync acl.csv")
			admin.put(doc("marine/hull", "rust"))
			f.write("feed.jsonl", `{"id": "marine/hull", "chunks": [{"text": "paint"}]}`)

			// These are about ids that are in no folder.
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

// A person's export has the departure of another's document. It is handed to the feed, with a wall added.
func TestWhatClosesAppliesBesideADepartureThatAKeyMayNotWrite(t *testing.T) {
	withConfinedKey(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		admin.permit("doc:marine/hull parent folder:marine", "folder:marine viewer user:bo", "doc:memo parent folder:board",
			"folder:board viewer user:bo", "folder:open viewer user:bo", "folder:marine viewer user:di")
		admin.put(doc("marine/hull", "rust"))
		admin.permit("-folder:board viewer user:bo")
		move := changes("doc:memo parent folder:open")
		move.KeepWalls = true
		require.NoError(t, errorOf(admin.WritePermissions(admin.ctx(), move)))
		rows := slices.DeleteFunc(strings.Split(mustRun(t, "export", "--dir", c.Dir), "\n"), func(row string) bool {
			return !strings.HasPrefix(row, "object,") && !strings.Contains(row, ",departure") && !strings.Contains(row, "marine")
		})
		f := marineFeed{t, c, key, t.TempDir()}
		for user, load := range map[string]string{"ana": "sync", "bo": "import --cache=cache"} {
			rows = append(rows, "doc:marine/hull,blocked,user:"+user)
			f.write("acl.csv", append(slices.Clone(rows), "folder:marine,viewer,user:lee")...)
			require.Contains(t, f.run(false, load+" acl.csv"), "doc:memo")
			require.Nil(t, admin.get(user, "marine/hull"), load)
			require.Nil(t, admin.get("lee", "marine/hull"), load)
		}
		require.NotNil(t, admin.get("di", "marine/hull"))
	})
}

// The export has the pins of another feed's rows, and the revocation of a parent that no feed has.
func TestAConfinedKeyLoadsItsOwnExport(t *testing.T) {
	withConfinedKey(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		asFeed := func() {
			rows := changes("doc:marine/a viewer user:bo")
			rows.Source = "hr"
			require.NoError(t, errorOf(admin.WritePermissions(admin.ctx(), rows)))
		}
		asFeed()
		admin.permit("doc:marine/a parent folder:marine", "doc:marine/b parent folder:marine", "doc:others viewer user:bo")
		admin.permit("-doc:marine/a viewer user:bo", "-doc:marine/b parent folder:marine", "-doc:others viewer user:bo")
		export, err := commandWith(t, c, key, "export").Output()
		require.NoError(t, err)
		require.Contains(t, string(export), "doc:marine/a,viewer_pin,user:bo~")
		require.NotContains(t, string(export), "doc:others")

		admin.permit("doc:marine/a viewer user:bo")
		require.Contains(t, exportedRows(t, c), "doc:marine/a,viewer,user:bo")
		for _, command := range []string{"import", "sync"} {
			f := marineFeed{t, c, key, t.TempDir()}
			f.write("export.csv", strings.ReplaceAll(strings.TrimSpace(string(export)), "marine/b", "marine/c")) // which is new here
			f.run(true, command+" export.csv")
		}
		asFeed()
		require.Contains(t, exportedRows(t, c), "doc:marine/a,viewer_revoked,user:bo")
		require.Contains(t, exportedRows(t, c), "doc:marine/c,parent_revoked,folder:picket-any")
	})
}
