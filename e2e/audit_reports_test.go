package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func (s session) whoSawSince(id string, from time.Time) *pb.WhoSawResponse {
	s.t.Helper()
	req := &pb.WhoSawRequest{DocumentId: id, From: timestamppb.New(from)}
	found, err := client.Service(s.Client, picketv1connect.NewAuditServiceClient).WhoSaw(s.ctx(), req)
	require.NoError(s.t, err)
	return found
}

func TestARestoredClusterVouchesForNothingThatItCannotKnow(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, before := startSite(t, smallest)
	c, s := startSite(t, smallest) // so its own history overlaps the old one's service
	before.share("ana", doc("claim", "the claim file"))
	mustRun(t, a.start(old)...)
	since := time.Now()
	var pieces []string
	awaitPiece := func() {
		had := len(pieces)
		rig.Eventually(t, "a piece of the trail is archived", func() bool {
			pieces, _ = filepath.Glob(a.dir + "/trail/open/*")
			return len(pieces) > had
		})
	}
	awaitPiece() // the first has only the file's heading
	for range 3 {
		require.NotNil(t, before.get("ana", "claim"))
		awaitPiece()
	}
	old.Kill(old.All()...)
	mustRun(t, a.restore(c)...)
	serveAgain(t, c)

	found := s.whoSawSince("claim", since)
	assert.Len(t, found.GetShowings(), 3)
	assert.NotEmpty(t, found.GetUncertain())
	history := client.Service(s.Client, picketv1connect.NewAuditServiceClient)
	changed, err := history.ListChanges(s.ctx(), &pb.ListChangesRequest{From: timestamppb.New(since)})
	require.NoError(t, err)
	assert.NotNil(t, changed.GetKeptSince(), "it has none of the old cluster's history")
	found = s.whoSawSince("claim", time.Now())
	assert.Empty(t, slices.Concat(found.GetProblems(), found.GetUncertain()), "its own time is certain")

	verify := []string{"archive", "verify", a.url, "--key-file", a.key}
	mustRun(t, verify...)
	require.NoError(t, os.Truncate(pieces[2], 100))
	for range 2 {
		found = s.whoSawSince("claim", since)
		assert.Len(t, found.GetShowings(), 2)
		assert.Contains(t, fmt.Sprint(found.GetProblems()), "the archive lacks responses")
		_, err := rig.Run(t, verify...)
		assert.Error(t, err)
		require.NoError(t, os.RemoveAll(pieces[2]))
	}

	assert.NotContains(t, picket(t, "purge", "--dir", c.Dir, "claim"), "log")
	_, err = operate(t, c).Write(s.ctx(), token.Versions, operator.Swap(keys.LoggedTextKey, nil, []byte{1})) // as 0.3.1 could
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(c.Dir, "import-cache"), 0o700))
	receipt := picket(t, "purge", "--dir", c.Dir, "--receipt", "claim")
	for _, place := range []string{"later backups", "gateways' logs", "import-cache"} {
		assert.Contains(t, receipt, place)
	}
}

func TestWhoSawFollowsAFileThroughItsRenames(t *testing.T) {
	c, s := start(t, smallest)
	share := filepath.Join(t.TempDir(), "share")
	require.NoError(t, os.Mkdir(share, 0o700))
	s.permit("folder:share viewer user:ana", "folder:share viewer user:bo", "folder:share viewer user:cy", "folder:share viewer user:di")
	read := func(user, name string) {
		picket(t, "import", "--dir", c.Dir, "--folders", share)
		require.NotNil(t, s.get(user, "share/"+name))
	}
	require.NoError(t, os.WriteFile(share+"/draft.txt", []byte("The reserve for the canal claim is nine hundred pounds."), 0o600))
	read("ana", "draft.txt")
	require.NoError(t, os.Rename(share+"/draft.txt", share+"/second.txt"))
	read("bo", "second.txt")
	require.NoError(t, os.Rename(share+"/second.txt", share+"/final.txt"))
	read("cy", "final.txt")
	require.NoError(t, os.WriteFile(share+"/second.txt", []byte("Soup and bread are served on Mondays in winter."), 0o600))
	read("di", "second.txt")
	for range 100 { // a whole page of another file's showings
		require.NotNil(t, s.get("di", "share/second.txt"))
	}
	for _, id := range []string{"share/draft.txt", "share/final.txt"} {
		var users []string
		for _, showing := range s.whoSaw(id).GetShowings() {
			users = append(users, showing.GetUser())
		}
		require.Equal(t, []string{"cy", "bo", "ana"}, users, id)
	}
}

func TestAnIdleClusterRecordsThatAnExpiryHasCome(t *testing.T) {
	c, s := start(t, smallest)
	editSettings(t, c, func(s *cluster.Settings) { s.StagingEpoch = time.Hour })
	restart := func(offset string) {
		c.Kill(c.All()...)
		for _, name := range c.All() {
			c.StartWith(name, "--clock-offset", offset)
		}
	}
	restart("1h")
	c.WaitReady()
	watch := client.Service(s.Client, picketv1connect.NewWatchServiceClient)
	ahead, err := watch.Watch(s.ctx(), &pb.WatchRequest{})
	require.NoError(t, err)
	end := time.Now().Add(time.Hour + 3*time.Second)
	s.share("ana", with(doc("offer", "flood"), func(d *pb.Document) { d.ExpiresAt = timestamppb.New(end) }))
	admin, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer admin.Close()
	rig.Eventually(t, "the store has recorded a time after the expiry", func() bool {
		found, err := admin.Stores[token.Versions].Get(t.Context(), &wire.GetRequest{})
		return err == nil && found.Position.GetTimeFloor() >= end.UnixMicro()
	})

	restart("0s")
	rig.Eventually(t, "the clock is reset", func() bool {
		_, err := rig.Run(t, "reset-clock", "--dir", c.Dir)
		return err == nil
	})
	c.WaitReady()
	refused(t, errorOf(watch.Watch(s.ctx(), &pb.WatchRequest{After: []string{ahead.GetToken()}})), connect.CodeFailedPrecondition, "reset-clock")
	anew, err := watch.Watch(s.ctx(), &pb.WatchRequest{})
	require.NoError(t, err)

	restart("1h") // the clocks have reached the token's time
	c.WaitReady()
	refused(t, errorOf(watch.Watch(s.ctx(), &pb.WatchRequest{After: []string{ahead.GetToken()}})), connect.CodeFailedPrecondition, "reset-clock")
	require.NoError(t, errorOf(watch.Watch(s.ctx(), &pb.WatchRequest{After: []string{anew.GetToken()}})))
}

func TestAGatewayRemembersARotationThatBothStoresHaveLost(t *testing.T) {
	c, s := start(t, onOwnHosts)
	old := adminKeyOf(t, c.Dir)
	requireEnded := func() {
		t.Helper()
		patient := c.Client(client.Config{URLs: []string{c.URL(0)}, Key: old, RetryFor: rig.Patience})
		refused(t, errorOf(patient.WritePermissions(s.ctx(), changes("doc:d viewer user:eve"))), connect.CodeUnauthenticated, "replaced")
	}
	rollBack(c, []string{"permissions-0", "versions-0"}, func() {
		picket(t, "rotate", "admin-key", "--dir", c.Dir)
		open(t, c, 0).sees("ana", "d", true, open(t, c, 0).share("ana", doc("d", "text"))...)
	})
	awaitHeld(t, c, 0)
	current := open(t, c, 0)
	c.Kill("gateway-0")
	c.Start("gateway-0")
	requireEnded()

	require.NoError(t, os.WriteFile(cluster.AdminKeyFile(c.Dir), []byte(old+"\n"), 0o600)) // as in an older bundle
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	requireEnded()
	current.permit("doc:d viewer user:bo")
}

func TestAFeedsDeletionIsRecordedAsItsOwn(t *testing.T) {
	c, _ := start(t, smallest)
	feed := filepath.Join(t.TempDir(), "tonight.jsonl")
	for _, line := range []string{`{"id": "claim", "source_version": 1, "chunks": [{"text": "Water."}]}`, `{"id": "claim", "source_version": 2, "deleted": true}`} {
		require.NoError(t, os.WriteFile(feed, []byte(line+"\n"), 0o600))
		picket(t, "import", "--dir", c.Dir, "--source", "nightly", feed)
	}
	require.Regexp(t, `retracted .*nightly`, picket(t, "audit", "changes", "--dir", c.Dir, "doc:claim"))
}
