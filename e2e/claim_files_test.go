package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/rig"
)

const claimFolder = "share/CLM-2026-009999 Kowalski"

// claimShare returns a folder named share, with a file of each format in claimFolder. They say SECRET wherever they hide text.
func claimShare(t *testing.T) string {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(dir, claimFolder), os.DirFS("../internal/ingest/source/testdata/share")))
	return filepath.Join(dir, "share")
}

func importShare(t *testing.T, c *rig.Cluster, share string, flags ...string) (report importer.Report) {
	out := mustRun(t, append([]string{"import", "--dir", c.Dir, "--folders", "--json", share}, flags...)...)
	require.NoError(t, json.NewDecoder(strings.NewReader(out)).Decode(&report))
	return report
}

func (s session) documentsFound(user, text string) (ids []string) {
	for _, result := range s.search(&pb.SearchRequest{User: user, Text: text, Limit: 100}).GetResults() {
		ids = append(ids, filepath.Base(result.GetDocumentId()))
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func TestAClaimsShareIsServedWholeAndFoundByName(t *testing.T) {
	c, s := start(t, rig.Options{Options: releaseShape})
	share := claimShare(t)
	flags := []string{"--convert", "scan,tiff=printf 'Dry rot under the staircase.%.0s' {in}", "--link", "https://dms/{below}"}
	require.NoError(t, os.WriteFile(filepath.Join(share, "unrelated_memo-88213.md"), []byte("Nothing to see."), 0o600))
	s.permit("folder:share viewer user:ana")
	report := importShare(t, c, share, flags...)
	require.Equal(t, 7, report.Added)
	require.Empty(t, report.Skipped)
	require.NotContains(t, strings.Join(s.texts("ana"), " "), "SECRET")

	inClaim := []string{"drying-bill.eml", "fax.tiff", "letter.pdf", "review.pptx", "roof.msg", "schedule.xlsx"}
	for text, want := range map[string][]string{
		"CLM-2026-009999": inClaim, "kowalski": inClaim, "CLM-2026-009998": nil,
		"memo": {"unrelated_memo-88213.md"}, "88213": {"unrelated_memo-88213.md"}, "roof.msg": {"roof.msg"},
		"flooring": {"drying-bill.eml", "roof.msg", "schedule.xlsx"}, "flooring type:xlsx": {"schedule.xlsx"},
		"flooring sent:2026-03-03": {"drying-bill.eml", "roof.msg"}, "staircase": {"fax.tiff", "letter.pdf"},
	} {
		require.Equal(t, want, s.documentsFound("ana", text), text)
		require.Empty(t, s.documentsFound("ben", text), text)
	}
	require.Contains(t, mustRun(t, "search", "--dir", c.Dir, "--user", "ana", "frozen"), "https://dms/CLM-2026-009999%20Kowalski/review.pptx")

	t.Log("a file that is only touched keeps its citations")
	const slides = claimFolder + "/review.pptx"
	require.NoError(t, os.Chtimes(filepath.Join(filepath.Dir(share), slides), time.Time{}, time.Unix(86400, 0)))
	report = importShare(t, c, share, flags...)
	require.Equal(t, []int{7, 1}, []int{report.Unchanged, report.Patched})
	require.Equal(t, []bool{true, true}, s.citable(slides, 0, 2))
	require.Equal(t, []string{"review.pptx"}, s.documentsFound("ana", "kowalski modified:1970-01-02"))

	t.Log("a sheet's first row goes from the later chunks' metadata when it is retracted")
	for id, chunk := range map[string]uint32{claimFolder + "/schedule.xlsx": 0, claimFolder + "/roof.msg": 2} {
		require.Contains(t, s.get("ana", id).GetDocument().GetChunks()[chunk+1].GetMetadata()["headings"], "Bought")
		s.strike(id, chunk)
		require.NotContains(t, s.get("ana", id).String(), "Bought")
		importShare(t, c, share, flags...)
		require.NotContains(t, s.get("ana", id).String(), "Bought")
	}

	t.Log("a name that repeats retracted text is withheld, and is not patched in again each night")
	const named = "share/Quill set the fire himself.md"
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(share), named), []byte("# Notes\n\nNone.\n\n# Cause\n\nQuill set the fire himself."), 0o600))
	importShare(t, c, share, flags...)
	s.strike(named, 1)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(share), named), []byte("# Notes\n\nSome.\n\n# Cause\n\nQuill set the fire himself."), 0o600))
	importShare(t, c, share, flags...)
	for range 2 {
		require.Zero(t, importShare(t, c, share, flags...).Patched)
		require.NotContains(t, fmt.Sprint(s.get("ana", named).GetDocument().GetMetadata(), s.get("ana", named).GetDocument().GetMetadataLists()), "fire")
		require.Empty(t, s.documentsFound("ana", "quill"))
	}
}

// Files of the new formats are walled, have a chunk retracted, and are renamed, before and after a backup is restored.
func TestClaimFilesKeepTheirRestrictionsThroughRenamesAndARestore(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, 0))
	c, s := start(t, rig.Options{Options: releaseShape})
	share := claimShare(t)
	flags := []string{"--cache", t.TempDir(), "--convert", "scan=printf 'Dry rot under the staircase.%.0s' {in}", "--convert", "tiff=printf 'A windscreen.%.0s' {in}"}
	s.permit("folder:share viewer user:ana", "folder:share viewer user:ben")
	importShare(t, c, share, flags...)
	type file struct {
		id, word           string
		isWalled, isStruck bool
	}
	var files []*file
	for _, pair := range []string{"drying-bill.eml plumber", "roof.msg roofer", "review.pptx frozen", "letter.pdf staircase", "fax.tiff windscreen", "schedule.xlsx"} {
		name, word, _ := strings.Cut(pair, " ")
		files = append(files, &file{id: claimFolder + "/" + name, word: word, isStruck: word == ""})
	}
	for step := range 8 {
		if step == 4 {
			backup := filepath.Join(t.TempDir(), "backup")
			mustRun(t, "backup", "--dir", c.Dir, backup)
			c.Kill(c.All()...)
			c, s = restoredFrom(t, backup)
			serveAgain(t, c)
		}
		f := files[random.IntN(len(files))]
		if !f.isStruck && random.IntN(3) > 0 {
			read := s.get("ana", f.id)
			for i, chunk := range read.GetDocument().GetChunks() {
				if strings.Contains(strings.ToLower(chunk.GetText()), f.word) {
					s.strikeIn(f.id, read.GetVersion(), uint32(i))
				}
			}
			f.isStruck = true
		} else {
			_, err := s.WritePermissions(s.ctx(), &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{
				{Change: &pb.PermissionChange_Add{Add: &pb.Relationship{Object: "doc:" + f.id, Relation: "blocked", Subject: "user:ben"}}},
			}})
			require.NoError(t, err)
			f.isWalled = true
		}
		next := fmt.Sprintf("share/moved-%d%s", step, filepath.Ext(f.id))
		require.NoError(t, os.Rename(filepath.Join(filepath.Dir(share), f.id), filepath.Join(filepath.Dir(share), next)))
		f.id = next
		importShare(t, c, share, flags...)
		for _, f := range files {
			if f.isWalled {
				s.sees("ben", f.id, false)
			}
			if f.word != "" {
				require.Equal(t, !f.isStruck, slices.Contains(s.documentsFound("ana", f.word), filepath.Base(f.id)), f.id)
			}
		}
	}
}
