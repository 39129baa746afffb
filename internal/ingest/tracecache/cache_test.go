package tracecache_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/tracecache"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

const sentences, filesOfRoot = 40, 6

func sentence(n int) string {
	return fmt.Sprintf("Quillon wrote sentence number %d of this long story down.", n)
}

func traceOf(n int) traceset.Trace {
	return traces.OfText([]*picketv1.Chunk{{Text: sentence(n)}}).All[0]
}

func document(id string, numbers ...int) *picketv1.Document {
	doc := &picketv1.Document{Id: id}
	for _, n := range numbers {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: sentence(n)})
	}
	return doc
}

// A cluster is a real version store. All have the same history's name, as one does that has gone back with all its nodes.
type cluster struct {
	*loadingtest.Store
	t *testing.T
	// listings counts the requests by prefix, and textsRead the documents whose traces were asked for.
	listings, textsRead int
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{Store: loadingtest.New(t), t: t}
	c.saveRoot("a", false)
	return c
}

func (c *cluster) DescribeDocuments(ctx context.Context, req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
	if req.GetPrefix() != "" {
		c.listings++
	} else if req.GetWithTraces() {
		c.textsRead += len(req.GetDocumentIds())
	}
	return c.Store.DescribeDocuments(ctx, req)
}

func (c *cluster) saveRoot(name string, isFile bool) {
	root := &picketv1.Root{Name: name, Path: []byte("/" + name), TypedPath: []byte("/" + name), IsFile: isFile}
	_, err := c.SaveRoots(c.t.Context(), &picketv1.SaveRootsRequest{Changes: []*picketv1.SaveRootsRequest_Change{{Root: root}}, RequestId: rand.Text()})
	require.NoError(c.t, err)
}

func (c *cluster) load(docs ...*picketv1.Document) {
	_, err := c.PutDocuments(c.t.Context(), &picketv1.PutDocumentsRequest{Documents: docs, Load: &picketv1.Load{Files: true}, RequestId: rand.Text()})
	require.NoError(c.t, err)
}

func allIDs() []string {
	ids := []string{"single.md"}
	for n := range filesOfRoot {
		ids = append(ids, fmt.Sprintf("a/%d.md", n), fmt.Sprintf("b/%d.md", n))
	}
	return slices.Sorted(slices.Values(ids))
}

func idsOf(docs []*picketv1.StoredDocument) (ids []string) {
	for _, doc := range docs {
		ids = append(ids, doc.GetId())
	}
	return ids
}

// act makes one random write to a file of the roots.
func (c *cluster) act(random *mathrand.Rand, roots []string) {
	id := roots[random.IntN(len(roots))]
	if id != "single.md" {
		id = fmt.Sprintf("%s/%d.md", id, random.IntN(filesOfRoot))
	}
	numbers := random.Perm(sentences)[:1+random.IntN(30)]
	found, err := c.Store.DescribeDocuments(c.t.Context(), &picketv1.DescribeDocumentsRequest{DocumentIds: []string{id}})
	require.NoError(c.t, err)
	kind := random.IntN(12)
	if len(found.GetDocuments()) == 0 || kind < 4 {
		c.load(document(id, numbers...))
		return
	}
	stored, req := found.GetDocuments()[0], &picketv1.WithdrawFilesRequest{RequestId: rand.Text()}
	lost := traces.OfText(document(id, numbers...).GetChunks()).All
	switch isServed := !stored.GetWithdrawn() && !stored.GetRetracted(); {
	case kind == 4 && isServed:
		err = c.Retract(id, random.Uint32N(stored.GetChunks()))
	case kind == 5 && isServed && random.IntN(3) == 0:
		err = c.Retract(id)
	case kind == 6 && !stored.GetHasRetractions():
		_, err = c.PutDocuments(c.t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{document(id, numbers...)}})
	case kind == 7:
		req.Files = []*picketv1.WithdrawFilesRequest_File{{DocumentId: id, Version: stored.GetVersion()}}
	case kind == 8: // as release 0.2.0 recorded it
		low, _ := lost.Split()
		req.Transfers = []*picketv1.Transfer{{From: id, Passages: low}}
	case kind == 9:
		req.Transfers = []*picketv1.Transfer{lost.Transfer(id, "elsewhere/1.md")}
	default:
		req.Transfers = []*picketv1.Transfer{lost.Transfer(id, "")}
	}
	if len(req.Files)+len(req.Transfers) > 0 {
		_, err = c.WithdrawFiles(c.t.Context(), req)
	}
	require.NoError(c.t, err)
}

// requireRight compares a cache's answers with those of reading everything.
func (c *cluster) requireRight(cache *tracecache.Cache) {
	t := c.t
	files, err := cache.Files(t.Context())
	require.NoError(t, err)
	var wanted []traceset.Trace
	for n := range sentences {
		wanted = append(wanted, traceOf(n))
	}
	holders, unread, err := cache.Holders(t.Context(), traceset.NewSet(wanted...))
	require.NoError(t, err)
	require.Empty(t, unread)
	cached, err := cache.TracesOf(t.Context(), allIDs())
	require.NoError(t, err)

	all, err := c.Store.DescribeDocuments(t.Context(), &picketv1.DescribeDocumentsRequest{DocumentIds: allIDs(), WithTraces: true})
	require.NoError(t, err)
	all.Documents = slices.DeleteFunc(all.Documents, func(doc *picketv1.StoredDocument) bool { return doc.GetOrigin() == picketv1.Origin_ORIGIN_NAMED })
	slices.SortFunc(all.Documents, func(a, b *picketv1.StoredDocument) int { return strings.Compare(a.GetId(), b.GetId()) })
	require.Equal(t, idsOf(all.GetDocuments()), idsOf(files))
	require.Len(t, cached, len(all.Documents))
	expected := map[traceset.Trace][]tracecache.Holder{}
	for i, doc := range all.Documents {
		stored := traces.OfRecord(doc)
		require.Equal(t, stored.Roles(), cached[doc.GetId()].Roles(), doc.GetId())
		for _, trace := range wanted {
			for _, known := range []traceset.Trace{trace.Inexact(), trace} {
				if roles := stored.Roles()[known]; roles != 0 {
					expected[trace] = append(expected[trace], tracecache.Holder{ID: doc.GetId(), Roles: roles, Exact: known.IsExact()})
				}
			}
		}
		doc.Traces, doc.RetractedTraces = nil, nil
		require.True(t, proto.Equal(doc, files[i]), doc.GetId())
	}
	require.Equal(t, expected, holders)
}

func (c *cluster) requireRightIn(dir string) {
	cache := tracecache.Open(dir, c)
	defer cache.Close()
	c.requireRight(cache)
}

func filesIn(t *testing.T, dir string) (names []string) {
	require.NoError(t, filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func damage(t *testing.T, random *mathrand.Rand, dir string) {
	names := filesIn(t, dir)
	name := names[random.IntN(len(names))]
	data, err := os.ReadFile(name)
	require.NoError(t, err)
	switch how := random.IntN(4); {
	case how == 0 || len(data) == 0:
		require.NoError(t, os.Remove(name))
	case how == 1:
		require.NoError(t, os.Truncate(name, int64(random.IntN(len(data)))))
	default:
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		require.NoError(t, os.WriteFile(name, data, 0o600))
	}
}

func TestNoStateOfTheCacheGivesAWrongAnswer(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, dir, older := mathrand.New(mathrand.NewPCG(seed, 1)), t.TempDir(), ""
			c, roots := newCluster(t), []string{"a"}
			for night := range 25 {
				for range random.IntN(12) {
					c.act(random, roots)
				}
				switch event := random.IntN(10); {
				case night == 0:
				case event < 3:
					damage(t, random, dir)
				case event == 3:
					older = t.TempDir()
					require.NoError(t, os.CopyFS(older, os.DirFS(dir)))
				case event == 4 && older != "":
					dir, older = older, ""
				case event == 5: // another cluster, or this one after going back, at an earlier or a later revision
					c, roots = newCluster(t), []string{"a"}
					for range random.IntN(120) {
						c.act(random, roots)
					}
				case event == 6 && len(roots) == 1:
					c.saveRoot("b", false)
					c.saveRoot("single.md", true)
					roots = append(roots, "b", "single.md")
				case event == 7: // another import has the cache
					other := tracecache.Open(dir, c)
					c.requireRight(other)
					c.act(random, roots)
					c.requireRightIn(dir)
					other.Close()
				}
				c.requireRightIn(dir)
			}
		})
	}
}

func TestNoDamageToTheManifestGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	c, dir, random := newCluster(t), t.TempDir(), mathrand.New(mathrand.NewPCG(1, 1))
	for range 3 {
		for range 10 {
			c.act(random, []string{"a"})
		}
		c.requireRightIn(dir)
	}
	c.act(random, []string{"a"})
	manifests, err := filepath.Glob(filepath.Join(dir, "tables", "MANIFEST-*"))
	require.NoError(t, err)
	whole, err := os.ReadFile(slices.Max(manifests))
	require.NoError(t, err)
	for at := 0; at < len(whole); at += 5 {
		damaged, data := t.TempDir(), slices.Clone(whole)
		data[at] ^= 1
		require.NoError(t, os.CopyFS(damaged, os.DirFS(dir)))
		require.NoError(t, os.WriteFile(filepath.Join(damaged, "tables", filepath.Base(slices.Max(manifests))), data, 0o600))
		c.requireRightIn(damaged)
	}
}

func TestTheFilesOfAnUnrecordedRootCountOnceItIsNamed(t *testing.T) {
	c, dir := newCluster(t), t.TempDir()
	c.load(document("old/1.md", 1), document("old.md", 1))
	holders := func(cache *tracecache.Cache) (ids []string) {
		found, _, err := cache.Holders(t.Context(), traceset.NewSet(traceOf(1)))
		require.NoError(t, err)
		for _, h := range found[traceOf(1)] {
			ids = append(ids, h.ID)
		}
		return ids
	}
	cache := tracecache.Open(dir, c)
	require.Empty(t, holders(cache))
	_, err := cache.List(t.Context(), "old")
	require.NoError(t, err)
	cache.IncludeSingleFiles([]*picketv1.StoredDocument{{Id: "old.md"}})
	require.ElementsMatch(t, []string{"old/1.md", "old.md"}, holders(cache))
	cache.Close()

	cache = tracecache.Open(dir, c)
	defer cache.Close()
	require.Empty(t, holders(cache), "nothing would tell of their changes")
}

func TestAWarmCacheReadsOnlyWhatHasChanged(t *testing.T) {
	c, dir := newCluster(t), t.TempDir()
	c.load(document("a/0.md", 0, 1), document("a/1.md", 1, 2), document("a/2.md", 3))
	c.requireRightIn(dir)
	require.Equal(t, 3, c.textsRead)

	c.listings, c.textsRead = 0, 0
	c.load(document("a/1.md", 2, 4))
	c.load(document("not-in-a-root", 1))
	require.NoError(t, c.SetExpiry("a/2.md", new(int64(1))))
	c.requireRightIn(dir)
	require.Equal(t, [2]int{0, 1}, [2]int{c.listings, c.textsRead})

	purge := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: keys.VersionKey("a/0.md"), Delete: true}}}
	_, err := c.Backend.Write(t.Context(), nil, &wire.VersionCommand{Raw: purge})
	require.NoError(t, err)
	c.requireRightIn(dir)
	require.Zero(t, c.listings)

	for _, name := range filesIn(t, dir) {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		require.NotContains(t, strings.ToLower(string(data)), "quillon")
	}
}

func TestAnOfferCountsOnlyForTheTextThatTheClusterHas(t *testing.T) {
	c := newCluster(t)
	docs := []*picketv1.Document{document("a/0.md", 0, 1), document("a/1.md", 2), document("a/2.md", 3, 4)}
	c.load(docs...)
	require.NoError(t, c.Retract("a/2.md", 0))
	docs[1] = document("a/1.md", 5)

	cache := tracecache.Open("", c)
	defer cache.Close()
	for _, doc := range docs {
		offer := tracecache.Offer{ID: doc.GetId(), Digest: fingerprint.Digest(doc), Traces: traces.OfText(doc.GetChunks()).All}
		require.NoError(t, cache.Offer([]tracecache.Offer{offer}))
	}
	c.requireRight(cache)
	require.Equal(t, 2, c.textsRead)
}

func TestTextThatCannotBeReadIsNamedAndAskedForAgain(t *testing.T) {
	c, dir := newCluster(t), t.TempDir()
	c.load(document("a/0.md", 0))
	c.IndexDown = true
	cache := tracecache.Open(dir, c)
	_, unread, err := cache.Holders(t.Context(), traceset.NewSet(traceOf(0)))
	require.NoError(t, err)
	require.Equal(t, []string{"a/0.md"}, unread)
	stored, err := cache.TracesOf(t.Context(), unread)
	require.NoError(t, err)
	require.True(t, stored["a/0.md"].Unread)
	cache.Close()

	c.IndexDown = false
	c.requireRightIn(dir)
}

func TestEachRoleOfATrace(t *testing.T) {
	c := newCluster(t)
	c.load(document("a/0.md", 0, 1), document("a/1.md", 0), document("a/2.md", 0), document("a/3.md", 2), document("a/4.md", 0))
	require.NoError(t, c.Retract("a/0.md", 0))
	lost := traceset.NewSet(traceOf(0))
	_, err := c.WithdrawFiles(t.Context(), &picketv1.WithdrawFilesRequest{
		Transfers: []*picketv1.Transfer{lost.Transfer("a/2.md", ""), lost.Transfer("a/3.md", "a/1.md")},
		Files:     []*picketv1.WithdrawFilesRequest_File{{DocumentId: "a/2.md", Version: 1}},
	})
	require.NoError(t, err)
	require.NoError(t, c.Retract("a/4.md"))

	cache := tracecache.Open("", c)
	defer cache.Close()
	found, _, err := cache.Holders(t.Context(), lost)
	require.NoError(t, err)
	require.Equal(t, []tracecache.Holder{
		{ID: "a/0.md", Roles: traces.Retracted}, {ID: "a/1.md", Roles: traces.Served, Exact: true},
		{ID: "a/2.md", Roles: traces.Gone | traces.Cut, Exact: true}, {ID: "a/3.md", Roles: traces.Given, Exact: true},
		{ID: "a/4.md", Roles: traces.Retracted},
	}, found[traceOf(0)])
}

func TestTheCellsOfRetractedTextAreRemembered(t *testing.T) {
	c, row := newCluster(t), []*picketv1.Chunk{{Text: "| 1037 | Quillon Marsh | fire |"}, {Text: sentence(0)}}
	c.load(&picketv1.Document{Id: "a/0.md", Chunks: row}, &picketv1.Document{Id: "a/1.md", Chunks: row})
	require.NoError(t, c.Retract("a/0.md", 0))
	require.NoError(t, c.Retract("a/1.md"))

	cache, cell := tracecache.Open("", c), traces.OfText([]*picketv1.Chunk{{Text: "Quillon Marsh"}}).All
	defer cache.Close()
	found, _, err := cache.Holders(t.Context(), cell)
	require.NoError(t, err)
	require.Equal(t, []tracecache.Holder{{ID: "a/0.md", Roles: traces.Retracted}, {ID: "a/1.md", Roles: traces.Retracted}}, found[cell[0]])
}

func TestAllTracesOfARetractedFileAreKnownAfterAnEdit(t *testing.T) {
	c := newCluster(t)
	c.load(document("a/0.md", 0))
	require.NoError(t, c.Retract("a/0.md"))
	edited := document("a/0.md", mathrand.New(mathrand.NewPCG(1, 1)).Perm(sentences)...)
	c.load(edited)

	cache := tracecache.Open("", c)
	defer cache.Close()
	stored, err := cache.TracesOf(t.Context(), []string{"a/0.md"})
	require.NoError(t, err)
	require.Equal(t, sentences, stored["a/0.md"].Retracted.Count(traces.OfText(edited.GetChunks()).All))
}

func TestAFolderThatCannotBeWrittenIsDoneWithout(t *testing.T) {
	c, file := newCluster(t), filepath.Join(t.TempDir(), "file")
	c.load(document("a/0.md", 0))
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	c.requireRightIn(filepath.Join(file, "cache"))
}
