package past

import (
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const (
	indexEvery = 2 * time.Second
	// The index rests for as long as it works. Behind changes younger than loadAge, which are probably a load that
	// is still running, it rests loadRest times as long.
	loadAge, loadRest = time.Hour, 50
	// periods is about how many periods the kept history is parted into.
	periods = 16
)

// Keep follows a store until ctx ends. It may never return if the disk fails.
func (x *Index) Keep(ctx context.Context, client *store.Client, historyKeep func() time.Duration) {
	found, err := x.open()
	if err != nil {
		x.Log.Warn("the index of the history will be made again", "cause", err)
	}
	defer func() {
		if x.db != nil {
			_ = x.db.Flush() // else the next start indexes that part again
		}
		x.close()
	}()
	for confirmed := false; ; {
		if !confirmed {
			err = x.confirm(ctx, client, found)
			confirmed = err == nil
		}
		if confirmed {
			err = x.catchUp(ctx, client, historyKeep()/periods)
		}
		if err != nil && ctx.Err() == nil {
			x.Log.Debug("indexing the history will be tried again", "cause", err)
		}
		if !clock.Sleep(ctx, indexEvery) {
			return
		}
	}
}

// confirm adopts the coverage that was found on disk, if the store still has the last change in it.
func (x *Index) confirm(ctx context.Context, client *store.Client, found coverage) error {
	latest, err := client.Fence(ctx)
	if err != nil || found.Format != indexFormat || found.LastRevision == 0 || latest.Revision < found.Through {
		return err
	}
	last, err := Log{
		Client:  client,
		History: found.History,
		Retry:   Once,
	}.next(
		ctx,
		found.LastRevision-1,
		found.LastRevision,
	)
	if errors.Is(err, ErrGone) {
		return nil
	}
	if last.GetRevision() == found.LastRevision && last.GetTime() == found.LastTime {
		x.replace(x.db, found)
	}
	return err
}

func (x *Index) catchUp(ctx context.Context, client *store.Client, periodLength time.Duration) error {
	now, err := client.Get(ctx, &wire.GetRequest{})
	if err != nil {
		return err
	}
	at := now.Position
	if x.db == nil || x.health.Damaged.Load() || x.covered.History != at.Point.History || x.covered.Through < at.KeptAfter {
		if err := x.reset(at); err != nil {
			return err
		}
	}
	if err := x.drop(at.KeptAfter); err != nil {
		return err
	}
	log := Log{Client: client, History: at.Point.History, Retry: Once}
	buckets := RuleBuckets(x.Store)
	for _, bucket := range x.TopicBuckets {
		buckets.Add(bucket)
	}
	for x.covered.Through < at.Point.Revision {
		began := time.Now()
		changes, through, err := log.Page(ctx, x.covered.Through, buckets, true)
		if err != nil {
			return err
		}
		if err := x.add(changes, through, periodLength); err != nil {
			return err
		}
		rest := min(time.Since(began), time.Second)
		if len(changes) > 0 && time.Since(time.UnixMicro(changes[0].Time)) < loadAge {
			rest *= loadRest
		}
		if !clock.Sleep(ctx, rest) {
			break
		}
	}
	return nil
}
