package tree

import (
	"slices"

	"larkmoor.example/picket/internal/ingest/extract"
	"larkmoor.example/picket/internal/ingest/source"
)

// A damaged file, such as one that is half copied, says nothing of its text. It has not lost any, as an emptied file has.

// IsDamage takes the error of a file that gave no text. A scan, a locked file and one with only doubtful text count as empty.
func IsDamage(err error) bool { return !extract.IsTextless(err) }

// NoteDamaged must come after Note and before Plan. It returns the paths of the files whose documents stay as they are.
func (t *Tree) NoteDamaged(paths map[string]bool) (kept map[string]bool) {
	t.damaged, kept = map[string]bool{}, map[string]bool{}
	t.Files = slices.DeleteFunc(slices.Clone(t.Files), func(f source.TextFile) bool {
		if !paths[f.Path] {
			return false
		}
		t.damaged[f.ID] = true
		if doc := t.stored[f.ID]; doc != nil && !doc.GetWithdrawn() {
			kept[f.Path] = true
			delete(t.files, f.ID)
		}
		return kept[f.Path]
	})
	return kept
}
