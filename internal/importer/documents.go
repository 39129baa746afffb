package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/importer/textfile"
	"larkmoor.example/picket/internal/validate"
)

const (
	parallelPuts = 8
	// putAttempts bounds how often a batch is compared again because another writer got in between.
	putAttempts = 5
)

var errFileChanged = errors.New("the input changed during the import")

// A loader writes a checked input.
type loader struct {
	*session
	input     *input
	reinstate bool
	// done is by the items' order. Each batch touches only its own.
	done []bool

	mu        sync.Mutex
	report    Report
	retracted []string // the first few
}

// A selection says which documents a pass deals with.
type selection bool

const (
	all        selection = false
	onlyStored selection = true
)

type entry struct {
	ordinal int
	at      textfile.Position
	doc     *picketv1.Document
}

// anyStored reports whether the cluster holds a version of any of the documents.
func (l *loader) anyStored(ctx context.Context) (bool, error) {
	for ids := range slices.Chunk(l.input.ids, validate.MaxItems) {
		stored, _, err := l.fetch(ctx, slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id == "" }), true)
		if err != nil || slices.ContainsFunc(stored, func(s *picketv1.StoredDocument) bool { return s.GetVersion() > 0 }) {
			return err == nil, err
		}
	}
	return false, nil
}

func (l *loader) putDocuments(ctx context.Context, stage string, which selection) error {
	if len(l.input.ids) == 0 {
		return nil
	}
	if l.done == nil {
		l.done = make([]bool, len(l.input.ids))
	}
	advance := l.progress.begin(stage, len(l.input.ids))
	var seen atomic.Int64
	err := eachBatch(ctx, l.input.sources, parallelPuts, func(b batch) error {
		defer advance(len(b.items))
		seen.Add(int64(len(b.items)))
		entries, err := l.entriesOf(b)
		for attempt := 1; err == nil && len(entries) > 0; attempt++ {
			if err := l.put(ctx, entries, which); !isConflict(err) || attempt == putAttempts {
				return err
			}
		}
		return err
	})
	if err == nil && int(seen.Load()) != len(l.input.ids) {
		return errFileChanged
	}
	return err
}

// entriesOf decodes the batch's documents that are still to do. They must be those that were checked.
func (l *loader) entriesOf(b batch) (entries []entry, err error) {
	for i, item := range b.items {
		ordinal := b.first + i
		if ordinal >= len(l.done) {
			return nil, item.At.Wrap(errFileChanged)
		}
		if l.done[ordinal] {
			continue
		}
		doc, err := decode(item)
		if err != nil {
			return nil, err
		}
		if doc.GetId() != l.input.ids[ordinal] {
			return nil, item.At.Wrap(errFileChanged)
		}
		if doc != nil {
			entries = append(entries, entry{ordinal, item.At, doc})
		}
	}
	return entries, nil
}

// put writes the documents that differ from the stored ones. Each names the
// version that it was compared with, and the store refuses it if that has moved on.
func (l *loader) put(ctx context.Context, entries []entry, which selection) error {
	ids := make([]string, len(entries))
	for i, e := range entries {
		ids[i] = e.doc.GetId()
	}
	stored, _, err := l.fetch(ctx, ids, false)
	if err != nil {
		return err
	}
	req := &picketv1.PutDocumentsRequest{RequestId: rand.Text()}
	verdicts := make([]verdict, len(entries))
	for i, e := range entries {
		if which == onlyStored && stored[i].GetVersion() == 0 {
			continue
		}
		if verdicts[i], err = judge(e.doc, stored[i], l.reinstate); err != nil {
			return e.at.Wrap(err)
		}
		if verdicts[i] == added || verdicts[i] == replaced {
			req.Documents = append(req.Documents, pinned(e.doc, stored[i]))
		}
	}
	if len(req.Documents) > 0 {
		_, err := patiently(ctx, l.cluster.PutDocuments, req)
		if l.noteWrite(err); err != nil {
			return fmt.Errorf("the batch that begins at %s: %w", entries[0].at, err)
		}
	}
	l.count(entries, verdicts)
	return nil
}

// pinned reinstates only a retraction that was seen and judged, never one that races with the put.
func pinned(doc *picketv1.Document, stored *picketv1.StoredDocument) *picketv1.Document {
	return &picketv1.Document{
		Id: doc.Id, Title: doc.Title, Metadata: doc.Metadata, Chunks: doc.Chunks,
		ExpiresAt: doc.ExpiresAt, NeverExpires: doc.NeverExpires, SourceVersion: doc.SourceVersion,
		ExpectedVersion: new(stored.GetVersion()), Reinstate: isRetracted(stored),
	}
}

func (l *loader) count(entries []entry, verdicts []verdict) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, e := range entries {
		l.done[e.ordinal] = verdicts[i] != postponed
		switch verdicts[i] {
		case added:
			l.report.Added++
			l.report.Chunks += len(e.doc.GetChunks())
		case replaced:
			l.report.Replaced++
			l.report.Chunks += len(e.doc.GetChunks())
		case unchanged:
			l.report.Unchanged++
		case outdated:
			l.report.Outdated++
		case retracted:
			if l.report.Retracted++; len(l.retracted) < mostNamed {
				l.retracted = append(l.retracted, e.doc.GetId())
			}
		}
	}
}

// awaitIndex takes a fresh token, which also covers what an interrupted run wrote.
func (l *loader) awaitIndex(ctx context.Context) (err error) {
	var versionToken string
	if i := slices.IndexFunc(l.input.ids, func(id string) bool { return id != "" }); i >= 0 {
		if _, versionToken, err = l.fetch(ctx, l.input.ids[i:i+1], true); err != nil {
			return err
		}
	}
	return l.await(ctx, l.permissionToken, versionToken)
}
