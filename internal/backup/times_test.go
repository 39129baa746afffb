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
	head := &wire.ArchiveEntry{Pair: pointsOf(token.Pair{}), CompleteUntil: before.CompleteUntil}
	require.Equal(t, before.CompleteUntil, target{time: at(0)}.backlogSince(head, token.Versions, put))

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

// shipAfter returns the entry that ends at the last changes, for stores that are at some revisions under a protocol.
func shipAfter(head *wire.ArchiveEntry, protocol uint32, stores [2]uint64, now int64, last ...*wire.Change) *wire.ArchiveEntry {
	at := &wire.Position{Protocol: protocol}
	t := target{positions: [2]*wire.Position{at, at}, pair: token.Pair{{Revision: stores[0]}, {Revision: stores[1]}}, time: now}
	e := &wire.ArchiveEntry{
		Pair: pointsOf(token.Pair{{Revision: last[0].Revision}, {Revision: last[1].Revision}}), LastChanges: last, Format: rulesFormat,
	}
	t.date(e, head)
	return e
}

// The last release's leaders were an hour ahead, and the archive was down from minute 10 until after the upgrade.
func TestABacklogOfAnEarlierProtocolGivesNoGapALateStart(t *testing.T) {
	const protocol, minute = wire.RulesProtocol, int64(time.Minute / time.Microsecond)
	change := func(revision uint64, at int64) *wire.Change {
		return &wire.Change{Revision: revision, Time: at * minute}
	}
	old := &wire.ArchiveEntry{Pair: pointsOf(token.Pair{{Revision: 1}, {Revision: 1}}), Format: loadsFormat, CompleteUntil: 10 * minute}

	first := shipAfter(old, protocol, [2]uint64{9, 9}, 100*minute, change(2, 71), change(2, 71))
	require.True(t, isUndated(first), "it lacks what was written from minute 11 on")
	second := shipAfter(first, protocol, [2]uint64{9, 9}, 100*minute, change(9, 140), change(3, 72))
	require.True(t, isUndated(second))
	whole := shipAfter(second, protocol, [2]uint64{9, 9}, 100*minute, change(9, 140), change(9, 80))
	require.False(t, isUndated(whole))
	require.Equal(t, 100*minute, whole.CompleteUntil)

	later := shipAfter(whole, protocol, [2]uint64{20, 20}, 200*minute, change(10, 120), change(10, 130))
	require.False(t, isUndated(later))
	require.Equal(t, 120*minute, later.CompleteUntil)
	later = shipAfter(whole, protocol, [2]uint64{20, 20}, 200*minute, change(9, 140), change(10, 130))
	require.Equal(t, 100*minute, later.CompleteUntil, "the next revocation may have been made at minute 101")

	overtaken := shipAfter(old, protocol-1, [2]uint64{2, 2}, 12*minute, change(2, 71), change(2, 71))
	next := shipAfter(overtaken, protocol, [2]uint64{9, 9}, 100*minute, change(3, 73), change(3, 73))
	require.True(t, isUndated(next), "the upgrade came between the target and the format")
}
