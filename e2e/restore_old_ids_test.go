package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "larkmoor.example/picket/gen/picket/v1"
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

// loadAt loads one line of a feed, with a moved_at on a day of 2026, or none for day 0.
func (s session) loadAt(day int, id, text string, movedFrom ...string) {
	s.t.Helper()
	req := docs(doc(id, text))
	req.Load, req.Documents[0].MovedFrom = &pb.Load{}, movedFrom
	if day > 0 {
		req.Documents[0].MovedAt = timestamppb.New(time.Date(2026, 1, day, 0, 0, 0, 0, time.UTC))
	}
	_, err := s.PutDocuments(s.ctx(), req)
	require.NoError(s.t, err)
}

func TestALateCatchUpKeepsTheRestOfASplitUnlessItsOtherPartWasClosed(t *testing.T) {
	t.Parallel()
	names := []string{"renamed", "walled", "retracted", "private"}
	split := func(s session) {
		for _, name := range names {
			s.loadAt(0, name+"-a", "the rest of "+name)
			s.loadAt(1, name+"-b", "a part of "+name, name+"-a")
		}
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.permit("folder:claims viewer user:ana")
		for _, name := range names {
			s.permit("doc:"+name+"-a parent folder:claims", "doc:"+name+"-b parent folder:claims", "doc:"+name+"-c parent folder:claims")
			s.loadAt(0, name+"-a", "the whole of "+name)
		}
	}, func(_ *rig.Cluster, s session) {
		split(s)
		for _, name := range names {
			s.loadAt(2, name+"-c", "a part of "+name, name+"-b")
		}
		s.permit("doc:walled-c blocked user:ana", "doc:private-c inherit false")
		s.retract("retracted-c")
	})
	split(s)
	catchUpWithoutChecks(t, c, old)
	require.Equal(t, []string{"a part of renamed", "the rest of renamed"}, s.texts("ana"))
}

// catchUpWithoutChecks applies a late catch-up's list, less any lines that ask the operator to check something.
func catchUpWithoutChecks(t *testing.T, c *rig.Cluster, old string) {
	t.Helper()
	if _, err := rig.Run(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old); err == nil {
		return
	}
	file := filepath.Join(c.Dir, "missing-restrictions.jsonl")
	list, err := os.ReadFile(file)
	require.NoError(t, err)
	isCheck := func(line []byte) bool { return bytes.Contains(line, []byte(`"kind":"check"`)) }
	require.NoError(t, os.WriteFile(file, bytes.Join(slices.DeleteFunc(bytes.SplitAfter(list, []byte("\n")), isCheck), nil), 0o600))
	mustRun(t, "catch-up", "--dir", c.Dir, "--apply", file)
	serveAgain(t, c)
}

func TestANewcomerToAnOldIDIsPutAgainAfterALateCatchUp(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.permit("doc:a viewer user:ana", "doc:b viewer user:ana")
		s.loadAt(0, "a", "the claim")
		s.loadAt(1, "b", "the claim", "a")
	}, func(_ *rig.Cluster, s session) {
		s.loadAt(2, "a", "soup")
		s.retract("b")
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	s.loadAt(0, "a", "the claim")
	require.Empty(t, s.texts("ana"))
	s.loadAt(2, "a", "soup")
	require.Equal(t, []string{"soup"}, s.texts("ana", s.allWrites()))
	s.loadAt(0, "a", "the claim")
	require.Equal(t, []string{"soup"}, s.texts("ana"))
}
