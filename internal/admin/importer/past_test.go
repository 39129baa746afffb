package importer_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer"
)

// recorded is a world with a history, or with none for a key that may not read it.
type recorded struct {
	*world
	changes []*picketv1.RecordedChange
}

func (r recorded) ListChanges(context.Context, *picketv1.ListChangesRequest) (*picketv1.ListChangesResponse, error) {
	if r.changes == nil {
		return nil, errors.New("no scope audit")
	}
	return &picketv1.ListChangesResponse{Changes: r.changes}, nil
}

func TestAFileThatWasReplacedUnderRelease011IsStale(t *testing.T) {
	monday := list(bensRow, "doc:d,parent,folder:open", "user:cy,level,3", "group:staff,member,user:cy")
	tuesday := list("user:al,suspended,true", "doc:d,parent,folder:vault", "user:cy,level,1", "group:staff,member,user:cy")
	change := func(revision uint64, source, action, object, subject, detail string) *picketv1.RecordedChange {
		return &picketv1.RecordedChange{
			Time: timestamppb.Now(), Revision: revision, Sources: list(source), Action: action, Object: object, Subject: subject, Detail: detail,
		}
	}
	history := []*picketv1.RecordedChange{
		change(2, "hr", "left", "group:staff", "user:ben", ""), change(2, "hr", "suspended", "user:al", "", ""),
		change(2, "hr", "moved", "doc:d", "folder:vault", "from folder:open"), change(2, "hr", "level set", "user:cy", "", "from 3 to 1"),
		change(2, "hr", "expiry set", "doc:d", "", "never"), change(3, "legal", "walled", "doc:d", "user:cy", ""),
	}
	upgraded := func() *world {
		w := newWorld(t)
		_, err := w.try(&picketv1.WritePermissionsRequest{
			Source: "hr", AllowUnknown: true, SourceNote: []byte(`{"format": 1, "last": [{"file": "f.csv"}]}`),
		}, tuesday...)
		require.NoError(t, err)
		return w
	}
	sync := func(r recorded, rows ...string) (*importer.SyncReport, error) {
		return importer.Sync(t.Context(), r, r.file(rows...), importer.SyncOptions{Source: "hr"})
	}

	r := recorded{upgraded(), history}
	_, err := importer.Import(t.Context(), r, r.file(monday...), importer.Options{Source: "hr"})
	require.ErrorContains(t, err, "stale")
	r = recorded{upgraded(), history}
	for _, honest := range [][]string{tuesday, append(tuesday, "group:staff,member,user:new")} {
		_, err = sync(r, monday...)
		require.ErrorContains(t, err, "stale")
		require.False(t, r.has(bensRow))
		_, err = sync(r, honest...)
		require.NoError(t, err)
		r.holds(honest)
	}

	report, err := sync(recorded{world: upgraded()}, tuesday...)
	require.NoError(t, err)
	require.Len(t, report.Warnings, 1)
}
