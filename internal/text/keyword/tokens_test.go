package keyword

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAColonInPastedTextNamesNoKey(t *testing.T) {
	for text, namesKey := range map[string]bool{
		"localhost:8080 is down": false, "www.larkmoor.example:443": false, "larkmoor.example:8443/portal": false,
		"iso9001:2015 audit": false, "Note:the roof leaks": false, "注意：洪水保险": false,
		`担当:"田中"`: true, "claim.amount:1200": true, "Dept:IT": true, "line2:2015": true, "Claimant:Kowalski": true,
	} {
		e, _, err := ParseOperators(text)
		require.NoError(t, err)
		require.Equal(t, namesKey, e != nil, text)
	}
}
