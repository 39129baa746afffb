package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/rig"
)

// The package importer tests each rule of loading. This follows a few through the commands, gateways and index.
func TestPermissionLoadsAndLifting(t *testing.T) {
	c, admin := start(t, rig.Options{})
	try := func(t *testing.T, args ...string) (string, error) {
		return rig.Run(t, append(args, "--dir", c.Dir)...)
	}
	run := func(t *testing.T, args ...string) string { return mustRun(t, append(args, "--dir", c.Dir)...) }
	key := strings.TrimSpace(run(t, "key", "create", "--scope", "permissions", "hr"))
	hr := c.Client(client.Config{Key: key, RetryFor: rig.Patience})

	t.Run("the nightly sync undoes nothing", func(t *testing.T) {
		s := admin.in(t)
		s.put(doc("claim", "claim"))
		file := inputFile(t, "hr.csv", append(each(4, "group:staff,member,user:u%d"), "doc:claim,viewer,group:staff")...)
		s.permit("group:staff member user:u3") // the feed takes it over, which followers must not take for a second one
		run(t, "sync", "--source", "hr", file)
		run(t, "suspend", "user:u0")
		run(t, "grant", "doc:claim", "blocked", "user:u1")
		run(t, "revoke", "group:staff", "member", "user:u2")
		report, err := importer.Sync(s.ctx(), importer.Over(hr), []string{file}, importer.SyncOptions{Source: "hr"})
		require.NoError(t, err)
		require.Len(t, report.Held, 1)
		require.Contains(t, run(t, "sync", "--source", "hr", file), "picket lift --all --source hr")
		for _, user := range []string{"u0", "u1", "u2"} {
			require.Nil(t, s.get(user, "claim"), user)
		}
		require.Equal(t, []string{"claim"}, s.texts("u3"))

		require.Contains(t, run(t, "lift"), "hr: + group:staff,member,user:u2")
		require.Nil(t, s.get("u2", "claim"), "a listing lifts nothing")
		_, err = importer.Lift(s.ctx(), importer.Over(hr), report.Held)
		refused(t, err, connect.CodePermissionDenied, "lift")
		run(t, "lift", "--all", "--source", "hr")
		require.Equal(t, []string{"claim"}, s.texts("u2"))
		require.Contains(t, run(t, "export", "--source", "hand"), "subject\ndoc:claim,blocked,user:u1\nuser:u0,suspended,true\n")
	})

	t.Run("leaving a walled group", func(t *testing.T) {
		s := admin.in(t)
		s.put(doc("deal", "deal"))
		s.permit("group:all member group:team", "group:team member user:ana", "group:team member user:bo",
			"doc:deal viewer group:all",
			"group:conflicted member user:ana", "group:conflicted member user:bo", "doc:deal blocked group:conflicted")
		refused(t, errorOf(hr.WritePermissions(s.ctx(), changes("-doc:deal blocked group:conflicted"))),
			connect.CodePermissionDenied, "lift")
		left, err := hr.WritePermissions(s.ctx(), changes("-group:conflicted member user:ana"))
		require.NoError(t, err)
		require.Equal(t, pb.HeldChange_REASON_KEPT, left.GetHeld()[0].GetReason())
		require.Contains(t, run(t, "revoke", "group:conflicted", "member", "user:bo"), "- doc:deal,blocked,user:bo")
		require.Nil(t, s.get("ana", "deal"))
		require.Nil(t, s.get("bo", "deal"))

		run(t, "lift", "doc:deal", "blocked", "user:bo")
		require.Nil(t, s.get("ana", "deal"))
		require.Equal(t, []string{"deal"}, s.texts("bo"))
		_, err = try(t, "revoke", "doc:deal", "viewer", "user:bo")
		require.ErrorContains(t, err, `"user:bo" can still read "doc:deal", through "doc:deal" viewer "group:all"`)
	})

	t.Run("a lift by name chooses between no two folders", func(t *testing.T) {
		s := admin.in(t)
		s.permit("folder:personnel viewer user:pat", "folder:legal viewer user:lee")
		for _, placer := range []string{"feed", "person"} {
			notes, advice := placer+"-notes", placer+"-advice"
			run(t, "import", inputFile(t, "first.jsonl",
				`{"id": "`+notes+`", "chunks": [{"text": "Dismiss."}]}`, `{"id": "`+advice+`", "chunks": [{"text": "Settle."}]}`))
			if placer == "feed" {
				run(t, "sync", "--source", "filing",
					inputFile(t, "filing.csv", "doc:"+notes+",parent,folder:personnel", "doc:"+advice+",parent,folder:legal"))
			} else {
				s.permit("doc:"+notes+" parent folder:personnel", "doc:"+advice+" parent folder:legal")
			}
			run(t, "import", inputFile(t, "merged.jsonl",
				`{"id": "`+notes+`", "moved_from": ["`+advice+`"], "chunks": [{"text": "Dismiss. Settle."}]}`))
			for _, args := range [][]string{{"lift", "doc:" + notes}, {"lift", "folder:legal"}, {"lift", "doc:" + notes, "--source", "hand"}} {
				_, err := try(t, args...)
				require.ErrorContains(t, err, "give the three columns", "%s: %v", placer, args)
			}
			run(t, "lift", "--all", "--source", "filing")
			require.Nil(t, s.get("pat", notes))
			run(t, "lift", "doc:"+notes, "parent", "folder:personnel")
			require.NotNil(t, s.get("pat", notes))
			require.Nil(t, s.get("lee", notes))
		}
	})

	t.Run("a key that loads permissions reads no history of a cluster that wasn't upgraded", func(t *testing.T) {
		history := client.Service(hr, picketv1connect.NewAuditServiceClient)
		page, err := history.ListChangesAcrossUpgrade(t.Context(), &pb.ListChangesAcrossUpgradeRequest{})
		require.NoError(t, err)
		require.Empty(t, page.GetChanges())
		refused(t, errorOf(history.ListChanges(t.Context(), &pb.ListChangesRequest{})), connect.CodePermissionDenied, "audit")
	})

	t.Run("the name that was meant", func(t *testing.T) {
		s := admin.in(t)
		tokens := s.share("di@example.com", doc("Claim-99", "text"), doc("memo", "text"))
		s.sees("di@example.com", "memo", true, tokens...)
		s.put(doc("only-content", "text"))
		_, err := try(t, "suspend", "user:Di@example.com ")
		require.ErrorContains(t, err, `did you mean "user:di@example.com"?`)
		_, err = try(t, "grant", "doc:Claim-99", "blocked", "group:all#member")
		require.ErrorContains(t, err, `write "group:all"`)
		_, err = try(t, "import", inputFile(t, "d.jsonl", `{"id": "late", "chunks": [{"text": "text"}]}`), inputFile(t, "p.csv",
			"doc:claim-99,level,2", "doc:memo,level,2", "doc:only-content,level,2", "doc:late,viewer,user:di@example.com"))
		require.ErrorContains(t, err, `did you mean "doc:Claim-99"?`)
		require.Nil(t, s.get("di@example.com", "memo"))
		require.Contains(t, exportedRows(t, c), "doc:only-content,level,2")
		require.Nil(t, s.get("di@example.com", "late"))
	})

	t.Run("a sync leaves mirrored folders alone", func(t *testing.T) {
		s, rules := admin.in(t), inputFile(t, "rules.csv", "folder:tree,viewer,user:eve", "folder:tree/board,level,2")
		tree := filepath.Dir(filepath.Dir(inputFile(t, "tree/board/pay.md", "pay")))
		args := []string{"--folders", tree, rules}
		importFiles(t, c, args...)
		run(t, "grant", "doc:tree/board/pay.md", "viewer", "user:eve")
		before := exportedRows(t, c)
		run(t, "sync", rules)
		require.Equal(t, before, exportedRows(t, c))
		require.Nil(t, s.get("eve", "tree/board/pay.md"))

		run(t, "grant", "--allow-unknown", "doc:tree/board/pay.md", "parent", "folder:quarantine")
		require.Contains(t, run(t, slices.Concat([]string{"import"}, args)...), "picket lift --all --source folders")
		require.Contains(t, exportedRows(t, c), "doc:tree/board/pay.md,parent,folder:quarantine")
	})
}
