package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStaleDirectoryGivesOutNoNameTwice(t *testing.T) {
	c, _ := start(t, smallest)
	require.Contains(t, mustRun(t, "spare", "add", "--dir", c.Dir), "Added spare-0")
	c.Kill(c.All()...)
	require.NoError(t, c.Save()) // from before the spare

	adding := inBackground(t, "/", "spare", "add", "--dir", c.Dir)
	adding.await("which names are in use")
	c.Start(c.All()...)
	require.NoError(t, adding.Wait(), adding.output())
	require.Contains(t, adding.output(), "Added spare-1")
}
