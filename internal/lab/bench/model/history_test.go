package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

func TestTheModelAndTheProductAgreeOnWhichTitlesRepeatAChunk(t *testing.T) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 150_000_000, Claims: 1_000_000, Typed: true})
	require.NoError(t, err)
	repeating := 0
	for doc := range uint32(3000) {
		d := world.Doc(doc)
		last := world.Document(&d, 0, d.Expires).GetChunks()[d.Chunks-1:]
		want := repeats(d.Title(), last[0].GetText())
		if want != fingerprint.Title(d.Title()).Overlaps(last) {
			t.Errorf("the model says %v of %q and %q", want, d.Title(), last[0].GetText())
		}
		if want {
			repeating++
		}
	}
	require.Greater(t, repeating, 10)
}
