//go:build programs

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// These need Debian's ocrmypdf and postgresql.

func TestScansWithRealOCR(t *testing.T) {
	c, s := start(t, rig.Options{Options: releaseShape})
	share := claimShare(t)
	s.permit("folder:share viewer user:ana")
	picketFails(t, "letter.pdf: it has no text", "import", "--dir", c.Dir, "--folders", share)
	require.Len(t, importShare(t, c, share).Skipped, 2)
	report := importShare(t, c, share, "--convert", "scan,tiff=ocrmypdf --skip-text --jobs 1 {in} {out}")
	require.Equal(t, 2, report.Added)
	require.Empty(t, report.Skipped)
	require.Equal(t, []string{"letter.pdf"}, s.documentsFound("ana", `"dry rot under the staircase"`))
	require.Equal(t, []string{"fax.tiff"}, s.documentsFound("ana", "windscreen"))
}

// The manual's query and command are run as they stand, with a key that is confined to claims.
func TestTheManualsRecipeWithRealPostgreSQL(t *testing.T) {
	c, s := start(t, rig.Options{Options: releaseShape})
	manual, err := os.ReadFile("../docs/reference/keeping-up.md")
	require.NoError(t, err)
	recipe := regexp.MustCompile("(?s)```sql\n(.*?)```.*?```sh\n(.*?)```").FindStringSubmatch(string(manual))
	dir := t.TempDir()
	night := strings.NewReplacer("picket ", rig.Binary(t)+" ", "URL", c.URL(0), "/srv/claims", filepath.Dir(claimShare(t))).Replace(recipe[2])
	for name, text := range map[string]string{"export.sql": recipe[1], "night.sh": night, "nights.sh": `
		psql -qc "create table claims (id int, title text, status text, opened date, notes text, report text);
			insert into claims values (1, 'Pipe', 'open', '2026-03-01', E'A \"burst\" pipe,\nin C:\\\\cellar.', null),
				(2, 'Roof', 'open', '2026-03-02', null, '` + claimFolder + `/roof.msg'), (3, 'Hail', null, null, 'Dented bonnet.', null)"
		bash night.sh
		psql -qc 'delete from claims where id = 3'
		bash night.sh
		psql -qc 'alter table claims rename to gone'
		! bash night.sh`} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	s.permit("doc:CLM-1 viewer user:ana", "doc:CLM-2 viewer user:ana", "doc:CLM-3 viewer user:ana")
	key := strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "documents", "--prefix", "CLM-", "claims"))
	cmd := exec.CommandContext(t.Context(), "pg_virtualenv", "-t", "bash", "-e", "nights.sh")
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "PICKET_KEY="+key, "TMPDIR=/tmp", "XDG_CACHE_HOME="+dir)
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Contains(t, string(out), "1 withdrawn")
	require.Contains(t, string(out), "the export has no documents")
	require.Equal(t, "A \"burst\" pipe,\nin C:\\cellar.", s.get("ana", "CLM-1").GetDocument().GetChunks()[0].GetText())
	require.Equal(t, []string{"CLM-2"}, s.documentsFound("ana", "roofer opened:2026-03-02"))
	s.sees("ana", "CLM-3", false)
}
