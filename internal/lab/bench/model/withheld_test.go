package model

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestATitleMayBeMissingAfterAWholeRetractionOnlyIfItHasASentenceOfIt(t *testing.T) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 150_000_000, Claims: 1_000_000, Typed: true})
	require.NoError(t, err)
	h, withheld := NewHistory(world), 0
	// These have a sentence's opening, some words from the middle of one, and nothing but a hash in common with one.
	mayLack := []int{2435, 3395, 2164}
	places := slices.Clone(mayLack)
	for place := range 1000 {
		places = append(places, place)
	}
	for _, place := range places {
		h.Versions[place] = []Version{{Revision: 1, Number: 2}, {Revision: 2, Number: 2, Retracted: true}, {Revision: 3, Number: 3, Edition: 1}}
		d, v := h.document(world.Volatile[place]), h.view(0, Fence(2*TitleDelay.Microseconds()))
		hasSentence := slices.ContainsFunc(world.Document(&d.Doc, 0, d.Expires).GetChunks(), func(c *picketv1.Chunk) bool {
			return hasSentenceOf(d.Title(), c.GetText())
		})
		require.Equal(t, hasSentence || slices.Contains(mayLack, place), v.mayLackTitle(&d), d.Title())
		if hasSentence {
			withheld++
		}
	}
	require.Positive(t, withheld)
}

// Documents whose titles have a sentence, or a part of one, are retracted and put as the benchmark does it, in a store with the
// product's rules. The check must allow each title that is withheld.
func TestTheCheckOfTitlesFollowsTheProductsRule(t *testing.T) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 150_000_000, Claims: 1_000_000, Typed: true})
	require.NoError(t, err)
	h, store, random := NewHistory(world), loadingtest.New(t), rand.New(rand.NewPCG(1, 1))
	withheld, allowed, checked := 0, 0, 0
	for _, place := range []int{183, 1736, 1805} {
		doc, latest := world.Doc(world.Volatile[place]), Version{Number: 2}
		id := larkmoor.DocumentID(doc.ID)
		for step := range uint64(40) {
			if latest.Revision++; step == 1 || step > 1 && !latest.Retracted && !latest.WithoutLast && random.IntN(5) == 0 {
				var chunks []uint32
				if latest.Retracted = step == 1 || doc.Chunks == 1 || random.IntN(2) == 0; !latest.Retracted {
					latest.WithoutLast, chunks = true, []uint32{doc.Chunks - 1}
				}
				require.NoError(t, store.Retract(id, chunks...))
			} else {
				latest = Version{Revision: latest.Revision, Number: latest.Number, Edition: step}
				put := world.Document(&doc, step, doc.Expires)
				put.Reinstate = true
				_, err := store.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{put}})
				require.NoError(t, err)
			}
			store.PayDebts(id)
			if h.Versions[place] = append(h.Versions[place], latest); latest.Retracted {
				continue
			}
			d := h.document(doc.ID)
			mayLack := h.view(0, Fence(2*TitleDelay.Microseconds())).mayLackTitle(&d)
			if checked++; mayLack {
				allowed++
			}
			if keys.TitleWithheld(id, recordOf(t, store, id)) {
				withheld++
				require.True(t, mayLack, "%s at step %d", id, step)
			}
		}
	}
	require.Positive(t, withheld)
	require.Less(t, allowed, 2*checked/3, "a title that has been reinstated must be served")
}

func recordOf(t *testing.T, store *loadingtest.Store, id string) *wire.Version {
	found, err := store.Backend.Read(t.Context(), &wire.GetRequest{Keys: [][]byte{keys.VersionKey(id)}})
	require.NoError(t, err)
	record := &wire.Version{}
	require.NoError(t, record.UnmarshalVT(found.Ops[0].Value))
	return record
}
