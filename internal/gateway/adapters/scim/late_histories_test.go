package scim

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/gateway/credential"
)

// accepts sends a PATCH of one operation, and reports whether it succeeded.
func (g rig) accepts(resource, op, path string, value any) bool {
	body, err := json.Marshal(object{"Operations": []object{{"op": op, "path": path, "value": value}}})
	require.NoError(g.t, err)
	resp := httptest.NewRecorder()
	req := httptest.NewRequestWithContext(g.t.Context(), "PATCH", credential.SCIMPath+resource, strings.NewReader(string(body)))
	Handler(g, "").ServeHTTP(resp, req)
	return resp.Code/100 == 2
}

// The twin knows only whether a later request has said that Ana is out.
func TestALateAdditionYieldsToClosingsAndToNothingElse(t *testing.T) {
	for seed := range uint64(150) {
		g, r := newRig(t), rand.New(rand.NewPCG(seed, 1))
		ana, ben := g.user("ana"), g.user("ben")
		group, other := "/Groups/"+g.group("claims", ben), "/Groups/"+g.group("motor", ben)
		sent, isOut, name := g.store.Point(), false, "claims"
		var log []string
		for step := range 3 {
			acts := []string{"add ana", "add ben", "remove ben", "rename", "other list", "user", "remove ana", "list", "refused list"}
			act := acts[r.IntN(len(acts))]
			log, isOut = append(log, act), isOut || slices.Contains([]string{"remove ana", "list", "refused list"}, act)
			switch act {
			case "add ana", "remove ana":
				g.patch(http.StatusOK, group, strings.Fields(act)[0], "members", []object{{"value": ana}})
			case "add ben", "remove ben":
				g.patch(http.StatusOK, group, strings.Fields(act)[0], "members", []object{{"value": ben}})
			case "rename":
				name = fmt.Sprint("claims", step)
				g.set(group, "displayName", name)
			case "other list":
				g.set(other, "members", []object{})
			case "user":
				g.set("/Users/"+ana, "displayName", fmt.Sprint("Ana", step))
			case "list":
				g.call(http.StatusOK, "PUT", group, fmt.Sprintf(`{"displayName": %q, "members": [{"value": %q}]}`, name, ben))
			case "refused list":
				g.call(http.StatusConflict, "PUT", group, fmt.Sprintf(`{"displayName": "motor", "members": [{"value": %q}]}`, ben))
			}
		}
		wasIn := g.has("group:claims,member,user:ana")
		g.store.Basis = sent
		accepted := g.accepts(group, "add", "members", []object{{"value": ana}})
		require.Equal(t, wasIn || !isOut, g.has("group:claims,member,user:ana"), log)
		require.True(t, accepted || isOut, log)
	}
}

func TestALateActivationYieldsToARefusedRequestThatRepeatsTheDeactivation(t *testing.T) {
	for body, isOut := range map[string]bool{`{"userName": "ben", "active": false}`: true, `{"userName": "ben"}`: false} {
		g := newRig(t)
		g.user("ben")
		cy := "/Users/" + g.user("cy")
		g.set(cy, "active", false)
		sent := g.store.Point()
		g.call(http.StatusConflict, "PUT", cy, body)
		g.store.Basis = sent
		require.Equal(t, !isOut, g.accepts(cy, "replace", "active", true), body)
		require.Equal(t, isOut, g.isSuspended("cy"), body)
	}
}
