package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAStandbyPassesStatusAndADrillIsToldToStopNothing(t *testing.T) {
	t.Parallel()
	a, _, _ := startArchivedSite(t, "flood")
	c, _ := startSmallSite(t)
	mustRun(t, a.restore(c, "--standby")...)
	require.Contains(t, mustRun(t, "status", "--dir", c.Dir, "--wait", rig.Patience.String()), "serves nothing until picket release")
	awaitHeld(t, c, 0)

	mustRun(t, a.restore(c)...)
	rig.Eventually(t, "status fails, since the cluster waits for the operator", func() bool {
		_, err := rig.Run(t, "status", "--dir", c.Dir)
		return err != nil
	})
	said, err := rig.Run(t, "release", "--dir", c.Dir, "--no-fence")
	require.Error(t, err)
	require.Contains(t, said+err.Error(), "For a drill")
	require.NotContains(t, said+err.Error(), "hand-over")
}

func TestARestoredReceiptNamesOnlyTheBackupsFromBeforeItsPurge(t *testing.T) {
	t.Parallel()
	c, s := startSmallSite(t)
	dir := t.TempDir()
	s.put(doc("a", "depression"), doc("b", "hail"))
	mustRun(t, "backup", "--dir", c.Dir, filepath.Join(dir, "early"))
	mustRun(t, "purge", "--dir", c.Dir, "a")
	mustRun(t, "backup", "--dir", c.Dir, filepath.Join(dir, "clean-1"))
	for _, name := range []string{"clean-2", "clean-3"} {
		mustRun(t, "backup", "--dir", c.Dir, filepath.Join(dir, name))
		c.Kill(c.All()...)
		c, _ = restoredFrom(t, filepath.Join(dir, name))
		serveAgain(t, c)
		receipt := mustRun(t, "purge", "--dir", c.Dir, "--receipt", "a")
		require.Contains(t, receipt, "early")
		require.NotContains(t, receipt, "clean-")
	}
}

// The endpoint begins to serve other weights under the same name.
func TestARestoreNoticesAnotherModelOfOneNameAndEmbedsAgainIfAsked(t *testing.T) {
	t.Parallel()
	service, backup := embedtest.Start(t), filepath.Join(t.TempDir(), "backup")
	shape := smallClusterWith(withEndpoint(t, service, 48))
	old, s := startSite(t, shape)
	s.share("ana", doc("d", "flood"))
	before := s.get("ana", "d").Document.Chunks[0].Vector
	service.SetFault(otherModel)
	mustRun(t, "backup", "--dir", old.Dir, backup)
	old.Stop(old.All()...)

	c, _ := startSite(t, shape)
	picketFails(t, "--embed-again", "restore", "--dir", c.Dir, backup)
	c.Kill(c.All()...)

	c, s = startSite(t, shape)
	mustRun(t, "restore", "--dir", c.Dir, backup, "--embed-again")
	mustRun(t, "catch-up", "--dir", c.Dir, old.Dir)
	mustRun(t, "release", "--dir", c.Dir)
	c.WaitReady()
	s.share("ana", doc("e", "flood"))
	after := s.get("ana", "d").Document.Chunks[0].Vector
	require.Less(t, cosine(before, after), 0.9)
	require.InDelta(t, 1, cosine(after, s.get("ana", "e").Document.Chunks[0].Vector), 0.001)
}

func TestADayWithoutSearchesPassesItsAudit(t *testing.T) {
	t.Parallel()
	c, s := startSmallSite(t)
	s.share("ana", doc("d", "flood"))
	require.Contains(t, mustRun(t, "audit", "verify", "--dir", c.Dir), "PASS")
	require.Contains(t, mustRun(t, "audit", "verify", "--dir", c.Dir, "--to", time.Now().Format(time.RFC3339Nano)), "PASS")
	picketFails(t, "", "audit", "verify", "--dir", c.Dir, "--from", time.Now().Add(time.Hour).Format(time.RFC3339))
}

// Two duplicates are merged into a claim on two nights, and the claim is then renumbered.
func TestTheAuditFollowsAClaimThroughItsMergesAndItsNewNumber(t *testing.T) {
	t.Parallel()
	c, s := startSmallSite(t)
	load := func(lines ...string) {
		mustRun(t, "import", "--dir", c.Dir, "--source", "claims", inputFile(t, "batch.jsonl", lines...))
	}
	readers := []string{"ana", "ben", "cleo", "dee"}
	for _, reader := range readers {
		s.permit("doc:DUP-1 viewer user:"+reader, "doc:DUP-2 viewer user:"+reader, "doc:CLM-1 viewer user:"+reader, "doc:NEW-1 viewer user:"+reader)
	}
	load(`{"id": "DUP-1", "text": "A heart condition."}`, `{"id": "DUP-2", "text": "A photograph."}`, `{"id": "CLM-1", "text": "A pipe burst."}`)
	require.NotNil(t, s.get("ana", "DUP-1"))
	load(`{"id": "CLM-1", "text": "A pipe burst. A heart condition.", "moved_from": ["CLM-1", "DUP-1"], "moved_at": "2026-01-01T02:00:00Z"}`)
	require.NotNil(t, s.get("ben", "CLM-1"))
	const whole = `"text": "A pipe burst. A heart condition. A photograph."`
	load(`{"id": "CLM-1", ` + whole + `, "moved_from": ["CLM-1", "DUP-2"], "moved_at": "2026-01-02T02:00:00Z"}`)
	early := s.get("cleo", "CLM-1").GetSnapshot()
	load(`{"id": "NEW-1", ` + whole + `, "moved_from": ["CLM-1"], "moved_at": "2026-01-03T02:00:00Z"}`)
	require.NotNil(t, s.get("dee", "NEW-1"))

	for _, id := range []string{"DUP-1", "NEW-1"} {
		who, changes := mustRun(t, "audit", "who", "--dir", c.Dir, "--doc", id), mustRun(t, "audit", "changes", "--dir", c.Dir, "doc:"+id)
		for _, reader := range readers {
			require.Contains(t, who, reader, id)
		}
		for _, other := range []string{"DUP-1", "CLM-1", "NEW-1"} {
			require.Regexp(t, "granted +doc:"+other, changes, id)
		}
	}
	require.NotContains(t, mustRun(t, "audit", "who", "--dir", c.Dir, "--doc", "DUP-2"), "ben", "he read the claim before that text came")
	explained, err := client.Service(s.Client, picketv1connect.NewAuditServiceClient).Explain(s.ctx(), &pb.ExplainRequest{User: "cleo", DocumentId: "NEW-1", Snapshot: early})
	require.NoError(t, err)
	require.Contains(t, explained.String(), "doc:CLM-1")
}

func TestTheHistoryHasARevocationOfARowThatItsFeedHadDropped(t *testing.T) {
	t.Parallel()
	c, s := startSmallSite(t)
	rows := []string{"object,relation,subject", "doc:d,viewer,user:ben", "doc:d,viewer,user:cleo"}
	mustRun(t, "sync", "--dir", c.Dir, "--source", "hr", inputFile(t, "hr.csv", append(rows[:1:1], "doc:d,viewer,user:dee", rows[1], rows[2])...))
	mustRun(t, "sync", "--dir", c.Dir, "--source", "hr", inputFile(t, "hr.csv", rows...))
	s.permit("-doc:d viewer user:dee")
	s.permit("-doc:d viewer user:dee")
	for _, name := range []string{"user:dee", "doc:d"} {
		page, err := client.Service(s.Client, picketv1connect.NewAuditServiceClient).ListChanges(s.ctx(), &pb.ListChangesRequest{Name: name})
		require.NoError(t, err)
		var makers []string
		for _, change := range page.Changes {
			if change.Action == "revoked" && change.Subject == "user:dee" {
				makers = append(makers, change.Source)
			}
		}
		require.Equal(t, []string{"hr", "hand"}, makers, name)
	}
}
