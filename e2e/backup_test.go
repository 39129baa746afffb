package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "backup")
	shape := cluster.Options{Shards: 2, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: cluster.Settings{StagingEpoch: 300 * time.Millisecond}}
	var before map[string]*pb.GetDocumentResponse
	var texts []string
	var oldToken string
	var acknowledged int

	require.True(t, t.Run("backup", func(t *testing.T) {
		c := rig.Start(t, rig.Options{Options: shape})
		s := open(t, c)
		oldToken = fillForBackup(t, s)
		before, texts = documentsOf(s), s.texts("ana", oldToken)
		steps := lockstep(t, s)
		rig.Eventually(t, "the writer is under way", func() bool { acknowledged = steps(); return acknowledged > 3 })
		require.Contains(t, mustRun(t, "backup", "--dir", c.Dir, dir), "Saved")

		s.requireVersions([]uint64{3}, doc("revised", "wording that the backup lacks"))
		saved, err := os.ReadFile(filepath.Join(dir, "documents.records"))
		require.NoError(t, err)
		require.Contains(t, string(saved), "kept clause")
		require.NotContains(t, string(saved), "struck clause")

		_, err = rig.Run(t, "backup", "--dir", c.Dir, dir)
		require.ErrorContains(t, err, "not empty")
		_, err = rig.Run(t, "restore", "--dir", c.Dir, dir)
		require.ErrorContains(t, err, "needs a new cluster")
	}))

	shape.Shards, shape.Replicas = 3, 2
	c := rig.Start(t, rig.Options{Options: shape})
	s := open(t, c)
	requireDamageRefused(t, c, dir)

	t.Log("an interrupted restore takes no writes, can't be released, and can be run again")
	interruptRestore(t, c, dir)
	revoke := changes("-group:claims member user:cy")
	revoke.AllowUnknown = true
	refused(t, errorOf(once(c, 0).WritePermissions(s.ctx(), revoke)), connect.CodeUnavailable, "unfinished")
	refused(t, errorOf(once(c, 0).RetractDocuments(s.ctx(), retractions("revised"))), connect.CodeUnavailable, "unfinished")
	_, err := rig.Run(t, "release", "--dir", c.Dir)
	require.ErrorContains(t, err, "unfinished")
	mustRun(t, "restore", "--dir", c.Dir, dir)
	require.Contains(t, mustRun(t, "restore", "--dir", c.Dir, dir), "already restored")

	t.Log("reads are refused until the release, and writes are not")
	_, err = once(c, 0).Search(s.ctx(), everything("ana"))
	refused(t, err, connect.CodeUnavailable, "picket release")
	_, err = once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "revised"})
	refused(t, err, connect.CodeUnavailable, "picket release")
	export := client.Service(once(c, 0), picketv1connect.NewExportServiceClient)
	_, err = export.FetchDocuments(s.ctx(), &pb.FetchDocumentsRequest{DocumentIds: []string{"revised"}})
	refused(t, err, connect.CodeUnavailable, "picket release")
	s.permit("-group:claims member user:cy")
	mustRun(t, "restore", "--dir", c.Dir, dir)
	mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
	_, err = rig.Run(t, "restore", "--dir", c.Dir, dir)
	require.ErrorContains(t, err, "needs a new cluster")
	c.WaitReady()

	require.Empty(t, s.texts("cy"))
	tidal := s.search(&pb.SearchRequest{User: "ana", Text: "vector", Where: client.Where{"perils": client.Equal("tide")}})
	require.Equal(t, "4", tidal.GetResults()[0].GetChunkMetadata()["page"])
	require.Equal(t, texts, s.texts("ana"))
	for id, got := range documentsOf(s) {
		require.True(t, proto.Equal(before[id], got), "%s was %v and is %v", id, before[id], got)
	}
	_, err = once(c, 0).Search(s.ctx(), &pb.SearchRequest{User: "ana", Text: "flood", AtLeast: []string{oldToken}})
	refused(t, err, connect.CodeInvalidArgument)

	t.Log("the two stores are from one moment")
	step := int(s.get("bo", "step").GetVersion())
	require.GreaterOrEqual(t, step, acknowledged)
	require.NotNil(t, s.get(fmt.Sprint("step", step), "step"), "a version is there without the grant before it")
	require.Nil(t, s.get(fmt.Sprint("step", step+2), "step"), "a grant is there without the version before it")

	t.Log("what no search shows has survived too")
	_, err = s.PutDocuments(s.ctx(), docs(doc("withdrawn", "back again")))
	refused(t, err, connect.CodeFailedPrecondition, "reinstate")
	stale := doc("sourced", "older")
	stale.SourceVersion = new(uint64(40))
	saved, err := s.PutDocuments(s.ctx(), docs(doc("revised", "third wording"), stale))
	require.NoError(t, err)
	require.Greater(t, saved.GetVersions()[0], uint64(3), "the old cluster gave out version 3 after the backup")
	require.Zero(t, saved.GetVersions()[1])
	revived, err := s.SetExpiry(s.ctx(), &pb.SetExpiryRequest{DocumentIds: []string{"expired"}, NeverExpires: true})
	require.NoError(t, err)
	s.sees("ana", "expired", true, revived.GetToken())
}

var backedUp = []string{"revised", "withdrawn", "partly", "expired", "sourced", "walled", "secret", "vectors"}

func fillForBackup(t *testing.T, s session) (token string) {
	lines := []string{"group:claims member user:ana", "group:claims member user:cy", "folder:all viewer group:claims"}
	for _, id := range slices.Concat(backedUp, each(200, "filler%d")) {
		lines = append(lines, "doc:"+id+" parent folder:all")
	}
	s.permit(append(lines, "doc:walled blocked user:ana", "doc:secret level 2")...)
	expired, sourced, vectors := doc("expired", "lapsed cover"), doc("sourced", "from the source"), doc("vectors", "own vector")
	expired.ExpiresAt, sourced.SourceVersion = timestamppb.New(time.Now().Add(-time.Hour)), new(uint64(41))
	vectors.Title, vectors.Metadata, vectors.Chunks[0].Vector = "Flood", map[string]string{"line": "home"}, randomVector(seeded(1))
	vectors.MetadataLists, vectors.Chunks[0].Metadata = client.Lists{"perils": client.List("tide")}, map[string]string{"page": "4"}
	s.put(expired, sourced, vectors, doc("revised", "first wording"), doc("withdrawn", "withdrawn clause"),
		doc("partly", "kept clause", "struck clause"), doc("walled", "behind a wall"), doc("secret", "above her level"))
	var fillers []*pb.Document
	for _, id := range each(200, "filler%d") {
		fillers = append(fillers, doc(id, id))
	}
	s.put(append(fillers, doc("revised", "second wording"))...)
	_, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{
		{DocumentId: "partly", Chunks: []uint32{1}, ExpectedVersion: new(uint64(1))},
	}})
	require.NoError(t, err)
	return s.retract("withdrawn")
}

// documentsOf returns what ana gets, without the snapshots.
func documentsOf(s session) map[string]*pb.GetDocumentResponse {
	all := map[string]*pb.GetDocumentResponse{}
	for _, id := range backedUp {
		if all[id] = s.get("ana", id); all[id] != nil {
			all[id].Snapshot = ""
		}
	}
	return all
}

// lockstep grants the document "step" to the user "stepN" and then puts its
// version N, for N from 1 until the test ends. It returns the count so far.
func lockstep(t *testing.T, s session) (acknowledged func() int) {
	s.permit("doc:step viewer user:bo")
	var steps sync.Mutex
	var writing sync.WaitGroup
	t.Cleanup(writing.Wait)
	done := 0
	writing.Go(func() {
		for n := 1; t.Context().Err() == nil; n++ {
			ctx, cancel := context.WithTimeout(context.Background(), rig.Patience)
			_, granting := s.WritePermissions(ctx, changes(fmt.Sprint("doc:step viewer user:step", n)))
			_, putting := s.PutDocuments(ctx, docs(doc("step", fmt.Sprint("step ", n))))
			if cancel(); !assert.NoError(t, granting) || !assert.NoError(t, putting) {
				return
			}
			steps.Lock()
			done = n
			steps.Unlock()
		}
	})
	return func() int {
		steps.Lock()
		defer steps.Unlock()
		return done
	}
}

func requireDamageRefused(t *testing.T, c *rig.Cluster, dir string) {
	require.Contains(t, mustRun(t, "backup", "verify", dir), "is sound")
	for name, edit := range map[string]func([]byte) []byte{
		"documents.records":   func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		"permissions.records": func(data []byte) []byte { return data[:len(data)-1] },
		"manifest.json":       func([]byte) []byte { return []byte(`{"format": 99}`) },
	} {
		damaged := t.TempDir()
		require.NoError(t, os.CopyFS(damaged, os.DirFS(dir)))
		data, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(damaged, name), edit(data), 0o600))
		_, err = rig.Run(t, "restore", "--dir", c.Dir, damaged)
		require.ErrorContains(t, err, name)
	}
	require.Contains(t, mustRun(t, "release", "--dir", c.Dir), "not on hold")
}

// interruptRestore kills a restore that can't finish, since the index is paused.
func interruptRestore(t *testing.T, c *rig.Cluster, dir string) {
	c.Pause(c.Role(cluster.Index)...)
	defer c.Resume(c.Role(cluster.Index)...)
	restore := exec.CommandContext(t.Context(), rig.Binary(t), "restore", "--dir", c.Dir, dir)
	require.NoError(t, restore.Start())
	rig.Eventually(t, "the hold is set", func() bool {
		return strings.Contains(c.Statuses()["gateway-0"].GetProblem(), "unfinished")
	})
	require.NoError(t, restore.Process.Kill())
	require.Error(t, restore.Wait())
}
