package directory

import (
	"fmt"
	"slices"
	"testing"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/connect"
)

const domainOne, domainTwo = "S-1-5-21-0-0-1", "S-1-5-21-0-0-2"

// enabledAccount has the RID 1, and the primary group 2.
func enabledAccount(domain byte, name string, memberOf ...string) attributes {
	return attributes{
		"objectSid": rawSID(domain, 1), "name": {name}, "userAccountControl": {"512"}, "accountExpires": {"0"}, "primaryGroupID": {"2"}, "memberOf": slices.Clone(memberOf),
	}
}

func securityGroup(domain, rid byte, members ...string) attributes {
	return attributes{"objectSid": rawSID(domain, rid), "groupType": {"-2147483646"}, "member": members}
}

func trustWith(other byte, direction string) attributes {
	return attributes{"securityIdentifier": rawSID(other), "trustDirection": {direction}, "trustAttributes": {"0"}}
}

func dnOf(sid, place string) string { return "<SID=" + sid + ">;CN=x,CN=" + place + ",DC=test" }

// judge says whether a group's allow lets a user in, and whether its deny keeps them out.
func (s *site) judge(user, group string) (isAllowed, isDenied bool) {
	s.share("allow "+group, group, "")
	s.share("deny "+group, connect.Everyone, group)
	return s.reads(user, "allow "+group), !s.reads(user, "deny "+group)
}

func (s *site) requireWallsAlone(user, group string) {
	s.t.Helper()
	isAllowed, isDenied := s.judge(user, group)
	require.True(s.t, !isAllowed && isDenied, "%s in %s: allowed %v, denied %v", user, group, isAllowed, isDenied)
}

// Ana is in the hidden group 8, and that in the hidden group 9. The listing shows the first membership, or none.
func TestWhatOnlyALoginShowsBringsWalls(t *testing.T) {
	for _, memberOf := range [][]string{{dnOf(domainOne+"-8", "Users")}, nil} {
		s := newSite(t)
		s.logins = map[string][]string{"<SID=" + domainOne + "-1>": slices.Concat(rawSID(1, 2), rawSID(1, 8), rawSID(1, 9))}
		report := s.readEntries("one", domainOne, enabledAccount(1, "ana", memberOf...), securityGroup(1, 2))
		require.Len(t, report.ClosedMore[doubtHiddenGroup], 1)
		s.requireWallsAlone("ana", connect.Principal(domainOne+"-9"))
		isAllowed, _ := s.judge("ana", connect.Principal(domainOne+"-2"))
		require.True(t, isAllowed)

		s.logins = nil
		report = s.readEntries("one", domainOne, enabledAccount(1, "ana", memberOf...), securityGroup(1, 2))
		require.Equal(t, memberOf == nil, report.Counts["accounts"] == 1, "a hidden group's denies are unknown without her login")
	}
}

// Many accounts are in the hidden group 8, which is in 9, and as many show no group.
func TestALargeDomainIsAskedForFewLogins(t *testing.T) {
	var entries []*ldap.Entry
	for i := range 4 * mostAsked {
		e := enabledAccount(1, fmt.Sprint("user", i), []string{dnOf(domainOne+"-8", "Users")}[:i%2]...)
		raw := []byte(e["objectSid"][0])
		raw[len(raw)-4], raw[len(raw)-3], raw[len(raw)-2] = byte(i), byte(i>>8), 1
		e["objectSid"] = []string{string(raw)}
		entries = append(entries, ldap.NewEntry(fmt.Sprint("CN=", i, ",DC=test"), e))
	}
	asked, r := 0, &reading{domain: domainOne}
	base, _ := ldap.ParseDN("DC=test")
	require.NoError(t, sessionOf(func(req *ldap.SearchRequest) *ldap.SearchResult {
		var rid int
		_, err := fmt.Sscanf(req.BaseDN, "<SID="+domainOne+"-%d>", &rid)
		require.NoError(t, err)
		asked++
		login := slices.Concat(rawSID(1, 2), rawSID(1, 8), rawSID(1, 9))[:1+rid%2*2]
		return &ldap.SearchResult{Entries: []*ldap.Entry{ldap.NewEntry("", attributes{"tokenGroups": login})}}
	}).joinDomain(r, append(entries, ldap.NewEntry("CN=all,DC=test", securityGroup(1, 2))), base, "name"))
	require.Equal(t, 2*mostAsked, asked)
	require.Len(t, slices.DeleteFunc(r.links, func(l link) bool { return l.group != connect.Principal(domainOne+"-9") }), 2*mostAsked)
}

func TestWhatSambaLeavesOutOfALoginGrantsNothing(t *testing.T) {
	s := newSite(t)
	s.isSamba = true
	ana := enabledAccount(1, "ana")
	ana["sIDHistory"] = rawSID(2, 7)
	report := s.readEntries("one", domainOne, ana, securityGroup(1, 2), securityGroup(1, 3, dnOf("S-1-5-11", "ForeignSecurityPrincipals")))
	require.Len(t, report.ClosedMore, 2)
	s.requireWallsAlone("ana", connect.History(domainOne, domainTwo+"-7"))
	s.requireWallsAlone("ana", connect.Principal(domainTwo+"-7"))
	s.requireWallsAlone("ana", connect.Principal(domainOne+"-3"))
}

// Zed, of the second domain, is in the first's group 3 himself, in 4 by a group of his own, and may be in 5 by a hidden one.
func TestAForeignMemberHasTheGroupsWalls(t *testing.T) {
	s := newSite(t)
	s.readEntries("two", domainTwo, enabledAccount(2, "zed"), securityGroup(2, 2), trustWith(1, "3"))
	s.readEntries("one", domainOne, enabledAccount(1, "ana"), securityGroup(1, 2), trustWith(2, "3"),
		securityGroup(1, 3, dnOf(domainTwo+"-1", "ForeignSecurityPrincipals")), securityGroup(1, 4, dnOf(domainTwo+"-2", "ForeignSecurityPrincipals")),
		securityGroup(1, 5, dnOf(domainOne+"-99", "Users")))
	for _, rid := range []string{"-3", "-4", "-5"} {
		s.requireWallsAlone("zed", connect.Principal(domainOne+rid))
		_, isDenied := s.judge("ana", connect.Principal(domainOne+rid))
		require.Equal(t, rid == "-5", isDenied)
	}
}

func TestATrustCountsOnlyWhileBothDomainsShowIt(t *testing.T) {
	s := newSite(t)
	s.readEntries("one", domainOne, enabledAccount(1, "ana"), securityGroup(1, 2), trustWith(2, "3"))
	for _, c := range []struct {
		theirs attributes
		admits bool
	}{{trustWith(1, "3"), true}, {attributes{}, false}, {trustWith(1, "1"), true}, {trustWith(1, "2"), false}, {trustWith(3, "3"), false}} {
		s.readEntries("two", domainTwo, enabledAccount(2, "zed"), securityGroup(2, 2), c.theirs)
		isAllowed, _ := s.judge("zed", connect.Trusted(domainOne))
		require.Equal(t, c.admits, isAllowed, c.theirs)
	}
}
