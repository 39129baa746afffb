package shown

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func encodedEntry(t testing.TB, user string, results int) (encoded []byte, names []Name) {
	entry, names := &wire.TrailEntry{Caller: "app", User: user, Snapshot: &wire.Moment{}, Synced: new(uint64(7))}, []Name{User(user)}
	for i := range results {
		id := fmt.Sprint("claims/2026/letter-", i)
		entry.Shown = append(entry.Shown, &wire.TrailEntry_Shown{Document: id, Version: 3, Chunks: []uint32{1, 2}, Hashes: make([]byte, 32)})
		names = append(names, Document(id))
	}
	encoded, err := entry.MarshalVT()
	require.NoError(t, err)
	return encoded, names
}

func TestAnEntrysNamesAreReadWithoutDecodingIt(t *testing.T) {
	for user, results := range map[string]int{"": 1, "ana": 0, "bob": 10} {
		encoded, want := encodedEntry(t, user, results)
		var names []Name
		require.NoError(t, noteNames(encoded, func(name Name) { names = append(names, name) }))
		require.Equal(t, want, names)
		require.Error(t, noteNames(encoded[:len(encoded)-1], func(Name) {}))
	}
}

func BenchmarkNames(b *testing.B) {
	encoded, _ := encodedEntry(b, "ana", 20)
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, noteNames(encoded, func(Name) {}))
	}
}
