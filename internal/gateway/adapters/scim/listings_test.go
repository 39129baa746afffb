package scim

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/credential"
)

// busy is a store whose gateway has no turn for a listing.
type busy struct{ memory }

func (busy) BeginListing(context.Context) error { return refusal.Overloaded("too many listings") }

func TestOnlyAListingOfEverybodyWaitsForATurn(t *testing.T) {
	for path, status := range map[string]int{
		"/Users": http.StatusTooManyRequests, `/Groups?filter=displayName+co+"a"`: http.StatusTooManyRequests,
		`/Users?filter=userName+eq+"ana"`: http.StatusOK, `/Users?filter=externalId+eq+"7"`: http.StatusOK,
	} {
		resp := httptest.NewRecorder()
		Handler(busy{memory{}}, "").ServeHTTP(resp, httptest.NewRequestWithContext(t.Context(), "GET", credential.SCIMPath+path, nil))
		require.Equal(t, status, resp.Code, path)
	}
}
