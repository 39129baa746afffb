package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/consistency/token"
)

// Only gateway-0 has seen the revocation that the store loses, and it boots last.
func TestNothingIsServedUntilTheLastWitnessHasBooted(t *testing.T) {
	for _, voters := range []int{1, 3, 5} {
		story(t, voters, func(w *world, _ *node, _ []*node) {
			knowing, ignorant, replicas := w.gateways[0], w.gateways[1], w.stores[token.Permissions]
			w.runFor(2 * time.Second)
			ignorant.end()
			var disks []*vfs.MemFS
			for _, n := range replicas {
				disks = append(disks, n.synced())
			}
			w.commit(grant(true))
			knowing.end()
			w.rewind(token.Permissions)
			for i, n := range replicas {
				w.restartOnto(n, disks[i], "older disk")
			}
			ignorant.start()
			for range 4 {
				w.demand(w.answers() == 0, "nothing is served")
			}
			knowing.start()
			w.await("the store is on hold", func() bool { return w.counts.Holds > 0 })
			w.operate(token.Permissions)
		})
	}
}
