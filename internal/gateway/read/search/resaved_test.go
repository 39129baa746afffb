package search

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// saveDiary writes a version, which the shards don't take in yet.
func saveDiary(s *script, values map[string]string, texts ...string) {
	s.replaysSaves, s.isFaithful = true, true
	d := &picketv1.Document{Id: "diary", Metadata: values}
	for _, text := range texts {
		d.Chunks = append(d.Chunks, &picketv1.Chunk{Text: text})
	}
	s.write(d.Id, func(f *file) {
		*f = file{folder: "a", scores: make([]float32, len(texts)), blob: s.sealer.Encode(s.latest(), d)}
	})
}

func foundByWords(s *script, req *request) (texts []string) {
	req.User, req.Plain = "ana", true
	found, err := s.service.Search(s.t.Context(), req)
	require.NoError(s.t, err)
	require.False(s.t, found.Partial)
	for _, r := range found.Results {
		texts = append(texts, r.Text)
	}
	return texts
}

// A diary is saved again and again, so the shards are always a version behind.
func TestAnOftenSavedDocumentIsFoundByWhatItHasKept(t *testing.T) {
	runScript(t, func(s *script) {
		for range 3 {
			saveDiary(s, nil, "flood")
		}
		saveDiary(s, nil, "flood", "secret")
		s.catchUp()
		saveDiary(s, nil, "roof", "flood")
		require.Equal(t, []string{"flood"}, foundByWords(s, &request{Text: "flood"}))
		for _, guess := range []string{"secret", "wrong"} {
			require.Empty(t, foundByWords(s, &request{Text: "roof " + guess}), "the new text is late, whatever the old one said")
			require.Equal(t, []string{"flood"}, foundByWords(s, &request{Text: "roof flood " + guess}))
		}
		s.move("diary", "secret")
		require.Empty(t, foundByWords(s, &request{Text: "flood"}))
	})
}

func TestAnOftenSavedDocumentTellsNothingOfItsFormerValues(t *testing.T) {
	runScript(t, func(s *script) {
		for range 3 {
			saveDiary(s, nil, "flood")
		}
		saveDiary(s, map[string]string{"handler": "Jan Kowalski"}, "flood")
		s.catchUp()
		saveDiary(s, map[string]string{"handler": "Eva Novak"}, "flood")
		require.Equal(t, []string{"flood"}, foundByWords(s, &request{Text: "flood"}))
		for _, guess := range []string{"kowalski", "smith"} {
			require.Empty(t, foundByWords(s, &request{Text: "novak " + guess}))
		}
	})
}

func TestOneSearchAtATimeReadsAnOftenSavedDocument(t *testing.T) {
	runScript(t, func(s *script) {
		for range 4 {
			saveDiary(s, nil, "flood")
		}
		s.catchUp()
		saveDiary(s, nil, "roof", "flood")
		s.service.readsResaved.Lock()
		require.Empty(t, foundByWords(s, &request{Text: "flood"}))
		require.Zero(t, s.fetches)
		s.service.readsResaved.Unlock()
		require.Equal(t, []string{"flood"}, foundByWords(s, &request{Text: "flood"}))
	})
}
