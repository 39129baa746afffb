package directory

import (
	"context"
	"strings"
	"testing"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/connect"
)

// readPlain makes a pass over "ou=staff,dc=test". Each entry's entryUUID is the value of its DN's first part.
func (s *site) readPlain(entries map[string]attributes) *connect.Report {
	s.restart()
	s.source.read = func(context.Context, *reading) (*reading, error) {
		r, session := &reading{}, sessionOf(func(req *ldap.SearchRequest) *ldap.SearchResult {
			found := &ldap.SearchResult{}
			for dn, e := range entries {
				if e["entryUUID"] = []string{strings.FieldsFunc(dn, func(c rune) bool { return c == '=' || c == ',' })[1]}; strings.HasSuffix(dn, req.BaseDN) {
					found.Entries = append(found.Entries, ldap.NewEntry(dn, e))
				}
			}
			return found
		})
		session.Name, session.base = "staff", "ou=staff,dc=test"
		return r, session.readPlain(r, []string{"dc=test"})
	}
	return s.pass()
}

func plainAccount(uid string) attributes { return attributes{"objectClass": {"person"}, "uid": {uid}} }

func plainGroup(members ...string) attributes {
	return attributes{"objectClass": {"groupOfNames"}, "member": members}
}

func TestALockIsForGoodInAnySpelling(t *testing.T) {
	for lock, isForGood := range map[string]bool{
		"000001010000Z": true, "00000101000000Z": true, "0000010100Z": true, "00000101000000.0Z": true, "00000101010000+0100": true,
		"19700101000000Z": true, "20260101000000Z": false, "202601010000Z": false,
	} {
		ana := plainAccount("ana")
		ana["pwdAccountLockedTime"] = []string{lock}
		report := newSite(t).readPlain(map[string]attributes{"uid=ana,ou=staff,dc=test": ana})
		require.Equal(t, isForGood, report.Counts["accounts"] == 0, lock)
	}
}

// Ana is in "nested" by two groups outside the base. The other groups have a member that the server doesn't show, or an outsider.
func TestAWallHoldsThroughGroupsOutsideTheBase(t *testing.T) {
	s := newSite(t)
	report := s.readPlain(map[string]attributes{
		"uid=ana,ou=staff,dc=test": plainAccount("ana"), "uid=ben,ou=staff,dc=test": plainAccount("ben"), "uid=out,dc=test": plainAccount("out"),
		"cn=traders,dc=test":           plainGroup("uid=ana,ou=staff,dc=test", "cn=desks,dc=test"),
		"cn=desks,dc=test":             plainGroup("cn=traders,dc=test"),
		"cn=nested,ou=staff,dc=test":   plainGroup("cn=desks,dc=test"),
		"cn=hidden,ou=staff,dc=test":   plainGroup("cn=unseen,ou=staff,dc=test"),
		"cn=deleted,ou=staff,dc=test":  plainGroup("uid=gone,ou=staff,dc=test"),
		"cn=outsider,ou=staff,dc=test": plainGroup("uid=out,dc=test"),
	})
	require.Equal(t, 2, report.Counts["accounts"])
	for name, walled := range map[string][2]bool{"nested": {true, false}, "hidden": {true, true}, "deleted": {}, "outsider": {}} {
		group := connect.Own("staff", uuidPrefix+name)
		s.write("", rule("doc:"+name, "viewer", connect.Lease("staff")), rule("doc:"+name, "blocked", group), rule("doc:of "+name, "viewer", group))
		require.Equal(t, walled, [2]bool{!s.reads("ana", name), !s.reads("ben", name)}, name)
		require.False(t, s.reads("ana", "of "+name), name)
	}
}
