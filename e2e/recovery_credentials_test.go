package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/s3test"
	"larkmoor.example/picket/internal/schema/wire"
)

// signsIn reports whether a member of staff's token gets the document d.
func signsIn(t *testing.T, c *rig.Cluster, jwt string) bool {
	_, err := c.Client(client.Config{Key: jwt, RetryFor: rig.Patience}).GetDocument(within(t, rig.Patience), &pb.GetDocumentRequest{DocumentId: "d"})
	if connect.CodeOf(err) != connect.CodeUnauthenticated {
		require.NoError(t, err)
	}
	return err == nil
}

// A standby has URLs of its own, so its sign-in is set up before its restore. The live cluster then drops an application.
func TestAStandbysOwnSignInLosesWhatTheLiveClustersDoes(t *testing.T) {
	t.Parallel()
	server, served := serveProvider(t)
	a, old, _ := startArchivedSite(t, "flood")
	c, _ := startSmallSite(t)
	signIn := func(c *rig.Cluster, flags ...string) {
		mustRun(t, append([]string{"sign-in", "--dir", c.Dir, "--issuer", server.URL, "--audience", "picket"}, flags...)...)
	}
	signIn(old, "--audience", "payroll")
	signIn(c, "--audience", "payroll", "--resource", "https://standby.example/mcp")
	awaitArchive(t, old)
	mustRun(t, a.restore(c, "--standby")...)
	signIn(old)
	mustRun(t, "archive", "hand-over", "--dir", old.Dir)
	mustRun(t, "release", "--dir", c.Dir)
	c.WaitReady()
	require.True(t, signsIn(t, c, served.Load().signIn(t, "picket", "ana")))
	require.False(t, signsIn(t, c, served.Load().signIn(t, "payroll", "ana")))
}

func TestAWholeCatchUpHasTheOldClustersLastSignIn(t *testing.T) {
	t.Parallel()
	server, served := serveProvider(t)
	old, s := startSmallSite(t)
	backup := filepath.Join(t.TempDir(), "backup")
	s.share("ana", doc("d", "flood"))
	mustRun(t, "sign-in", "--dir", old.Dir, "--issuer", server.URL, "--audience", "picket")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	mustRun(t, "sign-in", "--dir", old.Dir, "--issuer", server.URL, "--audience", "picket", "--audience", "payroll")
	old.Stop(old.All()...)
	c, _ := startSmallSite(t)
	mustRun(t, "restore", "--dir", c.Dir, backup)
	mustRun(t, "catch-up", "--dir", c.Dir, old.Dir)
	mustRun(t, "release", "--dir", c.Dir)
	c.WaitReady()
	require.True(t, signsIn(t, c, served.Load().signIn(t, "payroll", "ana")))
}

// An application's grant came and went after the backup, and its queue is replayed only as far as the grant.
// The directory provisions again meanwhile, and has renamed a user whom it took out of a group in the gap.
func TestAClusterOnHoldTakesTheDirectoryAndACatchUpOverrulesWhatIsStale(t *testing.T) {
	t.Parallel()
	old, s := startSmallSite(t)
	backup := filepath.Join(t.TempDir(), "backup")
	directoryOf := func(c *rig.Cluster, s session) provisioner {
		key, err := c.AdminKey()
		require.NoError(t, err)
		return provisioner{s, c.URL(0) + "/scim/v2", key}
	}
	asApplication := func(s session, row string) {
		req := changes(row)
		req.Source = "application"
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	}
	directory := directoryOf(old, s)
	ana, bo := directory.user("ana"), directory.user("bo")
	team := "/Groups/" + directory.group("team", ana, bo)
	s.put(doc("d", "flood"))
	s.permit("doc:d viewer group:team")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	directory.patch(team, `{"op": "remove", "path": "members[value eq \"%s\"]"}`, ana)
	asApplication(s, "doc:d viewer user:cy")
	asApplication(s, "-doc:d viewer user:cy")
	old.Stop(old.All()...)

	c, s := startSmallSite(t)
	mustRun(t, "restore", "--dir", c.Dir, backup)
	directoryOf(c, s).call(http.StatusOK, "PUT", "/Users/"+ana, `{"userName": "anna"}`)
	asApplication(s, "doc:d viewer user:cy")
	picketFails(t, `revoke "doc:d viewer user:cy"`, "catch-up", "--dir", c.Dir, old.Dir)
	list := filepath.Join(c.Dir, "missing-restrictions.jsonl")
	text, err := os.ReadFile(list)
	require.NoError(t, err)
	var kept string
	for line := range strings.Lines(string(text)) {
		if !strings.Contains(line, `"kind":"check"`) {
			kept += line
		}
	}
	require.NoError(t, os.WriteFile(list, []byte(kept), 0o600))
	mustRun(t, "catch-up", "--dir", c.Dir, "--apply", list)
	serveAgain(t, c)
	require.NotNil(t, s.get("bo", "d"))
	require.Nil(t, s.get("anna", "d"))
	require.Nil(t, s.get("cy", "d"))
}

// A mount has gone, and left an empty directory. A standby still follows the archive that was there.
func TestAnArchiveIsNotLeftForAnotherAtItsPathWithoutAStop(t *testing.T) {
	t.Parallel()
	a, c, _ := startArchivedSite(t, "flood")
	require.NoError(t, os.Rename(a.dir, a.dir+".unmounted"))
	picketFails(t, "picket archive stop", a.start(c)...)
	require.NoError(t, os.RemoveAll(a.dir))
	require.NoError(t, os.Rename(a.dir+".unmounted", a.dir))
	mustRun(t, a.start(c)...)
}

func TestAnArchiveInS3IsNotLeftForAnotherEndpointWithoutAStop(t *testing.T) {
	s3test.Start(t)
	a := newArchive(t)
	a.url = s3test.Bucket + "/site"
	c, _ := startSmallSite(t)
	mustRun(t, a.start(c)...)
	t.Setenv("AWS_ENDPOINT_URL_S3", strings.Replace(os.Getenv("AWS_ENDPOINT_URL_S3"), "127.0.0.1", "localhost", 1))
	picketFails(t, "picket archive stop", a.start(c)...)
	mustRun(t, "archive", "stop", "--dir", c.Dir)
	mustRun(t, a.start(c)...)
}

// A copy of the disks has run on, and has added to the archive. Production has lost nothing.
func TestARunningClusterIsNotHeldForWhatACopyAddsToItsArchive(t *testing.T) {
	t.Parallel()
	a, c, s := startArchivedSite(t, "flood")
	awaitArchive(t, c)
	key, err := archive.ReadKey(a.key)
	require.NoError(t, err)
	log, err := archive.Open(t.Context(), archive.Access{Location: archive.Location{URL: a.url}, Key: key})
	require.NoError(t, err)
	rig.Eventually(t, "the copy has added an entry before production could", func() bool {
		names, err := log.List(t.Context(), "log", "")
		require.NoError(t, err)
		data, err := log.Get(t.Context(), slices.Max(names))
		e := &wire.ArchiveEntry{}
		require.NoError(t, errors.Join(err, e.UnmarshalVT(data)))
		e.Number++
		e.Pair[0].Revision += 1000
		data, err = e.MarshalVT()
		require.NoError(t, err)
		return log.Put(t.Context(), fmt.Sprintf("log/%09d/%03d", e.Number/1000, e.Number%1000), data) == nil
	})
	awaitWarning(t, c, "is ahead of the")
	require.NotNil(t, s.get("ana", "d"))
}
