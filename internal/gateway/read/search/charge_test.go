package search

import (
	"context"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

type meteredHost struct {
	*script
	charged int
}

func (h *meteredHost) Charge(_ context.Context, bytes int) error {
	h.charged += bytes
	return nil
}

func TestAResponseOfTooManyKeysIsRefused(t *testing.T) {
	const keys = 16_000
	const most = 2_000_000 / keys
	runScript(t, func(s *script) {
		d := &picketv1.Document{Id: "x", Metadata: map[string]string{}}
		for i := range keys {
			d.Metadata[strconv.FormatInt(int64(i), 36)] = "y"
		}
		for i := range uint32(most + 1) {
			d.Chunks = append(d.Chunks, &picketv1.Chunk{Text: chunkName("x", i)})
		}
		s.write("x", func(f *file) {
			*f = file{folder: "a", scores: make([]float32, most+1), blob: s.sealer.Encode(s.latest(), d)}
		})
		s.catchUp()
		require.Len(t, byWords(s, &request{Limit: most}).Results, most)
		_, err := s.search(&request{Limit: most + 1})
		require.ErrorContains(t, err, "2 million keys")
	})
}

func TestASearchIsChargedForEachKeyOfMetadata(t *testing.T) {
	const keys = 5000
	runScript(t, func(s *script) {
		host := &meteredHost{script: s}
		s.service.Host = host
		d := &picketv1.Document{Id: "x", Metadata: map[string]string{}, Chunks: []*picketv1.Chunk{{Text: chunkName("x", 0)}}}
		for i := range keys {
			d.Metadata[strconv.Itoa(i)] = "y"
		}
		s.write("x", func(f *file) { *f = file{folder: "a", scores: []float32{0}, blob: s.sealer.Encode(s.latest(), d)} })
		s.catchUp()
		require.Len(t, byWords(s, &request{}).Results, 1)
		require.Greater(t, host.charged, keys*entryBytes)
	})
}
