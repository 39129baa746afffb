package e2e

import (
	"context"
	"encoding/json"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/rig"
)

// An emptySource has only its lease.
type emptySource struct{}

func (emptySource) Pass(context.Context, *connect.Turn) (*connect.Report, error) {
	return &connect.Report{}, nil
}

func (emptySource) Leased() []connect.Membership {
	return []connect.Membership{{Group: connect.Lease("files"), Member: connect.Everyone}}
}

// The connector's clock is five hours behind the cluster's. A feed's key tries to renew its lease first.
func TestALeaseNeedsTheScopeConnectAndGoesByTheClustersClock(t *testing.T) {
	c, _ := start(t, smallClusterWith(cluster.Embedding{}))
	feeds, connectors := createKey(t, c, "--scope=documents,permissions,lift", "feed"), createKey(t, c, "--scope=permissions,lift,connect", "connect")
	c.Kill(c.All()...)
	for _, name := range c.All() {
		c.StartWith(name, "--clock-offset", "5h")
	}
	c.WaitReady()
	as := func(key string) connect.Config {
		over := importer.Over(c.Client(client.Config{Key: key, RetryFor: rig.Patience}))
		return connect.Config{Name: "files", URL: &url.URL{Scheme: "smb"}, Cluster: over, MaxLag: time.Hour}
	}
	_, err := connect.Once(t.Context(), as(feeds), emptySource{})
	require.ErrorIs(t, err, connect.ErrScopes)
	_, err = connect.Once(t.Context(), as(connectors), emptySource{})
	require.NoError(t, err)

	page, err := as(connectors).Cluster.ListPermissions(t.Context(), &pb.ListPermissionsRequest{OnlyNotes: true})
	require.NoError(t, err)
	var note connect.Note
	require.NoError(t, json.Unmarshal(page.GetSourceNotes()[connect.NotePrefix+"files"], &note))
	require.WithinDuration(t, time.Now().Add(6*time.Hour), note.Until, time.Hour)
}
