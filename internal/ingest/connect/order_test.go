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
	"larkmoor.example/picket/internal/lab/permissionstest"
)

// A stubCluster is the real permission store, and lets something happen after each write of the share's.
type stubCluster struct {
	importer.Cluster
	store      *permissionstest.Store
	afterShare func()
	// loseAnswer makes the next write seem to have failed.
	loseAnswer bool
}

func (c *stubCluster) ListPermissions(ctx context.Context, req *picketv1.ListPermissionsRequest) (*picketv1.ListPermissionsResponse, error) {
	return c.store.ListPermissions(ctx, req)
}

func (c *stubCluster) WritePermissions(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	resp, err := c.store.WritePermissions(ctx, req)
	if c.afterShare != nil && req.NoteSwaps[0].Source == NotePrefix+"share" {
		c.afterShare()
	}
	if c.loseAnswer {
		c.loseAnswer = false
		return nil, io.ErrUnexpectedEOF
	}
	return resp, err
}

func (c *stubCluster) config(name string) Config {
	scheme := map[bool]string{true: "smb", false: "ldaps"}[name == "share"]
	return Config{Name: name, URL: &url.URL{Scheme: scheme}, Cluster: c, MaxLag: time.Hour, Progress: Lines(io.Discard, time.Hour)}
}

type stubDirectory struct {
	domain  string
	trusted []string
	inPass  func()
}

func (d stubDirectory) Domains() (string, []string) { return d.domain, d.trusted }
func (stubDirectory) Question() string              { return "" }
func (d stubDirectory) Leased() []Membership        { return []Membership{{Lease("of" + d.domain), Everyone}} }

func (d stubDirectory) Pass(context.Context, *Turn) (*Report, error) {
	if d.inPass != nil {
		d.inPass()
	}
	return &Report{}, nil
}

// The share's server is in the domain A, which trusts B. C has nothing to do with it.
func TestAShareWaitsForPassesOfItsOwnDirectoriesThatBeganAfterIt(t *testing.T) {
	b := &stubCluster{store: permissionstest.New(t)}
	config := b.config
	turn, err := beginTurn(t.Context(), config("share"), false)
	require.NoError(t, err)
	pass := func(name string, d stubDirectory) {
		_, err := Once(t.Context(), config(name), d)
		require.NoError(t, err)
	}
	share := func() Note {
		now, err := readBoard(t.Context(), b)
		require.NoError(t, err)
		return now.notes["share"]
	}
	pass("c", stubDirectory{domain: "C"})
	require.ErrorContains(t, turn.AwaitDirectories(t.Context(), "A"), "no connected directory")
	directories := map[string]stubDirectory{"a": {domain: "A", trusted: []string{"B"}}, "b": {domain: "B", trusted: []string{"C"}}}
	for name, d := range directories {
		pass(name, d)
	}

	// A pass that is under way when the share asks gives no answer.
	early := directories["a"]
	early.inPass = func() {
		ctx, cancel := context.WithCancel(t.Context())
		b.afterShare = cancel
		require.ErrorIs(t, turn.AwaitDirectories(ctx, "A"), context.Canceled)
	}
	pass("a", early)
	now, err := readBoard(t.Context(), b)
	require.NoError(t, err)
	require.NotEmpty(t, share().Question)
	require.Empty(t, now.notes["a"].Answers)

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
	require.NoError(t, turn.AwaitDirectories(t.Context(), "A"))
	require.Equal(t, [][]string{{"a", "b"}, {"b"}, nil}, waits)
}
