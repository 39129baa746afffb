package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

func TestWhatWasStagedBeforeAnUpgradeKeepsItsEndsAndRevocations(t *testing.T) {
	c, s := start(t, oneOfEach)
	startAll := func(binary string) {
		for _, name := range c.All() {
			c.StartBinary(binary, name)
		}
		c.WaitReady()
	}
	c.Kill(c.All()...)
	c.Wipe(c.All()...)
	startAll(rig.BinaryAt(t, 6))
	feed := func(rows ...string) {
		req := changes(rows...)
		req.Source = "feed"
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	}
	const plan, menu = "The reserve for the flood is nine hundred thousand.", "The canteen opens at nine on all weekdays."
	shelf := filepath.Join(t.TempDir(), "shelf")
	putPlanIn := func(folder string) {
		loadTexts(t, c, shelf, map[string]string{
			folder + "/plan.md": plan, "open/menu.md": menu,
			"job/note.md": "The car park is closed for the whole of August.", "staging/rule.md": "Nothing stays here for longer than a week.",
		})
	}
	putPlanIn("job")
	names, ended := []string{"ended", "revoked", "unfiled", "later", "none"}, time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, name := range names {
		s.put(doc(name, name))
		feed("doc:"+name+" parent folder:in-"+name, "folder:in-"+name+" parent folder:"+name, "folder:"+name+" viewer user:ana")
	}
	s.permit("-folder:revoked viewer user:ana", "folder:shelf/open viewer user:ana", "folder:shelf/open viewer user:bo")
	for _, folder := range []string{"ended", "unfiled", "shelf/job"} {
		s.permitUntil("folder:"+folder+" viewer user:ana", ended)
	}
	for _, name := range names {
		feed("doc:" + name + " parent folder:staging")
	}
	feed("-doc:unfiled parent folder:staging")
	putPlanIn("staging")
	s.permitUntil("folder:later viewer user:ana", ended)

	c.Stop(c.All()...)
	startAll(rig.Binary(t))
	feed("doc:ended parent folder:shelf/open") // with no operator
	assert.Equal(t, []string{menu}, s.texts("ana"))
	for range 2 {
		mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
	}
	for _, name := range names[1:] {
		feed("doc:" + name + " parent folder:shelf/open")
	}
	putPlanIn("open")
	assert.ElementsMatch(t, []string{"later", "none", menu}, s.texts("ana"))
	assert.ElementsMatch(t, append(names, plan, menu), s.texts("bo"))
}
