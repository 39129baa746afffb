package directory

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/connect"
)

// rawSID is that of the domain "S-1-5-21-0-0-N", or of something in it.
func rawSID(numbers ...byte) []string {
	raw := string([]byte{1, byte(3 + len(numbers))}) + "\x00\x00\x00\x00\x00\x05\x15\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	for _, n := range numbers {
		raw += string([]byte{n, 0, 0, 0})
	}
	return []string{raw}
}

type attributes = map[string][]string

// readEntries makes a pass over a domain that has some entries.
func (s *site) readEntries(name, domain string, entries ...attributes) *connect.Report {
	s.config.Name = name
	s.restart()
	s.source.read = func(context.Context, *reading) (*reading, error) {
		var all []*ldap.Entry
		for i, e := range entries {
			all = append(all, ldap.NewEntry(fmt.Sprint("CN=", i, ",DC=test"), e))
		}
		base, _ := ldap.ParseDN("DC=test")
		r, session := &reading{domain: domain}, sessionOf(func(req *ldap.SearchRequest) *ldap.SearchResult {
			s.loginsAsked++
			return &ldap.SearchResult{Entries: []*ldap.Entry{ldap.NewEntry("", attributes{"tokenGroups": s.logins[req.BaseDN]})}}
		})
		session.Name, session.isWindows = name, !s.isSamba
		return r, session.joinDomain(r, all, base, "name")
	}
	return s.pass()
}

// Ana's account has moved from the old domain to the new, where she is in a global group, and through that in a domain-local one.
// Her old account is still in a group there. Each file has one of the groups that a share's rules are made of.
func TestALoginAcrossATrustLacksDomainLocalGroupsAndSIDHistory(t *testing.T) {
	const oldDomain, newDomain = "S-1-5-21-0-0-1", "S-1-5-21-0-0-2"
	const ana, global, local, earlier, earliersGroup = newDomain + "-1", newDomain + "-2", newDomain + "-3", oldDomain + "-1", oldDomain + "-2"
	s := newSite(t)
	account := func(domain byte, name string) attributes {
		return attributes{"objectSid": rawSID(domain, 1), "name": {name}, "userAccountControl": {"512"}, "accountExpires": {"0"}, "primaryGroupID": {"2"}}
	}
	trust := func(other byte, direction, flags string) attributes {
		return attributes{"securityIdentifier": rawSID(other), "trustDirection": {direction}, "trustAttributes": {flags}}
	}
	read := func(oldTrust, newTrust attributes) *connect.Report {
		moved := account(2, "ana")
		moved["sIDHistory"] = rawSID(1, 1)
		s.readEntries("old", oldDomain, oldTrust, account(1, "ana.old"), attributes{"objectSid": rawSID(1, 2), "groupType": {"-2147483646"}})
		return s.readEntries("new", newDomain, newTrust, moved, attributes{"objectSid": rawSID(2, 2), "groupType": {"-2147483646"}},
			attributes{"objectSid": rawSID(2, 3), "groupType": {"-2147483644"}, "member": {"<SID=" + global + ">;CN=global"}})
	}
	isGranted := func(group string) bool {
		s.share("allow "+group, group, "")
		return s.reads("ana", "allow "+group)
	}
	require.Len(t, read(trust(2, "2", "0"), trust(1, "1", "0")).ClosedMore[doubtTrust], 1)
	for group, want := range map[string]bool{
		connect.Principal(local): true, connect.History(newDomain, earlier): true,
		connect.Trusted(oldDomain): true, connect.Abroad(ana): true, connect.Abroad(global): true,
		connect.Abroad(local): false, connect.Principal(earlier): false, connect.History(oldDomain, earlier): false,
		connect.Principal(earliersGroup): false, connect.Principal(oldDomain): false, connect.Abroad(earlier): false,
	} {
		require.Equal(t, want, isGranted(group), group)
	}
	for _, denied := range []string{local, earlier} {
		s.share("deny "+denied, connect.Everyone, connect.Principal(denied))
		require.False(t, s.reads("ana", "deny "+denied), denied)
	}

	for name, trust := range map[string]attributes{"selective": trust(2, "3", "16"), "the other way": trust(2, "1", "0"), "none": {}} {
		read(trust, attributes{})
		require.False(t, isGranted(connect.Trusted(oldDomain)) || isGranted(connect.Abroad(global)), name)
	}
}

// The server's domain may have ended its trust since its directory was last read. Ana's own directory is fresh.
func TestATrustEndsWithTheLeaseOfTheDirectoryThatHasIt(t *testing.T) {
	const servers, anas = "S-1-5-21-0-0-1", "S-1-5-21-0-0-2"
	s := newSite(t)
	readServers := func() {
		s.config.MaxLag = time.Hour
		s.readEntries("servers", servers, attributes{"securityIdentifier": rawSID(2), "trustDirection": {"2"}, "trustAttributes": {"0"}})
	}
	readsAfter := func(wait time.Duration) bool {
		return s.store.Rules().Reads("user:ana", "doc:a", time.Now().Add(wait).UnixMicro())
	}
	s.config.MaxLag = 3 * time.Hour
	s.readEntries("anas", anas, attributes{
		"objectSid": rawSID(2, 1), "name": {"ana"}, "userAccountControl": {"512"}, "accountExpires": {"0"}, "primaryGroupID": {"2"},
	}, securityGroup(2, 2), trustWith(1, "1"))
	s.share("a", connect.Trusted(servers), "")
	for range 2 {
		readServers()
		require.True(t, readsAfter(0))
		require.False(t, readsAfter(2*time.Hour))
	}
	require.Zero(t, s.pass().Counts["removed"])

	forever := rule(connect.Trusted(servers), "member", connect.Own("servers", trustedName))
	forever.GetAdd().NeverEnds = true
	require.ErrorContains(t, s.try(from(""), forever), "only picket connect")
}
