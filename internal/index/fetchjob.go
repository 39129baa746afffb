package index

import (
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	jobSize = 512
	// stagingLead is the head start that a gateway's own copy gets: it commits
	// once a majority has synced, so the last replica often hears of content
	// just before it has it.
	stagingLead = 150 * time.Millisecond
	// A serving copy asks one voter for up to fewBlobs, and waits usualVoterTimeout before it asks them all.
	fewBlobs          = 16
	usualVoterTimeout = 100 * time.Millisecond
	// lostAfter is how long a missing blob holds Progress back while no node offers it.
	lostAfter    = 3 * time.Second
	holdsTimeout = time.Second
	copyTimeout  = 3 * time.Second
	longestCopy  = time.Minute
	longestPause = 2 * time.Second
	longestRest  = 200 * time.Millisecond
)

// A fetchJob fetches some missing blobs, and goes on until each has arrived or is no longer needed.
type fetchJob struct {
	*replica
	wanted []*missingBlob
	// timeout grows with each failed round, so that a large blob crosses a slow link in the end.
	timeout time.Duration
	// long jobs take turns, so that they can't crowd out fresh content.
	long bool
	// offered has the blobs that some node said it held in the latest round.
	offered map[blobstore.Slot]bool
	// lost says that the job is overdue, and wants a blob that was not offered. One that this node
	// merely could not store or copy in time is not lost.
	lost bool
}

// startFetching needs r.mu.
func (r *replica) startFetching(missing []*missingBlob) {
	for _, w := range missing {
		r.missing.add(w)
	}
	for wanted := range slices.Chunk(missing, jobSize) {
		j := &fetchJob{replica: r, wanted: wanted, timeout: copyTimeout, long: wanted[0].gap}
		r.tasks.Go(j.run)
	}
}

// repair fetches a damaged blob again, if it is a live document's.
func (r *replica) repair(slot blobstore.Slot) {
	r.change(func() error {
		if r.documents.holds(slot) && r.missing.all[slot] == nil {
			r.startFetching([]*missingBlob{{slot: slot}})
		}
		return nil
	})
}

// arrive makes searchable the wanted ones among blobs that are now in the blob store.
func (r *replica) arrive(slots []blobstore.Slot) {
	r.change(func() error {
		var updates []shard.Update
		var met []blobstore.Slot
		for _, slot := range slots {
			if w := r.missing.all[slot]; w != nil && r.blobs.Has(slot) {
				if met = append(met, slot); w.update.Version != nil {
					updates = append(updates, w.update)
				}
			}
		}
		if len(updates) > 0 {
			for _, key := range r.shard.SetVersions(updates) {
				met = slices.DeleteFunc(met, func(slot blobstore.Slot) bool { return slot == blobstore.SlotOf(key) })
			}
		}
		for _, slot := range met {
			r.missing.remove(slot)
			r.missing.arrived = time.Now()
		}
		return nil
	})
}

func (j *fetchJob) run() {
	switch {
	case j.long:
	case j.Node.Copy: // no gateway sends it content
		j.askUsualVoter()
	case !clock.Sleep(j.ctx, stagingLead):
		return
	}
	var giveUp time.Time
	for pause := retryPause; ; pause = min(2*pause, longestPause) {
		began := j.round()
		if giveUp.IsZero() {
			giveUp = began.Add(lostAfter)
		}
		done := false
		going := j.change(func() error {
			done = j.settle(time.Now().After(giveUp))
			return nil
		})
		if !going || done || !clock.Sleep(j.ctx, pause) {
			return
		}
		j.timeout = min(2*j.timeout, longestCopy)
	}
}

// settle reports whether the job is over. It needs j.mu.
func (j *fetchJob) settle(overdue bool) (done bool) {
	j.wanted = slices.DeleteFunc(j.wanted, func(w *missingBlob) bool { return !j.missing.current(w) })
	if overdue {
		j.long = true
		for _, w := range j.wanted {
			if !w.gap {
				j.missing.makeGap(w)
			}
		}
	}
	lost := overdue && slices.ContainsFunc(j.wanted, func(w *missingBlob) bool { return !j.offered[w.slot] })
	switch {
	case lost && !j.lost:
		j.Log.Warn("no node that answers has some committed content", "documents", len(j.wanted))
		j.missing.lost++
	case j.lost && !lost:
		j.missing.lost--
	}
	j.lost = lost
	return len(j.wanted) == 0
}

// round asks the likely nodes, and then all the others. It returns when its turn came.
func (j *fetchJob) round() (began time.Time) {
	if j.long {
		endTurn, ok := j.takeTurn()
		if !ok {
			return time.Now()
		}
		defer endTurn()
	}
	began, j.offered = time.Now(), map[blobstore.Slot]bool{}
	slots, tag, likely := j.plan()
	var here []blobstore.Slot
	slots = slices.DeleteFunc(slots, func(slot blobstore.Slot) bool {
		has := j.blobs.Has(slot)
		if has {
			here = append(here, slot)
		}
		return has
	})
	if len(here) > 0 {
		j.arrive(here)
	}
	if len(slots) == 0 {
		return began
	}
	var near, far []string
	for _, other := range j.Cluster.Config().ByRole(cluster.Index) {
		switch {
		case other.Name == j.Node.Name:
		case likely[uint32(other.Shard)] && (j.long || !other.Copy): // copies seldom have fresh content yet
			near = append(near, other.Name)
		default:
			far = append(far, other.Name)
		}
	}
	j.gather(far, j.gather(near, slots, tag), tag)
	return began
}

// takeTurn waits until a long job may run. On a replica that is answering searches, as when partitions move to it,
// jobs run one at a time and rest for as long as they work, so that they take under half of a core.
func (j *fetchJob) takeTurn() (end func(), ok bool) {
	if j.patient.Acquire(j.ctx, 1) != nil {
		return nil, false
	}
	if j.shard.Idle() {
		return func() { j.patient.Release(1) }, true
	}
	j.pacing.Lock()
	began := time.Now()
	return func() {
		clock.Sleep(j.ctx, min(time.Since(began), longestRest))
		j.pacing.Unlock()
		j.patient.Release(1)
	}, true
}

// askUsualVoter fetches a few fresh blobs in one call, without first asking who has them. Each serving copy
// starts with another voter, and moves on when that one is slow or lacks something.
func (j *fetchJob) askUsualVoter() {
	voters := j.Cluster.Config().Voters(j.Node.Shard)
	if len(j.wanted) > fewBlobs || len(voters) == 0 {
		return
	}
	slots, tag, _ := j.plan()
	turn := j.usualVoter.Load()
	voter := voters[(int(turn)+j.Node.Replica)%len(voters)]
	j.copyFrom(voter.Name, j.stillWanted(slots), tag, usualVoterTimeout)
	if left, _, _ := j.plan(); len(left) > 0 {
		j.usualVoter.CompareAndSwap(turn, turn+1)
	}
}

// plan returns what is still wanted and the shards that should have it. The tag
// has the present epoch, which can close only after the content's commit.
func (j *fetchJob) plan() (slots []blobstore.Slot, tag blobstore.Tag, likely map[uint32]bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	likely = map[uint32]bool{uint32(j.Node.Shard): true}
	for _, w := range j.wanted {
		if j.missing.current(w) {
			slots = append(slots, w.slot)
			likely[j.placement.Owner[w.slot.Partition()]] = true
			if w.update.Version != nil {
				likely[w.update.Version.Shard] = true
			}
		}
	}
	return slots, blobstore.Tag{History: j.versions.at.History, Epoch: j.epoch}, likely
}

// gather copies from whichever nodes answer first, so that a paused one costs
// nothing. It returns what is still missing.
func (j *fetchJob) gather(names []string, slots []blobstore.Slot, tag blobstore.Tag) (missing []blobstore.Slot) {
	if len(slots) == 0 {
		return nil
	}
	missing = slices.Clone(slots)
	answers := j.askHolds(names, &wire.HoldsRequest{Slots: toWire(slots)}, holdsTimeout)
	for range names {
		var offered []blobstore.Slot
		answer := <-answers
		for i, held := range answer.held {
			if held && !j.blobs.Has(slots[i]) {
				offered, j.offered[slots[i]] = append(offered, slots[i]), true
			}
		}
		j.fetch(answer.name, offered, tag)
		if missing = slices.DeleteFunc(missing, j.blobs.Has); len(missing) == 0 || j.ctx.Err() != nil {
			return nil
		}
	}
	return missing
}

// fetch copies blobs from one node, without the retracted chunks that have been marked.
func (j *fetchJob) fetch(name string, slots []blobstore.Slot, tag blobstore.Tag) {
	if len(slots) == 0 {
		return
	}
	if !j.long {
		if j.urgent.Acquire(j.ctx, 1) != nil {
			return
		}
		defer j.urgent.Release(1)
	}
	j.copyFrom(name, j.stillWanted(slots), tag, j.timeout)
}

// stillWanted leaves out what has been retracted or superseded while the job waited.
func (j *fetchJob) stillWanted(slots []blobstore.Slot) (wanted []*wire.Slot) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, slot := range slots {
		if j.missing.all[slot] != nil {
			blank := leftOutOfCopies(j.documents.partlyRetracted[slot])
			wanted = append(wanted, &wire.Slot{Document: slot.Doc, Content: slot.ID, Blank: blank})
		}
	}
	return wanted
}
