package importer_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
)

// recorded is a world with a history, or with one that can't be read.
type recorded struct {
	*world
	changes []*picketv1.RecordedChange
}

func (r recorded) ListChangesAcrossUpgrade(
	context.Context, *picketv1.ListChangesAcrossUpgradeRequest,
) (*picketv1.ListChangesResponse, error) {
	if r.changes == nil {
		return nil, errors.New("damaged")
	}
	return &picketv1.ListChangesResponse{Changes: r.changes}, nil
}

func TestAFileThatWasReplacedUnderRelease011IsStale(t *testing.T) {
	monday := list(bensRow, "doc:d,parent,folder:open", "user:cy,level,3", "group:staff,member,user:cy")
	tuesday := list("user:al,suspended,true", "doc:d,parent,folder:vault", "user:cy,level,1", "group:staff,member,user:cy")
	change := func(revision uint64, source, action, object, subject, detail string) *picketv1.RecordedChange {
		return &picketv1.RecordedChange{
			Time: timestamppb.Now(), Revision: revision, Sources: list(source), Action: action, Object: object, Subject: subject, Detail: detail,
		}
	}
	history := []*picketv1.RecordedChange{
		change(2, "hr", "left", "group:staff", "user:ben", ""), change(2, "hr", "suspended", "user:al", "", ""),
		change(2, "hr", "moved", "doc:d", "folder:vault", "from folder:open"), change(2, "hr", "level set", "user:cy", "", "from 3 to 1"),
		change(2, "hr", "expiry set", "doc:d", "", "never"), change(3, "legal", "walled", "doc:d", "user:cy", ""),
	}
	upgraded := func() *world {
		w := newWorld(t)
		_, err := w.try(&picketv1.WritePermissionsRequest{
			Source: "hr", AllowUnknown: true, SourceNote: []byte(`{"format": 1, "last": [{"file": "f.csv"}]}`),
		}, tuesday...)
		require.NoError(t, err)
		return w
	}
	sync := func(r recorded, rows ...string) (*importer.SyncReport, error) {
		return importer.Sync(t.Context(), r, r.file(rows...), importer.SyncOptions{Source: "hr"})
	}

	r := recorded{upgraded(), history}
	_, err := importer.Import(t.Context(), r, r.file(monday...), importer.Options{Source: "hr"})
	require.ErrorContains(t, err, "stale")
	r = recorded{upgraded(), history}
	for _, honest := range [][]string{tuesday, append(tuesday, "group:staff,member,user:new")} {
		_, err = sync(r, monday...)
		require.ErrorContains(t, err, "stale")
		require.False(t, r.has(bensRow))
		_, err = sync(r, honest...)
		require.NoError(t, err)
		r.holds(honest)
	}

	r = recorded{world: upgraded()}
	_, err = sync(r, tuesday...)
	require.NoError(t, err)
	_, err = sync(r, monday...)
	require.ErrorContains(t, err, "the history can't be read")
	require.False(t, r.has(bensRow))
}

// The twin remembers every file. People leave, come back and are hired, in one to three files, under one release or several.
func TestAReplacedFileIsStaleWhicheverReleaseReplacedIt(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, r := rand.New(rand.NewPCG(seed, 11)), recorded{world: newWorld(t)}
			files, revision := make([][]string, 1+seed%3), uint64(0)
			replaced := make([][][]string, len(files))
			record := func(action, row, maker string) {
				cells := strings.Split(row, ",")
				r.changes = append(r.changes, &picketv1.RecordedChange{
					Time: timestamppb.Now(), Revision: revision, Sources: list("hr"), Source: maker,
					Action: action, Object: cells[0], Subject: cells[2],
				})
			}
			hire := func(i int) string { return fmt.Sprintf("group:g%d,member,user:u%d", i%2, random.Uint32()) }
			sync := func(files [][]string) error {
				var paths []string
				for i, rows := range files {
					rows = append(slices.Clone(rows), fmt.Sprintf("user:boss%d,suspended,false", i))
					paths = append(paths, r.named(fmt.Sprint(i, ".csv"), 0, rows...))
				}
				_, err := importer.Sync(t.Context(), r, paths, importer.SyncOptions{Source: "hr", MaxRemovals: new(100)})
				return err
			}
			night := func(next [][]string, maker string) {
				revision++
				for i := range files {
					for _, row := range slices.Concat(files[i], next[i]) {
						if !slices.Contains(next[i], row) {
							record("left", row, maker)
						} else if !slices.Contains(files[i], row) {
							record("joined", row, maker)
						}
					}
					replaced[i] = append(replaced[i], files[i])
				}
				files = next
			}
			changed := func() (next [][]string) {
				for i, rows := range files {
					rows = slices.DeleteFunc(slices.Clone(rows), func(string) bool { return random.IntN(4) == 0 })
					for len(rows) < 3 || random.IntN(3) == 0 {
						rows = append(rows, hire(i))
						if old := slices.Concat(replaced[i]...); len(old) > 0 && !slices.Contains(rows, old[0]) {
							rows = append(rows, old[0])
						}
					}
					next = append(next, rows)
				}
				return next
			}
			for range 4 {
				night(changed(), "")
			}
			last := strings.Repeat(`,{"file": "f.csv"}`, len(files))[1:]
			note := list(`{"format": 1, "last": [%s]}`, `{"format": 2, "current": ["0"], "whole": ["0"], "last": [%s]}`)[random.IntN(2)]
			_, err := r.try(&picketv1.WritePermissionsRequest{Source: "hr", SourceNote: fmt.Appendf(nil, note, last)}, slices.Concat(files...)...)
			require.NoError(t, err)
			for range random.IntN(3) {
				next := changed()
				require.NoError(t, sync(next), "an honest night")
				night(next, "hr")
			}

			r.write = func(*picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
				return &picketv1.WritePermissionsResponse{}, nil // so each copy meets the same store
			}
			for i := range files {
				for _, old := range replaced[i] {
					if next := changed(); slices.ContainsFunc(old, func(row string) bool { return !slices.Contains(files[i], row) }) {
						next[i] = old
						require.ErrorContains(t, sync(next), fmt.Sprint(i, ".csv is stale"))
					}
				}
			}
		})
	}
}

func TestAReturnThatNoReplacedFileExplainsNeedsNoOperator(t *testing.T) {
	for _, command := range list("sync", "import") {
		others := numbered(3, "group:staff,member,user:u%d")
		r := recorded{newWorld(t), []*picketv1.RecordedChange{
			{Revision: 2, Sources: list("hr"), Action: "left", Object: "group:staff", Subject: "user:ben"},
		}}
		_, err := r.try(&picketv1.WritePermissionsRequest{Source: "hr", SourceNote: []byte(`{"format": 1, "last": [{}]}`)}, others...)
		require.NoError(t, err)
		if command == "sync" {
			_, err = importer.Sync(t.Context(), r, r.file(bensRow, others[1], others[2]), importer.SyncOptions{Source: "hr"})
		} else {
			_, err = importer.Import(t.Context(), r, r.file(bensRow), importer.Options{Source: "hr"})
		}
		require.NoError(t, err)
		require.True(t, r.has(bensRow))
	}
}
