package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

func TestARetractionThatFollowsAnEarlierGuessIsAQuestion(t *testing.T) {
	a := upgraded(t, func(a *archive) {
		text, other := a.text(4), a.text(4)
		a.file("quill", text)
		a.rename("quill", "scan", text)
		a.withdraw(a.leaving("scan", false))
		a.file("scan", a.text(4)) // release 0.1.2 left no record that this is another file
		a.file("exact", other)
		a.rename("exact", "renamed", other)
	})
	a.apply(retractionOf("quill"))
	a.apply(retractionOf("exact"))
	require.True(t, keys.WhollyRetracted(a.record("scan")))
	require.True(t, keys.WhollyRetracted(a.record("renamed")))

	var certain wire.PairRecord
	a.read(keys.PairKey("doc:exact", "doc:renamed"), &certain)
	require.Empty(t, certain.GetSuspicion())

	hop := provisional.HopFor(&picketv1.Suspicion{Giver: "doc:quill", Taker: "doc:scan", Reason: picketv1.Suspicion_REASON_EARLIER_GUESS})
	a.apply(&wire.VersionCommand{Answer: &wire.Answer{Release: true, Hops: []*wire.Hop{hop.Wire()}, Objects: []string{"doc:scan"}}})
	require.False(t, keys.HasRetractions(a.record("scan")))
	require.True(t, keys.WhollyRetracted(a.record("quill")))

	a.file("scan", a.text(4))
	a.apply(retractionOf("quill"))
	require.False(t, a.record("scan").Retracted, "the link has ended")
}
