package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestWallsSetAfterACatchUpReachWhatItCouldNotGrant(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	ids := []string{"deal", "memo", "note", "perks", "plain"}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		s.permit("group:staff member user:ana", "group:staff member user:bob", "group:staff member user:zed",
			"folder:deals viewer group:staff", "doc:deal parent folder:deals", "doc:memo viewer group:staff", "doc:note viewer group:staff",
			"doc:plain viewer group:staff", "doc:perks viewer group:rivals", "folder:board viewer user:lee")
		for _, id := range ids {
			s.put(doc(id, id))
		}
		mustRun(t, "backup", "--dir", c.Dir, backup)
		s.permit("group:rivals member user:ana", "doc:memo parent folder:board", "doc:note parent folder:drafts")
		retire(t, c, old)
	}))
	requireClosed := func(t *testing.T, c *rig.Cluster, s session, tokens ...string) {
		for user, want := range map[string][]string{"ana": {"memo", "plain"}, "bob": {"deal", "plain"}, "lee": nil} {
			require.Equal(t, want, provisioner{session: s}.reads(user, ids...), user)
			require.Equal(t, want, s.texts(user, tokens...), user)
			for _, id := range ids {
				allowed := s.explain(user, id, "").GetAllowed()
				require.Equal(t, strings.Contains(fmt.Sprint(want), id), allowed, "%s, %s", user, id)
				require.Equal(t, allowed, strings.Contains(mustRun(t, "who-can", "--dir", c.Dir, "--doc", id), user), "%s, %s", user, id)
			}
		}
	}

	again, export := filepath.Join(t.TempDir(), "again"), ""
	require.True(t, t.Run("after the catch-up", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		s.permit("-group:staff member user:zed")
		said, _ := catchUpAndApply(t, c, old, ".")
		require.Contains(t, said, `"group:rivals member user:ana"`)
		serveAgain(t, c)
		walls := s.permit("folder:deals blocked group:rivals", "folder:board blocked user:bob", "folder:drafts level 2")
		requireClosed(t, c, s, walls, s.put(doc("x", "x")))
		require.Contains(t, s.explain("lee", "memo", "").GetDenials()[0].GetMessage(), "walls-only")
		require.Subset(t, exportedRows(t, c), []string{"group:rivals,member_walls,user:ana", "doc:memo,parent_walls,folder:board"})
		export = mustRun(t, "export", "--dir", c.Dir)
		mustRun(t, "backup", "--dir", c.Dir, again)

		// The index must know the walls too, or these would crowd out what she may see.
		var rules []string
		var crowd []*pb.Document
		for i := range 10_000 {
			id := fmt.Sprint("deal-", i)
			rules, crowd = append(rules, "doc:"+id+" parent folder:deals"), append(crowd, doc(id, "deal"))
		}
		nearest := &pb.SearchRequest{User: "ana", Text: "deal", Mode: pb.SearchMode_SEARCH_MODE_VECTOR, Limit: 1}
		require.Len(t, s.search(nearest, s.permit(rules...), s.put(crowd...)).GetResults(), 1)

		s.permit("group:rivals member user:ana", "doc:memo parent folder:board")
		require.Equal(t, []string{"memo", "perks", "plain"}, provisioner{session: s}.reads("ana", ids...))
		require.Equal(t, []string{"memo"}, provisioner{session: s}.reads("lee", ids...))
	}))

	t.Run("from its backup", func(t *testing.T) {
		c, s := restoredFrom(t, again)
		serveAgain(t, c)
		requireClosed(t, c, s, s.put(doc("x", "x")))
	})

	t.Run("from its export", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		mustRun(t, "sync", "--dir", c.Dir, inputFile(t, "export.csv", export))
		for _, id := range ids {
			s.put(doc(id, id))
		}
		requireClosed(t, c, s, s.permit("doc:x viewer user:x"), s.put(doc("x", "x")))
	})
}
