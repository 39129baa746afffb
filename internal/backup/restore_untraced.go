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
	return markIfUnfinished(ctx, sessionStores{s})
}

// markIfUnfinished is for a backup that was taken after the protocol rose, and before finalize had marked everything.
func markIfUnfinished(ctx context.Context, s stores) error {
	if earlier, err := readRecord(ctx, s, token.Permissions, permissions.EarlierExclusionsKey); earlier == "" || err != nil {
		return err
	}
	return markRestored(ctx, s)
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
		return noteAllMarked(ctx, sessionStores{s})
	}
	return markUntraced(ctx, sessionStores{s}, func(folder string) bool { return suspects[folder] })
}

// markUntraced does nothing if it has finished since the last replay, so a later release or finalize undoes no lift.
func markUntraced(ctx context.Context, s stores, isSuspect func(folder string) bool) error {
	if marked, err := readRecord(ctx, s, token.Permissions, permissions.UntracedMarkedKey); marked != "" || err != nil {
		return err
	}
	excluding, err := readExcluding(ctx, s, isSuspect)
	if err != nil {
		return err
	}
	if len(excluding) == 0 {
		return noteAllMarked(ctx, s)
	}
	s.Say(untracedNotice)
	for folders := range slices.Chunk(excluding, originsAtOnce) {
		command := &wire.PermissionCommand{}
		for _, folder := range folders {
			command.EarlierOrigins = append(command.EarlierOrigins, &wire.EarlierOrigin{Object: keys.UntracedFolder, Folder: folder})
		}
		if _, err := s.Send(ctx, token.Permissions, operator.Write{Author: upgrade.Author}, command); err != nil {
			return err
		}
	}
	if err := markThings(ctx, s, token.Permissions, filedThings); err != nil {
		return err
	}
	if err := markThings(ctx, s, token.Versions, servedThings); err != nil { // a feed may have left a document in no folder
		return err
	}
	return noteAllMarked(ctx, s)
}

// noteAllMarked fails if a replay has begun meanwhile. That brings more things, and must not find them called marked.
func noteAllMarked(ctx context.Context, s stores) error {
	done := append(swap(keys.RestoringKey, "", ""), &wire.RawWrite_Entry{Key: permissions.UntracedMarkedKey, Value: []byte{1}})
	_, err := s.Write(ctx, token.Permissions, operator.Write{Author: upgrade.Author, Entries: done})
	return err
}

// readExcluding returns the suspect folders that have an end or a revocation.
func readExcluding(ctx context.Context, s stores, isSuspect func(string) bool) ([]string, error) {
	excludes := map[string]bool{}
	err := s.ScanAll(ctx, token.Permissions, func(ops []*wire.Op) error {
		for _, op := range ops {
			if folder := permissions.ExcludingFolder(op.Key, op.Value); folder != "" && isSuspect(folder) {
				excludes[folder] = true
			}
		}
		return nil
	})
	return slices.Sorted(maps.Keys(excludes)), err
}

// markThings marks those that a store's records name. It holds one batch of them at a time.
func markThings(ctx context.Context, s stores, of token.Store, namesIn func(*wire.Op) []string) error {
	batch := map[string]bool{}
	err := s.ScanAll(ctx, of, func(ops []*wire.Op) error {
		for _, op := range ops {
			for _, name := range namesIn(op) {
				batch[name] = true
			}
			if len(batch) >= batchRecords-1 {
				if err := markBatch(ctx, s, batch); err != nil {
					return err
				}
				clear(batch)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return markBatch(ctx, s, batch)
}

// markBatch writes no mark twice: most documents are in both stores, and most folders in several batches.
func markBatch(ctx context.Context, s stores, things map[string]bool) error {
	req := &wire.GetRequest{}
	for _, name := range slices.Sorted(maps.Keys(things)) {
		req.Keys = append(req.Keys, permissions.UntracedKey(name))
	}
	marked, err := s.Read(ctx, token.Permissions, req)
	var entries []*wire.RawWrite_Entry
	for _, key := range req.Keys {
		if marked.Values[string(key)] == nil {
			entries = append(entries, &wire.RawWrite_Entry{Key: key, Value: []byte{1}})
		}
	}
	if err == nil && len(entries) > 0 {
		_, err = s.Write(ctx, token.Permissions, operator.Write{Author: upgrade.Author, Entries: entries})
	}
	return err
}

func filedThings(op *wire.Op) []string {
	if !keys.BucketOf(op.Key).HoldsFacts() {
		return nil
	}
	if fact, err := keys.ParseFact(op.Key, op.Value); err == nil && fact.Relation == keys.Parent {
		return []string{fact.Name(), "folder:" + string(fact.Target)}
	}
	return nil
}

func servedThings(op *wire.Op) []string {
	if isServedDocument(op.Key) {
		return []string{"doc:" + string(keys.Name(op.Key))}
	}
	return nil
}
