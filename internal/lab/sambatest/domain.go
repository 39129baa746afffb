// Package sambatest provisions and runs a real Active Directory domain, with file shares, for tests.
//
// It needs root and Debian's samba-ad-dc. A domain controller's ports are fixed, so the test's process must have a
// network namespace of its own, as under make connect, and runs one domain at a time.
package sambatest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"
)

// These are the same in every domain. All accounts have the one password.
const (
	Host     = "127.0.0.1"
	Realm    = "picket.test"
	BaseDN   = "DC=picket,DC=test"
	SID      = "S-1-5-21-1000-2000-3000"
	Admin    = "Administrator"
	Password = "Pass-word-1"
	// DomainUsers is every account's primary group at first.
	DomainUsers  = SID + "-513"
	DomainAdmins = SID + "-512"
)

// The shares differ in whether a file can be opened below a folder that its reader may not traverse.
const (
	// UnixShare has Samba's defaults, under which it can't.
	UnixShare = "unix"
	// WindowsShare goes by the file's descriptor alone, as Windows does.
	WindowsShare = "windows"
)

// A Domain ends with its test. Its methods fail that test.
type Domain struct {
	// CAFile has the certificate of the directory's TLS.
	CAFile string
	// LDAP is bound as Admin.
	LDAP *ldap.Conn

	t      testing.TB
	dir    string
	server *exec.Cmd
}

const configuration = `[global]
netbios name = DC
realm = PICKET.TEST
workgroup = PICKET
server role = active directory domain controller
server services = s3fs, rpc, ldap, kdc, winbindd
interfaces = 127.0.0.1
bind interfaces only = yes
prefork children = 1
private dir = %[1]s/private
lock directory = %[1]s
state directory = %[1]s/state
cache directory = %[1]s/cache
binddns dir = %[1]s/bind-dns
log file = %[1]s/log
tls keyfile = %[1]s/key.pem
tls certfile = %[1]s/ca.pem
tls cafile = %[1]s/ca.pem
load printers = no
[sysvol]
path = %[1]s/state/sysvol
[netlogon]
path = %[1]s/state/sysvol/picket.test/scripts
[unix]
path = %[1]s/unix
read only = no
[windows]
path = %[1]s/windows
read only = no
acl_xattr:ignore system acls = yes
`

// Start provisions a domain, which takes about 6 s, and returns once it answers.
func Start(t testing.TB) *Domain {
	t.Helper()
	requireOwnNetwork(t)
	dir, err := os.MkdirTemp("", "samba-") // a test's own folder is closed to the users that the server acts as, and too long for sockets
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	require.NoError(t, os.Chmod(dir, 0o755))
	d := &Domain{t: t, dir: dir, CAFile: filepath.Join(dir, "ca.pem")}
	for _, share := range []string{UnixShare, WindowsShare} {
		require.NoError(t, os.Mkdir(d.Path(share), 0o777))
		require.NoError(t, os.Chmod(d.Path(share), 0o777))
	}
	d.writeCertificate()
	require.NoError(t, os.WriteFile(d.Path("empty.conf"), nil, 0o600))
	d.run("samba-tool", "domain", "provision", "--configfile", d.Path("empty.conf"), "--targetdir", dir, "--realm", Realm, "--domain", "PICKET",
		"--domain-sid", SID, "--host-name", "dc", "--host-ip", Host, "--server-role", "dc", "--dns-backend", "NONE", "--adminpass", Password)
	require.NoError(t, os.WriteFile(d.Path("smb.conf"), fmt.Appendf(nil, configuration, dir), 0o600))
	t.Cleanup(d.Stop)
	d.Resume()
	return d
}

func requireOwnNetwork(t testing.TB) {
	interfaces, err := net.Interfaces()
	require.NoError(t, err)
	for _, i := range interfaces {
		require.True(t, i.Flags&net.FlagLoopback != 0 || i.Flags&net.FlagUp == 0, "run this in a network namespace of its own, with make connect")
	}
}

// For returns the same domain, whose methods fail a subtest. Stop and Resume belong to the original.
func (d *Domain) For(t testing.TB) *Domain {
	return &Domain{CAFile: d.CAFile, LDAP: d.LDAP, t: t, dir: d.dir}
}

// Path returns where a share, or a file in it, lies on the server's disk.
func (d *Domain) Path(names ...string) string {
	return filepath.Join(d.dir, filepath.Join(names...))
}

func (d *Domain) run(program string, args ...string) {
	d.t.Helper()
	output, err := exec.Command(program, args...).CombinedOutput()
	require.NoError(d.t, err, "%s", output)
}

// Resume starts the server after Stop.
func (d *Domain) Resume() {
	d.t.Helper()
	// Samba's sockets have fixed places in /run, and its processes all end with their namespace.
	d.server = exec.Command("sh", "-c", `mount -t tmpfs tmpfs /run && mount -t proc proc /proc && mkdir /run/samba && exec samba --foreground --no-process-group -s "$0"`,
		d.Path("smb.conf"))
	d.server.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	require.NoError(d.t, d.server.Start())
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		err := d.bind()
		if err == nil {
			err = d.tryShare()
		}
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			log, _ := os.ReadFile(d.Path("log"))
			d.t.Fatalf("the domain doesn't answer: %v\n%s", err, log)
		}
	}
}

// Stop kills the server.
func (d *Domain) Stop() {
	if d.server != nil {
		_ = d.server.Process.Kill()
		_ = d.server.Wait()
		d.server = nil
	}
}

func (d *Domain) writeCertificate() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(d.t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IPAddresses: []net.IP{net.ParseIP(Host)}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
	}
	template.Subject.CommonName = "dc." + Realm
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(d.t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(d.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	require.NoError(d.t, os.WriteFile(d.Path("key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
}
