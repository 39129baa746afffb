package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	batchRecords = 4000
	batchBytes   = 8 << 20
	writers      = 4
	// heartbeatEvery is how often a replay shows that it is alive.
	heartbeatEvery = time.Second
)

// A replay writes another cluster's records into this one, exactly as they were there. Restores, standbys and
// catch-ups differ only in where they read them. It runs behind both stores' gates, on a cluster that is on hold, so
// the order of its writes doesn't matter: nothing is served until it has finished, at a closed pair.
type replay struct {
	*operator.Session
	index *index
	gate  gate
	// from describes what the restore began with.
	from Manifest
	// hold is the value of the hold, and held a point of the permission store that has it.
	hold string
	held *wire.Point
	// reembedder is nil if the two clusters have the same embedding.
	reembedder *reembedder
	// own names the permission store's control records that stay as they are.
	own []string
	// highest is the highest version number so far.
	highest uint64
}

// withReplay takes both gates from whoever has them, and runs work behind them. They stay closed unless work
// finishes the replay. why is told to the clients that are refused.
func withReplay(ctx context.Context, s *operator.Session, hold, why string, from *Manifest, work func(*replay) error) error {
	p := &replay{Session: s, from: *from, hold: hold, gate: gate(fmt.Sprintf("%s (run %.8s)", why, rand.Text()))}
	if err := p.takeGates(ctx); err != nil {
		return err
	}
	beating, stop := context.WithCancel(ctx)
	var heart sync.WaitGroup
	defer heart.Wait()
	defer stop()
	heart.Go(func() {
		for clock.Sleep(beating, heartbeatEvery) { // the work's own writes meet any lasting error
			_ = p.gate.write(beating, s, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{heartbeat()}})
		}
	})
	return withIndex(ctx, s, from.Versions.Records, func(x *index) error {
		p.index = x
		return work(p)
	})
}

func heartbeat() *wire.RawWrite_Entry {
	return &wire.RawWrite_Entry{Key: keys.ReplayerKey, Value: []byte(rand.Text())}
}

// takeGates expects the hold in one store and the last heartbeat in the other, so that a process which was paused
// here closes nothing in a cluster that has since been released.
func (p *replay) takeGates(ctx context.Context) error {
	closed, err := readRecord(ctx, p.Session, token.Permissions, keys.RestoringKey)
	if err != nil {
		return err
	}
	found, err := p.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.RestoringKey, keys.ReplayerKey}})
	if err != nil {
		return err
	}
	entries := slices.Concat(swap(keys.HoldKey, p.hold, p.hold), swap(keys.RestoringKey, closed, string(p.gate)))
	if p.held, err = write(ctx, p.Session, token.Permissions, operator.Write{Entries: entries}); err != nil {
		return err
	}
	entries = slices.Concat(
		swap(keys.RestoringKey, string(found.Values[string(keys.RestoringKey)]), string(p.gate)),
		swap(keys.ReplayerKey, string(found.Values[string(keys.ReplayerKey)]), rand.Text()))
	_, err = write(ctx, p.Session, token.Versions, operator.Write{Entries: entries})
	return err
}

// load writes the records that each gives it, in batches, several at a time. No key may come twice.
// If one batch fails, those under way are finished, since their vectors may have been paid for.
func (p *replay) load(ctx context.Context, of token.Store, each func(context.Context, func(entry) error) error) error {
	write := [...]func(context.Context, []entry) error{token.Permissions: p.writePermissions, token.Versions: p.writeVersions}[of]
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	toEmbed := 0
	out := batcher[entry]{size: entry.size, send: func(batch []entry) error {
		toEmbed = 0
		group.Go(func() error {
			if reading.Err() != nil {
				return context.Cause(reading)
			}
			return write(ctx, batch)
		})
		return context.Cause(reading)
	}}
	err := each(reading, func(e entry) error {
		if of == token.Permissions {
			return out.add(e)
		}
		version := recordOf(e)
		p.highest = max(p.highest, version.GetNumber())
		if p.reembedder != nil && p.reembedder.to.URL != "" {
			toEmbed += int(version.GetChunks())
		}
		if err := out.add(e); err != nil || toEmbed < embedBatch {
			return err
		}
		return out.flush()
	})
	if err == nil {
		err = out.flush()
	}
	return cmp.Or(group.Wait(), err)
}

func (p *replay) writePermissions(ctx context.Context, batch []entry) error {
	w := operator.Write{Bulk: true}
	for _, e := range batch {
		switch bucket := keys.BucketOf(e.key); {
		case bytes.Equal(e.key, credential.SignInRecord):
			entries, err := p.signInEntries(ctx, e)
			if err != nil {
				return err
			}
			w.Entries = append(w.Entries, entries...)
			continue
		case bucket == keys.Control && slices.Contains(p.own, string(keys.Name(e.key))), p.from.EmbedAgain && isOfModel(e.key):
			continue
		case bucket.HoldsFacts() && e.mayReplace && !e.deleted: // followers count facts by their ops
			w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: e.key, Delete: true})
		}
		w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: e.key, Value: e.value, Delete: e.deleted})
	}
	return p.gate.write(ctx, p.Session, token.Permissions, w)
}

// finish records where the data came from, and opens the gates. The hold stays, until a release.
func (p *replay) finish(ctx context.Context, o *origin) error {
	var now [2]*wire.Point
	for _, of := range token.Stores {
		var err error
		if now[of], err = p.Fence(ctx, of); err != nil {
			return err
		}
	}
	if o.Replaying = false; o.LoadedAt == (token.Point{}) {
		o.LoadedAt, o.VersionsLoadedAt = token.PointOf(now[token.Permissions]), token.PointOf(now[token.Versions])
	}
	w := operator.Write{After: now[token.Permissions], Entries: []*wire.RawWrite_Entry{
		{Key: keys.VersionsUsedKey, Value: binary.AppendUvarint(nil, o.VersionsUsed)}, o.entry(), p.gate.open(),
	}}
	if err := p.gate.write(ctx, p.Session, token.Versions, w); err != nil {
		return err
	}
	entries := append(swap(keys.HoldKey, p.hold, restoredHold(o.Backup)), p.gate.open(),
		(&origin{Backup: o.Backup}).entry()) // a later catch-up knows a survivor of this store by it
	// New machines whose clocks are before the backup would serve what had expired by then.
	if err := p.gate.write(ctx, p.Session, token.Permissions, operator.Write{Entries: entries, PastTime: o.Backup.Taken.UnixMicro()}); err != nil {
		return err
	}
	return o.noteEarlierMoves(ctx, p.Session)
}
