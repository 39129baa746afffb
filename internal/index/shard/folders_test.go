package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

// Long stretches of small folders, which the property test's trees are too small for, are where plans overlook.
func TestPlansHoldAllThatIsVisibleAmongManyChangingFolders(t *testing.T) {
	const desks, claims, users = 8, 900, 6
	for seed := range uint64(3) {
		w := newTwin(t, seed, small)
		user := func() string { return fmt.Sprint("user:", w.rng.IntN(users)) }
		change := func() {
			folder, above := fmt.Sprint("folder:claim", w.rng.IntN(claims+50)), desks
			if w.rng.IntN(8) == 0 {
				above = w.rng.IntN(desks)
				folder = fmt.Sprint("folder:desk", above)
			}
			switch n := w.rng.IntN(10); {
			case n < 3 && above > 0:
				w.set(folder, keys.Parent, fmt.Sprint("desk", w.rng.IntN(above)), n > 0)
			case n < 6:
				w.set(folder, keys.Viewer, user(), w.rng.IntN(3) > 0)
			case n < 7:
				w.set(folder, keys.Blocked, user(), w.rng.IntN(3) > 0)
			case n < 8:
				w.set(folder, keys.Level, string(rune(1+w.rng.IntN(2))), w.rng.IntN(3) > 0)
			default:
				w.set(fmt.Sprint("doc:d", w.rng.IntN(claims)), keys.Parent, folder[len("folder:"):], true)
			}
		}
		for i := range claims {
			w.set(fmt.Sprint("folder:claim", i), keys.Parent, fmt.Sprint("desk", i%desks), true)
		}
		for i := range 2 * desks {
			w.grant(fmt.Sprint("folder:desk", i%desks), user())
		}
		w.fill("d", claims, func(i int) string { return fmt.Sprint("claim", i) })
		for range 40 {
			for range 1 + w.rng.IntN(40) {
				change()
			}
			w.flush()
			q := w.query(4*claims, user())
			q.Level = w.rng.Uint32N(3)
			w.check(q)
		}
	}
}

func TestAPlanOverlooksNoLargeClosedFolder(t *testing.T) {
	w := newTwin(t, 1, defaultTuning)
	for i := range 200 {
		w.set(fmt.Sprint("folder:f", i), keys.Parent, "root", true)
	}
	w.set("folder:f1", keys.Blocked, "user:ana", true)
	w.set("folder:f2", keys.Level, "\x01", true)
	w.grant("folder:root", "user:ana")
	w.fill("open", 5, in("f0"))
	w.fill("walled", 1100, in("f1"))
	w.fill("high", 1100, in("f2"))
	w.awaitMerges()
	_, rows := w.planned(w.query(10, "user:ana"))
	require.Equal(t, 20, rows)
}
