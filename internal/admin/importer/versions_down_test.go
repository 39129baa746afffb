package importer_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer"
	"larkmoor.example/picket/internal/validate"
)

// withoutVersions keeps questions about documents waiting until back is closed.
type withoutVersions struct {
	*site
	back chan struct{}
}

func (w withoutVersions) wait(ctx context.Context) error {
	select {
	case <-w.back:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (w withoutVersions) CheckNames(ctx context.Context, req *picketv1.CheckNamesRequest) (*picketv1.CheckNamesResponse, error) {
	if slices.ContainsFunc(req.GetNames(), func(name string) bool { return strings.HasPrefix(name, "doc:") }) && w.wait(ctx) != nil {
		return nil, ctx.Err()
	}
	return &picketv1.CheckNamesResponse{}, nil
}

func (w withoutVersions) ListDocuments(ctx context.Context, req *picketv1.ListDocumentsRequest) (*picketv1.ListDocumentsResponse, error) {
	if err := w.wait(ctx); err != nil {
		return nil, err
	}
	return w.site.ListDocuments(ctx, req)
}

func TestASyncRestrictsWhileTheVersionStoreIsDown(t *testing.T) {
	const leaver, joiner, wall = "group:staff,member,user:zed", "group:staff,member,user:new", "doc:x,blocked,user:ana"
	const unchecked = "doc:y,blocked,user:ana"
	for _, isLarge := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, rows := withoutVersions{newSite(t), make(chan struct{})}, list("doc:x,viewer,group:staff", "group:staff,member,user:ana")
			s.syncRows(strings.Join(append(rows, leaver, ""), "\n"))
			if rows = append(rows, joiner); !isLarge {
				rows = append(rows, wall, unchecked)
			}
			for i := 0; isLarge && i < validate.MaxItems; i++ {
				rows = append(rows, fmt.Sprint("group:staff,member,user:", i))
			}
			s.writeText("acl.csv", folderViewers+strings.Join(rows, "\n")+"\n")
			done := make(chan error, 1)
			go func() {
				_, err := importer.Sync(t.Context(), s, list(s.path("acl.csv")), importer.SyncOptions{Source: "acl"})
				done <- err
			}()
			time.Sleep(time.Minute) // of the bubble's clock
			require.False(t, slices.Contains(s.rows(), leaver), isLarge)
			if !isLarge {
				require.Contains(t, s.rows(), wall)
				require.NotContains(t, s.rows(), unchecked, "it may be misspelt")
				require.NotContains(t, s.rows(), joiner)
			}
			close(s.back)
			require.NoError(t, <-done)
			require.True(t, slices.Contains(s.rows(), joiner), isLarge)
			require.Equal(t, !isLarge, slices.Contains(s.rows(), unchecked))
		})
	}
}
