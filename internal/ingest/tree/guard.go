package tree

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
)

// fewFiles may always be removed at once, as long as their root isn't left with none.
const fewFiles = 10

// guard refuses removals that look like a disk that isn't mounted, or a copy that was cut short.
// renamed gives the id that a document would have in a folder which the import covers under a new name.
func (t *Tree) guard(plan *Plan, renamed map[string]string) error {
	var cause string
	switch most := t.options.MaxRemovals; {
	case len(plan.Removed) == 0:
	case most == nil:
		cause = cmp.Or(t.shrunkenScope(plan, renamed), t.emptyFolder(plan))
	case len(plan.Removed) > *most:
		cause = fmt.Sprintf("more than --max-removals %d files are gone", *most)
	}
	if cause == "" {
		return nil
	}
	return fmt.Errorf("%s, so %d documents would be withdrawn, such as %q; is a disk not mounted? "+
		"If the files are really gone, pass --max-removals %[2]d", cause, len(plan.Removed), plan.Removed[0])
}

// shrunkenScope describes a scope that has lost too many of its files, or returns "".
func (t *Tree) shrunkenScope(plan *Plan, renamed map[string]string) string {
	type tally struct{ served, removed, files, added int }
	tallies, scopeOf := map[scope]*tally{}, t.covering()
	of := func(id string) *tally {
		s, _ := scopeOf(cmp.Or(renamed[id], id))
		if tallies[s] == nil {
			tallies[s] = &tally{}
		}
		return tallies[s]
	}
	for id, doc := range t.stored {
		if isServed(doc) {
			of(id).served++
		}
	}
	for id := range t.files {
		n := of(id)
		if n.files++; t.hasText(id) && !isServed(t.stored[id]) && plan.Inherits[id] == nil {
			n.added++
		}
	}
	for _, id := range plan.Removed {
		of(id).removed++
	}
	for _, s := range t.scopes {
		switch n := tallies[s]; {
		case n == nil || n.removed == 0:
		case n.files == 0 && t.Parent(s.id) == "":
			return s.path + " holds no text files"
		case n.removed > fewFiles && n.removed == n.served, n.removed-n.added > max(fewFiles, n.served/4):
			return fmt.Sprintf("%d of the %d files of %s are gone or empty", n.removed, n.served, s.path)
		}
	}
	return ""
}

// emptyFolder describes a folder that had many files and now looks like a bare mount point, or returns "".
func (t *Tree) emptyFolder(plan *Plan) string {
	removed, scopeOf := map[string]int{}, t.covering()
	for _, id := range plan.Removed {
		for folder := path.Dir(id); folder != "."; folder = path.Dir(folder) {
			removed[folder]++
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(removed)) {
		if s, covered := scopeOf(folder); covered && removed[folder] >= fewFiles {
			dir := filepath.Join(s.path, folder[len(s.id):])
			if entries, err := os.ReadDir(dir); err == nil && len(entries) == 0 {
				return dir + " is there, but empty"
			}
		}
	}
	return ""
}
