package sambatest

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/importer"
)

// OutwaitLease gives a source a short lease, and returns at the moment by which that must have ended.
// A slow machine gets a longer one, but a pass may be refused only if it has really taken its lag.
func OutwaitLease[Report any](t testing.TB, c *client.Client, source string, pass func(flags ...string) (Report, error)) {
	t.Helper()
	lease := func() (note connect.Note) {
		page, err := importer.Over(c).ListPermissions(t.Context(), &picketv1.ListPermissionsRequest{OnlyNotes: true})
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(page.GetSourceNotes()[connect.NotePrefix+source], &note))
		return note
	}
	before := lease()
	for lag := 2 * time.Second; ; lag *= 2 {
		began := time.Now()
		_, err := pass("--max-lag", lag.String())
		if err == nil {
			readAt := lease().ReadAt
			const clockUncertainty = 500 * time.Millisecond // the cluster dates a pass by the lower end of that
			require.WithinRange(t, readAt, began.Add(-clockUncertainty), time.Now())
			time.Sleep(time.Until(readAt.Add(lag)))
			return
		}
		require.ErrorContains(t, err, "longer than --max-lag")
		require.GreaterOrEqual(t, time.Since(began), lag)
		require.Equal(t, before, lease())
	}
}
