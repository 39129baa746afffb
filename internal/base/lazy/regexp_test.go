package lazy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMalformedRegexpFailsEveryTestOfItsPackage(t *testing.T) {
	require.Panics(t, func() { NewRegexp("(") })
	require.Equal(t, "a-b", NewRegexp(`\s+`).ReplaceAllString("a  b", "-"))
}
