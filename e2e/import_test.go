package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/rig"
)

func inputFile(t *testing.T, name string, lines ...string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	return path
}

func importFiles(t *testing.T, c *rig.Cluster, args ...string) (report importer.Report) {
	t.Helper()
	out, err := rig.Run(t, append([]string{"import", "--json", "--dir", c.Dir}, args...)...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(out), &report))
	return report
}

func exportedRows(t *testing.T, c *rig.Cluster) []string {
	t.Helper()
	out, err := rig.Run(t, "export", "--dir", c.Dir)
	require.NoError(t, err)
	header, text, _ := strings.Cut(strings.TrimSpace(out), "\n")
	rows := strings.FieldsFunc(text, func(r rune) bool { return r == '\n' })
	if strings.HasSuffix(header, ",exported_from") {
		for i, row := range rows {
			rows[i] = row[:strings.LastIndex(row, ",")]
		}
	}
	return slices.DeleteFunc(rows, func(row string) bool { return strings.Contains(row, ",known,true") })
}

func TestImportOfEveryFormatTwice(t *testing.T) {
	c, s := start(t, rig.Options{})
	type chunkRow struct {
		ID     string    `parquet:"id"`
		Text   string    `parquet:"text"`
		Vector []float32 `parquet:"vector,list"`
	}
	vector, table := randomVector(seeded(1)), filepath.Join(t.TempDir(), "claims.parquet")
	require.NoError(t, parquet.WriteFile(table, []chunkRow{{"claim", "burst pipe", vector}, {"claim", "hail", randomVector(seeded(2))}}))
	args := []string{
		"--folders", table,
		inputFile(t, "d.jsonl", `{"id": "policy", "expires_at": "31 Dec 2999", "chunks": [{"text": "flood"}, {"text": "fire"}]}`),
		filepath.Dir(filepath.Dir(inputFile(t, "book/home/theft.md", "theft"))),
		inputFile(t, "p.csv", "\ufeffObject;Relation;Subject\r", "doc:policy;viewer;user:ana\r", "doc:claim;viewer;user:ana\r", "folder:book;viewer;user:ana\r"),
	}
	require.Equal(t, importer.Report{Permissions: 5, PermissionsChanged: 5, Added: 3, Chunks: 5}, importFiles(t, c, args...))
	require.Equal(t, []string{"burst pipe", "fire", "flood", "hail", "theft"}, s.texts("ana"))
	require.InDelta(t, 1, s.search(&pb.SearchRequest{User: "ana", Vector: vector}).GetResults()[0].GetScore(), 0.02)
	require.Equal(t, importer.Report{Permissions: 5, Unchanged: 3}, importFiles(t, c, args...))

	s.retract("claim")
	_, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{{DocumentId: "policy", Chunks: []uint32{0}, ExpectedVersion: new(uint64(1))}}})
	require.NoError(t, err)
	require.Equal(t, 2, importFiles(t, c, args...).Retracted)
	require.Equal(t, []string{"fire", "theft"}, s.texts("ana"))

	fetched, err := importer.Over(s.Client).FetchDocuments(s.ctx(), &pb.FetchDocumentsRequest{DocumentIds: []string{"claim", "absent", "policy"}})
	require.NoError(t, err)
	require.True(t, fetched.GetDocuments()[0].GetRetracted())
	require.Zero(t, fetched.GetDocuments()[1].GetVersion())
	require.Contains(t, fetched.String(), "fire")
	require.NotRegexp(t, "flood|pipe", fetched.String(), "not even an administrator gets retracted text")
}

// watchedWrites calls after when a write has been acknowledged. Its error cuts the run off there.
type watchedWrites struct {
	importer.Cluster
	after func() error
}

func (w watchedWrites) WritePermissions(ctx context.Context, req *pb.WritePermissionsRequest) (resp *pb.WritePermissionsResponse, err error) {
	// Splitting requests shows states that a different number of rows would leave between two of them.
	for part := range slices.Chunk(req.GetChanges(), max(1, len(req.GetChanges())/40)) {
		piece := &pb.WritePermissionsRequest{Changes: part, AllowUnknown: true, Source: req.GetSource()}
		if resp, err = w.Cluster.WritePermissions(ctx, piece); err == nil {
			err = w.after()
		}
		if err != nil {
			return nil, err
		}
	}
	return resp, nil
}

func (w watchedWrites) PutDocuments(ctx context.Context, req *pb.PutDocumentsRequest) (*pb.PutDocumentsResponse, error) {
	resp, err := w.Cluster.PutDocuments(ctx, req)
	return resp, errors.Join(err, w.after())
}

func TestAnImportShowsNothingEarlyWhereverItIsCutOff(t *testing.T) {
	c, s := start(t, rig.Options{})
	s.permit("group:staff member user:ana", "folder:open viewer group:staff", "folder:closed viewer group:deal",
		"group:conflicted member user:bob", "folder:closed blocked group:conflicted", "doc:moves parent folder:closed", "doc:walled parent folder:closed")
	s.put(doc("redone", "secret"), doc("moves", "text"), doc("walled", "text"))
	paths := []string{
		inputFile(t, "d.jsonl", `{"id": "new", "chunks": [{"text": "text"}]}`, `{"id": "redone", "chunks": [{"text": "public"}]}`),
		inputFile(t, "grants.csv", "doc:new,viewer,user:ana", "doc:redone,viewer,user:ana", "group:deal,member,user:ana", "doc:moves,parent,folder:vault"),
		inputFile(t, "walls.csv", "group:conflicted,member,user:ana", "doc:new,level,1", "folder:vault,parent,folder:open", "folder:vault,level,1"),
	}
	errCut := errors.New("cut off")
	var mu sync.Mutex
	for allowed, err := 1, errCut; err != nil; allowed++ {
		require.ErrorIs(t, err, errCut)
		writes := 0
		_, err = importer.Import(s.ctx(), watchedWrites{importer.Over(s.Client), func() error {
			mu.Lock()
			defer mu.Unlock()
			for _, id := range []string{"new", "moves", "walled", "redone"} {
				found, err := s.GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: id})
				if connect.CodeOf(err) != connect.CodeNotFound && (err != nil || found.GetDocument().GetChunks()[0].GetText() != "public") {
					return errors.Join(fmt.Errorf("ana sees %s", id), err)
				}
			}
			if writes++; writes == allowed {
				return errCut
			}
			return nil
		}}, paths, importer.Options{})
	}
	require.Equal(t, []string{"public"}, s.texts("ana"))
	require.EqualValues(t, 2, s.get("ana", "redone").GetVersion(), "no repeat made another version")
	require.NotContains(t, strings.Join(exportedRows(t, c), "\n"), "picket-hold")
}

func TestSyncAndExport(t *testing.T) {
	c, s := start(t, rig.Options{})
	const crowd = 12_000 // more than a request holds
	constant := []string{
		"folder:a,viewer,group:a", "folder:b,viewer,group:b", "doc:b,parent,folder:b", "user:eve,suspended,true", "user:ana,level,3", "doc%:x%3B=1%0D%0A,blocked,user:eve",
	}
	before := slices.Concat(constant, []string{"doc:moves,parent,folder:b"}, each(crowd, "group:a,member,user:u%d"))
	after := slices.Concat(constant, []string{"doc:moves,parent,folder:a"}, each(crowd, "group:b,member,user:u%d"))
	importFiles(t, c, "--allow-unknown", inputFile(t, "before.csv", before...), inputFile(t, "d.jsonl", `{"id": "b", "chunks": [{"text": "b"}]}`, `{"id": "moves", "chunks": [{"text": "m"}]}`))
	unchanged := func() {
		require.Equal(t, slices.Sorted(slices.Values(before)), slices.Sorted(slices.Values(exportedRows(t, c))))
	}
	unchanged()

	target := inputFile(t, "after.csv", after...)
	_, err := rig.Run(t, "sync", "--dir", c.Dir, target)
	require.ErrorContains(t, err, "--max-removals 12000")
	out, err := rig.Run(t, "sync", "--dir", c.Dir, "--dry-run", "--max-removals", "12000", target)
	require.NoError(t, err)
	require.Contains(t, out, "- group:a,member,user:u7\n")
	require.Contains(t, out, "12001 to add or change, 12000 to remove")
	unchanged()

	// The people go from a to b while the document goes from b to a, so neither side lets them meet.
	_, err = importer.Sync(s.ctx(), watchedWrites{importer.Over(s.Client), func() error {
		for _, user := range []string{"u0", "u9999"} {
			require.Nil(t, s.get(user, "moves"))
		}
		return nil
	}}, []string{target}, importer.SyncOptions{MaxRemovals: new(crowd)})
	require.NoError(t, err)
	require.Equal(t, []string{"b"}, s.texts("u7"))
	exported := exportedRows(t, c)
	require.Equal(t, slices.Sorted(slices.Values(after)), slices.Sorted(slices.Values(exported)))
	out, err = rig.Run(t, "sync", "--dir", c.Dir, inputFile(t, "exported.csv", exported...))
	require.NoError(t, err)
	require.Equal(t, "In step: 0 added or changed, 0 removed.\n", out)
}

func TestAListingKeepsToOneRevision(t *testing.T) {
	c, s := start(t, rig.Options{})
	rows := each(30_000, "group:"+strings.Repeat("g", 200)+" member user:u%d")
	written := s.permit(rows...)
	at := func(gateway int) importer.Cluster { return importer.Over(open(t, c, gateway).Client) }
	first, err := at(0).ListPermissions(s.ctx(), &pb.ListPermissionsRequest{})
	require.NoError(t, err)
	require.NotEmpty(t, first.GetNextPageToken())
	require.GreaterOrEqual(t, s.decode(first.GetToken()).GetPermissionRevision(), s.decode(written).GetPermissionRevision())

	s.permit("-"+rows[len(rows)-1], "-"+rows[len(rows)-2], "group:late member user:zzzzzzzzzz")
	listed, other := len(first.GetPermissions()), at(1)
	for page := first; page.GetNextPageToken() != ""; listed += len(page.GetPermissions()) {
		page, err = other.ListPermissions(s.ctx(), &pb.ListPermissionsRequest{PageToken: page.GetNextPageToken()})
		require.NoError(t, err)
		require.Equal(t, first.GetToken(), page.GetToken())
	}
	require.Equal(t, len(rows), listed)

	_, err = other.ListDocuments(s.ctx(), &pb.ListDocumentsRequest{PageToken: first.GetNextPageToken()})
	refused(t, err, connect.CodeInvalidArgument, "page_token")
	_, err = client.Service(c.Client(client.Config{Key: "wrong"}), picketv1connect.NewExportServiceClient).ListDocuments(s.ctx(), &pb.ListDocumentsRequest{})
	refused(t, err, connect.CodeUnauthenticated)

	c.Kill(c.Role(cluster.Permissions)...)
	c.Start(c.Role(cluster.Permissions)...)
	c.WaitReady()
	_, err = other.ListPermissions(s.ctx(), &pb.ListPermissionsRequest{PageToken: first.GetNextPageToken()})
	refused(t, err, connect.CodeAborted, "start again")
}
