package tree

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A place is a path of the command line.
type place struct {
	// given is as it was typed. typed and real are absolute, and real has no symbolic links.
	given, typed, real string
	isFile             bool
	size               int64
	modified           time.Time
}

func resolve(given string) (p place, err error) {
	info, err := os.Stat(given)
	if err != nil {
		return p, err
	}
	p = place{given: given, real: given, isFile: !info.IsDir(), size: info.Size(), modified: info.ModTime()}
	if p.typed, err = filepath.Abs(given); err != nil {
		return p, err
	}
	if !filepath.IsAbs(given) { // Abs would drop a ".." together with a link before it
		here, err := os.Getwd()
		if err != nil {
			return p, err
		}
		p.real = here + string(filepath.Separator) + given
	}
	if p.real, err = filepath.EvalSymlinks(p.real); err != nil {
		return p, err
	}
	if !sameFile(p.typed, p.real) {
		p.given, p.typed = p.real, p.real
	}
	return p, nil
}

func sameFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}

// upward lists a path and the folders above it, nearest first.
func upward(path string) []string {
	paths := []string{path}
	for dir := filepath.Dir(path); dir != path; path, dir = dir, filepath.Dir(dir) {
		paths = append(paths, dir)
	}
	return paths
}

type root struct {
	name, path, typed string
	isFile            bool
	// byPath says that its source owns its access lists.
	byPath bool
	// isShare says that it is a connected share, whose path has only a copy.
	isShare bool
	// recorded is what the cluster has under the name, or nil. used says that the import has files in the root.
	recorded *picketv1.Root
	used     bool

	confirmed bool
	listed    bool
	spellings spellings
}

func (r *root) isLocal(host string) bool { return r.used || !r.isShare && r.recorded.GetHost() == host }

type roots struct {
	host string
	// byName is by the composed Unicode form.
	byName, byPath, byTyped map[string]*root
	// byLoosePath ignores letter case and Unicode form, as some file systems do.
	byLoosePath map[string]*root
	anyRecorded bool
	// unclaimed remembers, by folder, whether release 0.1.0 imported it.
	unclaimed map[string]bool
}

func newRoots(recorded []*picketv1.Root) *roots {
	host, _ := os.Hostname() // without one, a file that moves between roots is withdrawn only by its own root's import
	rs := &roots{
		host:        host,
		anyRecorded: len(recorded) > 0,
		unclaimed:   map[string]bool{},
		byName:      map[string]*root{},
		byPath:      map[string]*root{},
		byTyped:     map[string]*root{},
		byLoosePath: map[string]*root{},
	}
	for _, stored := range recorded {
		r := &root{
			name: stored.GetName(), path: string(stored.GetPath()), typed: string(stored.GetTypedPath()),
			isFile: stored.GetIsFile(), byPath: stored.GetByPath(), isShare: stored.GetHost() == shareHost, recorded: stored,
		}
		rs.byName[norm.NFC.String(r.name)], rs.byPath[r.path], rs.byTyped[r.typed], rs.byLoosePath[loose(r.path)] = r, r, r, r
	}
	return rs
}

func loose(path string) string { return strings.ToLower(norm.NFC.String(path)) }

func (rs *roots) named(name string) *root { return rs.byName[norm.NFC.String(name)] }

// isByPath takes the id of a file or folder.
func (rs *roots) isByPath(id string) bool {
	name, _, _ := strings.Cut(id, "/")
	r := rs.named(name)
	return r != nil && r.byPath
}

// holding returns the innermost root that is, or holds, a real path.
func (rs *roots) holding(real string) *root {
	for _, path := range upward(real) {
		if r := rs.byPath[path]; r != nil {
			return r
		}
	}
	return nil
}

// inside returns the roots below a folder. They were imported before it, and keep their names.
func (rs *roots) inside(p place) (found []*root) {
	if p.isFile {
		return nil
	}
	for _, path := range slices.Sorted(maps.Keys(rs.byPath)) {
		if strings.HasPrefix(path, p.real+string(filepath.Separator)) {
			rs.byPath[path].used = true
			found = append(found, rs.byPath[path])
		}
	}
	return found
}

// asRecorded spells a real path as its root does, where the file system allows several spellings.
func (rs *roots) asRecorded(real string) string {
	for _, path := range upward(real) {
		if r := rs.byLoosePath[loose(path)]; r != nil && sameFile(r.path, path) {
			return r.path + real[len(path):]
		}
	}
	return real
}

// findRoot makes sure that a root holds the place.
func (t *Tree) findRoot(ctx context.Context, p place) error {
	if r := t.roots.holding(p.real); r != nil {
		if t.options.As != "" && t.roots.named(t.options.As) != r {
			return fmt.Errorf(
				"%s has already been imported as %q, and keeps that id: leave out --as",
				p.given,
				t.idOf(p.real),
			)
		}
		r.used = true
		return nil
	}
	if t.options.As != "" {
		return t.claim(t.options.As, p)
	}
	// A link that leads somewhere new, such as to the next release, may still stand for the same root.
	for _, typed := range upward(p.typed) {
		if r := t.roots.byTyped[typed]; r != nil {
			if link, err := resolve(typed); err == nil && link.real+p.typed[len(typed):] == p.real {
				return t.claim(r.name, link)
			}
		}
	}
	name, p, err := t.earlierRoot(ctx, p)
	if err != nil {
		return err
	}
	return t.claim(name, p)
}

// earlierRoot returns the root under which release 0.1.0 imported a place, which it didn't record. Failing that,
// the place is a root of its own.
func (t *Tree) earlierRoot(ctx context.Context, p place) (string, place, error) {
	own := filepath.Base(p.typed)
	if p.isFile {
		if err := t.describe(
			ctx,
			[]string{own},
			false,
		); err != nil ||
			t.stored[own] != nil && isUnclaimed(t.stored[own]) {
			return own, p, err
		}
	}
	for _, dir := range slices.Concat(upward(p.typed), upward(p.real)) {
		outer, err := resolve(dir)
		if err != nil || outer.isFile || !slices.Contains(upward(p.real), outer.real) {
			continue
		}
		if found, err := t.wasImported(ctx, dir); found || err != nil {
			return filepath.Base(dir), outer, err
		}
	}
	return own, p, nil
}

func (t *Tree) wasImported(ctx context.Context, dir string) (bool, error) {
	name := filepath.Base(dir)
	if found, asked := t.roots.unclaimed[dir]; asked || t.roots.named(name) != nil || validate.RootName(name) != nil {
		return found, nil
	}
	docs, err := t.catalog.List(ctx, name+"/")
	t.roots.unclaimed[dir] = slices.ContainsFunc(docs, func(doc *picketv1.StoredDocument) bool {
		if !isUnclaimed(doc) {
			return false
		}
		_, err := os.Lstat(filepath.Join(filepath.Dir(dir), doc.GetId()))
		return err == nil
	})
	return t.roots.unclaimed[dir], err
}

// claim makes a place the root with a name. If the cluster has that name elsewhere, Plan decides whether it may.
func (t *Tree) claim(name string, p place) error {
	if err := validate.RootName(name); err != nil {
		return fmt.Errorf("%s needs another name, given with --as: %w", p.given, err)
	}
	r := t.roots.named(name)
	switch {
	case r == nil:
		r = &root{name: name}
	case r.used:
		return fmt.Errorf("%s and %s would both be %q, and share their rules: import one of them alone, with --as NAME",
			r.path, p.real, name)
	case r.isFile != p.isFile:
		return nameTaken(r.recorded, p.real)
	}
	delete(t.roots.byPath, r.path)
	r.path, r.typed, r.isFile, r.used = p.real, p.typed, p.isFile, true
	t.roots.byName[norm.NFC.String(name)], t.roots.byPath[r.path] = r, r
	return nil
}

func nameTaken(recorded *picketv1.Root, path string) error {
	return fmt.Errorf("%q already names %s on %s, and %s would share its ids and rules.\n"+
		"If this is another folder or file, give it a name of its own with --as NAME. If it is the same one, pass --moved",
		recorded.GetName(), recorded.GetPath(), cmp.Or(recorded.GetHost(), "some machine"), path)
}

// changedRoots returns what the cluster must record. It refuses a root that took a name from another.
func (t *Tree) changedRoots(ctx context.Context) (changes []*picketv1.SaveRootsRequest_Change, err error) {
	for _, name := range slices.Sorted(maps.Keys(t.roots.byName)) {
		r := t.roots.byName[name]
		relocated := r.recorded != nil && string(r.recorded.GetPath()) != r.path
		if relocated && !t.options.Moved {
			if same, err := t.isSameRoot(ctx, r); err != nil || !same {
				return nil, cmp.Or(err, nameTaken(r.recorded, r.path))
			}
		}
		if r.used && t.options.ByPath != nil {
			r.byPath = *t.options.ByPath
		}
		host := t.roots.host
		if t.shareOf(r.name) != nil {
			host = shareHost
		}
		if r.used && (r.recorded == nil || relocated || r.recorded.GetHost() != host || r.recorded.GetByPath() != r.byPath) {
			changes = append(changes, &picketv1.SaveRootsRequest_Change{Expected: r.recorded, Root: &picketv1.Root{
				Name: r.name, Path: []byte(r.path), TypedPath: []byte(r.typed), Host: host, IsFile: r.isFile,
				ByPath: r.byPath,
			}})
		}
	}
	return changes, nil
}

// isSameRoot reports whether a root has plainly moved: it has left its old place, and most of its files are as they
// were.
func (t *Tree) isSameRoot(ctx context.Context, r *root) (bool, error) {
	_, err := os.Stat(string(r.recorded.GetPath()))
	if !os.IsNotExist(err) && r.typed != string(r.recorded.GetTypedPath()) &&
		!sameFile(r.path, string(r.recorded.GetPath())) {
		return false, nil
	}
	inRoot := func(id string) bool { return id == r.name || strings.HasPrefix(id, r.name+"/") }
	var both []string
	files, docs, alike := 0, 0, 0
	for id := range t.files {
		if inRoot(id) && t.hasText(id) {
			files, both = files+1, append(both, id)
		}
	}
	if err := t.makeSketches(ctx, both); err != nil {
		return false, err
	}
	for id, doc := range t.stored {
		if !inRoot(id) || doc.GetWithdrawn() {
			continue
		}
		if docs++; t.hasText(id) &&
			t.files[id].sketch.Likeness(fingerprint.ParseSketch(doc.GetSketch())) >= 0.5 {
			alike++
		}
	}
	return 2*alike > max(files, docs), nil
}
