package source

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/apijson"
)

var vectorLine = []byte(`{"id": "a", "expires_at": "2030-01-01T00:00:00Z", "chunks": [` +
	strings.Repeat(`{"text": "null and void", "vector": [`+strings.Repeat("-0.12345, ", 63)+`1e-3]}, `, 13) + `{"text": "\u00e9"}]}`)

func FuzzPlainAgreesWithProtojson(f *testing.F) {
	_, ok := decodePlain(vectorLine)
	require.True(f, ok)
	for _, chunk := range []string{
		`{"text": "a", "vector": [0, -0, 1e-50, 0.1]}`, `{"vector": [null]}`, `null`, `{"vector": [1e39]}`, `{"vector": ["1"]}`, `{"vector": [3.4028235e38]}`,
		`{"Text": "a"}`, `{"text": "a", "text": "b"}`, `{"text": "\ud800"}`, `{"text": null, "vector": null}`, `{}], "chunks": [{}`, `{}], "other": [`,
		`{"metadata": {"page": 1.50, "a": null}}`, `{"metadata": {"a": [1]}}`, `{"metadata": null}], "metadata": {"a": [1]}, "x": [`,
	} {
		f.Add([]byte(`{"id": "a", "chunks": [` + chunk + `]}`))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if got, ok := decodePlain(line); ok {
			want := &picketv1.Document{}
			require.NoError(t, apijson.Unmarshal(line, want))
			require.True(t, proto.Equal(want, got), "%v", got)
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	b.Run("plain", func(b *testing.B) {
		b.SetBytes(int64(len(vectorLine)))
		for b.Loop() {
			decodePlain(vectorLine)
		}
	})
	b.Run("protojson", func(b *testing.B) {
		b.SetBytes(int64(len(vectorLine)))
		for b.Loop() {
			require.NoError(b, protojson.Unmarshal(vectorLine, &picketv1.Document{}))
		}
	})
}
