package e2e

import (
	"encoding/csv"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestOnlyACrashLeavesAnUncertainRange(t *testing.T) {
	c, s := start(t, smallest)
	s.share("ana", doc("memo", "flood"))
	s.permit("doc:memo viewer user:bo")
	requireExit := func(want int, flags ...string) {
		t.Helper()
		s.get("ana", "memo")
		for _, args := range [][]string{{"verify"}, {"verify", "--json"}, {"who", "--doc", "memo"}, {"who", "--user", "bo", "--csv", "--all"}} {
			out, err := rig.Run(t, slices.Concat([]string{"audit"}, args, flags, []string{"--dir", c.Dir})...)
			if want == 0 {
				require.NoError(t, err, out)
				require.NotContains(t, strings.ToLower(out), "uncertain")
				continue
			}
			var exit *exec.ExitError
			require.ErrorAs(t, err, &exit)
			require.Equal(t, want, exit.ExitCode(), err)
			require.NotContains(t, out, "PASS")
		}
	}
	requireExit(0)

	t.Log("a cluster stops cleanly, and its stores are gone before the gateway's last anchor")
	for range 2 {
		for _, role := range []cluster.Role{cluster.Versions, cluster.Permissions, cluster.Index, cluster.Gateway} {
			c.Stop(c.Role(role)...)
		}
		c.Start(c.All()...)
		c.WaitReady()
		requireExit(0)
	}

	c.Kill("gateway-0")
	c.Start("gateway-0")
	c.WaitReady()
	requireExit(3)
	requireExit(1, "--strict")
}

func TestChangesTellOfEachHoldPurgeAndRemoval(t *testing.T) {
	c, s := start(t, smallest)
	s.put(doc("claim", "disputed"), doc("patient", "personal"), doc("old", "moving"), doc("memo", "wrong"))
	for _, line := range []string{"doc:memo viewer user:ana", "doc:memo viewer user:bo", "-doc:memo viewer user:bo"} {
		feed := changes(line)
		feed.Source = "hr"
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), feed)))
	}
	s.permit("-doc:memo viewer user:ana")
	s.retract("memo")
	s.hold("claim", "matter 1")
	s.hold("claim", "matter 2")
	s.release("claim", "matter 1")
	s.put(doc("new", "moving"))
	require.NoError(t, s.move("old", 1, "new"))
	s.retract("patient")
	for _, id := range []string{"patient", "new"} {
		require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id})))
	}

	rowsOf := func(name ...string) (rows []string) {
		out := mustRun(t, append([]string{"audit", "changes", "--dir", c.Dir, "--csv"}, name...)...)
		records, err := csv.NewReader(strings.NewReader(out)).ReadAll()
		require.NoError(t, err)
		for _, record := range records[1:] {
			if record[2] != "put" && record[2] != "granted" {
				rows = append(rows, strings.Join(strings.Fields(strings.Join(record[2:], " ")), " "))
			}
		}
		return rows
	}
	holds := []string{"held doc:claim matter 1 hand", "held doc:claim matter 2 hand", "hold released doc:claim matter 1 hand"}
	require.Equal(t, holds, rowsOf("doc:claim"))
	require.Equal(t, slices.Concat(
		[]string{"revoked doc:memo user:bo hr hr", "revoked doc:memo user:ana hr hand", "retracted doc:memo 1 hand"},
		holds,
		[]string{
			"withdrawn doc:old 1 its file has moved to doc:new folders", "retracted doc:patient 1 hand",
			"purged doc:patient 1 hand", "purged doc:old 1 hand", "purged doc:new 1 hand",
		},
	), rowsOf())

	s.permit("doc:memo parent folder:hr")
	s.permit("doc:memo parent folder:open")
	require.Len(t, rowsOf("folder:hr"), 2, "the document's arrival, and its departure")
}
