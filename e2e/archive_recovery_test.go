package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestARestoreToATimeKeepsRestrictionsThatWereLiftedForALaterVersion(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.permit("folder:all viewer user:ana", "folder:legal viewer user:counsel", "group:board member user:chair", "group:staff member user:leaver")
	s.permit("folder:legal blocked user:ana", "doc:open viewer group:staff", "doc:open viewer user:suspect")
	// Each document is closed, redacted and opened again.
	closeAndOpen := map[string][2]string{
		"walled":     {"doc:walled blocked user:ana", "-doc:walled blocked user:ana"},
		"classified": {"doc:classified level 2", "doc:classified level 0"},
		"requiring":  {"doc:requiring requires group:board", "-doc:requiring requires group:board"},
		"cut-off":    {"doc:cut-off inherit false", "-doc:cut-off inherit false"},
		"moved":      {"doc:moved parent folder:legal", "doc:moved parent folder:all"},
		"revoked":    {"-doc:revoked viewer user:ana", "doc:revoked viewer user:ana"},
	}
	s.share("ana", doc("open", "open"), doc("expired", "expired"), doc("revoked", "revoked"))
	for id := range closeAndOpen {
		if id != "revoked" {
			s.permit("doc:" + id + " parent folder:all")
			s.put(doc(id, id))
		}
	}
	credentials := client.Service(s.Client, picketv1connect.NewCredentialServiceClient)
	newKey := &pb.CreateKeyRequest{Name: "portal", Scopes: []string{"search", "audit"}}
	key, err := credentials.CreateKey(s.ctx(), newKey)
	require.NoError(t, err)
	mustRun(t, a.start(old)...)
	to := time.Now().Format(time.RFC3339Nano)

	s.permit("suspend user:suspect", "-group:staff member user:leaver")
	for id, rows := range closeAndOpen {
		s.permit(rows[0])
		s.put(doc(id, "redacted"))
		s.permit(rows[1])
	}
	require.NoError(t, errorOf(s.SetExpiry(s.ctx(), &pb.SetExpiryRequest{DocumentIds: []string{"expired"}, ExpiresAt: timestamppb.Now()})))
	s.put(doc("expired", "redacted"))
	require.NoError(t, errorOf(s.SetExpiry(s.ctx(), &pb.SetExpiryRequest{DocumentIds: []string{"expired"}, NeverExpires: true})))
	s.permit("resume user:suspect", "group:staff member user:leaver")
	for _, scopes := range [][]string{{"audit"}, newKey.Scopes} {
		require.NoError(t, errorOf(credentials.SetKeyScopes(s.ctx(), &pb.SetKeyScopesRequest{Name: newKey.Name, Scopes: scopes})))
	}
	awaitArchive(t, old)
	old.Kill(old.All()...)

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c, "--to", to)...)
	serveAgain(t, c)
	require.Equal(t, []string{"open"}, s.texts("ana"))
	for _, user := range []string{"suspect", "leaver", "counsel"} {
		require.Empty(t, s.texts(user), user)
	}
	narrowed := c.Client(client.Config{Key: key.GetSecret(), RetryFor: rig.Patience})
	refused(t, errorOf(narrowed.Search(s.ctx(), everything("ana"))), connect.CodePermissionDenied)
}

func TestADamagedLastEntryCostsOnlyItself(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.start(old)...)
	s.share("ana", doc("d", "before the damage"))
	awaitArchive(t, old)
	awaitArchive(t, old)
	old.Kill(old.All()...)
	early, _ := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(early)...)
	lastEntry := func() string {
		entries, err := filepath.Glob(a.dir + "/log/*/[0-9]*")
		require.NoError(t, err)
		return slices.Max(entries)
	}
	require.NoError(t, os.Truncate(lastEntry(), 0))

	t.Log("a cluster that has read it already is released")
	serveAgain(t, early)
	early.Kill(early.All()...)
	require.NoError(t, os.Remove(lastEntry()))

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	_, err := rig.Run(t, a.restore(c)...)
	require.ErrorContains(t, err, "can't be followed past")
	advice := regexp.MustCompile(`--to \S+ --drop-later-restrictions`).FindString(err.Error())
	mustRun(t, a.restore(c, strings.Fields(advice)...)...)
	picketFails(t, "may lack", "release", "--dir", c.Dir)
	serveAgain(t, c)
	require.Equal(t, []string{"before the damage"}, s.texts("ana"))
	mustRun(t, a.start(c)...)
	old.Start(old.All()...)
	requireFenced(t, old)
}

func TestAHandOverWaitsForContentThatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.start(old)...)
	require.NoError(t, os.Rename(a.dir, a.dir+".unmounted"))
	awaitWarning(t, old, "lags")
	s.share("ana", doc("d", "only the index has this"))
	old.Kill(old.Role(cluster.Index)...)
	require.NoError(t, os.Rename(a.dir+".unmounted", a.dir))
	awaitWarning(t, old, "lacks the content of 1 documents")
	handOver := []string{"archive", "hand-over", "--dir", old.Dir}
	require.ErrorContains(t, exec.CommandContext(within(t, 5*time.Second), rig.Binary(t), handOver...).Run(), "killed")
	old.Start(old.Role(cluster.Index)...)
	mustRun(t, handOver...)
	old.Kill(old.All()...)

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	require.Contains(t, mustRun(t, "release", "--dir", c.Dir), "The fence is in")
	c.WaitReady()
	require.Equal(t, []string{"only the index has this"}, s.texts("ana"))

	t.Log("a second release is refused, since it can't fence the first, which keeps no archive")
	second, _ := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(second)...)
	picketFails(t, "may lack", "release", "--dir", second.Dir)
	picketFails(t, "no fence reaches", "release", "--accept-gap", "--dir", second.Dir)
	awaitHeld(t, second, 0)
	c.Kill(c.All()...)
	mustRun(t, "release", "--accept-gap", "--owner-off", "--dir", second.Dir)
	mustRun(t, a.start(second)...)

	t.Log("a hand-over can be undone without its archive, on the operator's word")
	mustRun(t, "archive", "hand-over", "--dir", second.Dir)
	a.unmount(t)
	picketFails(t, "--lost", "archive", "stop", "--dir", second.Dir)
	mustRun(t, "archive", "stop", "--lost", "--dir", second.Dir)
	serveAgain(t, second)
}

func TestAnArchivedTrailIsSearchedPastAFileWithoutResponses(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("claim", "the claim file"))
	old.Stop("gateway-0")
	old.Start("gateway-0")
	old.WaitReady()
	require.NotNil(t, s.get("ana", "claim"))
	mustRun(t, a.start(old)...)
	segments, err := filepath.Glob(old.Dir + "/data/gateway-0/trail/*-000000000000-*")
	require.NoError(t, err)
	for _, segment := range segments {
		rig.Eventually(t, "the trail is archived", func() bool {
			found, _ := filepath.Glob(a.dir + "/trail/*/*" + filepath.Base(segment))
			return len(found) > 0
		})
	}
	old.Kill(old.All()...)

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	serveAgain(t, c)
	require.Len(t, s.whoSaw("claim").GetShowings(), 1)
}
