package age_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/age"
)

const day = 24 * time.Hour

var start = time.Date(2026, 3, 1, 2, 0, 0, 0, time.UTC)

func single(content string, modified time.Time) age.Load {
	digest := age.Digest(content)
	return age.Load{Files: []age.File{{Name: "f", Modified: modified, Digest: digest}}, Digest: digest, Whole: true}
}

// The twin keeps every load for ever, and reads the definition word for word.
func TestStaleIsWhatThePromiseSays(t *testing.T) {
	type loaded struct {
		content     string
		dated, when time.Time
	}
	verdicts := map[bool]int{}
	for seed := range uint64(200) {
		r, now := rand.New(rand.NewPCG(seed, 1)), start
		var history age.History
		var log []loaded
		for range 60 {
			now = now.Add(time.Duration(1+r.IntN(8)) * day)
			content, dated := fmt.Sprint(r.IntN(8)), now.Add(-time.Duration(r.IntN(2)*r.IntN(12))*day)
			load := single(content, dated)
			if r.IntN(5) == 0 {
				load.AsOf, load.Files[0].Modified = dated, start
			}
			datedBefore, replaced, laterAsOf := false, false, !load.AsOf.IsZero()
			for i, l := range log {
				datedBefore = datedBefore || dated.Before(l.dated)
				laterAsOf = laterAsOf && dated.After(l.dated)
				replaced = replaced || l.content == content && i+1 < len(log) && now.Sub(log[i+1].when) <= 30*day
			}
			repeat := len(log) > 0 && log[len(log)-1].content == content
			stale := (datedBefore || replaced) && !laterAsOf && !repeat

			require.Equal(t, stale, len(history.Judge(load, now)) > 0, "seed %d", seed)
			if verdicts[stale]++; !stale {
				stored, err := json.Marshal(history.After(load, now))
				require.NoError(t, err)
				history, log = age.History{}, append(log, loaded{content, dated, now})
				require.NoError(t, json.Unmarshal(stored, &history))
			}
		}
	}
	require.Greater(t, min(verdicts[true], verdicts[false]), 2000)
}

func TestASourceThatOutgrowsItsHistoryMustGiveDates(t *testing.T) {
	history := age.History{Replaced: map[age.Digest]int64{}}
	for i := range 25_000 {
		history.Replaced[age.Digest(fmt.Sprintf("%016x", i))] = start.Unix() - int64(i)
	}
	history = history.After(single("new", start), start)
	stored, err := json.Marshal(history)
	require.NoError(t, err)
	require.Less(t, len(stored), 640<<10)

	forgotten := single(fmt.Sprintf("%016x", 24_999), start.Add(day))
	require.NotEmpty(t, history.Judge(forgotten, start.Add(day)))
	require.Empty(t, history.Judge(forgotten, start.Add(31*day)))
	forgotten.AsOf = start.Add(day)
	require.Empty(t, history.Judge(forgotten, start.Add(day)))
}

func TestAWrongClockLocksNoSourceOut(t *testing.T) {
	history := age.History{}.After(single("a", start.Add(365*day)), start)
	require.Empty(t, history.Judge(single("b", start.Add(day)), start.Add(day)), "the file's date was wrong")

	history = age.History{}.After(single("a", start.Add(365*day)), start.Add(365*day))
	load := single("b", start)
	require.NotEmpty(t, history.Judge(load, start))
	load.AsOf = start
	require.Empty(t, history.Judge(load, start))
	require.Empty(t, history.After(load, start).Judge(single("c", start.Add(day)), start.Add(day)))
}

func TestMergedHistoriesKnowWhatEitherReplaced(t *testing.T) {
	backup := age.History{}.After(single("mon", start), start)
	old := backup.After(single("tue", start.Add(day)), start.Add(day)).After(single("wed", start.Add(2*day)), start.Add(2*day))
	now := start.Add(3 * day)
	for _, merged := range []age.History{age.Merge(backup, old, now), age.Merge(old, backup, now)} {
		require.NotEmpty(t, merged.Judge(single("mon", now), now))
		require.NotEmpty(t, merged.Judge(single("tue", now), now))
		require.Empty(t, merged.Judge(single("wed", start.Add(2*day)), now))
	}
}

func TestAsOfIsNeverInTheFuture(t *testing.T) {
	for text, want := range map[string]time.Time{
		"now": start, "2026-03-01": start.Add(-2 * time.Hour), "2026-03-01 01:00": start.Add(-time.Hour),
		"2026-03-01T03:00:00+01:00": start, "2026-03-01T01:59:59.5Z": start.Add(-time.Second / 2),
	} {
		got, err := age.ParseAsOf(text, start)
		require.NoError(t, err)
		require.True(t, want.Equal(got), text)
	}
	for _, text := range []string{"2026-03-02", "2026-03-01T02:00:01Z", "01/02/2026", "", "0001-01-01"} {
		_, err := age.ParseAsOf(text, start)
		require.Error(t, err, text)
	}
}
