package sambatest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"
)

// OpenLDAP is a plain directory with the entry BaseDN alone. It needs Debian's slapd.
type OpenLDAP struct {
	URL, CAFile string
	// LDAP is bound as the administrator.
	LDAP *ldap.Conn
}

// Only the account uid=reader may page past the default limit of 500 entries.
const slapdConfiguration = `include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/nis.schema
include /etc/ldap/schema/inetorgperson.schema
modulepath /usr/lib/ldap
moduleload back_mdb
moduleload ppolicy
TLSCertificateFile %[1]s/ca.pem
TLSCertificateKeyFile %[1]s/key.pem
database mdb
directory %[1]s
dbnosync
suffix %[2]s
rootdn cn=admin,%[2]s
rootpw %[3]s
limits dn.exact="uid=reader,%[2]s" size.prtotal=unlimited
overlay ppolicy
`

// StartOpenLDAP returns once the server answers. It ends with the test.
func StartOpenLDAP(t testing.TB) *OpenLDAP {
	t.Helper()
	requireOwnNetwork(t)
	dir := t.TempDir()
	files := &Domain{t: t, dir: dir, CAFile: filepath.Join(dir, "ca.pem")}
	files.writeCertificate()
	require.NoError(t, os.WriteFile(files.Path("slapd.conf"), fmt.Appendf(nil, slapdConfiguration, dir, BaseDN, Password), 0o600))
	d := &OpenLDAP{URL: "ldaps://" + Host + ":1636", CAFile: files.CAFile}
	server := exec.Command("slapd", "-d", "0", "-f", files.Path("slapd.conf"), "-h", d.URL)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	require.Eventually(t, func() bool {
		var err error
		d.LDAP, err = login(d.URL, d.CAFile, "cn=admin,"+BaseDN)
		return err == nil
	}, 90*time.Second, 50*time.Millisecond)
	top := ldap.NewAddRequest(BaseDN, nil)
	top.Attribute("objectClass", []string{"domain"})
	require.NoError(t, d.LDAP.Add(top))
	return d
}
