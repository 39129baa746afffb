package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// The lost nights edit a, and rename it twice. A person closes the last id. The feed repeats its nights, before the catch-up and after.
func TestTheRepeatOfOneLostMoveServesNothingThatTheNextTookAway(t *testing.T) {
	t.Parallel()
	firstNights := func(s session, name string) {
		s.replayAt(0, name+"-a", name)
		s.replayAt(1, name+"-b", name, name+"-a")
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for name := range closings {
			s.fileForAna("claims", name+"-a", name+"-b", name+"-c")
			s.loadAt(0, name+"-a", "a draft")
		}
	}, func(_ *rig.Cluster, s session) {
		for name, closeID := range closings {
			firstNights(s, name)
			s.loadAt(2, name+"-c", name, name+"-b")
			closeID(s, name+"-c")
		}
	})
	for name := range closings {
		firstNights(s, name)
	}
	_, left := catchUpAndApply(t, c, old, ".")
	require.Empty(t, left)
	for name := range closings {
		firstNights(s, name)
	}
	require.Empty(t, s.texts("ana", s.allWrites()))
	for name := range closings {
		s.replayAt(2, name+"-c", name, name+"-b")
	}
	require.Equal(t, []string{"none"}, s.texts("ana", s.allWrites()))
}

// The backup has a split, whose parts are walled. The lost night edits one side of it. The feed replays the whole, and then that night.
func TestAReplayOfTheWholeShedsNoWallOfASplitThatWasEditedAfterTheBackup(t *testing.T) {
	t.Parallel()
	names := []string{"part", "rest", "retracted", "walled"}
	night := func(s session) {
		s.loadAt(1, "part-b", "the edited claim", "part-a")
		for _, name := range names[1:] {
			s.loadAt(1, name+"-a", "an edit of "+name, name+"-a")
		}
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for _, name := range names {
			s.fileForAna("claims", name+"-a", name+"-b")
			s.loadAt(0, name+"-a", "the claim and the rest")
			s.loadAt(1, name+"-b", "the claim", name+"-a")
			s.loadAt(1, name+"-a", "the rest of "+name, name+"-a")
			s.permit("doc:" + name + "-b blocked user:ana")
		}
	}, func(_ *rig.Cluster, s session) {
		night(s)
		s.retract("retracted-a")
		s.permit("doc:walled-a blocked user:ana")
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	for _, name := range names {
		s.replayAt(0, name+"-a", "the claim and the rest")
	}
	require.Equal(t, []string{"the rest of part"}, s.texts("ana", s.allWrites()))
	night(s)
	require.Equal(t, []string{"an edit of rest", "the rest of part"}, s.texts("ana", s.allWrites()))
}

// The old cluster renames a as b, and a person closes b. Here the feed, which knows nothing of that, renames a as c.
func TestWhatClosedALostIDReachesTheIDThatItsDocumentHasHere(t *testing.T) {
	t.Parallel()
	for when, day := range map[string]int{"later": 2, "undated": 0} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			ways := []string{"none", "walled", "levelled", "private", "retracted", "expired"} // a feed's own row places c
			c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
				for _, name := range ways {
					s.fileForAna("claims", name+"-a", name+"-b", name+"-c")
					s.loadAt(0, name+"-a", name)
				}
			}, func(_ *rig.Cluster, s session) {
				for _, name := range ways {
					s.loadAt(1, name+"-b", name, name+"-a")
					closings[name](s, name+"-b")
				}
			})
			for _, name := range ways {
				s.loadAt(day, name+"-c", name, name+"-a")
			}
			_, left := catchUpAndApply(t, c, old, ".")
			require.Empty(t, left)
			require.Equal(t, []string{"none"}, s.texts("ana", s.allWrites()))
			s.permit("doc:none-b blocked user:ana")
			require.Empty(t, s.texts("ana"), "the lost id has ended, so it closes the present one")
		})
	}
}

// After the time to restore, a feed renames b as c, and a person closes one of the three ids that the text has had.
func TestARestoreToATimeServesNoIDWhoseTextWasClosedLater(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSmallSite(t)
	names := []string{"retracted", "private", "expired", "struck", "walled", "innocent"}
	for _, name := range names {
		s.fileForAna("claims", name+"-a", name+"-b", name+"-c")
		s.loadAt(0, name+"-a", name)
		s.loadAt(1, name+"-b", name, name+"-a")
	}
	mustRun(t, a.start(old)...)
	to := time.Now().UTC().Format(time.RFC3339Nano)
	for _, name := range names[:2] {
		s.loadAt(2, name+"-c", name, name+"-b")
		closings[name](s, name+"-c")
	}
	closings["expired"](s, "expired-b")
	closings["walled"](s, "walled-a")
	s.strike("struck-b", 0)
	correction := doc("struck-b", "a correction")
	correction.Reinstate = true
	s.put(correction, doc("innocent-b", "an edit"))
	awaitArchive(t, old)
	old.Kill(old.All()...)

	c, s := startSmallSite(t)
	mustRun(t, a.restore(c, "--to", to)...)
	serveAgain(t, c)
	require.Equal(t, []string{"innocent"}, s.texts("ana"))
	for _, name := range names[:2] {
		s.replayAt(2, name+"-c", name, name+"-b")
	}
	require.Equal(t, []string{"innocent"}, s.texts("ana", s.allWrites()))
}
