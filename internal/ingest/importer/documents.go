package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/validate"
)

const parallelPuts = 8

var errFileChanged = tree.ErrChanged

// A loader writes a checked input.
type loader struct {
	*session
	input     *input
	reinstate bool
	// endDoubt is Options.EndDoubt.
	endDoubt bool
	// onlyExpiries is set once the import has failed, and may do no more than restrict.
	onlyExpiries bool
	// movesRefused is set if the cluster takes no moves yet. The import then only closes access.
	movesRefused error
	// takesMoves says that every gateway knows of ended ids.
	takesMoves bool
	// done is by the items' order. Each batch touches only its own.
	done []bool

	// export is nil unless the import is a sync. maxRemovals is that of tree.Options.
	export      *fullExport
	maxRemovals *int

	moves
	staleFiles
	feedDates

	mu     sync.Mutex
	report Report
	// someAdded has the first documents that were added, as objects.
	someAdded []string
	// unpatched has the files whose facts couldn't be brought up to date.
	unpatched     []string
	whyUnpatched  string
	failedPatches atomic.Int32
}

// A selection says which documents a pass deals with.
type selection int

const (
	onlyStored selection = iota
	allButSuccessors
	all
)

type entry struct {
	ordinal int
	at      textfile.Position
	doc     *picketv1.Document
}

// served returns those of the ids that have a version with text that could be seen.
func (l *loader) served(ctx context.Context, ids []string) (map[string]bool, error) {
	stored, err := catalog{
		l.session,
	}.Describe(
		ctx,
		slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id == "" }),
		false,
	)
	served := map[string]bool{}
	for _, doc := range stored {
		if !doc.GetRetracted() && !doc.GetWithdrawn() {
			served[doc.GetId()] = true
		}
	}
	return served, err
}

// anyStored reports whether the cluster serves a version of any of the documents.
func (l *loader) anyStored(ctx context.Context) (bool, error) {
	for ids := range slices.Chunk(l.input.ids, validate.MaxItems) {
		if served, err := l.served(ctx, ids); err != nil || len(served) > 0 {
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
		if err := l.skipUnchanged(ctx); err != nil {
			return err
		}
	}
	advance := l.progress.begin(stage, len(l.input.ids))
	var seen atomic.Int64
	err := eachBatch(ctx, l.input.sources, parallelPuts, func(b batch) error {
		defer advance(len(b.items))
		seen.Add(int64(len(b.items)))
		entries, err := l.entriesOf(ctx, b, which)
		if err != nil {
			return err
		}
		return l.putByKind(ctx, entries)
	})
	if err != nil {
		return err
	} else if int(seen.Load()) != len(l.input.ids) {
		return errFileChanged
	}
	return nil
}

// putByKind makes one request of each run of entries that can share a load.
func (l *loader) putByKind(ctx context.Context, entries []entry) (err error) {
	for len(entries) > 0 {
		kind := l.kindOf(entries[0])
		n := slices.IndexFunc(entries, func(e entry) bool { return l.kindOf(e) != kind })
		if n < 0 {
			n = len(entries)
		}
		// A short document may take over all the marks of a long one.
		failure := refusal.InHalves(entries[:n], func(some []entry) error { return l.put(ctx, some, kind) })
		err, entries = cmp.Or(err, failure), entries[n:]
	}
	return err
}

// A loadKind is what a load says of all its documents.
type loadKind struct {
	files, stale  bool
	historyDigest string
	// feed is the name of a line's file.
	feed string
}

func (l *loader) kindOf(e entry) loadKind {
	_, stale := l.stale[e.at.File]
	isFile := l.isTextFile(e.ordinal)
	kind := loadKind{files: isFile, stale: stale, historyDigest: l.historyDigest(e.doc.GetId(), isFile)}
	if !isFile {
		kind.feed = e.at.File
	}
	return kind
}

// isTextFile goes by the text files' coming after all other sources.
func (l *loader) isTextFile(ordinal int) bool { return ordinal >= l.input.feedItems }

// shortenExpiries loads nothing of the documents but expiries that are earlier than the stored ones.
func (l *loader) shortenExpiries(ctx context.Context) error {
	l.onlyExpiries = true
	return l.putDocuments(ctx, "expiries", onlyStored)
}

// entriesOf decodes the batch's documents that are still to do. They must be those that were checked.
func (l *loader) entriesOf(ctx context.Context, b batch, which selection) (entries []entry, err error) {
	if end := b.first + len(b.items); end > len(l.done) {
		return nil, b.items[len(b.items)-1].At.Wrap(errFileChanged)
	}
	var served map[string]bool
	if !slices.Contains(l.done[b.first:][:len(b.items)], false) {
		return nil, nil
	} else if which == onlyStored {
		if served, err = l.served(ctx, l.input.ids[b.first:][:len(b.items)]); err != nil {
			return nil, err
		}
	}
	for i, item := range b.items {
		ordinal := b.first + i
		id := l.input.ids[ordinal]
		isForLater := which == onlyStored && !served[id] || which != all && l.successors[id]
		if id == "" || l.done[ordinal] || l.stranded[id] || l.foreign[id] || l.input.waiting[id] {
			continue
		}
		if isForLater {
			continue
		}
		e, err := l.entryOf(ctx, ordinal, item)
		if err != nil {
			return nil, err
		}
		if !l.onlyExpiries || e.doc.GetExpiresAt() != nil {
			entries = append(entries, e)
		}
	}
	return entries, nil
}

func (l *loader) entryOf(ctx context.Context, ordinal int, item source.Item) (entry, error) {
	doc, err := l.decode(ctx, item)
	if err == nil && (doc.GetId() != l.input.ids[ordinal] || !l.isAsChecked(ordinal, doc)) {
		err = item.At.Wrap(errFileChanged)
	}
	if err == nil && l.isTextFile(ordinal) {
		l.plannedMoves.Complete(doc)
	}
	return entry{ordinal, item.At, doc}, err
}

// isAsChecked reports whether a document still has all that its moves were planned by.
func (l *loader) isAsChecked(ordinal int, doc *picketv1.Document) bool {
	if l.isTextFile(ordinal) {
		return l.input.tree.IsAsNoted(doc)
	}
	return slices.Equal(doc.GetMovedFrom(), l.input.movedFrom[doc.GetId()]) &&
		feedmoves.TimeOf(doc.GetMovedAt()) == l.input.movedAt[doc.GetId()]
}

// put sends documents as a load, so the cluster skips those that are unchanged and holds back what is restricted.
func (l *loader) put(ctx context.Context, entries []entry, kind loadKind) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return l.done[e.ordinal] }) // before another part was refused
	if len(entries) == 0 {
		return nil
	}
	if n := l.embedding.fitInPut(entries); n < len(entries) {
		if err := l.put(ctx, entries[:n], kind); err != nil {
			return err
		}
		return l.put(ctx, entries[n:], kind)
	}
	req := &picketv1.PutDocumentsRequest{
		RequestId: rand.Text(),
		Load: &picketv1.Load{
			Source: l.sourceName(), Files: kind.files, Stale: kind.stale, OnlyExpiries: l.onlyExpiries,
			HistoryDigest: []byte(kind.historyDigest), Rerunnable: true, ReportsEnded: l.takesMoves,
		},
	}
	if l.reinstate {
		req.Load.ReinstateThrough, req.Load.ReinstateUnknown = l.input.began, l.endDoubt
	} else if l.endDoubt {
		req.Load.ReinstateUnknownThrough = l.input.began
	}
	if kind.files {
		req.Load.PatchedKeys = l.factKeys
	} else {
		req.Load.Date = l.dateOf(kind.feed)
	}
	for _, e := range entries {
		if kind.files {
			l.addFacts(e)
			e.doc.FileIdentity = l.input.tree.FileIdentity(e.doc.GetId())
		}
		if !kind.files && !l.onlyExpiries && (len(e.doc.GetMovedFrom()) > 0 || e.doc.GetMovedAt() != nil) {
			req.Load.RestrictionsCopied, req.Load.CopiedSinceRecorded = !l.isDenied, !l.isDenied && l.movesOweCopies
		}
		if l.onlyExpiries && !kind.files { // no text moves, and the moves may be refused
			e.doc.MovedFrom, e.doc.MovedAt = nil, nil
		}
		if !kind.files {
			e.doc.TextFrom = l.textGiversOf(e.doc)
		}
		req.Documents = append(req.Documents, e.doc)
	}
	resp, err := patiently(ctx, l.cluster.PutDocuments, req)
	if l.noteWrite(err); err != nil {
		return fmt.Errorf("the batch that begins at %s: %w", entries[0].at, err)
	}
	l.count(entries, resp.GetOutcomes())
	if len(req.Load.PatchedKeys) > 0 && !l.onlyExpiries {
		l.patchFacts(ctx, entries, resp.GetOutcomes())
	}
	return nil
}

func (l *loader) count(entries []entry, outcomes []*picketv1.LoadOutcome) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, e := range entries {
		l.done[e.ordinal] = true
		if outcomes[i].GetStale() {
			l.heldAsStale[e.at.File] = true
		}
		kind, held := outcomes[i].GetKind(), outcomes[i].GetHeldChunks()
		switch written := len(e.doc.GetChunks()) - len(held); {
		case kind == picketv1.LoadOutcome_KIND_ADDED:
			l.report.Added++
			if len(l.someAdded) < batchItems {
				l.someAdded = append(l.someAdded, "doc:"+e.doc.GetId())
			}
			l.report.Chunks += written
		case kind == picketv1.LoadOutcome_KIND_REPLACED:
			l.report.Replaced++
			l.report.Chunks += written
		case kind == picketv1.LoadOutcome_KIND_ID_ENDED:
			l.report.Ended = append(l.report.Ended, e.doc.GetId())
			continue
		case kind == picketv1.LoadOutcome_KIND_OUTDATED:
			l.report.Outdated++
			l.noteLate(e, outcomes[i])
			continue
		case kind == picketv1.LoadOutcome_KIND_RETRACTED, len(held) > 0:
			l.report.Retracted++
		default:
			l.report.Unchanged++
		}
		doc := HeldDocument{
			ID:         e.doc.GetId(),
			Retracted:  kind == picketv1.LoadOutcome_KIND_RETRACTED,
			Chunks:     held,
			ExpiryKept: outcomes[i].GetExpiryKept(),
			Doubted:    outcomes[i].GetDoubtedChunks(),
			Unembedded: outcomes[i].GetUnembeddedChunks(),
		}
		if doc.Retracted || len(held) > 0 || doc.ExpiryKept || len(doc.Unembedded) > 0 {
			l.report.HeldDocuments = append(l.report.HeldDocuments, doc)
		}
	}
}

// awaitIndex takes a fresh token, which also covers what an interrupted run wrote.
func (l *loader) awaitIndex(ctx context.Context) (err error) {
	var latest *picketv1.ListRootsResponse
	if l.input.began != "" {
		if latest, err = patiently(ctx, l.cluster.ListRoots, &picketv1.ListRootsRequest{}); err != nil {
			return err
		}
	}
	return l.await(ctx, l.permissionToken, latest.GetToken())
}
