package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// loadRename gives ana the documents old-N and new-N, of which a feed has renamed the first to the second.
// Before the upgrade is finalized only an earlier release's gateway takes a move, so it then sends that one's command.
func loadRename(t *testing.T, c *rig.Cluster, s session, n int) {
	old, next := fmt.Sprint("old-", n), fmt.Sprint("new-", n)
	s.permit("folder:claims viewer user:ana", "doc:"+old+" parent folder:claims", "doc:"+next+" parent folder:claims")
	line := func(id, move string) string {
		return fmt.Sprintf(`{"id": %q, %s"chunks": [{"text": "Claim %d"}]}`, id, move, n)
	}
	require.NoError(t, errorOf(importLines(t, c, line(old, ""))))
	_, err := importLines(t, c, line(next, `"moved_from": ["`+old+`"], "moved_at": "2026-01-01T02:00:00Z", `))
	if err == nil {
		return
	}
	require.ErrorContains(t, err, "run picket upgrade finalize")
	require.Nil(t, s.get("ana", next))
	require.NoError(t, errorOf(importLines(t, c, line(next, ""))))
	_, err = operate(t, c).Send(t.Context(), token.Versions, operator.Write{Author: "admin"}, &wire.VersionCommand{
		Puts:  []*wire.VersionCommand_Put{{Id: next, Moves: []*wire.VersionCommand_Move{{From: old, At: 1}}}},
		Notes: []*wire.VersionCommand_Note{{Id: next, MovedFrom: []string{old}}},
	})
	require.NoError(t, err)
}

func TestRecordsAreRestoredOnlyUnderAProtocolThatKnowsThem(t *testing.T) {
	t.Parallel()
	const advice = "run picket upgrade finalize here first"
	a, unfinalized := newArchive(t), rig.Options{Options: releaseShape, Binary: rig.BinaryAt(t, 6)}
	old, s := startSite(t, unfinalized)
	mustRun(t, a.start(old)...)
	loadRename(t, old, s, 1)
	awaitArchive(t, old)
	standby, _ := startSite(t, unfinalized)
	mustRun(t, a.restore(standby, "--standby")...)

	t.Log("a rename comes into a finalized cluster after that has upgraded its records")
	restored, there := startSite(t, rig.Options{Options: releaseShape})
	mustRun(t, a.restore(restored)...)
	mustRun(t, "upgrade", "finalize", "--dir", restored.Dir) // which waits for that
	loadRename(t, old, s, 2)
	s.permit("doc:new-2 blocked user:ana")
	awaitArchive(t, old)
	serveUnfenced(t, restored)
	there.sees("ana", "new-1", true)
	there.sees("ana", "old-1", false)
	there.sees("ana", "old-2", false)

	t.Log("what a finalized cluster has written comes into no other")
	mustRun(t, "upgrade", "finalize", "--dir", old.Dir)
	loadRename(t, old, s, 3)
	s.permit("doc:new-3 blocked user:ana")
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	other, _ := startSite(t, unfinalized)
	_, err := rig.Run(t, "restore", "--dir", other.Dir, backup)
	require.ErrorContains(t, err, advice)
	mustRun(t, "archive", "hand-over", "--dir", old.Dir)
	awaitWarning(t, standby, advice)
	_, err = rig.Run(t, "release", "--dir", standby.Dir)
	require.ErrorContains(t, err, advice)

	mustRun(t, "upgrade", "finalize", "--dir", standby.Dir)
	mustRun(t, "release", "--dir", standby.Dir)
	standby.WaitReady()
	require.ElementsMatch(t, []string{"Claim 1"}, open(t, standby).texts("ana"))
}

func TestRecordsOfTheNewestProtocolComeIntoNoClusterOfTheLast(t *testing.T) {
	t.Parallel()
	behind := rig.BinaryBehind(t)
	c := rig.Start(t, rig.Options{Options: releaseShape, Founder: behind})
	other := rig.Start(t, rig.Options{Options: releaseShape, Founder: behind})
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	stage(t, c, "shelf")
	mustRun(t, "backup", "--dir", c.Dir, before)
	mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
	mustRun(t, "backup", "--dir", c.Dir, after)

	_, err := rig.Run(t, "restore", "--dir", other.Dir, after)
	require.ErrorContains(t, err, "run picket upgrade finalize here first")
	require.NotContains(t, mustRun(t, "restore", "--dir", other.Dir, before), untracedNotice)
}

// The last protocol would judge a move as if nothing had left the job.
func TestRecordsThatLackEarlierMovesServeOnlyUnderTheNewestProtocol(t *testing.T) {
	t.Parallel()
	old, s := startSite(t, rig.Options{Options: releaseShape, Binary: rig.BinaryAt(t, 6)})
	s.put(doc("staged", "The reserve"))
	stage(t, old, "job")
	stage(t, old, "shelf")
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	c, there := startSite(t, rig.Options{Options: releaseShape, Founder: rig.BinaryAt(t, wire.LoadsProtocol)})
	_, err := rig.Run(t, "restore", "--dir", c.Dir, backup)
	require.ErrorContains(t, err, "run picket upgrade finalize here first")

	mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
	mustRun(t, "restore", "--dir", c.Dir, backup)
	mustRun(t, "release", "--dir", c.Dir, "--accept-gap")
	c.WaitReady()
	stage(t, c, "open")
	there.sees("dora", "staged", true)
	there.sees("carl", "staged", false)
}

func TestFinalizeMarksWhatAnEarlierReleaseRestoredAndReleased(t *testing.T) {
	t.Parallel()
	earlier := rig.Options{Options: releaseShape, Binary: rig.BinaryAt(t, 6)}
	old, s := startSite(t, earlier)
	s.put(doc("staged", "The reserve"))
	stage(t, old, "job")
	stage(t, old, "shelf")
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	c, there := startSite(t, earlier)
	require.NotContains(t, mustRun(t, "restore", "--dir", c.Dir, backup), untracedNotice)
	require.NotContains(t, mustRun(t, "release", "--dir", c.Dir, "--accept-gap"), untracedNotice)

	said := mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
	c.WaitReady()
	stage(t, c, "open")
	there.sees("dora", "staged", true)
	there.sees("carl", "staged", false)
	require.Contains(t, said, untracedNotice)
	require.NotContains(t, mustRun(t, "upgrade", "finalize", "--dir", c.Dir), untracedNotice, "which would undo the lifts")
}

func TestAMoveBetweenFinalizeAndReleaseShedsNoEnd(t *testing.T) {
	t.Parallel()
	earlier := rig.Options{Options: releaseShape, Binary: rig.BinaryAt(t, 6)}
	old, s := startSite(t, earlier)
	s.put(doc("staged", "The reserve"))
	stage(t, old, "job")
	stage(t, old, "shelf")
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	c, there := startSite(t, earlier)
	mustRun(t, "restore", "--dir", c.Dir, backup)
	mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
	stage(t, c, "open")
	mustRun(t, "release", "--dir", c.Dir, "--accept-gap")
	c.WaitReady()
	there.sees("dora", "staged", true)
	there.sees("carl", "staged", false)
}

// Such a backup is the same whether or not its cluster had restored one of 0.3.0.
func TestABackupOfTheLastReleaseMayLackEarlierMovesToo(t *testing.T) {
	t.Parallel()
	behind := rig.Options{Options: releaseShape, Binary: rig.BinaryAt(t, wire.LoadsProtocol)}
	old, s := startSite(t, behind)
	s.put(doc("staged", "The reserve"))
	stage(t, old, "shelf")
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	for _, founder := range []string{rig.Binary(t), behind.Binary} {
		c, there := startSite(t, rig.Options{Options: releaseShape, Founder: founder})
		said := mustRun(t, "restore", "--dir", c.Dir, backup) + mustRun(t, "release", "--dir", c.Dir, "--accept-gap")
		if founder == behind.Binary {
			said = mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
		}
		c.WaitReady()
		there.sees("ben", "staged", true)
		stage(t, c, "open")
		there.sees("dora", "staged", true)
		there.sees("carl", "staged", false)
		require.Contains(t, said, untracedNotice)
		require.Contains(t, mustRun(t, "lift", "--dir", c.Dir), "user:carl")
		there.permit("-folder:job departure user:carl")
		there.sees("carl", "staged", true)
	}
}

func TestFinalizeSuspectsOnlyTheEndsThatAreOlderThanTheHistory(t *testing.T) {
	t.Parallel()
	forgetful := releaseShape
	forgetful.Settings.HistoryKeep = time.Second
	for _, founder := range []string{rig.BinaryAt(t, wire.LoadsProtocol), rig.Binary(t)} {
		c, s := startSite(t, rig.Options{Options: forgetful, Founder: founder})
		s.put(doc("staged", "The reserve"))
		stage(t, c, "shelf")
		forgetHistory(t, c, s)
		s.permitUntil("folder:later viewer user:dora", time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))

		said := mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
		c.WaitReady()
		s.sees("ben", "staged", true)
		stage(t, c, "open")
		wasUpgraded := founder != rig.Binary(t)
		s.sees("dora", "staged", true)
		s.sees("carl", "staged", !wasUpgraded)
		require.Equal(t, wasUpgraded, strings.Contains(said, untracedNotice))
	}
}

// A person moves one document after another out of Carl's ended job, while the upgrade is finalized. A move during finalize
// may be judged by either release. But none is lost, each later one keeps Carl out, and one lift lets him in to all.
func TestMovesByHandDuringFinalize(t *testing.T) {
	t.Parallel()
	forgetful := releaseShape
	forgetful.Settings.HistoryKeep = time.Second
	c, s := startSite(t, rig.Options{Options: forgetful, Founder: rig.BinaryAt(t, wire.LoadsProtocol)})
	const count, afterwards = 300, 20
	ids := each(count, "d%03d")
	var documents []*pb.Document
	for _, id := range ids {
		documents = append(documents, doc(id, id))
	}
	s.put(documents...)
	s.permit(each(count, "doc:d%03d parent folder:shelf")...)
	stage(t, c, "shelf")
	forgetHistory(t, c, s)

	moves := each(count, "doc:d%03d parent folder:open")
	finalized := make(chan error, 1)
	go func() { finalized <- errorOf(rig.Run(t, "upgrade", "finalize", "--dir", c.Dir)) }()
	moved := 0
	for ; len(finalized) == 0 && moved < count-afterwards; moved++ {
		s.permit(moves[moved])
	}
	require.NoError(t, <-finalized)
	s.permit(moves[moved:]...)
	c.WaitReady()

	require.Equal(t, ids, s.texts("dora"))
	require.Empty(t, s.texts("ben"))
	require.Subset(t, ids[:moved], s.texts("carl"))
	mustRun(t, "lift", "--dir", c.Dir, "folder:job")
	require.Equal(t, ids, s.texts("carl"))
}

// forgetHistory waits until a cluster with a short history has trimmed every write so far. Then it has all later ones kept.
func forgetHistory(t *testing.T, c *rig.Cluster, s session) {
	o, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer o.Close()
	staged, err := o.Fence(t.Context(), token.Permissions)
	require.NoError(t, err)
	rig.Eventually(t, "the history is trimmed", func() bool {
		s.permit(fmt.Sprint("folder:other viewer user:", time.Now().UnixNano()))
		now, err := o.Stores[token.Permissions].Get(t.Context(), &wire.GetRequest{})
		return err == nil && now.Position.KeptAfter >= staged.Revision
	})
	mustRun(t, "settings", "--dir", c.Dir, "--history-keep", "1h")
	rig.Eventually(t, "the store keeps its history", func() bool {
		now, err := o.Stores[token.Permissions].Get(t.Context(), &wire.GetRequest{})
		return err == nil && now.Position.HistoryKeepMs == uint64(time.Hour.Milliseconds())
	})
}

const untracedNotice = "gains nothing by a move"

// stage syncs a document into a folder. Carl's grant on the folder job has ended, and he views the folder open.
func stage(t *testing.T, c *rig.Cluster, folder string) {
	rows := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(rows, []byte("object,relation,subject,until\ndoc:staged,parent,folder:"+folder+",\n"+
		"folder:job,viewer,user:carl,2020-01-01\nfolder:shelf,viewer,user:ben,\nfolder:open,viewer,user:carl,\nfolder:open,viewer,user:dora,\n"), 0o600))
	mustRun(t, "sync", "--dir", c.Dir, "--source", "hr", rows)
}

func TestAStandbysReleaseWaitsUntilItsRecordsAreUpgraded(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, rig.Options{Options: releaseShape, Binary: rig.BinaryAt(t, 6)})
	s.put(doc("staged", "The reserve"))
	stage(t, old, "job")
	stage(t, old, "shelf")
	mustRun(t, a.start(old)...)
	loadRename(t, old, s, 1)
	s.permit("doc:new-1 blocked user:ana")
	standby, there := startSite(t, rig.Options{Options: releaseShape})
	mustRun(t, a.restore(standby, "--standby")...)
	mustRun(t, "archive", "hand-over", "--dir", old.Dir)

	t.Log("a standby takes no step of the upgrade, and moves as 0.1.2 recorded them leave it several")
	o, err := operator.Open(t.Context(), standby.Dir, io.Discard)
	require.NoError(t, err)
	defer o.Close()
	move, err := (&wire.MoveRecord{Last: 1}).MarshalVT()
	require.NoError(t, err)
	for batch := range 4 {
		w := operator.Write{Bulk: true}
		for i := range 10_000 {
			key := keys.Under(keys.MovesPrefix(fmt.Sprint("to-", batch, "-", i)), fmt.Sprint("from-", batch, "-", i))
			w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: key, Value: move})
		}
		_, err := o.Write(t.Context(), token.Versions, w)
		require.NoError(t, err)
	}

	require.Contains(t, mustRun(t, "release", "--dir", standby.Dir), untracedNotice)
	marks, err := o.Read(t.Context(), token.Versions, &wire.GetRequest{Keys: [][]byte{keys.EndedIDsKey}})
	require.NoError(t, err)
	require.Equal(t, []byte{1}, marks.Values[string(keys.EndedIDsKey)], "the upgrade's last step")
	standby.WaitReady()
	require.Empty(t, there.texts("ana"))

	t.Log("the archive lacks the move from the job to the shelf")
	require.Contains(t, mustRun(t, "lift", "--dir", standby.Dir), "user:carl")
	stage(t, standby, "open")
	there.sees("dora", "staged", true)
	there.sees("carl", "staged", false)
}

func TestAClusterThatFinalizesBeforeItsReleaseMissesNothing(t *testing.T) {
	t.Parallel()
	a, unfinalized := newArchive(t), rig.Options{Options: releaseShape, Binary: rig.BinaryAt(t, 6)}
	place := func(c *rig.Cluster, a, b string) {
		rows := filepath.Join(t.TempDir(), "rows.csv")
		require.NoError(t, os.WriteFile(rows, []byte("object,relation,subject,until\nfolder:job,viewer,user:carl,2020-01-01\n"+
			"folder:job,viewer,user:ben,\nfolder:shelf,viewer,user:ben,\nfolder:open,viewer,user:carl,\nfolder:open,viewer,user:ben,\n"+
			"doc:a,parent,folder:a,\ndoc:b,parent,folder:b,\nfolder:a,parent,folder:"+a+",\nfolder:b,parent,folder:"+b+",\n"), 0o600))
		mustRun(t, "sync", "--dir", c.Dir, rows)
	}
	old, s := startSite(t, unfinalized)
	s.put(doc("a", "The reserve"))
	place(old, "job", "job")
	mustRun(t, a.start(old)...)
	place(old, "shelf", "job")
	awaitArchive(t, old)
	held, there := startSite(t, rig.Options{Options: releaseShape})
	mustRun(t, a.restore(held)...)
	place(held, "open", "job")
	serveUnfenced(t, held)
	require.Empty(t, there.texts("carl"), "a sync came before the release")

	var successors []*rig.Cluster
	for _, flags := range [][]string{{"--standby"}, nil} {
		c, _ := startSite(t, unfinalized)
		mustRun(t, a.restore(c, flags...)...)
		mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
		successors = append(successors, c)
	}
	s.put(doc("b", "A later put"))
	place(old, "shelf", "shelf")
	awaitArchive(t, old)
	for _, c := range successors {
		serveUnfenced(t, c)
		place(c, "open", "open")
		require.ElementsMatch(t, []string{"The reserve", "A later put"}, open(t, c).texts("ben"))
		require.Empty(t, open(t, c).texts("carl"))
	}
}
