package migrate

import (
	"context"
	"maps"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// HasExclusions reports whether any folder has an end or a revocation.
func (s Permissions) HasExclusions(ctx context.Context) (bool, error) {
	exclusions, err := s.readExclusions(ctx)
	return len(exclusions) > 0, err
}

// FoldersBeyondHistory returns those with an end or a revocation that is older than the history which the store still has.
// RecoverOrigins can't tell what has left them. Any other began after all the moves that have been dropped.
func (s Permissions) FoldersBeyondHistory(ctx context.Context) (map[string]bool, error) {
	exclusions, err := s.readExclusions(ctx)
	if err != nil {
		return nil, err
	}
	now, err := s.get(ctx, nil)
	if err != nil || now.Position.KeptAfter == 0 {
		return nil, err
	}
	var older map[string]string
	at := now.Position
	log := past.Log{Client: s.Client, History: at.Point.History, Retry: s.Retry}
	err = log.FromOldest(ctx, at, func(after uint64) (err error) {
		older = maps.Clone(exclusions)
		for after < at.Point.Revision && err == nil {
			var changes []*wire.Change
			changes, after, err = log.Page(ctx, after, keys.NewSet(keys.Folders, keys.Pinned), true)
			dropBegun(older, changes)
		}
		return err
	})
	folders := map[string]bool{}
	for _, folder := range older {
		folders[folder] = true
	}
	return folders, err
}

// dropBegun deletes, by their keys, the exclusions that some changes have made.
func dropBegun(exclusions map[string]string, changes []*wire.Change) {
	for _, change := range changes {
		for _, op := range change.Ops {
			if beginsExclusion(op) {
				delete(exclusions, string(op.Key))
			}
		}
	}
}
