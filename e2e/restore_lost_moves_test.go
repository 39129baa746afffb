package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// restoredToBefore returns a released restore of an archive, to a time between two steps.
func restoredToBefore(t *testing.T, earlier, later func(session)) (*rig.Cluster, session) {
	a := newArchive(t)
	old, s := startSmallSite(t)
	earlier(s)
	mustRun(t, a.start(old)...)
	to := time.Now().UTC().Format(time.RFC3339Nano)
	later(s)
	awaitArchive(t, old)
	old.Kill(old.All()...)
	c, s := startSmallSite(t)
	mustRun(t, a.restore(c, "--to", to)...)
	serveAgain(t, c)
	return c, s
}

// A feed renames a as b before the time, and b as c after it. A person then closes c.
func TestARestoreToATimeServesOnlyTheLastIDOfWhatMovedLater(t *testing.T) {
	t.Parallel()
	nights := func(s session, days ...int) {
		for name := range closings {
			for _, day := range days {
				ids := []string{name + "-a", name + "-b", name + "-c"}
				s.replayAt(day, ids[day], name, ids[max(day-1, 0):day]...)
			}
		}
	}
	_, s := restoredToBefore(t, func(s session) {
		for name := range closings {
			s.fileForAna("claims", name+"-a", name+"-b", name+"-c")
		}
		nights(s, 0, 1)
		s.fileForAna("claims", "edited")
		s.loadAt(1, "edited", "a first wording")
	}, func(s session) {
		nights(s, 2)
		for name, closeID := range closings {
			closeID(s, name+"-c")
		}
		s.loadAt(2, "edited", "a second wording")
	})
	nights(s, 0, 1)
	require.Equal(t, []string{"a first wording"}, s.texts("ana", s.allWrites()))
	nights(s, 2)
	require.Equal(t, []string{"a first wording", "none"}, s.texts("ana", s.allWrites()))
}

func TestARestoreToATimeServesNeitherIDOfALaterSwap(t *testing.T) {
	t.Parallel()
	night := func(s session) {
		s.replayAt(0, "b", "the menu")
		s.replayAt(0, "c", "the claim")
	}
	_, s := restoredToBefore(t, func(s session) {
		s.fileForAna("first", "b")
		s.fileForAna("second", "c")
		night(s)
	}, func(s session) {
		s.loadAt(2, "b", "the claim", "c")
		s.replayAt(2, "c", "the menu", "b")
		s.permit("-folder:first viewer user:ana")
	})
	night(s)
	require.Empty(t, s.texts("ana", s.allWrites()))
}
