package backup

import (
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/admin/upgrade"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// Records of release 0.3.0 or earlier lack the folders that things have left. This file tells the permission store
// which things those are, and what they may have left. The rule for their moves is in permissions/upgrade_untraced.go.

const untracedNotice = "These records are of release 0.3.0 or earlier, which don't say what has left a folder with an end or a revocation. " +
	"So whoever one of those names gains nothing by a move of anything restored. picket lift lists each, and frees its users."

// originsAtOnce keeps a write to milliseconds.
const originsAtOnce = 200

// markUntraced does nothing if it has finished since the last replay, so a later release undoes no lift.
func markUntraced(ctx context.Context, s stores) error {
	if marked, err := readRecord(ctx, s, token.Permissions, permissions.UntracedMarkedKey); marked != "" || err != nil {
		return err
	}
	things, excluding, err := readThings(ctx, s)
	if err != nil {
		return err
	}
	if len(excluding) > 0 {
		s.Say(untracedNotice)
	}
	for folders := range slices.Chunk(excluding, originsAtOnce) {
		command := &wire.PermissionCommand{}
		for _, folder := range folders {
			command.EarlierOrigins = append(command.EarlierOrigins, &wire.EarlierOrigin{Object: keys.UntracedFolder, Folder: folder})
		}
		if _, err := s.Send(ctx, token.Permissions, operator.Write{Author: upgrade.Author}, command); err != nil {
			return err
		}
	}
	return markAll(ctx, s, things)
}

func markAll(ctx context.Context, s stores, things []string) error {
	var entries []*wire.RawWrite_Entry
	for _, name := range things {
		entries = append(entries, &wire.RawWrite_Entry{Key: permissions.UntracedKey(name), Value: []byte{1}})
	}
	entries = append(entries, &wire.RawWrite_Entry{Key: permissions.UntracedMarkedKey, Value: []byte{1}})
	for some := range slices.Chunk(entries, batchRecords) {
		if _, err := s.Write(ctx, token.Permissions, operator.Write{Author: upgrade.Author, Entries: some}); err != nil {
			return err
		}
	}
	return nil
}

// readThings returns the folders that have an end or a revocation, and if there are any, all documents and folders.
func readThings(ctx context.Context, s stores) (things, excluding []string, _ error) {
	isThing, excludes := map[string]bool{}, map[string]bool{}
	err := s.ScanAll(ctx, token.Permissions, func(ops []*wire.Op) error {
		for _, op := range ops {
			if folder := permissions.ExcludingFolder(op.Key, op.Value); folder != "" {
				excludes[folder] = true
			}
			if !keys.BucketOf(op.Key).HoldsFacts() {
				continue
			}
			if fact, err := keys.ParseFact(op.Key, op.Value); err == nil && fact.Relation == keys.Parent {
				isThing[fact.Name()], isThing["folder:"+string(fact.Target)] = true, true
			}
		}
		return nil
	})
	if err != nil || len(excludes) == 0 {
		return nil, nil, err
	}
	err = s.ScanAll(ctx, token.Versions, func(ops []*wire.Op) error { // a feed may have left a document in no folder
		for _, op := range ops {
			if isServedDocument(op.Key) {
				isThing["doc:"+string(keys.Name(op.Key))] = true
			}
		}
		return nil
	})
	return slices.Sorted(maps.Keys(isThing)), slices.Sorted(maps.Keys(excludes)), err
}
