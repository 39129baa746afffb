package sambatest

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"os"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func (d *Domain) bind() (err error) {
	if d.LDAP != nil {
		_ = d.LDAP.Close()
	}
	d.LDAP, err = d.Login(Admin)
	return err
}

// Login binds to the directory by the name that an account was made with.
func (d *Domain) Login(user string) (*ldap.Conn, error) {
	return login("ldaps://"+Host, d.CAFile, user+"@"+Realm)
}

func login(url, caFile, user string) (*ldap.Conn, error) {
	certificate, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	conn, err := ldap.DialURL(url, ldap.DialWithTLSConfig(&tls.Config{RootCAs: roots}))
	if err != nil {
		return nil, err
	}
	if err := conn.Bind(user, Password); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// DN returns the place of a user or group that AddUser or AddGroup has made.
func DN(name string) string { return "CN=" + ldap.EscapeDN(name) + ",CN=Users," + BaseDN }

// AddUser makes an enabled account, and returns its SID.
func (d *Domain) AddUser(name string) string {
	d.t.Helper()
	password, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(`"` + Password + `"`)
	require.NoError(d.t, err)
	return d.add(name, "user", map[string]string{"unicodePwd": password, "userAccountControl": "512", "userPrincipalName": name + "@" + Realm})
}

// AddGroup makes a global security group, and returns its SID.
func (d *Domain) AddGroup(name string) string {
	d.t.Helper()
	return d.add(name, "group", nil)
}

func (d *Domain) add(name, class string, attributes map[string]string) string {
	d.t.Helper()
	req := ldap.NewAddRequest(DN(name), nil)
	req.Attribute("objectClass", []string{class})
	req.Attribute("sAMAccountName", []string{name})
	for key, value := range attributes {
		req.Attribute(key, []string{value})
	}
	require.NoError(d.t, d.LDAP.Add(req))
	found, err := d.LDAP.Search(&ldap.SearchRequest{BaseDN: DN(name), Filter: "(objectClass=*)", Attributes: []string{"objectSid"}})
	require.NoError(d.t, err)
	sid := found.Entries[0].GetRawAttributeValue("objectSid")
	return fmt.Sprintf("%s-%d", SID, binary.LittleEndian.Uint32(sid[len(sid)-4:]))
}

// SetMember puts a user or group in a group, or takes it out.
func (d *Domain) SetMember(group, member string, isMember bool) {
	d.t.Helper()
	req := ldap.NewModifyRequest(DN(group), nil)
	if isMember {
		req.Add("member", []string{DN(member)})
	} else {
		req.Delete("member", []string{DN(member)})
	}
	require.NoError(d.t, d.LDAP.Modify(req))
}

// SetEnabled enables or disables an account.
func (d *Domain) SetEnabled(user string, isEnabled bool) {
	d.t.Helper()
	req := ldap.NewModifyRequest(DN(user), nil)
	req.Replace("userAccountControl", []string{map[bool]string{true: "512", false: "514"}[isEnabled]})
	require.NoError(d.t, d.LDAP.Modify(req))
}
