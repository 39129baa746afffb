package importer

import (
	"context"
	"crypto/rand"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
)

// copiesPage is the size at which a record of copies takes no more.
const copiesPage = 512 << 10

// recordCopies tells the version store of copies that have been made. It must come before the writes that keep a later
// run from seeing their moves: from then on, nothing else could repeat them for a permission store that goes back.
func (l *loader) recordCopies(ctx context.Context, copies []*picketv1.PermissionChange) error {
	for changes := append(l.foldersOf(copies), copies...); len(changes) > 0; {
		page := &picketv1.WritePermissionsRequest{RequestId: rand.Text()} // a history keeps no write that changes nothing
		for size := 0; len(changes) > 0 && size < copiesPage; changes = changes[1:] {
			page.Changes, size = append(page.Changes, changes[0]), size+changes[0].SizeVT()
		}
		encoded, err := page.MarshalVT()
		if err == nil {
			err = l.replaceHistory(ctx, keys.CopiesSource, append([]byte(keys.CopiesFormat), encoded...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// foldersOf returns the parents that the placed copies have gone by, which may be lost along with them.
func (l *loader) foldersOf(copies []*picketv1.PermissionChange) (parents []*picketv1.PermissionChange) {
	seen := map[string]bool{}
	climb := func(object string) {
		for ; object != "" && !seen[object]; object = l.folderOf(object) {
			seen[object] = true
			if folder := l.folderOf(object); folder != "" {
				row := &picketv1.Relationship{Object: object, Relation: keys.ParentWalls, Subject: folder}
				parents = append(parents, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row}})
			}
		}
	}
	for _, change := range copies {
		if c := change.GetCopyRestrictions(); c.GetPlaced() {
			climb(c.GetFrom())
			climb(c.GetTo())
		}
	}
	return parents
}

// folderOf returns the folder that mirrors the place of a document or folder, or "" if none does. Both are "type:id".
func (l *loader) folderOf(object string) string {
	_, id, _ := strings.Cut(object, ":")
	row, given := l.input.rules.Get(rules.Rule{Object: object, Relation: rules.Parent})
	if !l.mirrorsFolders || given && row.Source != rules.FolderSource || l.input.tree.Parent(id) == "" {
		return ""
	}
	return "folder:" + l.input.tree.Parent(id)
}

func (s *session) replaceHistory(ctx context.Context, source string, history []byte) error {
	for {
		stored, err := patiently(ctx, s.cluster.ListRoots, &picketv1.ListRootsRequest{Source: source})
		if err != nil {
			return err
		}
		saved := &picketv1.SourceHistory{Source: source, History: history, Expected: stored.GetHistory()}
		_, err = patiently(ctx, s.cluster.SaveRoots, &picketv1.SaveRootsRequest{History: saved, RequestId: rand.Text()})
		if !isConflict(err) { // or else another import got in first
			return err
		}
	}
}
