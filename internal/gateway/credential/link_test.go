package credential

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

func TestALinkWorksOnceAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, err := NewAuthenticator(cluster.HashKey("the admin key"), signIn(nil)).Open(t.Context(), "Bearer the admin key")
		require.NoError(t, err)
		links := &Links{Console: "/console/"}
		create := func() string {
			time.Sleep(time.Second)
			made, err := links.CreateConsoleLink(With(t.Context(), caller), nil)
			require.NoError(t, err)
			return strings.TrimPrefix(made.Url, "/console/#code=")
		}
		redeem := func(code string) string {
			credential, _ := links.Redeem(code)
			return credential
		}
		code := create()
		require.NotContains(t, code, "admin")
		require.Equal(t, "the admin key", redeem(code))
		require.Empty(t, redeem(code))
		require.Empty(t, redeem(""))

		oldest, second := create(), create()
		for range maxLinksEach - 1 {
			code = create()
		}
		require.Empty(t, redeem(oldest))
		require.NotEmpty(t, redeem(second))
		time.Sleep(linkLife + time.Second)
		require.Empty(t, redeem(code))
	})
}
