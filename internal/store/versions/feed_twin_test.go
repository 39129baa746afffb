package versions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A claim is a feed's document. Its ids are in the order that it had them.
type claim struct {
	text, ids []string
	copies    []string
}

func (c *claim) id() string { return c.ids[len(c.ids)-1] }

// A register is a feed that renumbers its claims, and gives their old ids to new ones.
type register struct {
	*archive
	rand   *rand.Rand
	claims []*claim
	// at has the claim whose text each id serves.
	at  map[string]*claim
	ids int
	// isFresh says that no id is used twice, as from protocol 8 on.
	isFresh bool
}

func (r *register) put(c *claim, movedFrom ...string) {
	r.t.Log(c.id(), "has", c.text[0], "from", movedFrom)
	r.feed(c.id(), c.text, movedFrom...)
	r.at[c.id()], c.copies = c, append(c.copies, keys.CopyID(c.id(), r.record(c.id()).Number))
}

func (r *register) add(id string) {
	r.claims = append(r.claims, &claim{text: r.text(2), ids: []string{id}})
	r.put(r.claims[len(r.claims)-1])
}

func (r *register) newID() string {
	r.ids++
	return strconv.Itoa(r.ids)
}

// night renumbers a claim, which may be edited too. Its old id may get another claim, in an earlier batch or a later one.
func (r *register) night(edits bool) {
	c, refill := r.claims[r.rand.IntN(len(r.claims))], r.rand.IntN(3)
	if r.isFresh {
		refill = 2
		r.add(r.newID())
	}
	old, movedFrom := c.id(), c.ids
	if r.rand.IntN(2) == 0 {
		movedFrom = []string{old}
	}
	if edits && r.rand.IntN(3) == 0 {
		c.text = slices.Concat(c.text, r.text(1))
	}
	if c.ids = append(c.ids, r.newID()); refill == 0 {
		r.add(old)
	}
	if r.put(c, movedFrom...); refill == 1 {
		r.add(old)
	}
}

func TestAPurgeOfAFeedsDocumentErasesItAndNoOther(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &register{archive: newEarlierArchive(t), rand: rand.New(rand.NewPCG(seed, 0)), at: map[string]*claim{}}
			if r.isFresh = seed%3 == 0; r.isFresh {
				r.protocol = wire.Protocol
			}
			r.add(r.newID())
			edits := seed%2 == 0
			for range 8 {
				r.night(edits)
				for _, c := range r.claims {
					erased, dropped, err := r.effectOf(purgeOf(c.id()))
					if err != nil {
						require.ErrorContains(t, err, "only inferred")
						require.True(t, edits || c != r.claims[0], "it has had its ids first, and the same text: %v", err)
						continue
					}
					for _, id := range erased {
						require.Same(t, c, r.at[id], "the purge of %s erased %s", c.id(), id)
					}
					require.Subset(t, dropped, c.copies, "purge of %s", c.id())
					for _, other := range r.claims {
						for _, kept := range other.copies {
							require.False(t, other != c && slices.Contains(dropped, kept), "the purge of %s dropped %q", c.id(), kept)
						}
					}
				}
			}
		})
	}
}
