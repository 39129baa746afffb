//go:build samba

package connect

import (
	"encoding/binary"
	"fmt"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/lab/sambatest"
	"strings"
)

// readDirectory writes the rows that a directory gives, for the accounts and groups that the tests make.
func (s *site) readDirectory() {
	found, err := s.domain.LDAP.Search(&ldap.SearchRequest{
		BaseDN: "CN=Users," + sambatest.BaseDN, Scope: ldap.ScopeSingleLevel, Filter: "(!(isCriticalSystemObject=TRUE))",
		Attributes: []string{"objectSid", "member", "sAMAccountName", "userAccountControl"},
	})
	require.NoError(s.t, err)
	names, domain := map[string]string{}, connect.Principal(sambatest.SID)
	for _, e := range found.Entries {
		sid := e.GetRawAttributeValue("objectSid")
		names[e.DN] = connect.Principal(fmt.Sprintf("%s-%d", sambatest.SID, binary.LittleEndian.Uint32(sid[len(sid)-4:])))
	}
	rows := map[[2]string]bool{{connect.Everyone, domain}: true, {connect.DomainMark(sambatest.SID), domain}: true}
	for _, e := range found.Entries {
		for _, member := range e.GetAttributeValues("member") {
			rows[[2]string{names[e.DN], names[member]}] = true
		}
		if e.GetAttributeValue("userAccountControl") == "512" {
			rows[[2]string{names[e.DN], "user:" + e.GetAttributeValue("sAMAccountName")}] = true
			rows[[2]string{domain, names[e.DN]}], rows[[2]string{connect.Principal(sambatest.DomainUsers), names[e.DN]}] = true, true
		}
	}
	req := &picketv1.WritePermissionsRequest{Source: connect.RuleSource, Authoritative: true, AllowUnknown: true}
	for row := range rows {
		r := &picketv1.Relationship{Object: row[0], Relation: "member", Subject: row[1]}
		req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}})
	}
	for list := (&picketv1.ListPermissionsRequest{}); ; {
		page, err := client.Service(s.client, picketv1connect.NewExportServiceClient).ListPermissions(s.t.Context(), list)
		require.NoError(s.t, err)
		for _, change := range page.GetPermissions() {
			if r := change.GetAdd(); strings.HasPrefix(r.GetObject(), connect.Principal("")) && !rows[[2]string{r.Object, r.Subject}] {
				req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: r}, Missing: true})
			}
		}
		if list.PageToken = page.GetNextPageToken(); list.PageToken == "" {
			break
		}
	}
	_, err = s.client.WritePermissions(s.t.Context(), req)
	require.NoError(s.t, err)
}
