package mcp

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABodyIsBoundedBeforeTheProtocolReadsIt(t *testing.T) {
	for body, cause := range map[string]string{
		strings.Repeat("[", 500_000):                    "nested",
		"[" + strings.Repeat("0,", 100_000) + "0]":      "names and values",
		`{"a": tru, "b":` + strings.Repeat("[", 10_000): "not JSON",
		`{"params": {"where": {"a": {"eq": 1}}}}`:       "",
	} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body))
		if err := checkBody(r); cause != "" {
			require.ErrorContains(t, err, cause)
		} else {
			require.NoError(t, err)
			left, _ := io.ReadAll(r.Body)
			require.Equal(t, body, string(left))
		}
	}
}
