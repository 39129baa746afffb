package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/refusal"
)

func TestASlowWriteThatIsOvertakenIsRepeated(t *testing.T) {
	c := &call{balancer: &balancer{}, began: now() - time.Hour, attempts: make([]attempt, 1)}
	repeats := func() bool {
		c.attempts[0] = attempt{tried: true, running: true}
		resp := &http.Response{Header: http.Header{}}
		resp.Header.Set(refusal.Header, string(refusal.StaleBasis))
		resp.Header.Set(header.Basis, "newer")
		require.False(t, c.final(&outcome{resp: resp}))
		return !c.attempts[0].tried
	}
	for range 20 {
		require.True(t, repeats(), "the time counts from the first refusal")
	}
	c.firstOvertaken -= time.Hour
	require.False(t, repeats(), "it ends")

	c.overtaken = 0
	for range leastRepeats {
		require.True(t, repeats(), "however slow each attempt is")
		c.firstOvertaken -= time.Hour
	}
	require.False(t, repeats())
}
