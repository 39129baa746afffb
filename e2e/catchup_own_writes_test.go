package e2e

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestALateCatchUpSparesHeldTextAndInnocentSections(t *testing.T) {
	t.Parallel()
	backup, old, r := filepath.Join(t.TempDir(), "backup"), t.TempDir(), rand.New(rand.NewPCG(7, 8))
	whole, split := map[string]string{}, map[string]string{}
	for _, stem := range []string{"walled", "lifted", "both"} {
		first, second := "# Part\n\n"+randomParagraph(r)+"\n\n", "# Part\n\n"+randomParagraph(r)+"\n\n"
		whole[stem+".md"], split[stem+"-part.md"], split[stem+".md"] = first+second, first, second
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c, shelf := rig.Start(t, smallClusterWith(cluster.Embedding{})), filepath.Join(t.TempDir(), "shelf")
		s := open(t, c)
		loadTexts(t, c, shelf, whole)
		s.share("ana", doc("claim", "the witness"))
		s.permit("folder:shelf viewer user:ana", "folder:shelf viewer user:bo", "doc:shelf/lifted.md blocked user:ana")
		mustRun(t, "hold", "--dir", c.Dir, "claim", "--reason", "matter 1")
		mustRun(t, "backup", "--dir", c.Dir, backup)

		mustRun(t, "hold", "--dir", c.Dir, "claim", "--release")
		require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "claim"})))
		mustRun(t, "revoke", "--dir", c.Dir, "folder:shelf", "viewer", "user:bo")
		whole["both.md"] += "Reviewed by the committee in the spring of this year.\n"
		loadTexts(t, c, shelf, whole)
		whole["both.md"], whole["both-part.md"] = split["both.md"], split["both-part.md"]
		loadTexts(t, c, shelf, whole)
		s.retract("shelf/both.md")
		require.NotNil(t, s.get("ana", "shelf/both-part.md"))
		c.WaitReady()
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	shelf := filepath.Join(t.TempDir(), "shelf")
	loadTexts(t, c, shelf, split)
	s.permit("doc:shelf/walled.md blocked user:ana")
	mustRun(t, "revoke", "--dir", c.Dir, "doc:shelf/lifted-part.md", "blocked", "user:ana")
	s.put(doc("claim", "the engineer"))

	_, left := catchUpAndApply(t, c, old, ".")
	assert.Regexp(t, `purge "claim".*legal hold`, left)
	assert.Len(t, holdsOf(s), 1)
	loadTexts(t, c, shelf, split)
	for _, stem := range []string{"walled", "lifted", "both"} {
		assert.NotNil(t, s.get("ana", "shelf/"+stem+"-part.md"), stem)
		assert.Nil(t, s.get("ana", "shelf/"+stem+".md"), stem)
	}
}
