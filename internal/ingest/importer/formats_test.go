package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDocumentsThatCannotBeReadAreNamed(t *testing.T) {
	for _, c := range []struct {
		name, start, why string
		// What is named like a document leaves the others to be loaded. Anything else may have been meant to restrict them.
		othersLoad bool
	}{
		{"a.pdf", "%PDF-1.7\n\xe2\xe3", "it is no PDF", true}, {"scan", "%PDF-1.4", "this is PDF", false},
		{"a.docx", "PK\x03\x04", "it is no Word file", true}, {"a.csv", "<!DOCTYPE html>", "this is HTML", false},
		{"a.doc", "", "there is no reader for Word 97", false}, {"b.docx", `{\rtf1`, "there is no reader for RTF", true},
	} {
		f := newFake(t)
		report, err := Import(t.Context(), f, []string{file(t, "fine.md", "Flood"), file(t, c.name, c.start)}, Options{})
		require.ErrorContains(t, err, c.name+": "+c.why)
		if c.othersLoad {
			require.EqualValues(t, 1, report.Added, c.name)
		} else {
			require.Empty(t, f.log, c.name)
		}
	}

	slides := file(t, "handbook/terms.ppt", "PK")
	folder := filepath.Dir(slides)
	_, err := Import(t.Context(), newFake(t), []string{folder}, Options{})
	require.ErrorContains(t, err, "no reader for PowerPoint")
	require.NoError(t, os.WriteFile(filepath.Join(folder, "water.md"), []byte("Flood"), 0o600))
	report, _ := run(t, newFake(t), Options{}, folder)
	require.Len(t, report.Warnings, 1)
	require.Contains(t, report.Warnings[0], "no reader for PowerPoint")
	require.Contains(t, report.Warnings[0], slides)
}

func TestWhatMayBeHiddenIsNamed(t *testing.T) {
	page := file(t, "site/home/a.html", `<link rel=stylesheet href=/all.css><p>Flood<p class=old>SECRET<p class=pale>SECRET`)
	site := filepath.Dir(filepath.Dir(page))
	require.NoError(t, os.WriteFile(filepath.Join(site, "all.css"), []byte(".old{display:none}.pale{color:#fff}"), 0o600))
	report, _ := run(t, newFake(t), Options{}, site)
	require.Contains(t, report.Warnings, page+": text that readers may not see is left out, first at paragraph 2")
	require.NotContains(t, fmt.Sprint(report.Warnings), "style sheet")

	require.NoError(t, os.WriteFile(filepath.Join(site, "b.html"), []byte("<font color=white>SECRET"), 0o600))
	_, err := Import(t.Context(), newFake(t), []string{site}, Options{})
	require.ErrorContains(t, err, "b.html: none of its text is sure to be shown")
}

func TestALocalTimeWritesNothingWithoutAZone(t *testing.T) {
	f := newFake(t)
	path := file(t, "d.jsonl", line("a", "text"), line("b", "text", `"expires_at": "2030-12-31 17:00"`))
	_, err := Import(t.Context(), f, []string{path}, Options{})
	require.ErrorContains(t, err, "--zone")
	require.Empty(t, f.log)
	report, _ := run(t, f, Options{Zone: time.UTC}, path)
	require.EqualValues(t, 2, report.Added)
}
