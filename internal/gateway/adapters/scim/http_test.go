package scim

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/wire"
)

// memory keeps the directory's records, and no permissions.
type memory map[string][]byte

func (m memory) Read(_ context.Context, req *wire.GetRequest) (found []*wire.Op, _ error) {
	for _, name := range slices.Sorted(maps.Keys(m)) {
		key := []byte(name)
		isUnder := func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) }
		isKey := func(other []byte) bool { return bytes.Equal(key, other) }
		if slices.ContainsFunc(req.Keys, isKey) || slices.ContainsFunc(req.Prefixes, isUnder) {
			found = append(found, &wire.Op{Key: key, Value: m[name]})
		}
	}
	return found, nil
}

func (m memory) Write(_ context.Context, _ []*picketv1.PermissionChange, records []*wire.RawWrite_Entry) error {
	for _, r := range records {
		if m[string(r.Key)] = r.Value; r.Delete {
			delete(m, string(r.Key))
		}
	}
	return nil
}

func (memory) BeginListing(context.Context) error { return nil }

func (memory) Spellings(context.Context, string, bool) ([]string, error) { return nil, nil }

func FuzzNoPatchOrFilterIsAServersError(f *testing.F) {
	f.Add(`{"op": "Replace", "path": "emails[type eq \"work\"].value", "value": "a@b"}`, `emails[type eq "work"].value eq "a@b"`)
	f.Add(`{"op": "add", "value": {"name.givenName": "A", "active": "False", "emails": [{"primary": true}]}}`, `name.givenName pr and not (active eq true)`)
	f.Add(`{"op": "remove", "path": "members[value eq \"x\" or value eq \"y\"]"}`, `members eq "x" or meta.created gt "2027-01-01T00:00:00Z"`)
	f.Add(`{"op": "replace", "path": "emails", "value": "x"}`, `emails.primary eq 1`)
	f.Add(`{"op": "replace", "path": "name", "value": [1]}`, `name eq "x" or userName gt 1 or active eq "x" or id eq null`)
	f.Fuzz(func(t *testing.T, operation, filter string) {
		server := Handler(memory{}, "")
		call := func(method, path, body string) (answer struct{ ID string }) {
			resp := httptest.NewRecorder()
			server.ServeHTTP(resp, httptest.NewRequestWithContext(t.Context(), method, credential.SCIMPath+path, strings.NewReader(body)))
			require.Less(t, resp.Code, http.StatusInternalServerError, resp.Body.String())
			_ = json.Unmarshal(resp.Body.Bytes(), &answer) // some have no body
			return answer
		}
		user := call("POST", "/Users", `{"userName": "ana", "active": true, "name": {"givenName": "Ana"}, "emails": [{"value": "a@b", "primary": true}]}`).ID
		group := call("POST", "/Groups", `{"displayName": "claims", "members": [{"value": "`+user+`"}]}`).ID
		for endpoint, id := range map[string]string{"/Users": user, "/Groups": group} {
			require.NotEmpty(t, id)
			call("PATCH", endpoint+"/"+id, `{"Operations": [`+operation+`]}`)
			call("GET", endpoint+"?filter="+url.QueryEscape(filter), "")
		}
	})
}
