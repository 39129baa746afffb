package backup

import (
	"math/rand/v2"
	"path/filepath"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/schema/wire"
)

func newTestLog(t *testing.T) archiveLog {
	file := filepath.Join(t.TempDir(), "key")
	require.NoError(t, archive.MakeKey(file))
	key, err := archive.ReadKey(file)
	require.NoError(t, err)
	made, err := archive.Create(t.Context(), archive.Access{Location: archive.Location{URL: "file://" + t.TempDir()}, Key: key})
	require.NoError(t, err)
	return archiveLog{made}
}

func TestTheHeadOfALongLogIsFoundInAFewCalls(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		first, count, calls := 1+r.IntN(5000), r.IntN(1<<r.IntN(26)), 0
		holeAt, hole := r.IntN(count+1), r.IntN(3000)
		number := func(i int) uint64 {
			if i >= holeAt {
				i += hole
			}
			return uint64(first + i)
		}
		last, err := lastNumber(uint64(first), func(after string) (names []string, _ error) {
			calls++
			i := sort.Search(count, func(i int) bool { return objectName(logFolder, number(i)) > after })
			for ; i < count && len(names) < archive.PageNames; i++ {
				names = append(names, objectName(logFolder, number(i)))
			}
			return names, nil
		})
		require.NoError(t, err)
		require.Equal(t, number(count-1)*uint64(min(count, 1)), last, "seed %d", seed)
		require.LessOrEqual(t, calls, 32, "seed %d", seed)
	}
}

func TestAClaimGetsInAheadOfAShipperThatIsAlwaysQuicker(t *testing.T) {
	ctx, log := t.Context(), newTestLog(t)
	require.NoError(t, log.checkOwner(ctx, 1))
	shipper := &archiving{log: log, yielded: map[string]time.Time{}}
	mustYield := func() bool {
		must, err := shipper.mustYield(ctx)
		require.NoError(t, err)
		return must
	}
	require.NoError(t, log.append(ctx, func(head *wire.ArchiveEntry) *wire.ArchiveEntry {
		if !mustYield() {
			require.NoError(t, log.write(ctx, logFolder, &wire.ArchiveEntry{Number: head.Number + 1}))
		}
		return claimAfter(head, 2)
	}))
	require.False(t, mustYield())

	const abandoned = yieldFolder + "/abandoned"
	require.NoError(t, log.Put(ctx, abandoned, nil))
	require.True(t, mustYield())
	shipper.yielded[abandoned] = time.Now().Add(-yieldFor)
	require.False(t, mustYield())
	require.False(t, mustYield())
}

func TestAdviceOnAGapNamesNoLaterTimeThanWasAskedFor(t *testing.T) {
	asked := time.Date(2027, 3, 1, 9, 30, 0, 0, time.UTC)
	for after, want := range map[time.Duration]string{time.Hour: "--to 2027-03-01T09:30:00Z", -time.Hour: "--to 2027-03-01T08:30:00Z"} {
		require.ErrorContains(t, adviseOnGap(gapError{errBreak, asked.Add(after).UnixMicro()}, asked), want)
	}
}

func TestAReaderThatKnowsNoFormatsReadsALaterEntryButNotItsChanges(t *testing.T) {
	ctx, log := t.Context(), newTestLog(t)
	for _, written := range []uint32{unfinalizedFormat, format} {
		require.NoError(t, log.write(ctx, logFolder, &wire.ArchiveEntry{Number: uint64(written), Cluster: 7, Format: written}))
		e, err := log.read(ctx, logFolder, uint64(written))
		require.NoError(t, err)
		require.NoError(t, log.checkParts(ctx, e))

		data, err := log.Get(ctx, objectName(logFolder, e.Number))
		require.NoError(t, err)
		var plain wire.ArchiveEntry
		require.NoError(t, plain.UnmarshalVT(data))
		require.EqualValues(t, 7, plain.Cluster)
		require.Equal(t, written == format, isLost(log.checkParts(ctx, &plain)))
	}
}

func TestACheckTellsWhatIsPrunedMeanwhileFromWhatIsLost(t *testing.T) {
	ctx, log := t.Context(), newTestLog(t)
	var snapshots []*wire.ArchiveEntry
	var head *wire.ArchiveEntry
	for number := uint64(11); number <= 18; number++ {
		head = &wire.ArchiveEntry{Kind: wire.ArchiveEntry_KIND_CLAIM, Number: number, Written: int64(number)}
		require.NoError(t, log.write(ctx, logFolder, head))
		if number%2 == 1 {
			require.NoError(t, log.write(ctx, snapshotFolder, head))
			snapshots = append(snapshots, head)
		}
	}
	for _, oldest := range snapshots[:3] {
		require.NoError(t, log.dropBefore(ctx, oldest.Number))
		since, err := log.checkFrom(ctx, snapshots, head)
		require.NoError(t, err)
		require.Equal(t, oldest.Written, since)
	}
	_, err := log.checkFrom(ctx, snapshots[:2:2], head)
	require.ErrorIs(t, err, archive.ErrMissing)

	require.NoError(t, log.Delete(ctx, objectName(logFolder, 16)))
	_, err = log.checkFrom(ctx, snapshots, head)
	require.ErrorIs(t, err, archive.ErrMissing)
}
