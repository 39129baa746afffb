package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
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
	// movedFrom has the earlier ids of the documents that name some.
	movedFrom map[string][]string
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
	// began is a token of the version store from before the files were read.
	began    string
	warnings []string
	// skipped is Report.Skipped.
	skipped []string
	// textless names the files whose text can't be had, such as scans and damaged files. The import then fails.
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
		in.readings, err = s.openReadings(ctx, in, options, began)
	}
	if err != nil {
		return nil, err
	}
	c := &census{
		places: map[string]place{}, textless: map[string]error{},
		movedFrom: map[string][]string{}, textFrom: map[string][]string{}, digests: map[string][]byte{}, movedAt: map[string]int64{},
	}
	err = eachBatch(ctx, in.sources, runtime.GOMAXPROCS(0), func(b batch) error {
		defer advance(len(b.items))
		var offers []tracecache.Offer
		for i, item := range b.items {
			if id := in.readings.knownUnchanged(item); id != "" {
				in.tree.NoteUnchanged(id)
				if err := c.add(&picketv1.Document{Id: id}, place{b.first + i, item.At}); err != nil {
					return err
				}
				continue
			}
			doc, err := s.decode(ctx, item)
			if item.IsFile && errors.As(err, new(badItem)) {
				c.addTextless(item.At.File, err)
				continue
			}
			if err == nil {
				in.tree.Note(doc)
				offers = append(offers, in.readings.note(item, doc)...)
				c.addDoubts(item)
				err = c.add(doc, place{b.first + i, item.At})
			}
			if err != nil {
				return err
			}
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
	in.skipped = slices.Compact(slices.Sorted(slices.Values(
		slices.Concat(in.tree.Others, c.empty, slices.Collect(maps.Keys(c.textless))))))
	if slices.Sort(c.empty); len(c.empty) > 0 {
		in.warnings = append(in.warnings, "passed over, because they hold no text: "+some(c.empty, len(c.empty)))
	}
	return in, nil
}

// noteTextless takes the errors by their files' paths. It returns the paths whose documents stay as they were last read.
func (in *input) noteTextless(errs map[string]error) map[string]bool {
	if len(errs) == 0 {
		return nil
	}
	damaged := map[string]bool{}
	for path, err := range errs {
		damaged[path] = tree.IsDamage(err)
	}
	kept := in.tree.NoteDamaged(damaged)
	for _, path := range slices.Sorted(maps.Keys(errs)) {
		err := errs[path]
		if kept[path] {
			err = fmt.Errorf("%w; its document stays as it was last read", err)
		}
		in.textless = append(in.textless, err)
	}
	return kept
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
	textless map[string]error
	// movedFrom, movedAt, textFrom and digests are as in input.
	movedAt   map[string]int64
	movedFrom map[string][]string
	textFrom  map[string][]string
	digests   map[string][]byte
}

func (c *census) addTextless(path string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.textless[path] = err
}

func (c *census) addDoubts(item source.Item) {
	if item.Doubts == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, doubt := range item.Doubts() {
		c.doubts = append(c.doubts, item.At.File+": "+doubt)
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
