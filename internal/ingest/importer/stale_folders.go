package importer

import (
	"context"
	"maps"
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/keys"
)

// A text file is stale if it is dated before one of its root that has been loaded, or has the text of a version of
// its own that was replaced within 30 days. It is loaded like any other, unless that could lift a restriction.

// dateTexts finds the stale text files. It returns those that must not be loaded, and then it records nothing.
func (l *loader) dateTexts(ctx context.Context, plan *tree.Plan, now time.Time) (refused []age.Stale, err error) {
	files := l.input.tree
	changes, why := files.Changes(plan), map[string]string{}
	for root, c := range changes {
		history, _, err := l.readHistory(ctx, keys.HistoryOfRoot(root))
		if err != nil {
			return nil, err
		}
		for _, stale := range history.Judge(age.Load{Files: c.Suspect, AsOf: l.asOf}, now) {
			path := files.PathOf(stale.File)
			why[stale.File], l.stale[path] = stale.Why, age.Stale{File: path, Why: stale.Why}
		}
	}
	doubts, err := plan.Doubts(slices.Collect(maps.Keys(why)))
	for _, id := range slices.Sorted(maps.Keys(doubts)) {
		refused = append(refused, age.Stale{File: files.PathOf(id), Why: why[id] + "; " + doubts[id]})
	}
	if err != nil || len(refused) > 0 {
		return refused, err
	}
	for root, c := range changes {
		forgot := false
		err := l.updateHistory(ctx, keys.HistoryOfRoot(root), func(history age.History) (next age.History) {
			next, forgot = history.AfterChanges(c.Kept, c.Replaced, now)
			awaited := history.StillAwaited(c.Suspect) // in case this import is interrupted
			for _, file := range c.Waiting {
				if why[file.Name] == "" && !slices.Contains(awaited, file.Digest) {
					awaited = append(awaited, file.Digest)
				}
			}
			return next.Awaiting(awaited)
		})
		if err != nil {
			return nil, err
		}
		if forgot {
			l.report.Warnings = append(l.report.Warnings, "too many files of a folder were replaced in 30 days to remember them all, "+
				"so an old copy of one is known as stale only by its date")
		}
	}
	return nil, nil
}
