package search

import (
	"strconv"
	"strings"
	"testing"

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
