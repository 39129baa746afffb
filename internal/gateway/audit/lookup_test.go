package audit_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// startWithChain returns a cluster whose gateway has a closed chain of many segments. Entry i shows "only-i", and
// one of seven other documents. Entries begin out of order.
func startWithChain(t *testing.T, entries int) (*rig.Cluster, picketv1connect.AuditServiceClient) {
	c := rig.Start(t, rig.Options{Options: cluster.Options{Gateways: 1, StoreReplicas: 1, Shards: 1, Replicas: 1}})
	c.Stop("gateway-0")
	dir, random, began := trail.OnDisk(filepath.Join(c.ByRole(cluster.Gateway)[0].DataDir, "trail")), seeded(4), time.Now().UnixMicro()
	w, err := trail.Create(trail.Options{Dir: dir, Revision: func() uint64 { return 1 }, SegmentBytes: 2 << 10})
	require.NoError(t, err)
	for i := range entries {
		payload, _ := (&wire.TrailEntry{User: fmt.Sprint("u", random.IntN(20)), Shown: []*wire.TrailEntry_Shown{
			{Document: fmt.Sprint("only-", i)}, {Document: fmt.Sprint("common-", random.IntN(7))},
		}}).MarshalVT()
		_, err := w.Append(t.Context(), began+int64(i+random.IntN(60)), payload)
		require.NoError(t, err)
	}
	require.NoError(t, w.Close())
	session, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer session.Close()
	anchor, _ := w.Head().Anchor(1, wire.Anchor_END_CLOSED).MarshalVT()
	_, err = session.Write(t.Context(), token.Versions, operator.Swap(trail.AnchorKey("gateway-0", w.Chain), nil, anchor))
	require.NoError(t, err)
	c.Start("gateway-0")
	c.WaitReady()
	return c, client.Service(c.Client(client.Config{}), picketv1connect.NewAuditServiceClient)
}

// editCopies changes every copy of the segment that has some text.
func editCopies(t *testing.T, c *rig.Cluster, text string, edit func(path string, data []byte) error) {
	require.NoError(t, filepath.WalkDir(c.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if !strings.HasSuffix(path, ".trail") {
			return nil
		}
		data, err := os.ReadFile(path)
		if err != nil || !bytes.Contains(data, []byte(text)) {
			return err
		}
		return edit(path, data)
	}))
}

func TestWhoSawGivesTheSameAnswersFromItsIndex(t *testing.T) {
	c, api := startWithChain(t, 300)
	ask := func(req *pb.WhoSawRequest) (ids []string, problems int) {
		for req.Limit = 5; ; {
			page, err := api.WhoSaw(t.Context(), req)
			require.NoError(t, err)
			for _, showing := range page.Showings {
				ids = append(ids, showing.ResponseId+showing.DocumentId)
			}
			if req.PageToken = page.NextPageToken; !page.More {
				return ids, len(page.Problems)
			}
		}
	}
	swap := func(from, to string) {
		editCopies(t, c, from, func(path string, data []byte) error {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte(to), int64(bytes.Index(data, []byte(from))))
			require.NoError(t, err)
			return file.Close()
		})
	}
	rig.Eventually(t, "the segments are indexed", func() bool { return strings.Contains(c.Log("gateway-0"), "indexed the audit trail") })
	for i := range 7 {
		for _, asked := range [][2]string{{fmt.Sprint("common-", i)}, {fmt.Sprint("only-", 49*i)}, {"", fmt.Sprint("u", i)}} {
			want, _ := ask(&pb.WhoSawRequest{DocumentId: asked[0], User: asked[1], ReadAll: true})
			got, problems := ask(&pb.WhoSawRequest{DocumentId: asked[0], User: asked[1]})
			require.NotEmpty(t, want)
			require.Equal(t, want, got)
			require.Zero(t, problems)
		}
	}

	middle, err := api.WhoSaw(t.Context(), &pb.WhoSawRequest{DocumentId: "only-150"})
	require.NoError(t, err)
	for i := range 7 {
		for _, span := range [][2]*timestamppb.Timestamp{{middle.Showings[0].Time, nil}, {nil, middle.Showings[0].Time}} {
			want, _ := ask(&pb.WhoSawRequest{DocumentId: fmt.Sprint("common-", i), From: span[0], To: span[1], ReadAll: true})
			got, _ := ask(&pb.WhoSawRequest{DocumentId: fmt.Sprint("common-", i), From: span[0], To: span[1]})
			require.Equal(t, want, got)
		}
	}

	swap("only-150", "ONLY-150")
	for req, isWhole := range map[*pb.WhoSawRequest]bool{
		{DocumentId: "only-10"}: true, {DocumentId: "only-150"}: false, {DocumentId: "only-10", ReadAll: true}: false,
	} {
		_, problems := ask(req)
		require.Equal(t, isWhole, problems == 0, req)
	}
	c.Stop("gateway-0")
	editCopies(t, c, "ONLY-150", func(path string, _ []byte) error { return os.Remove(path) })
	c.Start("gateway-0")
	_, problems := ask(&pb.WhoSawRequest{DocumentId: "only-10"})
	require.Positive(t, problems, "a file that is gone is reported, whatever it had")
}

func TestADocumentsChangesAreTheSameOnceTheyAreIndexed(t *testing.T) {
	c := rig.Start(t, rig.Options{Options: cluster.Options{Gateways: 1, StoreReplicas: 1, Shards: 1, Replicas: 1}})
	writer := c.Client(client.Config{})
	api := client.Service(writer, picketv1connect.NewAuditServiceClient)
	for _, id := range []string{"memo", "other"} {
		_, err := writer.PutDocuments(t.Context(), &pb.PutDocumentsRequest{Documents: []*pb.Document{{Id: id, Chunks: []*pb.Chunk{{Text: id}}}}})
		require.NoError(t, err)
		for _, command := range []string{
			"grant --allow-unknown doc:ID viewer user:ana", "hold ID --reason claim", "hold ID --release", "revoke doc:ID viewer user:ana", "purge --wait 1s ID",
		} {
			args := append(strings.Fields(strings.ReplaceAll(command, "ID", id)), "--dir", c.Dir)
			out, err := exec.CommandContext(t.Context(), rig.Binary(t), args...).CombinedOutput()
			require.True(t, err == nil || args[0] == "purge", "%s", out) // the erasing takes longer
		}
	}
	list := func(name string) (actions []string) {
		page, err := api.ListChanges(t.Context(), &pb.ListChangesRequest{Name: name})
		require.NoError(t, err)
		for _, change := range page.Changes {
			if change.Object == "doc:memo" {
				actions = append(actions, change.Action)
			}
		}
		return actions
	}
	want := list("")
	require.Subset(t, want, []string{"put", "granted", "held", "hold released", "revoked", "purged"})
	for range 25 { // the index takes them in meanwhile
		require.Equal(t, want, list("doc:memo"))
		time.Sleep(200 * time.Millisecond)
	}
}
