package e2e

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func editSettings(t *testing.T, c *rig.Cluster, edit func(*cluster.Settings)) {
	require.NoError(t, cluster.Edit(t.Context(), c.Dir, io.Discard, func(config *cluster.Config) error {
		edit(&config.Settings)
		return config.Save()
	}))
}

func TestOnlyACommandShortensWhatIsKept(t *testing.T) {
	options := smallest
	options.Settings = cluster.Settings{KeepSuperseded: time.Hour, StagingEpoch: 200 * time.Millisecond}
	c, s := start(t, options)
	admin, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer admin.Close()
	dropped := func() uint64 {
		at, err := admin.Stores[token.Permissions].Get(t.Context(), &wire.GetRequest{})
		require.NoError(t, err)
		return at.Position.KeptAfter
	}
	shown := func() string { return picket(t, "settings", "--dir", c.Dir) }
	s.share("ana", doc("memo", "first"))
	rig.Eventually(t, "both stores have the record", func() bool {
		_, permissions, _ := admin.StoredRetention(t.Context(), token.Permissions)
		_, versions, _ := admin.StoredRetention(t.Context(), token.Versions)
		return permissions != nil && versions != nil
	})

	editSettings(t, c, func(s *cluster.Settings) { s.HistoryKeep, s.KeepSuperseded = 100*time.Millisecond, 0 })
	c.Stop(c.All()...)
	c.Start(c.All()...)
	c.WaitReady()
	for _, user := range each(10, "user%d") {
		s.permit("doc:memo viewer user:" + user)
		time.Sleep(100 * time.Millisecond)
	}
	require.Zero(t, dropped())
	s.put(doc("memo", "second"))
	kept, err := admin.Read(t.Context(), token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.AllKeptPrefix}})
	require.NoError(t, err)
	require.Len(t, kept.Values, 1, "the replaced version is kept")
	require.Contains(t, picket(t, "status", "--dir", c.Dir, "--wait", "1m"), "keeps history for 2160h0m0s and replaced versions for 1h0m0s")

	picketFails(t, "--shorten", "settings", "--dir", c.Dir, "--history-keep", "1s")
	picket(t, "settings", "--dir", c.Dir, "--history-keep", "1s", "--shorten")
	rig.Eventually(t, "history is dropped", func() bool {
		s.permit("doc:memo viewer user:bo")
		return dropped() > 0
	})
	require.Regexp(t, `history_keep +1s\nkeep_superseded +1h0m0s`, shown())

	editSettings(t, c, func(s *cluster.Settings) { s.HistoryKeep, s.Revision = time.Hour, 0 }) // a host that has an old file
	require.Contains(t, picket(t, "status", "--dir", c.Dir, "--wait", "1m"), "keeps history for 1s")
	editSettings(t, c, func(s *cluster.Settings) { s.HistoryKeep, s.Revision = time.Minute, 1 })
	rig.Eventually(t, "the current file lengthens it", func() bool {
		record, _, _ := admin.StoredRetention(t.Context(), token.Permissions)
		return record.HistoryKeep == time.Minute
	})
}

func TestClocksThatGoBackTogetherReviveNothing(t *testing.T) {
	c, s := start(t, smallest)
	restart := func(offset string) {
		c.Stop(c.All()...)
		for _, name := range c.All() {
			c.StartWith(name, "--clock-offset", offset)
		}
	}
	restart("1h")
	c.WaitReady()
	s.share("ana", doc("policy", "flood"))
	picket(t, "expire", "--dir", c.Dir, "--at", time.Now().Add(30*time.Minute).Format(time.RFC3339), "policy")
	s.sees("ana", "policy", false)

	restart("0s")
	rig.Eventually(t, "the gateway says why it refuses", func() bool {
		return strings.Contains(c.Status("gateway-0").GetProblem(), "the clocks have gone back")
	})
	var err error
	rig.Eventually(t, "the gateway has loaded its mirror, which may be after it has heard the time", func() bool {
		_, err = once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "policy"})
		return err == nil || !strings.Contains(err.Error(), "still loading both stores")
	})
	refused(t, err, connect.CodeUnavailable, "reset-clock")
	s.permit("doc:policy viewer user:bo") // writes go on, so that a revocation can

	require.Contains(t, picket(t, "reset-clock", "--dir", c.Dir), "has forgotten it")
	c.WaitReady()
	s.sees("ana", "policy", true)
}

func TestARestoreOntoClocksThatAreBehindRevivesNothing(t *testing.T) {
	old, s := start(t, smallest)
	s.share("ana", doc("policy", "flood"))
	picket(t, "expire", "--dir", old.Dir, "--at", time.Now().Add(-time.Minute).Format(time.RFC3339), "policy")
	backup := filepath.Join(t.TempDir(), "backup")
	picket(t, "backup", "--dir", old.Dir, backup)

	c := rig.Start(t, smallest)
	c.Stop(c.All()...)
	c.Wipe(c.All()...) // its stores may have recorded the right time
	for _, name := range c.All() {
		c.StartWith(name, "--clock-offset", "-1h")
	}
	c.WaitReady()
	picket(t, "restore", "--dir", c.Dir, backup)
	picket(t, "release", "--dir", c.Dir, "--accept-gap")
	s = open(t, c, 0)
	_, err := once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "policy"})
	refused(t, err, connect.CodeUnavailable, "the clocks have gone back")

	c.Stop(c.All()...)
	c.Start(c.All()...)
	c.WaitReady()
	s.sees("ana", "policy", false)
}

func TestReplacedVersionsCanBeKeptForACentury(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	options := smallest
	options.Settings = cluster.Settings{HistoryKeep: century, KeepSuperseded: century, StagingEpoch: 200 * time.Millisecond}
	c, s := start(t, options)
	admin, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer admin.Close()
	epoch := func() uint64 {
		placed, err := admin.ReadPlacement(t.Context())
		require.NoError(t, err)
		return placed.Epoch
	}
	s.put(doc("memo", "first"))
	s.put(doc("memo", "second"))
	swept := epoch() + 5 // kept versions are swept once an epoch
	rig.Eventually(t, "epochs pass", func() bool { return epoch() >= swept })
	kept, err := admin.Read(t.Context(), token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.AllKeptPrefix}})
	require.NoError(t, err)
	require.Len(t, kept.Values, 1)
}

// After an upgrade the stores have data and no record, and the operator's file may ask for less than the hosts' do.
func TestSettingsAreNotSetBeforeTheHostsHaveBeenHeard(t *testing.T) {
	c, _ := start(t, smallest)
	admin, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer admin.Close()
	require.NoError(t, admin.AwaitRetention(t.Context()))
	c.Stop(cluster.Names(c.ByRole(cluster.Gateway))...)
	_, stored, err := admin.StoredRetention(t.Context(), token.Versions)
	require.NoError(t, err)
	_, err = admin.Write(t.Context(), token.Versions, operator.Swap(keys.RetentionKey, stored, nil))
	require.NoError(t, err)

	picketFails(t, "start a gateway", "settings", "--dir", c.Dir, "--history-keep", "8760h")
	c.Start("gateway-0")
	c.WaitReady()
	require.Contains(t, picket(t, "settings", "--dir", c.Dir, "--history-keep", "8760h"), "8760h")
}
