package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func createKey(t *testing.T, c *rig.Cluster, args ...string) string {
	t.Helper()
	return strings.TrimSpace(mustRun(t, append([]string{"key", "create", "--dir", c.Dir}, args...)...))
}

// commandWith returns a command that calls the first gateway with a key.
func commandWith(t *testing.T, c *rig.Cluster, key string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(within(t, 2*rig.Patience), rig.Binary(t), append(args, "--url", c.URL(0))...)
	cmd.Env = append(os.Environ(), "PICKET_KEY="+key)
	return cmd
}

// withConfinedKey runs a test for a key that is confined to what is marine, beside a contract that isn't.
func withConfinedKey(t *testing.T, test func(*testing.T, *rig.Cluster, session, string)) {
	c, admin := start(t, smallClusterWith(cluster.Embedding{}))
	admin.permit("folder:marine viewer user:ana", "doc:contract parent folder:legal", "doc:contract viewer user:lee",
		"doc:awaited viewer user:lee", "group:staff member user:lee", "group:staff member user:bo")
	admin.put(doc("contract", "the terms"), doc("loose", "in no folder"))
	test(t, c, admin, createKey(t, c, "--scope=documents,permissions,lift", "--prefix=marine/", "marine"))
	require.Equal(t, uint64(1), admin.get("lee", "contract").GetVersion())
	require.Nil(t, admin.get("ana", "contract"))
}

func TestAConfinedKeyChangesNothingElse(t *testing.T) {
	withConfinedKey(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		s := session{c.Client(client.Config{Key: key, RetryFor: rig.Patience}), t}
		s.permit("doc:marine/hull parent folder:marine/ships", "folder:marine/ships parent folder:marine", "doc:marine/hull blocked user:lee")
		s.put(doc("marine/hull", "rust"))
		require.NotNil(t, admin.get("ana", "marine/hull"))

		for _, line := range []string{
			"doc:contract viewer user:ana", "-doc:contract viewer user:lee", "doc:contract parent folder:marine",
			"folder:legal parent folder:marine", "doc:loose parent folder:marine", "doc:awaited parent folder:marine",
			"doc:marine/hull parent folder:legal", "doc:marine/hull parent folder:elsewhere", "folder:legal level 3",
			"doc:merger viewer user:ana", "doc:merger parent folder:marine", "folder:deals viewer user:ana", "folder:deals parent folder:marine",
			"group:staff member user:ana", "user:ana level 9", "suspend user:lee", "-group:picket-hold-1-moves member user:lee",
		} {
			refused(t, errorOf(s.WritePermissions(s.ctx(), changes("doc:marine/hull blocked user:ana", line))), connect.CodePermissionDenied, "key:marine")
		}
		loads, moved := client.Service(s.Client, picketv1connect.NewLoadServiceClient), docs(doc("marine/hull", "rust"))
		moved.Load, moved.Documents[0].MovedFrom = &pb.Load{Source: "marine"}, []string{"contract"}
		copied := &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{{Change: &pb.PermissionChange_CopyRestrictions{
			CopyRestrictions: &pb.CopyRestrictions{From: "doc:marine/hull", To: "doc:contract"},
		}}}}
		borrowed, quoting := proto.CloneOf(copied), proto.CloneOf(moved)
		borrowed.Changes[0].Change = &pb.PermissionChange_CopyRestrictions{
			CopyRestrictions: &pb.CopyRestrictions{From: "doc:contract", To: "doc:marine/hull", Provisional: true},
		}
		quoting.Documents[0].MovedFrom, quoting.Documents[0].TextFrom = nil, []string{"contract"}
		file := docs(doc("marine/hull.md", "rust"))
		file.Load = &pb.Load{Source: "marine", Files: true}
		asOther := changes("doc:marine/hull viewer user:bo")
		asOther.Source, asOther.Changes[0].Source = "marine", "hr"
		for _, err := range []error{
			errorOf(s.WritePermissions(s.ctx(), asOther)),
			errorOf(s.tryPut(doc("marine/hull", "paint"), doc("contract", "other terms"))),
			errorOf(s.tryPut(doc("unfiled", "text"))),
			errorOf(s.PutDocuments(s.ctx(), moved)),
			errorOf(s.PutDocuments(s.ctx(), quoting)),
			errorOf(s.PutDocuments(s.ctx(), file)),
			errorOf(s.WritePermissions(s.ctx(), copied)),
			errorOf(s.WritePermissions(s.ctx(), borrowed)),
			errorOf(s.WritePermissions(s.ctx(), &pb.WritePermissionsRequest{Source: "hr", SourceNote: []byte("x")})),
			errorOf(s.WritePermissions(s.ctx(), &pb.WritePermissionsRequest{Source: "hr", SourceNote: []byte("x"), Lift: true})),
			errorOf(s.RetractDocuments(s.ctx(), retractions("contract"))),
			errorOf(s.SetExpiry(s.ctx(), &pb.SetExpiryRequest{DocumentIds: []string{"contract"}, ExpiresAt: timestamppb.Now()})),
			errorOf(s.tryHold("contract", "a case")),
			errorOf(s.AnswerQuestion(s.ctx(), &pb.AnswerQuestionRequest{})),
			errorOf(loads.SaveRoots(s.ctx(), &pb.SaveRootsRequest{Changes: []*pb.SaveRootsRequest_Change{{Root: &pb.Root{Name: "legal"}}}})),
			s.withdrawFiles(&pb.WithdrawFilesRequest_File{DocumentId: "contract", Version: 1}),
			s.move("marine/hull", 1, "contract"),
		} {
			refused(t, err, connect.CodePermissionDenied, "key:marine")
		}
		req, err := http.NewRequestWithContext(s.ctx(), http.MethodDelete, c.URL(0)+"/scim/v2/Users/lee", nil)
		require.NoError(t, err)
		req.Header.Set("Authorization", "Bearer "+key)
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, http.StatusForbidden, resp.StatusCode)
		require.Equal(t, uint64(1), admin.get("ana", "marine/hull").GetVersion(), "a refused call changes nothing")

		require.Contains(t, mustRun(t, "key", "list", "--dir", c.Dir), "as the source marine")
		for _, args := range []string{
			"set-scopes --scope=admin marine", "create --scope=search --prefix=a k", "create --scope=documents --prefix= k",
			"create --scope=documents --prefix=a* k", "create --scope=documents --folder=a k", "create --scope=documents --source=a k",
		} {
			require.Error(t, errorOf(rig.Run(t, append(strings.Fields("key "+args), "--dir", c.Dir)...)), args)
		}
	})
}

// A release that reads format 4 would restore a confined key as one that may change anything.
func TestNoEarlierReleaseRestoresAConfinedKey(t *testing.T) {
	c, _ := start(t, smallClusterWith(cluster.Embedding{}))
	createKey(t, c, "--scope=documents", "--prefix=marine/", "marine")
	dir := t.TempDir()
	mustRun(t, "backup", "--dir", c.Dir, dir)
	text, err := os.ReadFile(filepath.Join(dir, "manifest.json"))
	require.NoError(t, err)
	var manifest struct {
		Format int `json:"format"`
	}
	require.NoError(t, json.Unmarshal(text, &manifest))
	require.Greater(t, manifest.Format, 4)
}

func TestAConfinedKeyChangesOnlyItsOwnTemporaryWalls(t *testing.T) {
	withConfinedKey(t, func(t *testing.T, c *rig.Cluster, admin session, key string) {
		load := func(s session, source string, lines ...string) error {
			req := changes(lines...)
			req.Source, req.AllowUnknown = source, true
			return errorOf(s.WritePermissions(s.ctx(), req))
		}
		s := session{c.Client(client.Config{Key: key, RetryFor: rig.Patience}), t}
		require.NoError(t, load(admin, "hr", "doc:contract blocked group:picket-hold-1"))
		refused(t, load(s, "marine", "group:picket-hold-1 member user:lee"), connect.CodePermissionDenied, "another source")
		require.NoError(t, load(s, "marine", "group:picket-hold-2 member user:lee", "folder:marine blocked group:picket-hold-2"))
	})
}
