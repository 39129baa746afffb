//go:build samba

package directory

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cloudsoda/sddl"
	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/sambatest"
)

const server = "ldaps://" + sambatest.Host + "/"

func TestActiveDirectory(t *testing.T) {
	d := sambatest.Start(t)
	d.AddUser("reader") // an ordinary account
	d.AddUser("ana")
	to := connection{server + sambatest.BaseDN, d.CAFile, "reader@" + sambatest.Realm, sambatest.Password}
	t.Run("stories", func(t *testing.T) { runStories(newSite(t, to), d.For(t)) })
	t.Run("manual", func(t *testing.T) { runManual(newSite(t, to), d.For(t)) })
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("nights/", seed), func(t *testing.T) { runNights(newSite(t, to), d.For(t), seed) })
	}
}

func replace(t *testing.T, conn *ldap.Conn, dn, attribute string, values ...string) {
	t.Helper()
	req := ldap.NewModifyRequest(dn, nil)
	req.Replace(attribute, values)
	require.NoError(t, conn.Modify(req))
}

func create(t *testing.T, conn *ldap.Conn, dn string, attributes ...string) {
	t.Helper()
	req, values := ldap.NewAddRequest(dn, nil), map[string][]string{}
	for i := 0; i < len(attributes); i += 2 {
		values[attributes[i]] = append(values[attributes[i]], attributes[i+1])
	}
	for name, list := range values {
		req.Attribute(name, list)
	}
	require.NoError(t, conn.Add(req))
}

func runStories(s *site, d *sambatest.Domain) {
	t, temps := s.t, "OU=Temps,"+sambatest.BaseDN
	claims := connect.Principal(d.AddGroup("claims"))
	d.SetMember("claims", "ana", true)

	// Another unit has a group of the same name, and an account whose name needs escapes.
	tom := `CN=Wójcik\, Tom,` + temps
	create(t, d.LDAP, temps, "objectClass", "organizationalUnit")
	create(t, d.LDAP, tom, "objectClass", "user", "sAMAccountName", "tom", "userAccountControl", "544")
	create(t, d.LDAP, "CN=claims,"+temps, "objectClass", "group", "sAMAccountName", "temp-claims", "member", tom)
	require.True(t, s.pass().Changed)
	require.Equal(t, claims, s.principal(sambatest.DN("claims")))
	s.put("ours", "viewer", connect.Everyone, "requires", claims)
	s.put("theirs", "viewer", connect.Everyone, "requires", s.principal("CN=claims,"+temps))
	s.put("not-ours", "viewer", connect.Everyone, "blocked", claims)
	require.Equal(t, []bool{true, false, false, true}, []bool{s.reads("ana", "ours"), s.reads("ana", "theirs"), s.reads("tom", "ours"), s.reads("tom", "theirs")})
	report := s.pass()
	require.False(t, report.Changed)
	require.Empty(t, report.ClosedMore)

	s.requireRefused("the login was refused", func(c *connection) { c.password = "Wrong-word-2" })
	s.requireRefused("--directory-ca", func(c *connection) { c.caFile = "" })
	s.requireRefused("must begin with ldaps://", func(c *connection) { c.address = strings.Replace(c.address, "ldaps", "ldap", 1) })
	s.requireRefused("must end in a base DN", func(c *connection) { c.address = server })
	s.requireRefused("check the base DN", func(c *connection) { c.address = server + "DC=other,DC=test" })
	s.requireRefused("check the base DN", func(c *connection) { c.address = server + "OU=Nobody," + sambatest.BaseDN })
	s.requireRefused("sees no account", func(c *connection) { c.address = server + "CN=Computers," + sambatest.BaseDN })
	s.requireRefused("another base DN", func(c *connection) { c.address = server + temps })
	s.requireRefused("sees no account", func(*connection) {}, "--user-attribute", "mial")

	// A group is hidden from the connector's account. Its deny still holds.
	hidden := connect.Principal(d.AddGroup("hidden"))
	d.SetMember("hidden", "ana", true)
	descriptor, err := sddl.FromString("O:" + sambatest.DomainAdmins + "G:" + sambatest.DomainAdmins + "D:P(A;;GA;;;" + sambatest.DomainAdmins + ")")
	require.NoError(t, err)
	replace(t, d.LDAP, sambatest.DN("hidden"), "nTSecurityDescriptor", string(descriptor.Binary()))
	s.put("not-hidden", "viewer", connect.Everyone, "blocked", hidden)
	require.NotEmpty(t, s.pass().ClosedMore)
	require.Equal(t, []bool{false, true}, []bool{s.reads("ana", "not-hidden"), s.reads("tom", "not-hidden")})
	require.NoError(t, d.LDAP.Del(ldap.NewDelRequest(sambatest.DN("hidden"), nil)))

	// A distribution list brings nothing, but to an account whose primary group it is.
	list := d.AddGroup("list")
	replace(t, d.LDAP, sambatest.DN("list"), "member", sambatest.DN("ana"), tom)
	replace(t, d.LDAP, sambatest.DN("ana"), "primaryGroupID", strings.TrimPrefix(list, sambatest.SID+"-"))
	replace(t, d.LDAP, sambatest.DN("list"), "groupType", "2")
	s.put("not-listed", "viewer", connect.Everyone, "blocked", connect.Principal(list))
	s.pass()
	require.Equal(t, []bool{false, true}, []bool{s.reads("ana", "not-listed"), s.reads("tom", "not-listed")})

	// A narrower base admits fewer accounts, and still brings the denies of groups outside it.
	replace(t, d.LDAP, sambatest.DN("claims"), "member", sambatest.DN("ana"), tom)
	s.address = server + temps
	s.pass("--max-removals", "100")
	require.Equal(t, []bool{false, true, false}, []bool{s.reads("ana", "ours"), s.reads("tom", "ours"), s.reads("tom", "not-ours")})

	// A source that lags closes, and status says so.
	require.Regexp(t, `staff +ldaps +\S+ +24h0m0s`, s.picket("status", "--wait", "30s"))
	sambatest.OutwaitLease(t, s.client, "staff", s.tryPass)
	require.False(t, s.reads("tom", "ours"))
	rig.Eventually(t, "status says so", func() bool {
		return strings.Contains(s.picket("status", "--wait", "30s"), "the source staff has not been read whole")
	})
	s.pass()
	require.True(t, s.reads("tom", "ours"))
}
