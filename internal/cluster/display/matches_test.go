package display

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestMatchesAreBoldAndUsersTextIsNot(t *testing.T) {
	var out strings.Builder
	cell := withMatches("é\x01\x1b  flood\ndamage.", []*picketv1.Match{{Start: 5, End: 17}})
	require.NoError(t, table(&out, [][]string{{"1", cell}}))
	require.Equal(t, "1  é\ufffd\ufffd \x1b[1mflood damage\x1b[22m.\n", out.String())
}
