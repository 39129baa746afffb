package importer_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

// A sync sends only what differs from the rows that it can list, and provisional restrictions hide some of those.
func TestAFeedsSyncsCountBeneathProvisionalRestrictions(t *testing.T) {
	choices := [][]string{
		{"doc:b,viewer,user:ben"}, {"doc:b,viewer,user:carl"}, {"doc:b,blocked,user:ben"}, {"doc:b,level,1", "doc:b,level,4"},
		{"doc:b,parent,folder:open", "doc:b,parent,folder:team", "doc:b,parent_walls,folder:open"},
	}
	always := []string{"folder:open,viewer,group:staff", "folder:team,viewer,user:carl", "group:staff,member,user:ben", "group:staff,member,user:carl"}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, asked, twin := rand.New(rand.NewPCG(seed, 3)), newWorld(t), newWorld(t)
			var history [][]string
			sync := func() {
				rows := append([]string{}, always...)
				for _, some := range choices {
					if i := r.IntN(len(some) + 1); i < len(some) {
						rows = append(rows, some[i])
					}
				}
				history = append(history, rows[len(always):])
				rows = append(rows, fmt.Sprintf("doc:night-%d,viewer,user:ben", len(history))) // so that no file seems cut short
				asked.sync("hr", rows...)
				twin.sync("hr", rows...)
			}
			for _, w := range []*world{asked, twin} {
				w.byHand("doc:a,blocked,user:ben", "doc:a,level,3", "doc:a,parent,folder:safe", "doc:b,viewer,user:owner")
			}
			sync()
			copied := &picketv1.CopyRestrictions{From: "doc:a", To: "doc:b", Placed: true, Provisional: true, Anew: true}
			_, err := asked.store.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{
				Changes: []*picketv1.PermissionChange{{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: copied}}},
			})
			require.NoError(t, err)
			for range 3 {
				sync()
			}
			release := &wire.Answer{Release: true, Hops: []*wire.Hop{{Giver: "doc:a", Taker: "doc:b"}}, Objects: []string{"doc:b"}}
			require.NoError(t, asked.store.Answer(release))
			require.ElementsMatch(t, twin.rows(), asked.rows(), "%q", history)
		})
	}
}
