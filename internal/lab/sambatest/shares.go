package sambatest

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"

	"github.com/cloudsoda/go-smb2"
	"github.com/cloudsoda/sddl"
	"github.com/stretchr/testify/require"
)

// A Share is one user's connection to a share. The user's groups are those that they had when it was made.
type Share struct {
	*smb2.Share
	domain *Domain
	conn   net.Conn
}

// Mount logs in as a user. It fails if the account is disabled, or the share's own rules refuse it.
func (d *Domain) Mount(user, share string) (*Share, error) {
	conn, err := net.Dial("tcp", Host+":445")
	if err != nil {
		return nil, err
	}
	s := &Share{domain: d, conn: conn}
	dialer := &smb2.Dialer{Initiator: &smb2.NTLMInitiator{User: user, Password: Password, Domain: "PICKET"}}
	session, err := dialer.DialConn(context.Background(), conn, Host)
	if err == nil {
		s.Share, err = session.Mount(share)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close ends the connection.
func (s *Share) Close() { _ = s.conn.Close() }

func (d *Domain) tryShare() error {
	share, err := d.Mount(Admin, UnixShare)
	if err == nil {
		share.Close()
	}
	return err
}

// SetRules gives one file or folder a descriptor, written as SDDL. What lies below a folder keeps its own.
func (s *Share) SetRules(name, descriptor string) {
	t := s.domain.t
	t.Helper()
	parsed, err := sddl.FromString(descriptor)
	require.NoError(t, err)
	parts := smb2.DACLSecurityInformation
	if strings.HasPrefix(descriptor, "O:") {
		parts |= smb2.OwnerSecurityInformation
	}
	require.NoError(t, s.SetSecurityInfo(name, parts, parsed), "%s: %s", name, descriptor)
}

// SetShareRules gives a share its own descriptor, written as SDDL. It holds for later connections.
func (d *Domain) SetShareRules(share, descriptor string) {
	d.t.Helper()
	d.run("sharesec", "--configfile", d.Path("smb.conf"), share, "--setsddl", descriptor)
}

// sambasClient runs one method of Samba's own client, which is a module of the system's Python.
const sambasClient = `
import sys
from samba import credentials
from samba.samba3 import libsmb_samba_internal as smb, param
conf, host, login, share, method, *args = sys.argv[1:]
lp, who = param.get_context(), credentials.Credentials()
lp.load(conf)
who.guess(lp)
who.parse_string(login)
who.set_kerberos_state(credentials.DONT_USE_KERBEROS)
getattr(smb.Conn(host, share, lp, who), method)(*args)
`

// AsAPerson calls "rename" or "unlink" as Admin. Unlike a Share, and like Explorer, it lets others go on reading meanwhile.
func (d *Domain) AsAPerson(share, method string, paths ...string) error {
	args := append([]string{"-c", sambasClient, d.Path("smb.conf"), Host, `PICKET\` + Admin + "%" + Password, share, method}, paths...)
	if output, err := exec.Command("/usr/bin/python3", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
