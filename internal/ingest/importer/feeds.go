package importer

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/schema/keys"
)

// A JSON Lines or Parquet file is stale if it is dated before one that its source has loaded. That decides only about the
// documents that have no date of their own: see feed_dates.go.

// staleFiles is the part of a loader that concerns stale documents. Both maps are by the file's name.
type staleFiles struct {
	stale map[string]age.Stale
	// heldAsStale has those that asked for a later expiry in vain.
	heldAsStale map[string]bool
	// refused is the text files that could lift a restriction. If there are any, the import only closes access.
	refused []age.Stale
	// datedBy has the digest of each history as the files were dated by it, by the history's name.
	datedBy map[string]string
}

// noteDatedBy records the history that this import knows under a name.
func (f *staleFiles) noteDatedBy(name string, history []byte) {
	if f.datedBy == nil {
		f.datedBy = map[string]string{}
	}
	f.datedBy[name] = digestOfHistory(history)
}

func digestOfHistory(history []byte) string {
	sum := sha256.Sum256(history)
	return string(sum[:])
}

// historyDigest returns what a document's load gives as history_digest, so that the cluster can tell if it is overtaken.
func (l *loader) historyDigest(id string, isFile bool) string {
	return l.datedBy[keys.HistoryOf(l.sourceName(), id, isFile)]
}

func feedFile(name string, info fs.FileInfo) age.File {
	return age.File{Name: name, Modified: info.ModTime(), Digest: age.DigestOf(info.ModTime().UnixNano(), info.Size())}
}

func (l *loader) feedLoad(files []age.File) age.Load {
	var digests []age.Digest
	for _, file := range files {
		digests = append(digests, file.Digest)
	}
	slices.Sort(digests)
	return age.Load{Files: files, Digest: age.DigestOf(digests), AsOf: l.asOf}
}

// dateFeeds finds the stale files, and adds the others to their source's history.
func (l *loader) dateFeeds(ctx context.Context) error {
	if len(l.input.feeds) == 0 {
		return nil
	}
	return l.updateHistory(ctx, l.sourceName(), func(history age.History) age.History {
		now := time.Now()
		for _, stale := range history.Judge(l.feedLoad(l.input.feeds), now) {
			l.stale[stale.File] = stale
		}
		current := l.feedLoad(slices.DeleteFunc(slices.Clone(l.input.feeds), func(file age.File) bool {
			_, stale := l.stale[file.Name]
			return stale
		}))
		if len(current.Files) == 0 {
			return history
		}
		next := history.After(current, now)
		next.Replaced = nil // these digests say nothing of the rows
		return next
	})
}

// readHistory returns a history to date files by.
func (l *loader) readHistory(ctx context.Context, name string) (history age.History, encoded []byte, err error) {
	history, encoded, err = l.fetchHistory(ctx, name)
	l.noteDatedBy(name, encoded)
	return history, encoded, err
}

func (l *loader) fetchHistory(ctx context.Context, name string) (history age.History, encoded []byte, err error) {
	stored, err := patiently(ctx, l.cluster.ListRoots, &picketv1.ListRootsRequest{Source: name})
	if err != nil {
		return history, nil, err
	}
	if history, err = age.ParseHistory(stored.GetHistory()); err != nil {
		return history, nil, fmt.Errorf("the source %q: %w", name, err)
	}
	return history, stored.GetHistory(), nil
}

// updateHistory saves what change makes of a history. It begins again if another import has saved its own meanwhile.
func (l *loader) updateHistory(ctx context.Context, name string, change func(age.History) age.History) error {
	for {
		history, stored, err := l.fetchHistory(ctx, name)
		if err != nil {
			return err
		}
		encoded, err := age.EncodeHistory(change(history))
		if err == nil && !bytes.Equal(encoded, stored) {
			saved := &picketv1.SourceHistory{Source: name, History: encoded, Expected: stored}
			_, err = patiently(ctx, l.cluster.SaveRoots, &picketv1.SaveRootsRequest{History: saved, RequestId: rand.Text()})
		}
		if isConflict(err) {
			continue
		}
		if known, dated := l.datedBy[name]; !dated || known == digestOfHistory(stored) { // or it is overtaken already
			l.noteDatedBy(name, encoded)
		}
		return err
	}
}

// staleError returns nil unless a file's age has cost it something.
func (l *loader) staleError() error {
	if len(l.heldAsStale) == 0 {
		return nil
	}
	err := &age.Error{Outcome: "Its documents keep their earlier expiries."}
	for _, name := range slices.Sorted(maps.Keys(l.heldAsStale)) {
		stale, ok := l.stale[name]
		if !ok {
			stale = age.Stale{File: name, Why: "another import of its source began while this one was running, or its rows were loaded before"}
		}
		err.Stale = append(err.Stale, stale)
	}
	return err
}
