package search

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/fingerprint"
)

func TestAWithheldValueCausesNoRefusalForSize(t *testing.T) {
	runScript(t, func(s *script) {
		d := &picketv1.Document{
			Metadata: map[string]string{"amount": "48000"},
			Chunks:   []*picketv1.Chunk{{Text: strings.Repeat(" ", 1<<20)}, {Text: "48000"}},
		}
		s.withheld = fingerprint.AllValues(d)
		const documents = 2 * maxAnswer >> 20
		for i := range documents {
			d.Id = strconv.Itoa(i)
			s.write(d.Id, func(f *file) {
				*f = file{folder: "a", scores: []float32{0.9, 0.1}, blob: s.sealer.Encode(s.latest(), d)}
			})
		}
		s.catchUp()
		for i := range documents {
			s.retract(strconv.Itoa(i), 1)
		}
		require.Empty(t, s.find(&request{Limit: documents, Filter: d.Metadata}))
		found, err := s.service.Search(s.t.Context(), &request{User: "ana", Limit: documents, Filter: d.Metadata, Count: true})
		require.NoError(t, err)
		require.False(t, found.Partial)
		require.Zero(t, found.GetTotal())
	})
}

func TestAnUncheckedValueConfirmsNoGuess(t *testing.T) {
	runScript(t, func(s *script) {
		s.slowToCompare = "x"
		s.put("x", "a", 48000, 0.9, 0.1)
		s.put("y", "b", 7, 0.8, 0.1)
		s.retract("x", 1)
		s.retract("y", 1)
		amount := func(guess string) map[string]string { return map[string]string{"amount": guess} }
		var took []time.Duration
		for _, guess := range []string{"47000", "48000"} {
			began := time.Now()
			want(s, &request{Filter: amount(guess)}, "partial")
			took = append(took, time.Since(began))
			time.Sleep(time.Second)
		}
		require.Equal(t, took[0], took[1], "by the fake clock")
		want(s, &request{Filter: amount("7")}, "y/0 partial")

		t.Log("it concerns only those searches that could filter it")
		want(s, &request{}, "x/0 y/0")
		want(s, &request{Filter: amount("7"), Within: &picketv1.Within{Folders: []string{"b"}}}, "y/0")
		s.move("x", "secret")
		want(s, &request{Filter: amount("48000")}, "")
	})
}
