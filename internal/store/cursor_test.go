package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
