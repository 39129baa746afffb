package e2e

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGatewaysClockDoesNotDateTheArchive(t *testing.T) {
	t.Parallel()
	for _, offset := range []string{"48h", "-48h"} {
		a := newArchive(t)
		old, s := startSmallSite(t)
		s.share("ana", doc("memo", "flood"))
		old.Stop("gateway-0")
		old.StartWith("gateway-0", "--clock-offset", offset)
		began := time.Now().Truncate(time.Second)
		mustRun(t, a.start(old)...)
		mustRun(t, "archive", "hand-over", "--dir", old.Dir)

		sound := mustRun(t, "archive", "verify", a.url, "--key-file", a.key)
		times := regexp.MustCompile(`any time from (\S+) to (\S+)\.`).FindStringSubmatch(sound)
		require.Len(t, times, 3, sound)
		for _, text := range times[1:] {
			at, err := time.Parse(time.RFC3339Nano, text)
			require.NoError(t, err)
			require.WithinRange(t, at, began, time.Now().Add(time.Hour), offset)
		}

		c, s := startSmallSite(t)
		mustRun(t, a.restore(c)...)
		mustRun(t, "release", "--dir", c.Dir)
		c.WaitReady()
		s.sees("ana", "memo", true, s.allWrites())
	}
}
