package importer_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/validate"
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

func (w withoutVersions) ListRoots(ctx context.Context, req *picketv1.ListRootsRequest) (*picketv1.ListRootsResponse, error) {
	if err := w.wait(ctx); err != nil {
		return nil, err
	}
	return w.site.ListRoots(ctx, req)
}

func TestAnImportWithDocumentsRestrictsWhileTheVersionStoreIsDown(t *testing.T) {
	early := list("user:cy,suspended,true", "doc:x,blocked,user:ana", "doc:x,level,2", "user:ana,level,1")
	late := list("doc:x,viewer,user:new", "doc:news,blocked,user:ana", "doc:x,parent,folder:open")
	for documents, content := range map[string]string{"news.jsonl": `{"id": "news", "chunks": [{"text": "Lunch is at noon."}]}`, "news.md": "Lunch."} {
		synctest.Test(t, func(t *testing.T) {
			s := withoutVersions{newSite(t), make(chan struct{})}
			s.syncRows("doc:x,viewer,user:cy\ndoc:x,viewer,user:ana\nuser:ana,level,3\n")
			s.writeText("more.csv", strings.Join(slices.Concat(early, late), "\n")+"\n")
			s.writeText(documents, content)
			done := make(chan error, 1)
			go func() {
				_, err := importer.Import(t.Context(), s, list(s.path("more.csv"), s.path(documents)), importer.Options{Source: "acl"})
				done <- err
			}()
			time.Sleep(time.Minute) // of the bubble's clock
			require.Subset(t, s.rows(), early)
			require.False(t, slices.ContainsFunc(s.rows(), func(row string) bool { return slices.Contains(late, row) }))
			close(s.back)
			require.NoError(t, <-done)
			require.Subset(t, s.rows(), slices.Concat(early, late))
		})
	}
}

// reorganised returns a night's rows, in which anything may have moved, and the last people may have left.
func reorganised(r *rand.Rand, night int) string {
	rows := list(fmt.Sprintf("doc:new%d,blocked,user:u0", night), "folder:f0,level,2", "folder:f0,blocked,group:g0")
	for i := range 4 {
		maybe := list(
			fmt.Sprintf("folder:f%d,parent,folder:f%d", i+1, r.IntN(i+1)), fmt.Sprintf("doc:d%d,parent,folder:f%d", i, r.IntN(5)),
			fmt.Sprintf("group:g%d,member,user:u%d", r.IntN(5), i), fmt.Sprintf("group:g%d,member,group:g%d", r.IntN(i+1), i+1),
			fmt.Sprintf("folder:f%d,viewer,group:g%d", i+1, r.IntN(5)), fmt.Sprintf("folder:f%d,blocked,user:u%d", r.IntN(5), i),
		)
		rows = append(rows, slices.DeleteFunc(maybe, func(string) bool { return r.IntN(5) == 0 })...)
	}
	return strings.Join(append(rows, numbered(15*(1+r.IntN(3)), "doc:handbook,viewer,user:staff%d")...), "\n") + "\n"
}

func TestASyncThatMeetsAPauseEndsAsOneThatDoesNot(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			r, plain, paused := rand.New(rand.NewPCG(seed, 50)), newSite(t), newSite(t)
			sync := func(at *site, rows string, pause time.Duration) *importer.SyncReport {
				s := withoutVersions{at, make(chan struct{})}
				time.AfterFunc(pause, func() { close(s.back) })
				s.writeText("acl.csv", rows)
				report, err := importer.Sync(t.Context(), s, list(s.path("acl.csv")),
					importer.SyncOptions{Source: "acl", MaxRemovals: new(100), AsOf: time.Now()})
				require.NoError(t, err, "seed %d", seed)
				return report
			}
			for night := range 4 {
				rows := reorganised(r, night)
				want, got := sync(plain, rows, 0), sync(paused, rows, time.Minute)
				require.Equal(t, plain.rows(), paused.rows(), "seed %d, night %d", seed, night)
				for i := range min(len(want.Held), len(got.Held)) { // of two true reasons, the order of writes picks one
					got.Held[i].Reason = want.Held[i].Reason
				}
				require.Equal(t, want, got, "seed %d, night %d", seed, night)
			}
		})
	}
}
