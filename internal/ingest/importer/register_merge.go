package importer

import (
	"cmp"
	"errors"
	"maps"
	"reflect"
	"slices"

	"larkmoor.example/picket/internal/ingest/tree"
)

// MergeRegisters returns our pages with another cluster's entries: those that we lack, and those that we still have as
// they were in the pages from which both began. Where both have changed an entry, ours tells of the later disk.
func MergeRegisters(begun, ours, theirs [][]byte) ([][]byte, error) {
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
	return changeRegister(ours, changes, unplaced), nil
}

// NoteLateEntries returns merged pages in which the files that ours didn't know are to be compared with what imports have
// found meanwhile. The documents that those put have versions above putAfter. Of them, the restored ones were served before.
func NoteLateEntries(ours, merged [][]byte, putAfter uint64, restored []string) ([][]byte, error) {
	our, ourErr := parseRegister(ours)
	all, allErr := parseRegister(merged)
	if err := errors.Join(ourErr, allErr); err != nil {
		return nil, err
	}
	changes, namesakes := map[string]*tree.Textless{}, tree.Namesakes(restored)
	for id, entry := range all {
		if entry.Mark != "" && entry.Late == nil && (!entry.Moved || entry.Sought) && (entry.Mark != our[id].Mark || our[id].Late != nil) {
			entry.Late = cmp.Or(our[id].Late, &tree.Late{PutAfter: putAfter, Older: namesakes(id)})
			changes[id] = &entry
		}
	}
	return changeRegister(merged, changes, nil), nil
}

// changeRegister takes pages that are known to parse.
func changeRegister(pages [][]byte, changes map[string]*tree.Textless, unplaced []string) (merged [][]byte) {
	for page := 0; page < len(pages) || len(unplaced) > 0; page++ {
		entries, _ := parseRegister(pages[min(page, len(pages)):min(page+1, len(pages))])
		var encoded []byte
		encoded, unplaced = changeRegisterPage(entries, changes, unplaced)
		merged = append(merged, encoded)
	}
	return merged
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
