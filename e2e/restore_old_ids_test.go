package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestARestoreToATimeWithdrawsOldIDsThatWereReusedLater(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSmallSite(t)
	// feed gives each name's document the id with a suffix. Its text is the name, unless it is a newcomer.
	feed := func(day int, from, to string, names ...string) {
		var lines []byte
		for _, name := range names {
			text, move := name, fmt.Sprintf(`,"moved_at":"2026-01-0%dT02:00:00Z"`, day)
			switch {
			case day == 0:
				move = ""
			case from == "":
				text = "a newcomer"
			default:
				move += fmt.Sprintf(`,"moved_from":[%q]`, name+from)
			}
			lines = fmt.Appendf(lines, `{"id":%q,"chunks":[{"text":%q}]%s}`+"\n", name+to, text, move)
		}
		file := filepath.Join(t.TempDir(), "feed.jsonl")
		require.NoError(t, os.WriteFile(file, lines, 0o600))
		mustRun(t, "import", "--dir", old.Dir, file)
	}
	names := []string{"retracted", "private", "expired", "struck", "innocent"}
	s.permit("folder:claims viewer user:ana")
	for _, name := range names {
		s.permit("doc:"+name+"-a parent folder:claims", "doc:"+name+"-b parent folder:claims", "doc:"+name+"-c parent folder:claims")
	}
	feed(0, "", "-a", names...)
	feed(1, "-a", "-b", names...)
	mustRun(t, a.start(old)...)
	to := time.Now().UTC().Format(time.RFC3339Nano)
	feed(2, "-b", "-c", "retracted", "private")
	feed(3, "", "-a", names...)
	s.retract("retracted-c")
	s.permit("doc:private-c inherit false")
	mustRun(t, "expire", "--dir", old.Dir, "expired-b", "--at", "2020-01-01T00:00:00Z")
	s.strike("struck-b", 0)
	correction := doc("struck-b", "a correction")
	correction.Reinstate = true
	s.put(correction, doc("innocent-b", "an edit"))
	awaitArchive(t, old)
	old.Kill(old.All()...)

	c, s := startSmallSite(t)
	mustRun(t, a.restore(c, "--to", to)...)
	serveAgain(t, c)
	require.Equal(t, []string{"innocent", "innocent"}, s.texts("ana"))
}

func TestALateCatchUpWithdrawsAHeldIDThatAnEarlierReleaseMoved(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.loadForAna("a", "the claim")
		s.loadForAna("menu", "soup")
	}, func(c *rig.Cluster, s session) {
		s.hold("a", "matter")
		o, key := operate(t, c), keys.VersionKey("a")
		held, err := o.Read(s.ctx(), token.Versions, &wire.GetRequest{Keys: [][]byte{key}})
		require.NoError(t, err)
		s.loadForAna("b", "the claim", "a")
		s.retract("b")
		// Neither the move nor the retraction changed that record in release 0.3.0.
		writeAsEarlierRelease(t, o, &wire.RawWrite_Entry{Key: key, Value: held.Values[string(key)]})
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	require.Equal(t, []string{"soup"}, s.texts("ana"))
}
