package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/refusal"
)

// A caller is whose credential a request carries.
type caller struct{ name string }

type callerKey struct{}

func callerOf(ctx context.Context) caller {
	c, _ := ctx.Value(callerKey{}).(caller)
	return c
}

type doorkeeper struct{ admin [sha256.Size]byte }

func (d *doorkeeper) authenticate(r *http.Request) (caller, error) {
	scheme, key, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	sum := sha256.Sum256([]byte(strings.TrimSpace(key)))
	if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare(sum[:], d.admin[:]) != 1 {
		return caller{}, refusal.New(connect.CodeUnauthenticated, refusal.NoCredential, "send a valid key as Authorization: Bearer KEY")
	}
	return caller{name: "admin"}, nil
}
