package e2e

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestTheComplianceOfficersQuestions(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}})
	// table returns some columns of each row but the header.
	table := func(columns []int, args ...string) (rows []string) {
		out := picket(t, append(args, "--dir", c.Dir, "--csv")...)
		records, err := csv.NewReader(strings.NewReader(out)).ReadAll()
		require.NoError(t, err)
		for _, record := range records[1:] {
			var cells []string
			for _, column := range columns {
				cells = append(cells, record[column])
			}
			rows = append(rows, strings.Join(strings.Fields(strings.Join(cells, " ")), " "))
		}
		return rows
	}
	s.put(doc("memo", "flood", "fire"), doc("minutes", "merger"), doc("=cmd()", "sum"))
	s.texts("ana", s.permit("group:staff member user:ana", "group:staff member user:bo", "folder:all viewer group:staff",
		"doc:memo parent folder:all", "doc:=cmd() parent folder:all", "doc:minutes viewer group:board",
		"doc:minutes blocked user:bo", "group:board member user:cy"))
	before := time.Now().Format(time.RFC3339Nano)

	require.Equal(t, []string{"ana", "bo"}, table([]int{0}, "who-can", "--doc", "memo"))
	require.Equal(t, []string{"'=cmd() 1", "memo 2"}, table([]int{0, 2}, "can-see", "--user", "ana"))
	picketFails(t, `"user:ana" is known`, "can-see", "--dir", c.Dir, "--user", "Ana")
	require.Subset(t, table([]int{1, 8}, "audit", "who", "--user", "ana"), []string{"ana memo", "ana '=cmd()"})
	require.Equal(t, table([]int{0, 8}, "audit", "who", "--user", "ana"), table([]int{0, 8}, "audit", "who", "--user", "ana", "--all", "--limit", "1"))
	require.Empty(t, table([]int{1}, "audit", "who", "--user", "bo"))

	t.Log("previews")
	everyColumn := []int{0, 1, 2, 3, 4, 6, 7}
	require.Equal(t, []string{"doc:minutes 1 1 0 true ana"}, table(everyColumn, "grant", "group:board", "member", "group:staff"))
	feed := filepath.Join(t.TempDir(), "hr.csv")
	require.NoError(t, os.WriteFile(feed, []byte("group:staff,member,user:cy\ngroup:board,member,user:ana\n"), 0o600))
	require.Equal(t, []string{"doc:minutes 1 1 0 true ana", "folder:all 2 1 0 false cy"}, table(everyColumn, "sync", feed))
	require.Contains(t, picket(t, "revoke", "--dir", c.Dir, "--preview", "folder:all", "viewer", "group:staff"),
		"0 people would gain access to 0 documents, and 2 would lose access to 2")
	picketFails(t, "inside itself", "grant", "--dir", c.Dir, "--preview", "folder:all", "parent", "folder:all")
	s.permit("-group:board member user:ana")
	require.Equal(t, []string{"folder:all"}, table([]int{0}, "sync", feed), "what would be held back opens nothing")

	t.Log("the past")
	picket(t, "sync", "--dir", c.Dir, "--source", "hr", feed)
	s.permit("-group:staff member user:ana", "doc:memo level 2")
	s.retract("memo")
	require.Equal(t, []string{
		"admin put doc:memo 2 chunks", "admin moved doc:memo folder:all hand", "admin level set doc:memo from 0 to 2 hand",
		"admin retracted doc:memo",
	}, table([]int{1, 2, 3, 4, 6, 7}, "audit", "changes", "doc:memo"))
	require.Equal(t, []string{"joined user:cy hr", "left user:ana hand"},
		table([]int{2, 4, 7}, "audit", "changes", "--from", before, "group:staff"))
	require.Len(t, table([]int{2}, "audit", "changes", "--to", before), 11)
	explain := []string{"explain", "--dir", c.Dir, "--user", "ana", "--doc", "memo"}
	require.Contains(t, picket(t, explain...), "may not see")
	require.Contains(t, picket(t, append(explain, "--at", before)...), "ana may see version 1")
	require.Contains(t, picket(t, append(explain, "--at", "2020-01-01")...), "may not see")

	t.Log("pages are of one snapshot, at any gateway")
	for crowd := range slices.Chunk(each(12_000, "group:board member user:m%05d"), 4000) {
		s.permit(crowd...)
	}
	access := func(gateway int) picketv1connect.AccessServiceClient {
		return client.Service(open(t, c, gateway).Client, picketv1connect.NewAccessServiceClient)
	}
	first, err := access(0).WhoCan(s.ctx(), &pb.WhoCanRequest{DocumentId: "minutes"})
	require.NoError(t, err)
	s.permit("-doc:minutes viewer group:board")
	second, err := access(1).WhoCan(s.ctx(), &pb.WhoCanRequest{PageToken: first.NextPageToken})
	require.NoError(t, err)
	require.Equal(t, append([]string{"cy"}, each(12_000, "m%05d")...), append(first.Users, second.Users...))
	require.Equal(t, first.Snapshot, second.Snapshot)
	_, err = access(1).CanSee(s.ctx(), &pb.CanSeeRequest{PageToken: first.NextPageToken})
	refused(t, err, connect.CodeAborted, "start it again")
	require.Len(t, table([]int{4}, "audit", "changes", "group:board"), 12_004, "Ana's revocation counts, though she was no member")

	page := filepath.Join(t.TempDir(), "audit.html")
	picket(t, "audit", "verify", "--dir", c.Dir, "--report", page)
	html, err := os.ReadFile(page)
	require.NoError(t, err)
	require.Contains(t, string(html), "<b>Passed.</b>")
}
