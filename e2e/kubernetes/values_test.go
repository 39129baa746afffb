//go:build kubernetes

package kubernetes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAConnectorsValuesStayTextOrAreRefused(t *testing.T) {
	render := func(connectors string) (string, error) {
		values := `{image: x, connectors: {` + connectors + `},
 cluster: {namespace: search, service: picket, pods: [{role: gateway, group: gateway, zone: a}]}}`
		return try(values, "helm", "template", chart, "--namespace", namespace, "--values", "-", "--show-only", "templates/connectors.yaml")
	}
	job, err := render(`files: {secret: s, args: [--max-removals, 10000000, --link, "$(PICKET_KEY) #{a}: b", smb://host/c$]}`)
	require.NoError(t, err)
	require.Contains(t, job, `"--max-removals","10000000","--link","$$(PICKET_KEY) #{a}: b","smb://host/c$$"]`)

	for connector, refusal := range map[string]string{
		`files: {secret: s}`:                                 "needs args",
		`files: {secret: s, args: []}`:                       "needs args",
		`Our_Files: {secret: s, args: [a]}`:                  "rename it",
		`"a #b": {secret: s, args: [a]}`:                     "rename it",
		strings.Repeat("a", 42) + `: {secret: s, args: [a]}`: "rename it",
	} {
		_, err := render(connector)
		require.ErrorContains(t, err, refusal, connector)
	}
}
