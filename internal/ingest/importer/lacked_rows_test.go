package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/wire"
)

const aDay = 24 * time.Hour

// waitOutPins makes a sync, and makes it again 30 days later.
func (w *world) waitOutPins(sync func()) {
	sync()
	w.store.Ahead += 30 * aDay
	sync()
}

// syncNight gives each night's file a first row of its own, and the same last ones.
func (w *world) syncNight(night int, complete bool, rows ...string) {
	rows = slices.Concat(list(fmt.Sprint("group:new,member,user:j", night)), rows, numbered(3, "group:staff,member,user:s%d"))
	_, err := importer.Sync(w.t.Context(), w, w.file(rows...), importer.SyncOptions{Source: "hr", Complete: complete})
	require.NoError(w.t, err)
}

// A person revokes a row. The feed then has it or lacks it at random, and the days pass unevenly.
func TestARevokedRowReturnsOnlyAfterThirtyDaysOrACompleteFileWithoutIt(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range uint64(60) {
		r, w := rand.New(rand.NewPCG(seed, 4)), newWorld(t)
		row := list(bensRow, "doc:d,viewer,user:ben", "doc:d,parent,folder:open", "user:ben,level,3")[seed%4]
		w.syncNight(0, false, row)
		if seed%4 == 3 {
			w.byHand("user:ben,level,0")
		} else {
			w.byHand("-" + row)
		}
		lackedSince, mayReturn := time.Duration(-1), false
		for night := 1; night < 12 && !w.has(row); night++ {
			w.store.Ahead += []time.Duration{aDay, aDay, 8 * aDay, 23 * aDay}[r.IntN(4)]
			complete := r.IntN(8) == 0
			if r.IntN(3) > 0 {
				w.syncNight(night, complete)
				mayReturn = mayReturn || complete || lackedSince >= 0 && w.store.Ahead-lackedSince >= 30*aDay
				if lackedSince < 0 {
					lackedSince = w.store.Ahead
				}
				require.Empty(t, w.held(), "seed %d", seed)
				continue
			}
			w.syncNight(night, complete, row)
			require.Equal(t, mayReturn, w.has(row), "seed %d, night %d", seed, night)
			require.Equal(t, mayReturn, len(w.held()) == 0, "seed %d: what is held back is listed", seed)
			lackedSince = -1
			outcomes[mayReturn]++
		}
	}
	require.Greater(t, min(outcomes[true], outcomes[false]), 20)
}

func TestRevokingAgainRestartsTheThirtyDays(t *testing.T) {
	w := newWorld(t)
	w.syncNight(0, false, bensRow)
	w.byHand("-" + bensRow)
	w.syncNight(1, false)
	w.store.Ahead += 30 * aDay
	w.byHand("-" + bensRow)
	w.syncNight(2, false)
	w.syncNight(3, false, bensRow)
	require.False(t, w.has(bensRow))
}

func TestOneCutOfAMonthlyFeedEndsNoPin(t *testing.T) {
	w := newWorld(t)
	w.syncNight(0, false, bensRow)
	w.byHand("-" + bensRow)
	w.syncNight(1, false)
	w.syncNight(1, false) // the job is run again
	w.store.Ahead += 31 * aDay
	w.syncNight(2, false, bensRow)
	require.False(t, w.has(bensRow))
}

func TestACutEndsNoPinDuringAnUpgrade(t *testing.T) {
	for _, finalizedAfter := range []int{1, 2} {
		w := newWorld(t)
		w.store.Protocol = wire.RulesProtocol - 1
		w.syncNight(0, false, bensRow)
		w.byHand("-" + bensRow)
		for night, rows := range [][]string{nil, {bensRow}} {
			if w.syncNight(night+1, false, rows...); night+1 == finalizedAfter {
				w.store.Protocol = wire.RulesProtocol
			}
		}
		require.False(t, w.has(bensRow))
	}
}

func TestAPinThatTheLastReleaseHasJustEndedStandsAgain(t *testing.T) {
	w := newWorld(t)
	w.syncNight(0, false, bensRow)
	w.byHand("-" + bensRow)
	w.syncNight(1, true)
	note := fmt.Sprintf(`{"format":3,"dropped":[{"written":%q,"pinned":"AAAAAA=="}]}`, time.Now().Format(time.RFC3339))
	_, err := w.store.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Source: "hr", SourceNote: []byte(note)})
	require.NoError(t, err)
	w.syncNight(2, false, bensRow)
	require.False(t, w.has(bensRow))
}
