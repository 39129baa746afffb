package importer

import (
	"errors"
	"maps"
	"reflect"
	"slices"

	"larkmoor.example/picket/internal/admin/importer/tree"
)

// MergeRegisters returns our pages with another cluster's entries: those that we lack, and those that we still have as
// they were in the pages from which both began. Where both have changed an entry, ours tells of the later disk.
func MergeRegisters(begun, ours, theirs [][]byte) (merged [][]byte, _ error) {
	was, wasErr := parseRegister(begun)
	our, ourErr := parseRegister(ours)
	their, theirErr := parseRegister(theirs)
	if err := errors.Join(wasErr, ourErr, theirErr); err != nil {
		return nil, err
	}
	changes := map[string]*tree.Textless{}
	var unplaced []string
	for _, id := range slices.Sorted(maps.Keys(their)) {
		entry := their[id]
		mine, isKnown := our[id]
		switch before, wasKnown := was[id]; {
		case wasKnown && reflect.DeepEqual(entry, before):
		case !isKnown:
			changes[id], unplaced = &entry, append(unplaced, id)
		case wasKnown && reflect.DeepEqual(mine, before):
			changes[id] = &entry
		}
	}
	for page := 0; page < len(ours) || len(unplaced) > 0; page++ {
		entries, _ := parseRegister(ours[min(page, len(ours)):min(page+1, len(ours))]) // as above
		var encoded []byte
		encoded, unplaced = changeRegisterPage(entries, changes, unplaced)
		merged = append(merged, encoded)
	}
	return merged, nil
}

func parseRegister(pages [][]byte) (map[string]tree.Textless, error) {
	all := map[string]tree.Textless{}
	for page, stored := range pages {
		entries, err := parseRegisterPage(page, stored)
		if err != nil {
			return nil, err
		}
		maps.Copy(all, entries)
	}
	return all, nil
}
