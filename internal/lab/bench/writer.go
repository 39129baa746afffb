package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// A writer changes toggles and volatile documents, and enters each acknowledged
// write in the history. A toggle or document has one write out at a time, so its
// entries are in order: callers see to that.
type writer struct {
	system  System
	world   *larkmoor.World
	history *model.History

	editions atomic.Uint64 // the last one used

	mu    sync.Mutex
	saved model.Revisions
}

// acknowledged covers every write that has been acknowledged so far.
func (w *writer) acknowledged() model.Revisions {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.saved
}

func (w *writer) acknowledge(token string) (model.Revisions, error) {
	at, err := w.system.Decode(token)
	if err != nil {
		return model.Revisions{}, fmt.Errorf("a write's token: %w", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.saved = model.Revisions{Permissions: max(w.saved.Permissions, at.Permissions), Versions: max(w.saved.Versions, at.Versions)}
	return at.Revisions, nil
}

func (w *writer) isOn(toggle int) bool {
	flips := w.history.Flips[toggle]
	return flips[len(flips)-1].On
}

func (w *writer) latest(volatile int) model.Version {
	versions := w.history.Versions[volatile]
	return versions[len(versions)-1]
}

// set turns one toggle on or off.
func (w *writer) set(ctx context.Context, toggle int, on bool) error {
	return w.setAll(ctx, []int{toggle}, func(int) bool { return on })
}

func (w *writer) setAll(ctx context.Context, toggles []int, on func(toggle int) bool) error {
	changes := make(larkmoor.Changes, len(toggles))
	for i, toggle := range toggles {
		changes[i] = w.world.Toggles[toggle].Change(on(toggle))
	}
	revision, err := w.change(ctx, changes)
	if err != nil {
		return err
	}
	for _, toggle := range toggles {
		w.history.Flips[toggle] = append(w.history.Flips[toggle], model.Flip{Revision: revision, On: on(toggle)})
	}
	return nil
}

// change writes to the permission store, and returns the write's revision.
func (w *writer) change(ctx context.Context, changes larkmoor.Changes) (uint64, error) {
	resp, err := writePermissions(ctx, w.system, changes)
	if err != nil {
		return 0, err
	}
	at, err := w.acknowledge(resp.GetToken())
	return at.Permissions, err
}

// put saves one edition of each document. An expiry of 0 means the one that it was loaded with.
func (w *writer) put(ctx context.Context, volatile []int, edition uint64, expires int64) error {
	documents, versions := make([]*picketv1.Document, len(volatile)), make([]model.Version, len(volatile))
	for i, place := range volatile {
		d := w.world.Doc(w.world.Volatile[place])
		if expires != 0 {
			d.Expires = expires
		}
		documents[i], versions[i] = w.world.Document(&d, edition, d.Expires), model.Version{Edition: edition, Expires: d.Expires}
		documents[i].Reinstate = true
		if !w.world.IsVolatile(d.ID) { // it was loaded with source_version 1
			documents[i].SourceVersion = new(1 + edition)
		}
	}
	resp, err := putDocuments(ctx, w.system, documents...)
	if err != nil {
		return err
	}
	if len(resp.GetVersions()) != len(volatile) {
		return fmt.Errorf("a put of %d documents returned %d versions", len(volatile), len(resp.GetVersions()))
	}
	at, err := w.acknowledge(resp.GetToken())
	for i, place := range volatile {
		versions[i].Revision, versions[i].Number = at.Versions, resp.GetVersions()[i]
		w.history.Versions[place] = append(w.history.Versions[place], versions[i])
	}
	return err
}

// retract withdraws each document whole, or only its last chunk.
func (w *writer) retract(ctx context.Context, volatile []int, whole bool) error {
	req := &picketv1.RetractDocumentsRequest{RequestId: rand.Text()}
	for _, place := range volatile {
		d := w.world.Doc(w.world.Volatile[place])
		r := &picketv1.Retraction{DocumentId: larkmoor.DocumentID(d.ID), ExpectedVersion: new(w.latest(place).Number)}
		if !whole {
			r.Chunks = []uint32{d.Chunks - 1}
		}
		req.Retractions = append(req.Retractions, r)
	}
	resp, err := persist(ctx, w.system.RetractDocuments, req)
	if err != nil {
		return fmt.Errorf("retracting: %w", err)
	}
	at, err := w.acknowledge(resp.GetToken())
	for _, place := range volatile {
		v := w.latest(place)
		v.Revision, v.Retracted, v.WithoutLast = at.Versions, v.Retracted || whole, !whole
		v.RetractedAt = time.Now().UnixMicro()
		w.history.Versions[place] = append(w.history.Versions[place], v)
	}
	return err
}

// reset writes the starting state of everything that a run may change. So a run
// needs no record of earlier ones, however they ended.
func (w *writer) reset(ctx context.Context) error {
	if _, err := writePermissions(ctx, w.system, w.world.LibraryChanges()); err != nil {
		return err
	}
	const workers = 4
	err := inBatches(ctx, workers, sequence[int](0, len(w.world.Toggles)), changesPerWrite, func(ctx context.Context, toggles []int) error {
		return w.setAll(ctx, toggles, func(toggle int) bool { return w.world.Toggles[toggle].On })
	})
	if err != nil {
		return err
	}
	moveBack := func(ctx context.Context, moves []int) error { return w.move(ctx, moves, false) }
	if err := inBatches(ctx, workers, sequence[int](0, len(w.world.Moves)), changesPerWrite, moveBack); err != nil {
		return err
	}
	return inBatches(ctx, workers, sequence[int](0, len(w.world.Volatile)), documentsPerPut(w.world), func(ctx context.Context, volatile []int) error {
		// An earlier run's retraction may have left a title withheld, and only a second put brings it back.
		if err := w.put(ctx, volatile, 0, 0); err != nil {
			return err
		}
		return w.put(ctx, volatile, 0, 0)
	})
}
