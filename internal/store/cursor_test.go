package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAbandonedListingsCostOnlyTheirOwnLister(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, 0)
	var ops []*wire.Op
	for i := range 30 {
		ops = append(ops, set(fmt.Sprint(i), strings.Repeat("x", 50_000)))
	}
	at := g.write(ops...)
	begin := func(lister string) (goOn func() error) {
		page, _, err := g.client.ScanPage(t.Context(), 0, &wire.ScanRequest{AtLeast: at.Revision, Lister: lister})
		require.NoError(t, err)
		require.NotEmpty(t, page.Next)
		next := &wire.ScanRequest{Cursor: page.Cursor, Start: page.Next}
		return func() error {
			_, _, err := g.client.ScanPage(t.Context(), 0, next)
			return err
		}
	}
	node, other, abandoned := begin(""), begin("key:other"), begin("key:dashboard")
	for range 1100 { // more than a replica keeps
		begin("key:dashboard")
	}
	require.Error(t, abandoned())
	for _, goOn := range []func() error{node, other, begin(""), begin("key:other"), begin("key:dashboard")} {
		require.NoError(t, goOn())
	}
}

func TestReadingAheadDoesNotEndAListing(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, 0)
	var ops []*wire.Op
	for i := range 30 {
		ops = append(ops, set(fmt.Sprint(i), strings.Repeat("x", 50_000)))
	}
	page, _, err := g.client.ScanPage(t.Context(), 0, &wire.ScanRequest{AtLeast: g.write(ops...).Revision, Lister: "key:a"})
	require.NoError(t, err)
	ahead, _, err := g.client.ScanPage(t.Context(), 0, &wire.ScanRequest{Cursor: page.Cursor, Start: []byte{0xff, 0xff}, Buckets: keys.NewSet(keys.Principals)})
	require.NoError(t, err)
	require.Empty(t, ahead.Next)
	time.Sleep(7 * time.Second) // longer than a scan that has ended is kept
	_, _, err = g.client.ScanPage(t.Context(), 0, &wire.ScanRequest{Cursor: page.Cursor, Start: page.Next})
	require.NoError(t, err)
}
