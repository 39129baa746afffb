package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/ingest/tracecache"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// input is the files of an import, checked. Of the documents it holds only the ids.
type input struct {
	rules   *rules.Set
	sources []source.Source
	// feeds is the JSON Lines and Parquet files.
	feeds []age.File
	// ids is by the items' order over all sources, and "" for a file without text.
	ids []string
	// feedItems counts those that come before the text files.
	feedItems int
	// bodiless has the lines that give no text, by their ids.
	bodiless map[string]textless
	// rows is the sum of the lines' hashes, and namesFiles says that some have their text in files.
	rows       uint64
	namesFiles bool
	// takesDates says that the cluster orders a feed's lines by their dates.
	takesDates bool
	// movedFrom has the earlier ids of the documents that name some.
	movedFrom map[string][]string
	// rests has the lines that name their own ids, and have a source_version. They have only that, and their times.
	rests []*picketv1.Document
	// movedAt has the times of those that give one, as feedmoves.TimeOf reads them.
	movedAt map[string]int64
	// textFrom has the other documents that any names as givers of its text.
	textFrom map[string][]string
	// digests has the fingerprint.Digest of each document in those three.
	digests map[string][]byte
	// deleted has the lines that delete a document.
	deleted deletedLines

	// texts is the paths of text files and folders, and tree what is in them.
	texts []string
	tree  *tree.Tree
	// readings is nil if there are no such files.
	readings *readings
	remarks  *remarks
	// began is a token of the version store from before the files were read.
	began    string
	warnings []string
	// skipped is Report.Skipped.
	skipped []string
	// textless names the files whose text can't be had, such as scans and damaged files, and that make the import fail.
	textless []error
	// waiting has the files that aren't loaded until a person has answered a question.
	waiting map[string]bool
}

func (in *input) giversOf(id string) []string {
	return slices.Concat(in.movedFrom[id], in.textFrom[id])
}

// maxDocument leaves room in a request for its id and expected version.
const maxDocument = validate.MaxRequestBytes - 1024

func (s *session) check(ctx context.Context, paths []string, options Options) (*input, error) {
	in := &input{rules: &rules.Set{}}
	advance := options.Progress.begin("checking", -1)
	options.Tree.Reader = options.newReader(ctx)
	for _, name := range paths {
		if err := in.open(name, options); err != nil {
			return nil, err
		}
	}
	if err := s.learnConfinement(ctx); err != nil {
		return nil, err
	}
	if len(in.texts)+len(in.sources) > 0 {
		if err := s.restrictAheadOfDocuments(ctx, in.rules); err != nil {
			return nil, err
		}
	}
	began := time.Now()
	err := s.openTexts(ctx, in, options)
	if err == nil {
		in.remarks, err = s.openRemarks(len(in.tree.Files) > 0)
	}
	if err == nil {
		in.readings, err = s.openReadings(ctx, in, options, began)
	}
	if err != nil {
		return nil, err
	}
	c := &census{
		places: map[string]place{}, textless: map[string]failure{},
		movedFrom: map[string][]string{}, textFrom: map[string][]string{}, digests: map[string][]byte{}, movedAt: map[string]int64{},
	}
	err = eachBatch(ctx, in.sources, runtime.GOMAXPROCS(0), func(b batch) error {
		defer advance(len(b.items))
		var offers []tracecache.Offer
		for i, item := range b.items {
			offered, err := s.checkItem(ctx, in, c, item, place{b.first + i, item.At})
			if err != nil {
				return err
			}
			offers = append(offers, offered...)
		}
		return in.readings.offer(offers)
	})
	if err != nil {
		return nil, err
	}
	if err := in.deleted.settle(c.places); err != nil {
		return nil, err
	}
	in.ids = make([]string, len(c.places)+len(c.empty)+len(c.textless))
	in.feedItems, in.rows, in.namesFiles = len(in.ids)-len(in.tree.Files), c.rows.Load(), c.namesFiles.Load()
	in.rests = c.rests
	in.movedFrom, in.movedAt, in.textFrom, in.digests = c.movedFrom, c.movedAt, c.textFrom, c.digests
	kept := in.noteTextless(c.textless)
	if s.mirrorsFolders = options.Folders; s.mirrorsFolders {
		isServed := func(file source.TextFile) bool { return c.places[file.ID].at.File == file.Path || kept[file.Path] }
		if err := in.addFolders(isServed); err != nil {
			return nil, err
		}
	}
	for id, p := range c.places {
		in.ids[p.ordinal] = id
	}
	in.warnings = append(in.warnings, slices.Sorted(slices.Values(c.doubts))...)
	in.skipped = slices.Concat(in.tree.Others, c.empty, slices.Collect(maps.Keys(c.textless)))
	if err := s.noteBodiless(in, c); err != nil {
		return nil, err
	}
	in.skipped = slices.Compact(slices.Sorted(slices.Values(in.skipped)))
	if slices.Sort(c.empty); len(c.empty) > 0 {
		in.warnings = append(in.warnings, "passed over, because they hold no text: "+some(c.empty, len(c.empty)))
	}
	return in, nil
}

// checkItem enters an item in the census. It returns the traces that the cache lacks.
func (s *session) checkItem(ctx context.Context, in *input, c *census, item source.Item, p place) ([]tracecache.Offer, error) {
	switch id, note := in.readings.recall(item); {
	case id != "" && note.Err() != nil:
		in.tree.NoteMark(id, note.Mark)
		c.addTextless(item.At.File, failure{note.Err(), true})
		return nil, nil
	case id != "":
		in.tree.NoteUnchanged(id, in.readings.before[id].Subject)
		c.addDoubts(item, note.Doubts)
		return nil, c.add(&picketv1.Document{Id: id}, p)
	}
	doc, err := s.decode(ctx, item)
	if line, ok := errors.AsType[*source.Bodiless](err); ok && ctx.Err() == nil {
		c.addBodiless(line)
		c.addRow(item, &picketv1.Document{Id: line.ID, SourceVersion: line.SourceVersion})
		return nil, c.add(line.Moves, p)
	}
	switch {
	case item.IsFile && errors.As(err, new(badItem)) && ctx.Err() == nil:
		c.addTextless(item.At.File, failure{err, in.readings.noteFailure(item, err)})
		return nil, nil
	case err != nil:
		return nil, cmp.Or(ctx.Err(), err)
	}
	in.tree.Note(doc)
	if !item.IsFile {
		c.addRow(item, doc)
	}
	if item.Doubts != nil {
		c.addDoubts(item, item.Doubts())
	}
	return in.readings.note(item, doc), c.add(doc, p)
}

// A failure says why a file gave no text, and whether an earlier import has failed for that.
type failure struct {
	err   error
	isOld bool
}

func (in *input) tell(f failure) {
	if f.isOld {
		in.warnings = append(in.warnings, "still not served: "+f.err.Error())
	} else {
		in.textless = append(in.textless, f.err)
	}
}

// noteTextless takes the failures by their files' paths. It returns the paths whose documents stay as they were last read.
// Those fail every import, since text that has been edited out may still be served.
func (in *input) noteTextless(failures map[string]failure) map[string]bool {
	if len(failures) == 0 {
		return nil
	}
	damaged := map[string]bool{}
	for path, f := range failures {
		damaged[path] = tree.IsDamage(f.err)
	}
	kept := in.tree.NoteDamaged(damaged)
	for _, path := range slices.Sorted(maps.Keys(failures)) {
		f := failures[path]
		if kept[path] {
			f = failure{err: fmt.Errorf("%w; its document stays as it was last read", f.err)}
		}
		in.tell(f)
	}
	return kept
}

// noteBodiless keeps the lines without text from being put.
func (s *session) noteBodiless(in *input, c *census) (err error) {
	if in.remarks.cache == nil && slices.ContainsFunc(c.bodiless, func(line *source.Bodiless) bool { return line.Cause != nil }) {
		if in.remarks, err = s.openRemarks(true); err != nil {
			return err
		}
	}
	slices.SortFunc(c.bodiless, func(a, b *source.Bodiless) int { return cmp.Compare(a.ID, b.ID) })
	var empty []string
	in.bodiless = map[string]textless{}
	for _, line := range c.bodiless {
		in.ids[c.places[line.ID].ordinal], in.bodiless[line.ID] = "", textless{c.places[line.ID].at.File, line.SourceVersion}
		if line.Path != "" {
			in.skipped = append(in.skipped, line.Path)
		}
		if line.Cause == nil {
			empty = append(empty, line.ID)
		} else {
			in.tell(failure{line, in.remarks.setFailure(s.lineNote(line.ID), line.Path, tracecache.Note{}, line.Cause)})
		}
	}
	if len(empty) > 0 {
		in.warnings = append(in.warnings, "not served, because their lines give no text: "+some(empty, len(empty)))
	}
	return nil
}

// wait keeps a file out of the import, which then fails and says why.
func (in *input) wait(id, why string) {
	if in.waiting == nil {
		in.waiting = map[string]bool{}
	}
	in.waiting[id] = true
	in.textless = append(in.textless, fmt.Errorf("%s: %s", in.tree.PathOf(id), why))
}

// A badItem is the error of one document, and not of the cluster.
type badItem struct{ error }

func (b badItem) Unwrap() error { return b.error }

// decode returns a valid document, or nil for a file without text.
func (s *session) decode(ctx context.Context, item source.Item) (*picketv1.Document, error) {
	blame := func(err error) error {
		if err == nil {
			return nil
		}
		return badItem{item.At.Wrap(err)}
	}
	doc, err := item.Decode()
	if err != nil || doc == nil {
		return nil, blame(err)
	}
	if err := s.learnEmbedding(ctx); err != nil {
		return nil, err
	}
	if s.embedding.sizeOf(doc) > maxDocument {
		return nil, blame(fmt.Errorf("document %q doesn't fit in a request of %d MiB", doc.GetId(), validate.MaxRequestBytes>>20))
	}
	return doc, blame(validate.Document(doc, s.embedding.dimensions))
}

type place struct {
	ordinal int
	at      textfile.Position
}

// A census finds ids that appear twice. Two versions in one input would take turns at each import.
type census struct {
	mu       sync.Mutex
	places   map[string]place
	empty    []string
	doubts   []string
	textless map[string]failure
	bodiless []*source.Bodiless
	// rows and namesFiles are as in input.
	rows       atomic.Uint64
	namesFiles atomic.Bool
	// rests, movedFrom, movedAt, textFrom and digests are as in input.
	rests     []*picketv1.Document
	movedAt   map[string]int64
	movedFrom map[string][]string
	textFrom  map[string][]string
	digests   map[string][]byte
}

func (c *census) addTextless(path string, f failure) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.textless[path] = f
}

func (c *census) addBodiless(line *source.Bodiless) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bodiless = append(c.bodiless, line)
}

func (c *census) addDoubts(item source.Item, doubts []string) {
	if len(doubts) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, doubt := range doubts {
		c.doubts = append(c.doubts, item.At.String()+": "+doubt)
	}
}

func (c *census) add(doc *picketv1.Document, p place) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if doc == nil {
		c.empty = append(c.empty, p.at.File)
		return nil
	}
	other, twice := c.places[doc.GetId()]
	if !twice {
		c.places[doc.GetId()] = p
		if len(doc.GetMovedFrom()) > 0 {
			c.movedFrom[doc.GetId()], c.digests[doc.GetId()] = doc.GetMovedFrom(), fingerprint.Digest(doc)
		}
		if slices.Contains(doc.GetMovedFrom(), doc.GetId()) && doc.SourceVersion != nil {
			c.rests = append(c.rests, &picketv1.Document{Id: doc.Id, MovedFrom: []string{doc.Id}, MovedAt: doc.MovedAt, SourceVersion: doc.SourceVersion})
		}
		if doc.GetMovedAt() != nil {
			c.movedAt[doc.GetId()], c.digests[doc.GetId()] = feedmoves.TimeOf(doc.GetMovedAt()), fingerprint.Digest(doc)
		}
		others := slices.DeleteFunc(slices.Clone(doc.GetTextFrom()), func(id string) bool { return slices.Contains(doc.GetMovedFrom(), id) })
		if len(others) > 0 {
			c.textFrom[doc.GetId()], c.digests[doc.GetId()] = others, fingerprint.Digest(doc)
		}
		return nil
	}
	if p.ordinal < other.ordinal {
		p, other = other, p
	}
	return fmt.Errorf("%s: document %q appears twice, first at %s", p.at, doc.GetId(), other.at)
}
