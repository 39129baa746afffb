package connect

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// gate puts a wall of the share's on a file, or takes it down.
func gate(doc string, isUp bool) *picketv1.WritePermissionsRequest {
	row := &picketv1.Relationship{Object: "doc:share/" + doc, Relation: "blocked", Subject: Own("share", "any:1")}
	change := &picketv1.PermissionChange{Source: keys.ByHand, Change: &picketv1.PermissionChange_Remove{Remove: row}}
	if isUp {
		change = &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row}}
	}
	return &picketv1.WritePermissionsRequest{Source: RuleSource, AllowUnknown: true, Changes: []*picketv1.PermissionChange{change}}
}

func (c *stubCluster) begin(t *testing.T, state string) *Turn {
	config := c.config("share")
	config.StateDir = state
	turn, err := beginTurn(t.Context(), config, false)
	require.NoError(t, err)
	return turn
}

func (c *stubCluster) countRows(t *testing.T) int {
	page, err := c.ListPermissions(t.Context(), &picketv1.ListPermissionsRequest{})
	require.NoError(t, err)
	return len(page.GetPermissions())
}

// A connector is paused in a pass, and a second closes a file. The first wakes, and means to open it.
func TestAnOvertakenPassClosesAndOpensNothing(t *testing.T) {
	for _, protocol := range []uint32{wire.MendsProtocol - 1, wire.MendsProtocol} {
		c, ctx := &stubCluster{store: permissionstest.New(t)}, t.Context()
		c.store.Protocol = protocol
		first, second := c.begin(t, "/first"), c.begin(t, "/second")
		_, err := second.Close(ctx, gate("a", true))
		require.NoError(t, err)

		_, err = first.Open(ctx, gate("a", false))
		require.ErrorIs(t, err, ErrOvertaken)
		_, err = first.Cluster().PutDocuments(ctx, &picketv1.PutDocumentsRequest{})
		require.ErrorIs(t, err, ErrOvertaken)
		_, err = first.Close(ctx, gate("b", true))
		require.NoError(t, err)
		require.ErrorIs(t, first.renew(ctx, stubDirectory{}), ErrOvertaken)
		_, err = second.Open(ctx, gate("b", false))
		require.ErrorIs(t, err, ErrOvertaken)
		require.Equal(t, 2, c.countRows(t))

		// A lost answer overtakes nobody.
		next := c.begin(t, "/second")
		c.loseAnswer = true
		_, err = next.Open(ctx, gate("a", false))
		require.Error(t, err)
		_, err = next.Open(ctx, gate("b", false))
		require.NoError(t, err)
		require.Equal(t, protocol < wire.MendsProtocol, c.countRows(t) == 1, "before protocol 9 the lost answer was that of the note alone")
	}
}

// A killed connector's last write lands after the next one has begun.
func TestAPassIsMadeAgainAfterItsPredecessorsLateWrite(t *testing.T) {
	c := &stubCluster{store: permissionstest.New(t)}
	killed, passes := c.begin(t, ""), 0
	_, err := Once(t.Context(), c.config("share"), stubDirectory{inPass: func() {
		if passes++; passes == 1 {
			_, err := killed.Close(t.Context(), gate("a", true))
			require.NoError(t, err)
		}
	}})
	require.NoError(t, err)
	require.Equal(t, 2, passes)
}

func TestALeaseGoesByTheClustersClock(t *testing.T) {
	for _, ahead := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
		c := &stubCluster{store: permissionstest.New(t)}
		c.store.Ahead = ahead
		before := time.Now()
		_, err := Once(t.Context(), c.config("a"), stubDirectory{})
		require.NoError(t, err)
		page, err := c.ListPermissions(context.Background(), &picketv1.ListPermissionsRequest{})
		require.NoError(t, err)
		const rounding = time.Second
		end := page.GetPermissions()[0].GetAdd().GetUntil().AsTime().Add(-ahead - time.Hour)
		require.WithinRange(t, end, before.Add(-rounding), time.Now().Add(rounding))
	}
}
