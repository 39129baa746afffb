package directory

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/connect"
)

// These are for answers that Windows gives, and that neither Samba nor OpenLDAP can be made to.

type answers func(*ldap.SearchRequest) *ldap.SearchResult

func (a answers) Search(req *ldap.SearchRequest) (*ldap.SearchResult, error) { return a(req), nil }

func sessionOf(a answers) *session {
	return &session{server: &server{Config: connect.Config{Progress: connect.Lines(io.Discard, time.Hour)}}, conn: a}
}

func TestMembersAreReadARangeAtATime(t *testing.T) {
	const most = 3
	for count := range 12 {
		for _, losesFirst := range []bool{false, true} {
			var members []string
			for i := range count {
				members = append(members, fmt.Sprint("CN=", i))
			}
			from := func(low int) *ldap.Entry {
				name, high := fmt.Sprintf("member;range=%d-*", low), min(low+most, len(members))
				if high < len(members) {
					name = fmt.Sprintf("member;Range=%d-%d", low, high-1)
				} else if low == 0 {
					name = "member"
				}
				return ldap.NewEntry("<GUID=1>;<SID=S-1-2>;CN=all", map[string][]string{name: slices.Clone(members[low:high])})
			}
			first := from(0)
			if losesFirst && count > most {
				members = members[1:]
			}
			got, err := sessionOf(func(req *ldap.SearchRequest) *ldap.SearchResult {
				require.Equal(t, "CN=all", req.BaseDN)
				var low int
				_, err := fmt.Sscanf(req.Attributes[0], "member;range=%d-*", &low)
				require.NoError(t, err)
				return &ldap.SearchResult{Entries: []*ldap.Entry{from(low)}}
			}).values(first, "member")
			if len(members) < count {
				require.ErrorContains(t, err, "has changed while it was read")
			} else {
				require.NoError(t, err)
				require.ElementsMatch(t, members, got)
			}
		}
	}
}

func TestAPageWithoutItsControlIsNotTheLast(t *testing.T) {
	pages := []*ldap.SearchResult{{Controls: []ldap.Control{&ldap.ControlPaging{Cookie: []byte("more")}}}, {}}
	_, err := sessionOf(func(*ldap.SearchRequest) (page *ldap.SearchResult) {
		page, pages = pages[0], pages[1:]
		return page
	}).entries("DC=test", anything)
	require.ErrorContains(t, err, "stopped paging")
}

func TestWhatADomainHidesClosesMore(t *testing.T) {
	raw := func(rid byte) string {
		return "\x01\x05\x00\x00\x00\x00\x00\x05\x15\x00\x00\x00\x01\x00\x00\x00\x02\x00\x00\x00\x03\x00\x00\x00" + string([]byte{rid, 0, 0, 0})
	}
	at := func(sid string) string { return "<GUID=1>;<SID=" + sid + ">;CN=x,DC=test" }
	entries := []*ldap.Entry{
		ldap.NewEntry("CN=ana,DC=test", map[string][]string{
			"objectSid": {raw(1)}, "name": {"ana"}, "userAccountControl": {"512"}, "accountExpires": {"116444736010000000"}, "primaryGroupID": {"3"},
			"memberOf": {at(testDomain + "-9"), at("S-1-5-32-545")}, "sIDHistory": {raw(8)},
		}),
		ldap.NewEntry("CN=ben,DC=test", map[string][]string{"objectSid": {raw(2)}, "name": {"ben"}}),
		ldap.NewEntry("CN=all,DC=test", map[string][]string{"objectSid": {raw(3)}, "groupType": {"-2147483644"}, "member": {at("S-1-5-11"), "<GUID=2>;CN=contact"}}),
		ldap.NewEntry("CN=mixed,DC=test", map[string][]string{"objectSid": {raw(4)}, "groupType": {"-2147483644"}, "member": {at("S-1-5-21-7-8-9-1")}}),
	}
	d := &reading{domain: testDomain}
	base, _ := ldap.ParseDN("dc=TEST")
	windows := sessionOf(func(*ldap.SearchRequest) *ldap.SearchResult {
		return &ldap.SearchResult{Entries: []*ldap.Entry{ldap.NewEntry("", attributes{"tokenGroups": {raw(3), raw(9), raw(10)}})}}
	})
	windows.isWindows = true
	require.NoError(t, windows.joinDomain(d, entries, base, "name"))
	require.Equal(t, []account{{sid("1"), "CN=ana,DC=test", "ana", false, time.Unix(1, 0)}}, d.accounts)
	via, everybody := connect.Own("", "history:"+testDomain+"-8"), connect.Principal(testDomain)
	require.ElementsMatch(t, []link{
		{row{sid("8"), via}, true},
		{row{connect.History(testDomain, testDomain+"-8"), via}, false},
		{row{via, sid("1")}, false},
		{row{sid("9"), sid("1")}, true},
		{row{sid("10"), sid("1")}, true},
		{row{sid("3"), sid("1")}, false},
		{row{sid("3"), everybody}, true},
		{row{sid("4"), everybody}, true},
		{row{sid("4"), connect.Principal("S-1-5-21-7-8-9-1")}, true},
	}, d.links)
	require.Len(t, d.doubts, 4)
}
