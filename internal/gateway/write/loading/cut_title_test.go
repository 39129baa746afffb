package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

// A title ends with the first words of a retracted sentence, so it may be that sentence cut short. Its owner says that it isn't.
func TestATitleWithTheOpeningOfARetractedSentenceCanBeReinstated(t *testing.T) {
	const title, sentence = "Notice for Quillon Farraday of Harbour Lane", "Quillon Farraday of Harbour Lane is thought to have set the fire."
	f := newFeed(t)
	isWithheld := func() bool { return keys.TitleWithheld("page", f.record("page")) }
	f.putPlain(withTitle(title, sentence), false)
	require.NoError(t, f.Retract("page"))
	f.putPlain(withTitle(title, flood), true)
	require.True(t, isWithheld(), "every correction says reinstate")
	f.putPlain(withTitle(title, fire), false)
	require.True(t, isWithheld())

	f.putPlain(withTitle(title, fire), true)
	require.False(t, isWithheld())
	f.putPlain(withTitle(title, theft), false)
	require.False(t, isWithheld(), "it stays served")
	f.load(withTitle(title, flood))
	require.False(t, isWithheld(), "also in a load")

	require.NotEmpty(t, f.load(withTitle(title, fire, sentence)).HeldChunks, "the sentence is still retracted")
	f.load(withTitle("Quillon Farraday of Harbour Lane is thought", fire))
	require.True(t, isWithheld(), "and so is another cut of it")
}
