package importer

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/age"
	"larkmoor.example/picket/internal/admin/importer/rules"
	"larkmoor.example/picket/internal/refusal"
)

// A historian is a Cluster that can list its recorded changes.
type historian interface {
	ListChanges(context.Context, *picketv1.ListChangesRequest) (*picketv1.ListChangesResponse, error)
}

// withPast gives the note of a source that release 0.1.1 synced last the files that were replaced under that release.
// If the history can't be read, it returns a warning: the sync's leavers must not wait for it.
func (s *session) withPast(ctx context.Context, note rules.Note, own []rules.Rule) (_ rules.Note, warnings []string) {
	history, ok := s.cluster.(historian)
	if !ok || !note.LacksDigests() {
		return note, nil
	}
	const warning = "a copy of a file that this source replaced before the upgrade may be taken for a new one, since "
	past, req := rules.Past{}, &picketv1.ListChangesRequest{From: timestamppb.New(time.Now().Add(-age.Memory))}
	for more := true; more; more = req.PageToken != "" {
		page, err := patiently(ctx, history.ListChanges, req)
		if err != nil {
			return note, []string{warning + "the history can't be read: " + refusal.Message(err)}
		}
		for _, change := range page.GetChanges() {
			past.Add(change, s.sourceName())
		}
		req.PageToken = page.GetNextPageToken()
	}
	if len(past) > rules.MostPastWrites {
		warnings = append(warnings, warning+"it has written too often to remember them all")
	}
	return note.WithPast(past, own), warnings
}

// withPastOnce is withPast for an import, which has not read the rules. The note that it saves has the past from then on.
func (l *loader) withPastOnce(ctx context.Context, note rules.Note) (rules.Note, error) {
	if !note.LacksDigests() || len(note.Current) > 0 {
		return note, nil
	}
	current, err := l.readPermissions(ctx, withSources)
	if err != nil {
		return note, err
	}
	note, warnings := l.withPast(ctx, note, current.From(l.sourceName()))
	l.report.Warnings = append(l.report.Warnings, warnings...)
	return note, nil
}
