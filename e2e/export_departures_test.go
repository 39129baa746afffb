package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Ana is revoked from a folder, and a feed moves a document from there to one that she views.
func TestAnExportCarriesADepartureUnlessItsKeyIsConfined(t *testing.T) {
	t.Parallel()
	old, s := startSmallSite(t)
	s.permit("folder:deal viewer user:ana", "folder:done viewer user:ana", "folder:done viewer user:bo")
	moveByFeed(t, s, "doc:marine/plan", "deal")
	s.permit("-folder:deal viewer user:ana")
	moveByFeed(t, s, "doc:marine/plan", "done")
	export := mustRun(t, "export", "--dir", old.Dir)

	c, there := startSmallSite(t)
	there.put(doc("marine/plan", "plan"))
	mustRun(t, "import", "--dir", c.Dir, inputFile(t, "export.csv", export))
	require.Nil(t, there.get("ana", "marine/plan"))
	require.NotNil(t, there.get("bo", "marine/plan"))
	mustRun(t, "lift", "--dir", c.Dir, "--all")
	require.NotNil(t, there.get("ana", "marine/plan"))

	for prefix, isRefused := range map[string]bool{"marine/": true, "motor/": false} {
		key := mustRun(t, "key", "create", "--dir", old.Dir, "--scope", "permissions", "--prefix", prefix, "--source", "feed", prefix[:5])
		said, err := commandWith(t, old, strings.TrimSpace(key), "export").CombinedOutput()
		require.Equal(t, isRefused, err != nil, string(said))
		require.Equal(t, isRefused, strings.Contains(string(said), "departure"), string(said))
		require.NotContains(t, string(said), "frozen:")
	}
}
