package importer

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/tracecache"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// An import costs what has changed. A file isn't put if the cache has a reading of it, which says that this very file
// was loaded, and that nothing has touched its record since. It isn't even read if its status shows that it is the same.
// The import has confirmed its root by then, which closes the file to late puts as a put of its own would.

// settledAfter is how old a file's last change must be for the next to get another time. Clocks of files tick far faster.
const settledAfter = time.Second

// readings is what an import knows of its text files, beside what the cache knew.
type readings struct {
	cache *tracecache.Cache
	tree  *tree.Tree
	// files is in the order of their items. The tree drops those that turn out to be damaged.
	files []source.TextFile
	// byPath has each text file, and began is from before their statuses were taken.
	byPath map[string]*source.TextFile
	began  time.Time
	// reader stands for the program and its options, since others may make another document of the same file.
	reader uint64
	// before has the cache's readings of the files in confirmed roots.
	before  map[string]tracecache.Reading
	remarks *remarks
	// retries says that files with a note are read again.
	retries bool
	// offersTraces is false where the cache would never use them.
	offersTraces bool

	mu sync.Mutex
	// now has the readings of the files that this import has read.
	now map[string]tracecache.Reading
}

// openReadings returns nil if the import has no text files.
func (s *session) openReadings(ctx context.Context, in *input, options Options, began time.Time) (r *readings, err error) {
	if len(in.tree.Files) == 0 {
		return nil, nil
	}
	r = &readings{
		cache: s.cache(), tree: in.tree, files: in.tree.Files, byPath: make(map[string]*source.TextFile, len(in.tree.Files)), began: began,
		remarks: in.remarks, retries: options.Retry,
		reader:       xxh3.HashString(fmt.Sprintf("%s %s %q %q", thisBuild(), options.Tree.Reader.Way(), s.factKeys, s.link)),
		offersTraces: s.cacheDir != "" || in.tree.WasImported(), now: map[string]tracecache.Reading{},
	}
	if r.before, err = r.cache.Readings(ctx); err != nil {
		return nil, err
	}
	for i := range in.tree.Files {
		file := &in.tree.Files[i]
		if r.byPath[file.Path] = file; !s.confirmedRoots[tree.RootOf(file.ID)] || !in.tree.Serves(file.ID) {
			delete(r.before, file.ID)
		}
	}
	return r, nil
}

// Way stands for the program, and for the options by which it makes documents of files.
func (o *Options) Way() string {
	return fmt.Sprintf("%s %q %q %v %q", thisBuild(), o.Metadata, o.Converters, o.ConvertLimit, o.Link)
}

// thisBuild knows a build by its own file, which costs less than hashing it. Without one, no earlier run ever matches.
var thisBuild = sync.OnceValue(func() string {
	if name, err := os.Executable(); err == nil {
		if info, err := os.Stat(name); err == nil {
			return fmt.Sprintf("%x-%x", info.Size(), info.ModTime().UnixNano())
		}
	}
	return fmt.Sprintf("%x", time.Now().UnixNano())
})

func (r *readings) statusOf(file *source.TextFile) uint64 {
	b := make([]byte, 0, 5*8)
	for _, n := range [...]uint64{
		uint64(file.Size), uint64(file.Modified.UnixNano()), uint64(file.Status.Changed.UnixNano()), file.Status.Device, file.Status.Inode,
	} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return xxh3.HashSeed(b, r.reader^r.tree.SharedIdentity(file.ID))
}

// recall returns the id of an item that needn't be read, or "", and what was said of it. That has an error if it has no text.
func (r *readings) recall(item source.Item) (id string, _ tracecache.Note) {
	if !item.IsFile {
		return "", tracecache.Note{}
	}
	file := r.byPath[item.At.File]
	status := r.statusOf(file)
	note, hasNote := r.remarks.before[file.ID]
	before, isLoaded := r.before[file.ID]
	isTextless := note.IsConclusive && note.Status == status && note.Err() != nil
	isSame := isLoaded && before.IsConclusive && before.Status == status && (!hasNote || note.Status == status && note.Mark == "")
	if !isTextless && !isSame || hasNote && r.retries {
		return "", tracecache.Note{}
	}
	if hasNote {
		r.remarks.set(file.ID, &note)
	}
	return file.ID, note
}

// isConclusive reports whether any change to what a file holds would change its status too.
func (r *readings) isConclusive(file *source.TextFile) bool {
	return !file.Status.Changed.IsZero() && r.began.Sub(file.Status.Changed) > settledAfter &&
		source.IsSelfContained(file.Path) && r.tree.HasHonestTimes(file.ID)
}

// noteFailure takes in a file that gave no text. It reports whether an earlier import has failed for the same bytes.
func (r *readings) noteFailure(item source.Item, err error) (isOld bool) {
	file := r.byPath[item.At.File]
	return r.remarks.setFailure(file.ID, file.Path, tracecache.Note{Status: r.statusOf(file), IsConclusive: r.isConclusive(file)}, err)
}

// note takes in a file that has been read. It returns the file's traces if the cache lacks them.
func (r *readings) note(item source.Item, doc *picketv1.Document) []tracecache.Offer {
	if !item.IsFile || doc == nil {
		return nil
	}
	file, digest := r.byPath[item.At.File], fingerprint.Digest(doc)
	reading := tracecache.Reading{Status: r.statusOf(file), IsConclusive: r.isConclusive(file), Digest: [16]byte(digest), Subject: tree.SubjectOf(doc)}
	if doubts := item.Doubts(); len(doubts) > 0 {
		r.remarks.set(file.ID, &tracecache.Note{Status: reading.Status, Doubts: doubts})
	}
	r.mu.Lock()
	r.now[file.ID] = reading
	r.mu.Unlock()
	if !r.offersTraces || !r.cache.Wants(file.ID, digest) {
		return nil
	}
	return []tracecache.Offer{{ID: file.ID, Digest: digest, Traces: traces.OfText(doc.GetChunks()).All}}
}

func (r *readings) offer(offers []tracecache.Offer) error {
	if len(offers) == 0 {
		return nil
	}
	return r.cache.Offer(offers)
}

func (r *readings) isUnchanged(file *source.TextFile) bool {
	before, ok := r.before[file.ID]
	now, wasRead := r.now[file.ID]
	return ok && before.Status == r.statusOf(file) && (wasRead && now.Digest == before.Digest || !wasRead && before.IsConclusive)
}

// skipUnchanged counts the files as done whose puts would change nothing. It comes after the import's withdrawals and
// transfers, since those may bring retracted text or an expiry to a file that is itself unchanged.
func (l *loader) skipUnchanged(ctx context.Context) error {
	r := l.input.readings
	if r == nil || len(r.before) == 0 {
		return nil
	}
	isDisturbed, err := r.cache.Disturbed(ctx)
	if err != nil {
		return err
	}
	for i := range r.files {
		id, ordinal := r.files[i].ID, l.input.feedItems+i
		hasGivers := len(l.plannedMoves.Inherits[id])+len(l.plannedMoves.TextFrom[id]) > 0
		isKeptOut := l.input.ids[ordinal] != id || l.stranded[id] || l.foreign[id] || l.input.waiting[id] || l.successors[id]
		if !l.done[ordinal] && !hasGivers && !isKeptOut && r.isUnchanged(&r.files[i]) && !isDisturbed(id) {
			l.done[ordinal] = true
			l.report.Unchanged++
		}
	}
	return nil
}

// settleCache is for an import that has loaded its files. If it fails, the next import has more to read.
func (l *loader) settleCache(ctx context.Context) {
	r := l.input.readings
	if r == nil {
		return
	}
	for i, file := range r.files {
		if !l.done[l.input.feedItems+i] {
			delete(r.now, file.ID)
		}
	}
	for _, id := range l.unpatched {
		delete(r.now, id)
	}
	_ = r.cache.Settle(ctx, r.now)
}

func (l *loader) unloadedFiles() (ids []string) {
	if r := l.input.readings; r != nil {
		for i, file := range r.files {
			if !l.done[l.input.feedItems+i] {
				ids = append(ids, file.ID)
			}
		}
	}
	slices.Sort(ids)
	return ids
}
