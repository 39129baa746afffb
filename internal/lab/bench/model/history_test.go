package model

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/text/fingerprint"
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

func TestAValueMayBeMissingOnlyIfARetractedSentenceIsThatValue(t *testing.T) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 150_000_000, Claims: 1_000_000, Typed: true})
	require.NoError(t, err)
	h, withheld := NewHistory(world), 0
	for place, doc := range world.Volatile[:2000] {
		h.Versions[place] = []Version{{Revision: 1, Number: 2}, {Revision: 2, Number: 2, Retracted: true}, {Revision: 3, Number: 3, Edition: 1}}
		d, v := h.document(doc), h.view(0, Fence(2*TitleDelay.Microseconds()))
		old := world.Document(&d.Doc, 0, d.Expires).GetChunks()
		if !slices.ContainsFunc(old, func(c *picketv1.Chunk) bool { return strings.Contains(strings.ToLower(c.GetText()), d.Line+".") }) && place > 20 {
			continue
		}
		served := markset.Values{Exact: string(fingerprint.Mark(old, nil).InMetadata(&picketv1.Document{Metadata: d.Metadata()}))}.OutOf(d.Metadata())
		isAllowed := func(answer map[string]string) bool {
			_, err := v.matchLabel(&d, func(title string, metadata map[string]string) bool {
				return title != "" && maps.Equal(metadata, answer)
			})
			return err == nil
		}
		require.True(t, isAllowed(served), served)
		if served["line"] == "" {
			withheld++
		} else {
			delete(served, "line")
			require.False(t, isAllowed(served), served)
		}
		require.False(t, isAllowed(nil))
	}
	require.Positive(t, withheld)
}

func TestOnlyAPartialAnswerMayLackContext(t *testing.T) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 20_000})
	require.NoError(t, err)
	v, d := NewHistory(world).view(0, Fence(0)), document{Doc: larkmoor.Doc{Chunks: 5}}
	digests := func(width uint32, partial bool) []uint64 {
		return v.addContext(7, &d, Version{Expires: larkmoor.Never}, 2, &search{TypedQuery: larkmoor.TypedQuery{Context: width}, partial: partial})
	}
	require.Len(t, digests(2, false), 1)
	require.Len(t, digests(2, true), 16)
	require.Subset(t, digests(2, true), slices.Concat(digests(2, false), digests(1, false), digests(0, false)))
}
