package index

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// shortestPause parts the sweeps that a purge hurries.
const shortestPause = time.Second

// A reclaimer takes content off the disk, on two grounds only: erasable says so, or the content is another
// shard's and handOver finds that every replica of that shard has it.
type reclaimer struct {
	*replica
	// sweeps counts those that have ended.
	sweeps int
	// pending holds the erasures that have been found and must wait.
	pending map[blobstore.Slot]pendingErasure
	// blanked counts the parts that are known to be blank in each copy of a partly retracted blob.
	blanked map[blobstore.Held]int
}

// A pendingErasure waits for those who may still read the text.
type pendingErasure struct {
	erasure
	tag blobstore.Tag
	// found is the sweep that found it, and pins are the backups that were running then. A later backup has no
	// use for the text.
	found int
	pins  []string
}

// reclaim sweeps as soon as the replica serves, so that restarts put nothing off, and then once a staging epoch,
// or sooner for a purge.
func (r *replica) reclaim() {
	if !r.awaitView(func(v *view) bool { return v.serving }) {
		return
	}
	c := &reclaimer{replica: r, pending: map[blobstore.Slot]pendingErasure{}, blanked: map[blobstore.Held]int{}}
	for ; ; c.sweeps++ {
		c.sweep()
		share := 1.0
		if c.sweeps == 0 { // nodes that started together must not go on sweeping together
			share -= rand.Float64() / 2
		}
		pause := func() time.Duration { return time.Duration(share * float64(r.Cluster.Config().Settings.StagingEpoch)) }
		rest := func() time.Duration { return pause() - shortestPause }
		if !clock.Sleep(r.ctx, min(pause(), shortestPause)) || !clock.SleepForSetting(r.ctx, rest, r.sweepWanted.Done()) {
			return
		}
	}
}

func (c *reclaimer) sweep() {
	c.shard.Erase()
	c.unnamed.beginSweep()
	var err error
	var handOvers []blobstore.Held
	for batch := range slices.Chunk(c.suspects(), consultSize) {
		docs, batch := c.identify(batch)
		committed, unfenced := c.committedBy(batch)
		if unfenced != nil {
			break
		}
		read, unread := c.consult(docs, committed)
		if unread != nil || read.wentBack {
			break // the node's status tells of a silent store
		}
		live, failure := c.judge(batch, docs, read)
		err = errors.Join(err, failure)
		if len(read.pins) == 0 { // a backup may not know the new owner, whose copy may also lack chunks that it needs
			handOvers = append(handOvers, live...)
		}
	}
	err = errors.Join(err, c.blobs.Erase(c.ctx))
	if c.ctx.Err() != nil {
		return
	}
	if c.eraseFailure.Store(&err); err != nil {
		c.Log.Warn("can't erase content", "error", err)
	} else {
		c.unnamed.endSweep()
	}
	// These can be slow, and only free space.
	c.handOver(handOvers)
	if err := c.blobs.Compact(c.ctx); err != nil && c.ctx.Err() == nil {
		c.Log.Warn("can't compact content", "error", err)
	}
}

// suspects only saves asking the store about every blob: nothing goes on its word. It also forgets what the
// reclaimer knew of blobs that are gone.
func (c *reclaimer) suspects() (suspects []blobstore.Held) {
	pending, blanked, strays := map[blobstore.Slot]pendingErasure{}, map[blobstore.Held]int{}, 0
	due := c.unswept.take(c.sweeps)
	c.blobs.Each(keys.Through(keys.Partitions-1), func(page []blobstore.Held) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, held := range page {
			if !due(held) {
				continue
			}
			live, blanks := c.documents.holds(held.Slot), c.blanked[held]
			if blanks > 0 {
				blanked[held] = blanks
			}
			if !live || c.documents.partlyRetracted[held.Slot] != nil {
				c.unswept.noteDocument(held.Slot.Doc) // it is not in order yet, or blanked must keep it
			}
			if live && partOf(c.documents.partlyRetracted[held.Slot]).parts() <= blanks {
				continue
			}
			if !live && !token.SameOrigin(held.Tag.History, c.versions.at.History) {
				strays++
				continue
			}
			if !live {
				c.unnamed.suspect(held.Slot)
			}
			if p, ok := c.pending[held.Slot]; ok && p.tag == held.Tag {
				pending[held.Slot] = p
			}
			if c.partitions[held.Slot.Partition()].loading == nil {
				suspects = append(suspects, held)
			}
		}
	})
	c.pending, c.blanked = pending, blanked
	c.strays.Store(int64(strays))
	return suspects
}

// identify returns the blobs whose documents' ids can be read, with those ids. A blob whose id is damaged is of no
// use to anyone. It is dropped, unless a repair is going to replace it.
func (c *reclaimer) identify(blobs []blobstore.Held) (docs []string, identified []blobstore.Held) {
	for _, held := range blobs {
		doc, err := c.blobs.Name(held.Slot)
		if err == nil {
			docs, identified = append(docs, doc), append(identified, held)
		} else if errors.Is(err, content.ErrDamaged) {
			c.change(func() error {
				if !c.documents.holds(held.Slot) {
					c.drop(held)
				}
				return nil
			})
		}
	}
	return docs, identified
}

// judge makes garbage of what is due to be erased. It returns the blobs that are live and have nothing more to lose.
func (c *reclaimer) judge(blobs []blobstore.Held, docs []string, read *reading) (live []blobstore.Held, err error) {
	toBlank, labels := map[blobstore.Slot][]uint32{}, map[blobstore.Slot]*wire.LabelErasure{}
	for i, held := range blobs {
		version := read.versions[docs[i]]
		found := erasable(held, version, read.now)
		if !found.whole && c.isBlank(held, found) {
			found = erasure{}
			if version.GetContent() == held.Slot.ID {
				live = append(live, held)
			}
		}
		due := c.due(held, found, version, read)
		if due.whole || version.GetContent() == held.Slot.ID {
			c.unnamed.settle(held.Slot)
		}
		switch {
		case due.whole:
			c.drop(held)
		case !due.none():
			toBlank[held.Slot] = due.chunks
			if due.label != nil {
				labels[held.Slot] = due.label
			}
		}
	}
	return live, errors.Join(c.blobs.Blank(c.ctx, toBlank), c.blobs.EraseLabels(c.ctx, labels))
}

func (c *reclaimer) isBlank(held blobstore.Held, e erasure) bool {
	if e.parts() <= c.blanked[held] {
		return true
	}
	if blob, err := c.blobs.Read(held.Slot); err != nil || !e.isDone(blob) {
		return false
	}
	c.blanked[held] = e.parts()
	return true
}

// due notes an erasure that has been found, and returns as much of it as has waited long enough.
// Retracted text waits until a gateway has marked it, however long that takes.
func (c *reclaimer) due(held blobstore.Held, found erasure, version *wire.Version, read *reading) erasure {
	if found.none() {
		delete(c.pending, held.Slot)
		return erasure{}
	}
	fresh := pendingErasure{erasure: found, tag: held.Tag, found: c.sweeps, pins: read.pins}
	p, known := c.pending[held.Slot]
	if !known {
		p = fresh
		c.pending[held.Slot] = p
	}
	// Searches at an older snapshot get a sweep to finish. A replica that has just started has answered none.
	wait := min(1, p.found)
	pinned := slices.ContainsFunc(p.pins, func(pin string) bool { return slices.Contains(read.pins, pin) })
	if pinned || c.sweeps < p.found+wait || keys.Owes(version, held.Slot.ID) {
		return erasure{}
	}
	c.pending[held.Slot] = fresh // for whatever has been retracted since
	return p.erasure
}

func (r *replica) drop(held blobstore.Held) {
	r.blobs.Drop(held.Slot, held.Tag)
	r.metrics.reclaimed.Inc()
}
