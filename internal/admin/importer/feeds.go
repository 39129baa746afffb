package importer

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/age"
)

// A stale JSON Lines or Parquet file is loaded like any other, but postpones no expiry: that is the only restriction
// that a source may lift by itself. Its date is all that is needed to tell. If a file has the rows of one that was
// replaced, its later expiries have been brought forward since, and those stay whatever the file's age.

// staleFeeds is the part of a loader that concerns such files. Both maps are by the file's name.
type staleFeeds struct {
	stale map[string]age.Stale
	// heldAsStale has those that asked for a later expiry in vain.
	heldAsStale map[string]bool
}

func feedFile(name string, info fs.FileInfo) age.File {
	return age.File{Name: name, Modified: info.ModTime(), Digest: digestOf(info.ModTime().UnixNano(), info.Size())}
}

func digestOf(parts ...any) age.Digest {
	return age.Digest(fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(parts...))))
}

func (l *loader) feedLoad(files []age.File) age.Load {
	var digests []age.Digest
	for _, file := range files {
		digests = append(digests, file.Digest)
	}
	slices.Sort(digests)
	return age.Load{Files: files, Digest: digestOf(digests), AsOf: l.asOf}
}

// dateFeeds finds the stale files, and adds the others to their source's history.
func (l *loader) dateFeeds(ctx context.Context) error {
	for len(l.input.feeds) > 0 {
		// A conflict means that another import of this source has just saved its own.
		if err := l.tryDateFeeds(ctx); !isConflict(err) {
			return err
		}
	}
	return nil
}

func (l *loader) tryDateFeeds(ctx context.Context) error {
	stored, err := patiently(ctx, l.cluster.ListRoots, &picketv1.ListRootsRequest{Source: l.sourceName()})
	if err != nil {
		return err
	}
	history, err := age.ParseHistory(stored.GetHistory())
	if err != nil {
		return fmt.Errorf("the source %q: %w; name another with --source", l.sourceName(), err)
	}
	now := time.Now()
	l.staleFeeds = staleFeeds{stale: map[string]age.Stale{}, heldAsStale: map[string]bool{}}
	for _, stale := range history.Judge(l.feedLoad(l.input.feeds), now) {
		l.stale[stale.File] = stale
	}
	current := l.feedLoad(slices.DeleteFunc(slices.Clone(l.input.feeds), func(file age.File) bool {
		_, stale := l.stale[file.Name]
		return stale
	}))
	next := history.After(current, now)
	if len(current.Files) == 0 || slices.Equal(next.Current, history.Current) && next.Newest.Equal(history.Newest) {
		return nil
	}
	next.Replaced = nil // these digests say nothing of the rows
	encoded, err := age.EncodeHistory(next)
	if err != nil {
		return err
	}
	saved := &picketv1.SourceHistory{Source: l.sourceName(), History: encoded, Expected: stored.GetHistory()}
	_, err = patiently(ctx, l.cluster.SaveRoots, &picketv1.SaveRootsRequest{History: saved, RequestId: rand.Text()})
	return err
}

// staleError returns nil unless a file's age has cost it something.
func (l *loader) staleError() error {
	if len(l.heldAsStale) == 0 {
		return nil
	}
	err := &age.Error{Outcome: "The documents are loaded, but keep their earlier expiries."}
	for _, name := range slices.Sorted(maps.Keys(l.heldAsStale)) {
		err.Stale = append(err.Stale, l.stale[name])
	}
	return err
}
