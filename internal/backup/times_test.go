package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

func TestALeadersClockDoesNotShortenACatchUpsGap(t *testing.T) {
	const history = 1 << 40
	taken := time.Date(2026, 3, 2, 1, 0, 0, 0, time.UTC)
	sent, now := taken.Add(time.Hour), taken.Add(3*time.Hour)
	for floor, want := range map[int64]time.Time{sent.UnixMicro(): sent, 0: taken} {
		backup := &Manifest{Format: format, Taken: taken, Permissions: Part{History: history}}
		c := &catchUp{Session: &operator.Session{}, origin: &origin{Backup: backup}}
		c.best[token.Permissions] = []*survivor{{
			View:   &state.View{Position: &wire.Position{Point: &wire.Point{History: history}, TimeFloor: floor}},
			voters: 3, owners: []uint64{1}, lastEntry: sent.Add(time.Hour),
		}}
		require.ErrorContains(t, c.reach(token.Permissions), "only 1 of the 3")
		require.Equal(t, gap{of: token.Permissions, from: want, to: now}, c.origin.gaps(now)[0])
	}
}

func TestALeadersClockCutsNoEntryThatWasWrittenByTheTimeToRestore(t *testing.T) {
	written := time.Date(2026, 3, 2, 1, 0, 0, 0, time.UTC)
	at := func(d time.Duration) int64 { return written.Add(d).UnixMicro() }
	put := &wire.Change{Revision: 5, Time: at(time.Hour)}
	e := &wire.ArchiveEntry{
		Pair: pointsOf(token.Pair{{}, {Revision: 5}}), LastChanges: []*wire.Change{{}, put}, Format: loadsFormat,
		Rest: &wire.ArchivePart{Versions: []*wire.Change{put}}, CompleteUntil: at(-time.Second), Written: at(0),
	}
	restored := func(to time.Time) uint64 {
		pair, err := archiveLog{}.pairAt(t.Context(), e, to)
		require.NoError(t, err)
		return pair[token.Versions].Revision
	}
	require.EqualValues(t, 5, restored(written))

	before, within := logPlace{CompleteUntil: at(-time.Minute)}, written.Add(-2*time.Second)
	require.EqualValues(t, 4, restored(within))
	require.Equal(t, before.CompleteUntil, cutCompleteUntil(before, e, within), "nothing tells when the put was made")
	require.Equal(t, before.CompleteUntil, target{time: at(0)}.backlogSince(&wire.ArchiveEntry{CompleteUntil: before.CompleteUntil}, put))

	e.Format = rulesFormat
	require.EqualValues(t, 4, restored(written), "a majority has checked the change's date, and the shipper's clock may be behind")

	e.Format = 0
	require.EqualValues(t, 4, restored(written), "under release 0.3.0, the gateway's clock may have been behind")
}

func TestAGapHasNoKnownStartAfterAnEarlierReleasesBackupOrArchive(t *testing.T) {
	const history = 1 << 40
	taken := time.Date(2026, 3, 2, 1, 0, 0, 0, time.UTC)
	for theirs := 1; theirs <= format; theirs++ {
		o := &origin{Backup: &Manifest{Format: theirs, Taken: taken, Permissions: Part{History: history}}}
		now := taken.Add(time.Hour)
		said := refuseGaps(o.gaps(now), nil).Error()
		if theirs < rulesFormat {
			require.Contains(t, said, "at any time before 2026-03-02T02:00:00Z. If no clock was ahead", "format %d", theirs)
			require.Contains(t, said, "2026-03-02T01:00:00Z")
			require.Contains(t, o.Backup.date(), "or earlier")
		} else {
			require.Equal(t, gap{of: token.Permissions, from: taken, to: now}, o.gaps(now)[0])
			require.Equal(t, "2026-03-02T01:00:00Z", o.Backup.date())
		}

		o.noteExtent(history, extent{Of: token.Permissions, Until: taken.Add(time.Minute)})
		require.Equal(t, taken.Add(time.Minute), o.gaps(now)[0].from, "format %d, after a catch-up has read a later time", theirs)
	}
}

func TestARestoreToATimeWalksPastADateThatOneClockGave(t *testing.T) {
	backlog := []*wire.Change{{}, {Revision: 5, Time: 9}}
	require.True(t, isUndated(&wire.ArchiveEntry{CompleteUntil: 9}), "release 0.3.0")
	require.False(t, isUndated(&wire.ArchiveEntry{Format: loadsFormat, CompleteUntil: 9}))
	require.True(t, isUndated(&wire.ArchiveEntry{Format: loadsFormat, CompleteUntil: 9, LastChanges: backlog}))
	require.False(t, isUndated(&wire.ArchiveEntry{Format: rulesFormat, CompleteUntil: 9, LastChanges: backlog}))
}
