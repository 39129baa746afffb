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

// Records of release 0.3.0 or earlier lack the folders that things have left, and those of 0.3.1 don't say whether they once
// were such. Only the store's history has those moves. Where that is gone, this file tells the permission store
// which things there are, and what they may have left. The rule for their moves is in permissions/upgrade_untraced.go.

const untracedNotice = "These records are of release 0.3.1 or earlier, and the history that says what has left a folder with an end or a revocation is gone. " +
	"So whoever such a row of that time names gains nothing by a move of anything that is here now. picket lift lists each, and frees its users."

// originsAtOnce keeps a write to milliseconds.
const originsAtOnce = 200

// markWhatIsDue does nothing under an earlier protocol. Then finalize calls it again.
func markWhatIsDue(ctx context.Context, s *operator.Session) error {
	if earliest, _, err := s.Protocols(ctx); err != nil || earliest < wire.RulesProtocol {
		return err
	}
	switch o, err := readOrigin(ctx, s); {
	case err != nil:
		return err
	case o == nil:
		return markUpgraded(ctx, s)
	case o.Backup.Format < rulesFormat:
		return markRestored(ctx, sessionStores{s})
	}
	return nil
}

// markRestored suspects every folder with an end or a revocation, since a restore brings no history.
func markRestored(ctx context.Context, s stores) error {
	return markUntraced(ctx, s, func(string) bool { return true })
}

// markUpgraded is for a cluster that was never restored. It marks nothing if the history is whole.
func markUpgraded(ctx context.Context, s *operator.Session) error {
	if earlier, err := readRecord(ctx, s, token.Permissions, permissions.EarlierExclusionsKey); earlier == "" || err != nil {
		return err
	}
	if marked, err := readRecord(ctx, s, token.Permissions, permissions.UntracedMarkedKey); marked != "" || err != nil {
		return err
	}
	suspects, err := upgrade.FoldersBeyondHistory(ctx, s)
	switch {
	case err != nil:
		return err
	case len(suspects) == 0:
		return markAll(ctx, sessionStores{s}, nil)
	}
	return markUntraced(ctx, sessionStores{s}, func(folder string) bool { return suspects[folder] })
}

// markUntraced does nothing if it has finished since the last replay, so a later release or finalize undoes no lift.
func markUntraced(ctx context.Context, s stores, isSuspect func(folder string) bool) error {
	if marked, err := readRecord(ctx, s, token.Permissions, permissions.UntracedMarkedKey); marked != "" || err != nil {
		return err
	}
	things, excluding, err := readThings(ctx, s, isSuspect)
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
	// A replay that has begun meanwhile brings more things, and must not find them called marked.
	done := append(swap(keys.RestoringKey, "", ""), &wire.RawWrite_Entry{Key: permissions.UntracedMarkedKey, Value: []byte{1}})
	for _, some := range append(slices.Collect(slices.Chunk(entries, batchRecords)), done) {
		if _, err := s.Write(ctx, token.Permissions, operator.Write{Author: upgrade.Author, Entries: some}); err != nil {
			return err
		}
	}
	return nil
}

// readThings returns the suspect folders that have an end or a revocation, and if there are any, all documents and folders.
func readThings(ctx context.Context, s stores, isSuspect func(string) bool) (things, excluding []string, _ error) {
	isThing, excludes := map[string]bool{}, map[string]bool{}
	err := s.ScanAll(ctx, token.Permissions, func(ops []*wire.Op) error {
		for _, op := range ops {
			if folder := permissions.ExcludingFolder(op.Key, op.Value); folder != "" && isSuspect(folder) {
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
