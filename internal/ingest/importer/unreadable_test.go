package importer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileThatCannotBeReadStopsNoOtherWork(t *testing.T) {
	for name, content := range map[string]string{
		"deep.html": strings.Repeat("<font>a", 600), "cut.pdf": "%PDF-1.7\n", "cut.docx": "PK\x03\x04",
		"open.md": "a <!-- b", "latin.txt": "caf\xe9", "titled.html": "<title>" + strings.Repeat("long ", 100_000) + "</title>a",
	} {
		f, old := newFake(t), file(t, "in/old.txt", "The withdrawn offer was generous.")
		folder := filepath.Dir(old)
		require.NoError(t, os.WriteFile(filepath.Join(folder, "kept.txt"), []byte("Opening hours."), 0o600))
		run(t, f, Options{}, folder)
		require.NoError(t, os.Remove(old))
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), []byte(content), 0o600))
		report, err := Import(t.Context(), f, []string{folder}, Options{})
		require.ErrorContains(t, err, name)
		require.NotNil(t, report, name)
		require.EqualValues(t, 1, report.Withdrawn, name)
	}
}
