package permissions_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A replica may find entries of protocol 2 in its log after the upgrade, which its peers applied before it.
// The digest is what that protocol's release made of these writes.
func TestEntriesOfProtocol2KeepTheirMeaning(t *testing.T) {
	digest := sha256.New()
	for seed := range uint64(60) {
		f, r := newFixture(t), rand.New(rand.NewPCG(seed, 6))
		f.Protocol = 2
		for range 120 {
			row := randomRow(r)
			suffixes := []string{"", "", "2", "3"}
			if r.IntN(8) > 0 {
				if row.Object += pick(r, suffixes...); row.Subject != "" {
					row.Subject += pick(r, suffixes...)
				}
				fmt.Fprintln(digest, f.act(randomAction(r, row)) == nil)
				continue
			}
			c := &picketv1.CopyRestrictions{
				From: row.Object + pick(r, suffixes...), To: row.Object + pick(r, suffixes...),
				Placed: r.IntN(2) == 0, Vacated: r.IntN(3) > 0,
			}
			_, err := f.WriteUnchecked(&request{Source: pick(r, "hr", hand), Changes: []*picketv1.PermissionChange{
				{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}},
			}})
			fmt.Fprintln(digest, err == nil)
		}
		for _, op := range f.Keys(nil) {
			fmt.Fprintf(digest, "%q %q\n", op.Key, op.Value)
		}
	}
	require.Equal(t, "1629804d8bd7a9e6eda85e5aecc04f3b", fmt.Sprintf("%x", digest.Sum(nil)[:16]))
}
