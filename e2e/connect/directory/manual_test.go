//go:build samba

package directory

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/sambatest"
)

// runManual runs the commands of docs/connect.md with this domain's names, but for those that install the service.
func runManual(s *site, d *sambatest.Domain) {
	t, dir := s.t, s.t.TempDir()
	reader, handlers := d.AddUser("picket"), d.AddGroup("handlers")
	for _, name := range []string{"ben", "outsider"} {
		d.AddUser(name)
	}
	d.SetMember("handlers", "ana", true)
	d.SetMember("handlers", "ben", true)
	share, err := d.Mount(sambatest.Admin, sambatest.WindowsShare)
	require.NoError(t, err)
	defer share.Close()
	require.NoError(t, share.Mkdir("2026", 0o777))
	const text = "There was water in the cellar."
	require.NoError(t, share.WriteFile("2026/letter.txt", []byte(text), 0o666))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "letter.txt"), []byte(text), 0o600)) // the copy that the page reinstates
	for _, name := range []string{"2026/letter.txt", "2026", ""} {
		share.SetRules(name, "D:P(A;;FA;;;"+sambatest.DomainAdmins+")(A;;0x1200a9;;;"+reader+")(A;;0x1200a9;;;"+handlers+")")
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "picket.password"), []byte(sambatest.Password+"\n"), 0o600))
	for name, target := range map[string]string{"mine": s.cluster.Dir, "corp-ca.pem": d.CAFile, "picket": rig.Binary(t)} {
		require.NoError(t, os.Symlink(target, filepath.Join(dir, name)))
	}

	page, err := os.ReadFile("../../../docs/connect.md")
	require.NoError(t, err)
	script := "PATH=$PWD:$PATH; install() { :; }; systemctl() { :; }\n"
	for _, block := range regexp.MustCompile("(?s)```shell\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		script += block[1]
	}
	cmd := exec.CommandContext(t.Context(), "bash", "-ec", strings.NewReplacer(
		"dc.corp.example/DC=corp,DC=example", sambatest.Host+"/"+sambatest.BaseDN, "files.corp.example/claims", sambatest.Host+"/"+sambatest.WindowsShare,
		"corp.example", sambatest.Realm, "picket status", "picket status --wait 30s", "letter.docx", "letter.txt",
	).Replace(script))
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	require.NoError(t, err)
	require.Contains(t, string(out), text)
	require.Regexp(t, `claims +smb .*\nstaff +ldaps `, string(out))
	require.FileExists(t, filepath.Join(dir, "mine/connect/staff/principals.csv"))
	const letter = "claims/2026/letter.txt"
	require.Equal(t, []bool{true, false, false}, []bool{s.reads("ana", letter), s.reads("ben", letter), s.reads("outsider", letter)})
}
