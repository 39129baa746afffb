package tree

import (
	"os"
	"path"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// spellings knows the Unicode forms in which the cluster has the ids of a root's files and folders.
// Copying a tree between machines can change the forms of its names, and their rules must go on applying.
type spellings struct {
	stored map[string]bool
	// byComposed gives a stored id for its composed form.
	byComposed map[string]string
}

func isASCII(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool { return r >= utf8.RuneSelf })
}

func (s *spellings) add(id string) {
	for ; !isASCII(id) && !s.stored[id]; id = path.Dir(id) {
		if s.stored == nil {
			s.stored, s.byComposed = map[string]bool{}, map[string]string{}
		}
		s.stored[id] = true
		if composed := norm.NFC.String(id); s.byComposed[composed] < id {
			s.byComposed[composed] = id
		}
	}
}

// respell gives each name in an id the form that the cluster has, unless that is another file's.
func (r *root) respell(id string) string {
	if isASCII(id) || r.spellings.stored[id] {
		return id
	}
	names := strings.Split(id, "/")
	id, dir := names[0], r.path
	for _, name := range names[1:] {
		id += "/" + name
		stored, ok := r.spellings.byComposed[norm.NFC.String(id)]
		if ok && !r.spellings.stored[id] && path.Dir(stored) == path.Dir(id) {
			twin := filepath.Join(dir, path.Base(stored))
			if _, err := os.Lstat(twin); err != nil || sameFile(twin, filepath.Join(dir, name)) {
				id = stored
			}
		}
		dir = filepath.Join(dir, name)
	}
	return id
}
