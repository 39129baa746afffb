package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
)

// A scrub reads at a low, even rate, and rests for twenty times as long as it took,
// within bounds. So a small store is checked every few seconds, and a large one daily.
const (
	scrubBytesPerSecond = 4 << 20
	scrubBurst          = 256 << 10
	scrubRestFactor     = 20
	leastScrubPause     = 10 * time.Second
	mostScrubPause      = 24 * time.Hour
)

// deletionCheckEvery bounds how long a replica acknowledges writes to a log that has been deleted.
const deletionCheckEvery = 100 * time.Millisecond

// startScrubbing checks the replica's files in the background, until stop returns.
func (l *incarnation) startScrubbing() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var scrubbing sync.WaitGroup
	scrubbing.Go(func() { l.keepScrubbing(ctx) })
	scrubbing.Go(func() { l.watchForDeletion(ctx) })
	return func() {
		cancel()
		scrubbing.Wait()
	}
}

// watchForDeletion takes a replica out of its store's majority once its log is gone. An only replica goes on and
// says so, since what it has in memory is the last chance of a backup.
func (l *incarnation) watchForDeletion(ctx context.Context) {
	s := l.server
	for clock.Sleep(ctx, deletionCheckEvery) {
		if err := l.mendClosedLog(s.fs.CheckDeleted()); err != nil {
			s.noteDamage(err)
			if len(s.cfg.Voters) > 1 {
				l.fault(err)
			}
		}
	}
}

func (l *incarnation) keepScrubbing(ctx context.Context) {
	s := l.server
	least := cmp.Or(s.cfg.ScrubPause, leastScrubPause)
	for pause := least; clock.Sleep(ctx, pause); {
		began := time.Now()
		err := l.scrub(ctx)
		pause = min(max(least, scrubRestFactor*time.Since(began)), mostScrubPause)
		switch {
		case ctx.Err() != nil:
		case err == nil:
			s.metrics.scrubs.Inc()
			s.damage.Store(nil) // a compaction may have dropped the damaged file
			l.post(l.replica.Compare)
		case disk.IsDamage(err):
			s.noteDamage(err)
			// Nothing needs the damaged part yet, so the replica serves until the others can do without it.
			if pause = least; s.peersCanRepair(ctx) {
				l.fault(err)
			}
		case !errors.Is(err, state.ErrClosed):
			s.cfg.Log.Warn("a scrub was cut short", "error", err)
		}
	}
}

// scrub checks every file once. Its order is random, so that frequent restarts leave none out.
func (l *incarnation) scrub(ctx context.Context) error {
	s := l.server
	limiter := rate.NewLimiter(scrubBytesPerSecond, scrubBurst)
	scrubber := disk.Scrubber{FS: s.fs, Pace: func(bytes int) (err error) {
		s.metrics.scrubbed.Add(float64(bytes))
		for ; bytes > 0 && err == nil; bytes -= scrubBurst {
			err = limiter.WaitN(ctx, min(bytes, scrubBurst))
		}
		return err
	}}
	tables, err := l.replica.Tables()
	if err != nil {
		return err
	}
	rand.Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
	for _, table := range tables {
		err := scrubber.CheckTable(ctx, s.fs.PathJoin(s.dataDir(), table))
		if errors.Is(err, fs.ErrNotExist) {
			err = l.checkDropped(table)
		}
		if err != nil {
			return err
		}
	}
	return l.mendClosedLog(scrubber.CheckJournals())
}

// mendClosedLog returns the result of a check, unless that is damage which the replica can mend from its memory.
func (l *incarnation) mendClosedLog(found error) error {
	if !errors.Is(found, disk.ErrClosedLog) {
		return found
	}
	l.server.cfg.Log.Warn("saving the log's entries again, from memory", "cause", found)
	return l.replica.FlushLog()
}

// checkDropped returns nil if a table is gone because the database no longer needs it.
func (l *incarnation) checkDropped(table string) error {
	tables, err := l.replica.Tables()
	if slices.Contains(tables, table) {
		return disk.Damaged("%s is missing", table)
	}
	return err
}
