package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func TestEverySkippedFileIsNamed(t *testing.T) {
	s := newSite(t)
	s.write("hb/note.md", "note")
	s.write("hb/empty.md")
	skipped := []string{s.path("hb/empty.md"), s.path("hb/schedule.ods")}
	s.writeText("hb/schedule.ods", "PK\x03\x04")
	for i := range 9 {
		name := fmt.Sprintf("hb/photo-%d.jpg", i)
		s.writeText(name, name)
		skipped = append(skipped, s.path(name))
	}
	report, err := s.try(importer.Options{}, "hb")
	require.NoError(t, err)
	require.ElementsMatch(t, skipped, report.Skipped)
	require.Contains(t, strings.Join(report.Warnings, "\n"), "or pass --convert: "+s.path("hb/schedule.ods"))
}

func TestTheAdviceForAWorkbookSaysWhatCSVCanHold(t *testing.T) {
	s := newSite(t)
	for name, content := range map[string]string{
		"claims.xlsx": "PK\x03\x04", "claims.xls": "\xd0\xcf\x11\xe0\x00\x00", "claims.csv": "id,title,text\n1,Pipe,Water came in.\n",
	} {
		s.writeText(name, content)
		_, err := s.try(importer.Options{}, name)
		require.ErrorContains(t, err, "permissions", name)
		require.ErrorContains(t, err, "as PDF", name)
	}
	s.writeText("rows.xls", "object\trelation\tsubject\nfolder:a\tviewer\tuser:ana\n")
	_, err := s.try(importer.Options{}, "rows.xls")
	require.NoError(t, err, "a table that is only named like a workbook")
}
