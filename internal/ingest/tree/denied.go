package tree

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"larkmoor.example/picket/internal/ingest/source"
)

// A subfolder that can't be opened lies outside the import, as a damaged file does. Its documents stay as they were last read.

func (t *Tree) walk(p place) (files []source.TextFile, others []string, err error) {
	files, others, err = t.options.Reader.Walk(p.given)
	denied, isPartial := errors.AsType[*source.DeniedError](err)
	if !isPartial {
		return files, others, err
	}
	if t.denied == nil {
		t.denied = map[string]string{}
	}
	for _, name := range denied.Paths {
		below, err := filepath.Rel(p.given, name)
		if err != nil {
			return nil, nil, err
		}
		t.denied[t.idOf(filepath.Join(p.real, below))] = name
	}
	return files, others, nil
}

// Denied names those folders. One with served documents is a failure, since their files may have been edited or deleted.
func (t *Tree) Denied() (failures []error, warnings []string) {
	if len(t.denied) == 0 {
		return nil, nil
	}
	inUse := map[string]bool{}
	for id, doc := range t.stored {
		if isServed(doc) {
			t.addFoldersOf(id, inUse)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(t.denied)) {
		if inUse[id] {
			failures = append(failures, fmt.Errorf("%s: permission to open it is denied; its documents stay as they were last read", t.denied[id]))
		} else {
			warnings = append(warnings, "passed over, because permission to open it is denied: "+t.denied[id])
		}
	}
	return failures, warnings
}
