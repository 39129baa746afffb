package permissions_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/schema/validate"
)

// BenchmarkLoad applies full requests of new rows, by today's rules and by those of release 0.1.0.
func BenchmarkLoad(b *testing.B) {
	for _, replaying := range []bool{false, true} {
		b.Run(fmt.Sprint("replaying=", replaying), func(b *testing.B) {
			store := permissionstest.New(b)
			store.Replaying = replaying
			for n := 0; b.Loop(); {
				req := &request{AllowUnknown: true, Source: "default"}
				for ; len(req.Changes) < validate.MaxItems; n++ {
					row := rules.Rule{Object: fmt.Sprint("doc:", n), Relation: rules.Parent}
					row.Subject = fmt.Sprint("folder:", n%20_000)
					req.Changes = append(req.Changes, rules.Step{Rule: row}.Change())
				}
				_, err := store.WritePermissions(b.Context(), req)
				require.NoError(b, err)
			}
		})
	}
}
