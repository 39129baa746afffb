package scim

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/validate"
)

func TestABodyOfTooManyValuesIsRefusedUndecoded(t *testing.T) {
	body := `{"members": [` + strings.Repeat("{},", validate.MaxParts/2) + `{}]}`
	_, err := endpoint{}.bodyOf(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body)))
	require.ErrorContains(t, err, "in all")
}
