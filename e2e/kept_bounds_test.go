package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/keys"
)

func startKeeping(t *testing.T) (*rig.Cluster, session) {
	settings := cluster.Settings{KeepSuperseded: time.Hour}
	return start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings}})
}

// The old versions are together larger than a frame. They have no words, so they cost the index little.
func TestASmallPutKeepsAnyAmountOfSupersededText(t *testing.T) {
	_, s := startKeeping(t)
	text := strings.Repeat("~", 1<<20) // it is stored as it is
	ids := each(34, "d%d")
	var short []*pb.Document
	for _, id := range ids {
		s.put(doc(id, append(slices.Repeat([]string{text}, 8), id)...))
		short = append(short, doc(id, "closed"))
	}
	s.put(short...)
	for _, id := range ids {
		kept, err := retentionOf(s).ReadKept(s.ctx(), &pb.ReadKeptRequest{DocumentId: id, Version: 1})
		require.NoError(t, err)
		require.True(t, kept.Document.Chunks[7].Text == text)
		require.Equal(t, id, kept.Document.Chunks[8].Text)
	}
}

func TestAPutReplacesALostVersionAndTheLossIsReported(t *testing.T) {
	c, s := startKeeping(t)
	s.put(doc("memo", "first wording"))
	c.Kill("index-0-0")
	c.Wipe("index-0-0")
	c.Start("index-0-0")
	rig.Eventually(t, "the put is taken", func() bool {
		_, err := session{once(c, 0), t}.tryPut(doc("memo", "second wording"), doc("other", "other wording"))
		return err == nil
	})
	s.put(doc("memo", "third wording"))
	require.Contains(t, keptText(t, c, "memo", "2"), "second wording")
	_, err := retentionOf(s).ReadKept(s.ctx(), &pb.ReadKeptRequest{DocumentId: "memo", Version: 1})
	refused(t, err, connect.CodeNotFound, "is lost")
	warns := func() bool {
		return strings.Contains(strings.Join(c.Status("gateway-0").GetWarnings(), "\n"), `version 1 of "memo"`)
	}
	rig.Eventually(t, "status names the version", warns)
	mustRun(t, "purge", "--dir", c.Dir, "memo")
	rig.Eventually(t, "a version that is no longer to be kept is not reported", func() bool { return !warns() })
}

func TestASupersededVersionsCopyHasTheIDThatAPurgeAsksAbout(t *testing.T) {
	c, s := startKeeping(t)
	s.put(doc("memo", "first wording"))
	s.put(doc("memo", "second wording"))
	require.Contains(t, holders(c, keys.CopyID("memo", 1)), "index-0-0")
}

func TestALoadThatKeepsNothingNeedsNoPermissionStore(t *testing.T) {
	c, s := startKeeping(t)
	load := func() {
		_, err := once(c, 0).PutDocuments(s.ctx(), &pb.PutDocumentsRequest{
			Load: &pb.Load{Source: "feed"}, Documents: []*pb.Document{doc("terms", "The terms.")},
		})
		require.NoError(t, err)
	}
	load()
	c.Kill("permissions-0")
	load()
}
