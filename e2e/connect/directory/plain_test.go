//go:build samba

package directory

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/sambatest"
)

func TestOpenLDAP(t *testing.T) {
	d := sambatest.StartOpenLDAP(t)
	at := func(rdn string) string { return rdn + "," + sambatest.BaseDN }
	hire := func(name string, more ...string) {
		create(t, d.LDAP, at("uid="+name), slices.Concat([]string{"objectClass", "inetOrgPerson", "cn", name, "sn", name, "userPassword", sambatest.Password}, more)...)
	}
	for i := range 600 { // more than a page, and than the server's limit for a search without pages
		hire(fmt.Sprint("temp", i))
	}
	for _, name := range []string{"reader", "limited", "ana", "ben", "cleo"} {
		hire(name)
	}
	hire("dee", "objectClass", "posixAccount", "objectClass", "shadowAccount", "uidNumber", "1", "gidNumber", "70", "homeDirectory", "/")
	create(t, d.LDAP, at("cn=unix"), "objectClass", "posixGroup", "gidNumber", "70", "memberUid", "cleo")
	create(t, d.LDAP, at("cn=unique"), "objectClass", "groupOfUniqueNames", "uniqueMember", at("uid=ben")+"#'01'B")
	create(t, d.LDAP, at("cn=claims"), "objectClass", "groupOfNames",
		"member", at("UID=Ana"), "member", at("cn=unix"), "member", at("cn=unique"), "member", at("uid=temp599"), "member", at("uid=gone"))

	s := newSite(t, connection{d.URL + "/" + sambatest.BaseDN, d.CAFile, at("uid=reader"), sambatest.Password})
	s.key = strings.TrimSpace(s.picket("key", "create", "--scope", "permissions", "weak"))
	_, err := s.tryPass()
	require.ErrorContains(t, err, "the scope lift")
	s.key = strings.TrimSpace(s.picket("key", "create", "--scope", "documents,permissions,lift,connect", "connect"))
	report := s.pass()
	require.Equal(t, 606, report.Counts["accounts"])
	require.Len(t, report.ClosedMore, 1)
	s.put("claim", "viewer", s.principal(at("cn=claims")), "requires", "group:connect:staff")
	readers := func() []string {
		return slices.DeleteFunc([]string{"ana", "anna", "ben", "cleo", "dee", "temp0", "temp599"}, func(name string) bool { return !s.reads(name, "claim") })
	}
	require.Equal(t, []string{"ana", "ben", "cleo", "dee", "temp599"}, readers())

	require.NoError(t, d.LDAP.ModifyDN(ldap.NewModifyDNRequest(at("uid=ana"), "uid=anna", true, "")))
	require.NoError(t, d.LDAP.ModifyDN(ldap.NewModifyDNRequest(at("cn=claims"), "cn=losses", true, "")))
	replace(t, d.LDAP, at("cn=losses"), "member", at("uid=anna"), at("cn=unix"), at("cn=unique"), at("uid=temp0"))
	replace(t, d.LDAP, at("uid=dee"), "shadowExpire", "1")
	replace(t, d.LDAP, at("uid=ben"), "pwdAccountLockedTime", "000001010000Z")
	s.requireRefused("the login was refused", func(c *connection) { c.password = "Wrong-word-2" })
	s.requireRefused("cut its answer short", func(c *connection) { c.account = at("uid=limited") })
	create(t, d.LDAP, at("ou=abroad"), "objectClass", "referral", "objectClass", "extensibleObject", "ref", d.URL+"/ou=abroad,dc=elsewhere")
	s.requireRefused("referrals aren't followed", func(*connection) {})
	require.NoError(t, d.LDAP.Del(ldap.NewDelRequest(at("ou=abroad"), []ldap.Control{ldap.NewControlManageDsaIT(true)})))
	s.pass()
	require.Equal(t, []string{"anna", "cleo", "temp0"}, readers())
	require.False(t, s.pass().Changed)
}
