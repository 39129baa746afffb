package connect

import (
	"context"
	"io"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
)

// A board keeps notes, and lets something happen after each write of the share's.
type board struct {
	importer.Cluster
	notes      map[string][]byte
	afterShare func()
}

func (b *board) ListPermissions(context.Context, *picketv1.ListPermissionsRequest) (*picketv1.ListPermissionsResponse, error) {
	return &picketv1.ListPermissionsResponse{SourceNotes: b.notes, DatesMissingRows: true}, nil
}

func (b *board) WritePermissions(_ context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	b.notes[req.Source] = req.SourceNote
	if req.Source == NotePrefix+"share" {
		b.afterShare()
	}
	return &picketv1.WritePermissionsResponse{}, nil
}

type stubDirectory struct {
	domain  string
	trusted []string
	inPass  func()
}

func (d stubDirectory) Domains() (string, []string) { return d.domain, d.trusted }
func (stubDirectory) Leased() []Membership          { return nil }

func (d stubDirectory) Pass(context.Context) (*Report, error) {
	if d.inPass != nil {
		d.inPass()
	}
	return &Report{}, nil
}

// The share's server is in the domain A, which trusts B. C has nothing to do with it.
func TestAShareWaitsForPassesOfItsOwnDirectoriesThatBeganAfterIt(t *testing.T) {
	b := &board{notes: map[string][]byte{}}
	config := func(name string) Config {
		return Config{Name: name, URL: &url.URL{}, Cluster: b, MaxLag: time.Hour, Progress: Lines(io.Discard, time.Hour)}
	}
	pass := func(name string, d stubDirectory) {
		_, err := Once(t.Context(), config(name), d)
		require.NoError(t, err)
	}
	share := func() Note {
		notes, err := readNotes(t.Context(), b)
		require.NoError(t, err)
		return notes["share"]
	}
	pass("c", stubDirectory{domain: "C"})
	require.ErrorContains(t, AwaitDirectories(t.Context(), config("share"), "A"), "no connected directory")
	directories := map[string]stubDirectory{"a": {domain: "A", trusted: []string{"B"}}, "b": {domain: "B", trusted: []string{"C"}}}
	for name, d := range directories {
		pass(name, d)
	}

	// A pass that is under way when the share asks gives no answer.
	early := directories["a"]
	early.inPass = func() {
		ctx, cancel := context.WithCancel(t.Context())
		b.afterShare = cancel
		require.ErrorIs(t, AwaitDirectories(ctx, config("share"), "A"), context.Canceled)
	}
	pass("a", early)
	notes, err := readNotes(t.Context(), b)
	require.NoError(t, err)
	require.NotEmpty(t, share().Question)
	require.Empty(t, notes["a"].Answers)

	// Nor does an answer to an earlier question count.
	pass("a", directories["a"])
	var waits [][]string
	b.afterShare = func() {
		behind := share().WaitsFor
		waits = append(waits, behind)
		if len(behind) > 0 {
			pass(behind[0], directories[behind[0]])
		}
	}
	require.NoError(t, AwaitDirectories(t.Context(), config("share"), "A"))
	require.Equal(t, [][]string{{"a", "b"}, {"b"}, nil}, waits)
}
