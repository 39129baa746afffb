package importer

import (
	"context"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/rules"
)

// A historian is a Cluster that can list its recorded changes.
type historian interface {
	ListChangesAcrossUpgrade(context.Context, *picketv1.ListChangesAcrossUpgradeRequest) (*picketv1.ListChangesResponse, error)
}

// judgeByPast returns the files that seem to have been replaced, though the note has no digest of them.
// If the history can't be read, that is all that may have been: the load's leavers must not wait for it.
func (s *session) judgeByPast(ctx context.Context, diff *rules.Diff, note rules.Note, load age.Load) (stale []age.Stale) {
	history, ok := s.cluster.(historian)
	suspects := diff.Suspects(note, load, time.Now())
	if !ok || len(suspects) == 0 {
		return nil
	}
	past, req := rules.Past{}, &picketv1.ListChangesAcrossUpgradeRequest{}
	for more := true; more; more = req.PageToken != "" {
		page, err := patiently(ctx, history.ListChangesAcrossUpgrade, req)
		if err != nil {
			for _, file := range suspects {
				stale = append(stale, age.Stale{
					File: file, Why: "it may be a file from before the upgrade, and the history can't be read: " + refusal.Message(err),
				})
			}
			return stale
		}
		for _, change := range page.GetChanges() {
			past.Add(change, s.sourceName())
		}
		req.PageToken = page.GetNextPageToken()
	}
	return past.Judge(suspects, diff, note, load)
}

// judgeImportByPast is judgeByPast for an import, which has not read the rules. It upgrades the note.
func (l *loader) judgeImportByPast(ctx context.Context, wanted *rules.Set, note *rules.Note, load age.Load) ([]age.Stale, error) {
	now := time.Now()
	if _, ok := l.cluster.(historian); !ok || len(load.Files) == 0 || !note.Upgraded(true, now).MayLackReplaced(now) {
		return nil, nil
	}
	current, err := l.readPermissions(ctx, withSources)
	if err != nil {
		return nil, err
	}
	*note = note.Upgraded(len(current.From(l.sourceName())) > 0, now)
	diff, _, err := l.compareRows(current, wanted, rules.Keep)
	if err != nil {
		return nil, err
	}
	return l.judgeByPast(ctx, diff, *note, load), nil
}
