// Package tree compares text files on disk with the documents that they became: which id each
// file has, which files are gone, and which have moved. It reads a cluster, and never writes to one.
//
// Every file lies in a root, which is a folder or single file that was once imported, and which
// the cluster knows by name and by path. A file's id is its root's name and its path below that.
package tree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// A Catalog reads the records of a cluster's documents.
type Catalog interface {
	Lookups
	Lookups
	// Confirm closes a root to the puts of imports that have ended.
	Confirm(ctx context.Context, root *picketv1.Root) error
	// Describe leaves out the ids that were never stored.
	Describe(ctx context.Context, ids []string, makeSketches bool) ([]*picketv1.StoredDocument, error)
	// List returns the documents whose ids begin with a prefix.
	List(ctx context.Context, prefix string) ([]*picketv1.StoredDocument, error)
	// Register returns what earlier imports have recorded of files without text, by id.
	Register(ctx context.Context) (map[string]Textless, error)
}

// Options answer the questions that the files can't.
type Options struct {
	// As is the name of a root that is imported for the first time. The default is its own.
	As string
	// Moved says that a root whose name is taken is the same one, in a new place.
	Moved bool
	// MaxRemovals replaces the guard against a missing mount.
	MaxRemovals *int
	// ByPath, if set, says from now on whether the source of the import's roots owns their access lists.
	ByPath *bool
	// Share, if set, says that the one path is a copy of a connected share, whose name is As.
	Share *Share
	// Reader reads the files, also those of other imports. It may be nil.
	Reader *source.Reader
}

// A Tree is the text files of one import, beside what the cluster holds of them.
type Tree struct {
	// Files has each file once, however many of the paths lead to it.
	Files []source.TextFile
	// Others is the files that are of no kind that becomes a document.
	Others []string

	catalog Catalog
	options Options
	roots   *roots
	scopes  []scope
	files   map[string]*file
	// unsupported has, by id, the paths of those among Others that could be turned into documents.
	unsupported map[string]string
	// damaged has the ids of the files that can't be decoded. Those with a document are not among files.
	damaged map[string]bool
	// denied has, by id, the paths of the folders that can't be opened.
	denied map[string]string
	// stored has the records that have been read, of documents that are or may be files.
	stored map[string]*picketv1.StoredDocument
	// renamed is that of the share.
	renamed map[uint64]uint64
	// retracted is filled in by the first plan that needs it.
	retracted retractedText
}

// A scope is a file or folder that the import covers wholly.
type scope struct {
	id, path string
	isFile   bool
}

type file struct {
	path     string
	modified time.Time
	// mark is its source.Mark, if that is known without reading it.
	mark string
	// The rest is set by Note, unless the file has no text.
	chunks int
	digest []byte
	// sketch is that of its text, and earlierSketch that of what an earlier release would have read.
	sketch, earlierSketch fingerprint.Sketch
	// text is empty if the file is as it is stored.
	text traces.Text
	// subject is what SubjectOf returns.
	subject traceset.Trace
	// envelopes has the chunks that name a message's subject, if text has been retracted from its document.
	envelopes []*picketv1.Chunk
	// releaseChunks is how many release 0.1.0 would have made. It is 0 until it is needed.
	releaseChunks int
}

// Open finds the files under some paths, and gives them their ids.
func Open(
	ctx context.Context,
	catalog Catalog,
	known []*picketv1.Root,
	paths []string,
	options Options,
) (*Tree, error) {
	if options.Reader == nil {
		options.Reader = source.NewReader(ctx, source.ReaderOptions{})
	}
	t := &Tree{
		catalog: catalog, options: options, roots: newRoots(known),
		files: map[string]*file{}, unsupported: map[string]string{}, stored: map[string]*picketv1.StoredDocument{},
	}
	if options.Share != nil {
		t.renamed = options.Share.Renamed()
		for _, name := range options.Share.Others {
			if r := t.roots.named(name); r != nil && r.byPath {
				r.isShare = true
			}
		}
	}
	places := make([]place, len(paths))
	for i, typed := range paths {
		var err error
		if places[i], err = resolve(typed); err != nil {
			return nil, err
		}
	}
	// A folder comes before what is in it, so that only the folder becomes a root.
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(len(a.real), len(b.real)) })
	for _, p := range places {
		if err := t.add(ctx, p); err != nil {
			return nil, err
		}
	}
	if options.Share != nil {
		t.addUnread(options.Share)
	}
	return t, nil
}

func (t *Tree) add(ctx context.Context, p place) error {
	p.real = t.roots.asRecorded(p.real)
	if err := t.findRoot(ctx, p); err != nil {
		return err
	}
	files := []source.TextFile{{Path: p.given, Size: p.size, Modified: p.modified}}
	var others []string
	if !p.isFile {
		var err error
		if files, others, err = t.walk(p); err != nil {
			return err
		}
		t.Others = append(t.Others, others...)
	}
	covered := []scope{{path: p.real, isFile: p.isFile}}
	for _, r := range t.roots.inside(p) {
		covered = append(covered, scope{path: r.path, isFile: r.isFile})
	}
	for _, s := range covered {
		if err := t.readScope(ctx, s); err != nil {
			return err
		}
	}
	for _, f := range files {
		below, err := filepath.Rel(p.given, f.Path)
		if err != nil {
			return err
		}
		if f.ID = t.idOf(filepath.Join(p.real, below)); t.files[f.ID] == nil && t.isImported(f) {
			t.files[f.ID], t.Files = &file{path: f.Path, modified: f.Modified}, append(t.Files, f)
		}
	}
	for _, name := range others {
		if below, err := filepath.Rel(p.given, name); err == nil && isConvertible(name) {
			t.unsupported[t.idOf(filepath.Join(p.real, below))] = name
		}
	}
	if len(files) == 0 && t.options.Share == nil && !t.holdsAny(t.idOf(p.real)) {
		if unread, _ := source.NameUnread(t.Others); len(unread) > 0 {
			return fmt.Errorf("%s holds no text, Markdown, PDF, Office, HTML or e-mail files; %s", p.given, strings.Join(unread, "; "))
		}
		return fmt.Errorf("%s holds no text, Markdown, PDF, Office, HTML or e-mail files; name files of other kinds one by one", p.given)
	}
	return nil
}

// readScope reads the records of the scope's root. For a file that is stored, that one is enough.
func (t *Tree) readScope(ctx context.Context, s scope) (err error) {
	r := t.roots.holding(s.path)
	if s.isFile && !r.listed {
		err = t.describe(ctx, []string{t.idOf(s.path)}, false)
	}
	if err == nil && !r.isFile && (!s.isFile || t.stored[t.idOf(s.path)] == nil) {
		err = t.confirmAndList(ctx, r)
	} else if id := t.idOf(s.path); err == nil && !r.confirmed && !r.listed && !isServed(t.stored[id]) {
		// The import may write nothing of a file that isn't served, so only its root can refuse a late put.
		if err = t.confirm(ctx, r); err == nil {
			err = t.describe(ctx, []string{id}, false)
		}
	}
	s.id = t.idOf(s.path)
	t.scopes = append(t.scopes, s)
	return err
}

// confirmAndList goes in that order, so that a late put is either listed or refused.
func (t *Tree) confirmAndList(ctx context.Context, r *root) error {
	if err := t.confirm(ctx, r); err != nil {
		return err
	}
	return t.list(ctx, r)
}

func (t *Tree) confirm(ctx context.Context, r *root) error {
	if r.recorded == nil || r.confirmed || r.listed {
		return nil
	}
	r.confirmed = true
	return t.catalog.Confirm(ctx, r.recorded)
}

func (t *Tree) list(ctx context.Context, r *root) error {
	if r.listed {
		return nil
	}
	docs, err := t.catalog.List(ctx, r.name+"/")
	t.keep(docs)
	if t.shareOf(r.name) == nil { // a share's rules go by its own spelling, so an id in another form moves
		for _, doc := range docs {
			r.spellings.add(doc.GetId())
		}
	}
	r.listed = true
	return err
}

// readAllRecords reads the documents of every root, since a file may have come from any.
func (t *Tree) readAllRecords(ctx context.Context) error {
	docs, err := t.catalog.Files(ctx)
	if err != nil {
		return err
	}
	t.keep(slices.DeleteFunc(slices.Clone(docs), func(doc *picketv1.StoredDocument) bool { return t.stored[doc.GetId()] != nil }))
	return t.makeSketches(ctx, slices.Collect(maps.Keys(t.stored)))
}

// makeSketches asks for the sketches that release 0.1.0 didn't store.
func (t *Tree) makeSketches(ctx context.Context, ids []string) error {
	return t.describe(ctx, slices.DeleteFunc(ids, func(id string) bool {
		return !isServed(t.stored[id]) || len(t.stored[id].GetSketch()) > 0
	}), true)
}

func (t *Tree) describe(ctx context.Context, ids []string, makeSketches bool) error {
	docs, err := t.catalog.Describe(ctx, ids, makeSketches)
	t.keep(docs)
	return err
}

// keep leaves out documents whose writers chose their ids: a load owns only what it loaded.
func (t *Tree) keep(docs []*picketv1.StoredDocument) {
	for _, doc := range docs {
		if doc.GetOrigin() == picketv1.Origin_ORIGIN_FILE || isUnclaimed(doc) {
			t.stored[doc.GetId()] = t.withServersIdentity(doc)
		}
	}
}

// isUnclaimed reports whether release 0.1.0 stored a document that looks like a file.
func isUnclaimed(doc *picketv1.StoredDocument) bool {
	return doc.GetOrigin() == picketv1.Origin_ORIGIN_UNSPECIFIED && source.IsText(doc.GetId())
}

func isServed(doc *picketv1.StoredDocument) bool {
	return doc != nil && !doc.GetWithdrawn() && !doc.GetRetracted()
}

func (t *Tree) holdsAny(folder string) bool {
	for id := range t.stored {
		if strings.HasPrefix(id, folder+"/") {
			return true
		}
	}
	return false
}

// idOf returns the id of a file or folder, or "" if it lies in no root.
func (t *Tree) idOf(real string) string {
	r := t.roots.holding(real)
	if r == nil {
		return ""
	}
	return r.respell(r.name + filepath.ToSlash(strings.TrimPrefix(real, strings.TrimSuffix(r.path, "/"))))
}

// Parent returns the id of the folder that holds a file or folder, or "".
func (t *Tree) Parent(id string) string {
	if strings.Contains(id, "/") {
		return path.Dir(id)
	}
	if r := t.roots.named(id); r != nil && filepath.Dir(r.path) != r.path {
		return t.idOf(filepath.Dir(r.path))
	}
	return ""
}

// Scopes returns the ids of the files and folders that the import covers, in order.
func (t *Tree) Scopes() (ids []string) {
	for _, s := range t.scopes {
		ids = append(ids, s.id)
	}
	return besides("", ids)
}

// Has reports whether a document comes from one of the files.
func (t *Tree) Has(id string) bool { return t.files[id] != nil }

// Serves reports whether the cluster served a version of a file when the import began.
func (t *Tree) Serves(id string) bool { return isServed(t.stored[id]) }

// Keeps reports whether the cluster serves a file, and the import brings no other text for it.
func (t *Tree) Keeps(id string) bool {
	return t.Serves(id) && (!t.hasText(id) || t.files[id].sketch == sketchOf(t.stored[id]))
}

// HasLeft reports whether a document's place has no file now.
func (t *Tree) HasLeft(id string) bool {
	return !t.hasText(id) && (t.Has(id) || t.stored[id] == nil || isVacant(t.stored[id]) || t.isOffDisk(id))
}

// hasText reports whether the import has a document for the id.
func (t *Tree) hasText(id string) bool { return t.files[id] != nil && t.files[id].chunks > 0 }

// isOffDisk reports whether a document's file is known to be gone from this machine. So it is if a link stands for it,
// or for a folder of its root, since a walk follows none. The root may be a link, unless that leads into another.
func (t *Tree) isOffDisk(id string) bool {
	if share := t.shareOf(id); share != nil {
		_, isFolder := share.Folders[id]
		return !isFolder && !share.MayHave(id)
	}
	name, isLocal := t.pathOf(id)
	if !isLocal {
		return false
	}
	real, err := filepath.EvalSymlinks(name)
	if err != nil || real == name {
		return os.IsNotExist(err) || errors.Is(err, syscall.ENOTDIR)
	}
	root, below, _ := strings.Cut(id, "/")
	top, err := filepath.EvalSymlinks(t.roots.named(root).path)
	return err == nil && real != filepath.Join(top, below) || t.roots.holding(real) != nil
}

// WasImported reports whether the cluster has documents from the paths, even if their files now hold no text.
func (t *Tree) WasImported() bool { return len(t.stored) > 0 || t.options.Share != nil }
