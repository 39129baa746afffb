package e2e

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestALoadBringsBackLostContentButNeverInPlaceOfAPersonsPatch(t *testing.T) {
	c, s := start(t, smallest)
	ids, nights := []string{"touched", "patched-first", "patched-last"}, 0
	load := func() {
		for _, id := range ids {
			req := docs(doc(id, "The claim is "+id))
			req.Load = &pb.Load{Source: "files", Files: true, PatchedKeys: []string{"modified"}}
			req.Documents[0].Metadata = map[string]string{"modified": strconv.Itoa(nights)}
			require.NoError(t, errorOf(s.PutDocuments(s.ctx(), req)))
		}
	}
	touch := func() {
		nights++
		for _, id := range ids {
			req := patchOf(id, "modified", strconv.Itoa(nights))
			req.Touches = true
			s.patch(req)
		}
	}
	load()
	s.patch(patchOf("patched-first", "status", "closed"))
	touch()
	touch()
	s.patch(patchOf("patched-last", "status", "closed"))
	c.Kill("index-0-0")
	c.Wipe("index-0-0")
	c.Start("index-0-0")
	rig.Eventually(t, "status says what to do", func() bool { return strings.Contains(c.Status("index-0-0").GetProblem(), "put those") })

	load()
	said := picket(t, "release", "--accept-gap", "--dir", c.Dir)
	require.NotContains(t, said, `"touched"`)
	require.Contains(t, said, `"patched-first"`)
	require.Contains(t, said, `"patched-last"`)
}
