package backup

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/lab/questionstest"
)

// A feedsCluster is what a sync of documents calls.
type feedsCluster struct {
	picketv1connect.ExportServiceClient
	picketv1connect.PermissionServiceClient
	picketv1connect.ReviewServiceClient
	*loadingtest.Store
}

func (c feedsCluster) ListDocuments(ctx context.Context, req *picketv1.ListDocumentsRequest) (*picketv1.ListDocumentsResponse, error) {
	return c.Store.ListDocuments(ctx, req)
}

func (feedsCluster) RetractDocuments(context.Context, *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error) {
	panic("these feeds delete nothing")
}

// pipe syncs a table with a row that stays, and the row "a" if it is given: as "text", or "version text".
func (s *site) pipe(a string) error {
	lines := `{"id": "stays", "text": "Stays."}` + "\n"
	if version, text, isNumbered := strings.Cut(a, " "); isNumbered {
		lines += fmt.Sprintf(`{"id": "a", "source_version": %s, "text": %q}`, version, text)
	} else if a != "" {
		lines += fmt.Sprintf(`{"id": "a", "text": %q}`, a)
	}
	var report *importer.SyncReport
	s.edit(true, func() {
		var err error
		cluster := feedsCluster{ReviewServiceClient: questionstest.New(s.permissions, s.versions), Store: s.versions}
		report, err = importer.Sync(s.t.Context(), cluster, []string{"-"}, importer.SyncOptions{Source: "claims", Stdin: strings.NewReader(lines)})
		require.NoError(s.t, err)
	})
	return report.Refusal
}

func (s *site) mustPipe(exports ...string) {
	for _, a := range exports {
		require.NoError(s.t, s.pipe(a), a)
	}
}

func (s *site) servesRow() bool { return !s.version("a").Retracted }

// An export is piped in after a restore, and the old cluster's disks turn up only then.
func TestALateCatchUpWithdrawsWhatTheOldClusterHasOutdated(t *testing.T) {
	for name, c := range map[string]struct {
		backedUp string
		there    []string
		here     string
		stays    bool
	}{
		"deleted":                  {"first", []string{"second", ""}, "second", false},
		"replaced":                 {"first", []string{"second", "third"}, "second", false},
		"replaced twice":           {"first", []string{"second", "third", "fourth"}, "second", false},
		"a higher version":         {"1 first", []string{"3 third"}, "2 second", false},
		"a deleted higher version": {"1 first", []string{"3 third", ""}, "2 second", false},
		"the last export":          {"first", []string{"second", "third"}, "third", true},
		"a new export":             {"first", []string{"second"}, "third", true},
		"a new version":            {"1 first", []string{"2 second", ""}, "3 third", true},
	} {
		t.Run(name, func(t *testing.T) {
			old := newSite(t)
			old.hasText = true
			old.mustPipe(c.backedUp)
			here := old.restored()
			old.mustPipe(c.there...)
			here.mustPipe(c.here)
			l, _ := here.listFrom(old)
			require.Empty(t, here.apply(l.list, true))
			require.Equal(t, c.stays, here.servesRow())

			_ = here.pipe(c.here)
			require.Equal(t, c.stays, here.servesRow(), "the same export again")
			last := c.there[len(c.there)-1]
			if !c.stays {
				here.mustPipe(last)
				require.Equal(t, last != "", here.servesRow(), "the old cluster's last export")
			}
			here.mustPipe("9 ninth", "")
			require.False(t, here.servesRow())
		})
	}
}

func TestARowThatARestoreToAnEarlierTimeBringsBackIsWithdrawnAgain(t *testing.T) {
	old := newSite(t)
	old.hasText = true
	old.mustPipe("first")
	here := old.restored()
	here.origin.Earlier = true
	old.mustPipe("", "", "")
	l, _ := here.listFrom(old)
	require.Empty(t, here.apply(l.list, true))
	require.True(t, here.servesRow())
	here.mustPipe("")
	require.False(t, here.servesRow())
}

// The old cluster has withdrawn version 5, and so has stored 4.
func TestACatchUpLetsNoSupersededSourceVersionReturn(t *testing.T) {
	old := newSite(t)
	old.hasText = true
	old.mustPipe("1 first")
	here := old.restored()
	old.mustPipe("5 fifth", "")
	here.mustPipe("2 second")
	l, _ := here.listFrom(old)
	require.Empty(t, here.apply(l.list, true))
	here.mustPipe("4 fourth")
	require.False(t, here.servesRow())
	here.mustPipe("5 mended")
	require.True(t, here.servesRow())
}
