package state

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// Closings are overwritten here with the opened key's, so a check that read them would find every write late.
func TestAnOldBasisIsCheckedWithoutReadingTheClosingsSince(t *testing.T) {
	f := newFixture(t)
	f.write(closing, &wire.Command{Body: []byte("closed before")})
	old := f.now()
	for i := range 5000 {
		f.write(closing, &wire.Command{Body: fmt.Append(nil, "key", i)})
	}
	require.Len(t, f.recent.closings, 5001)
	for _, c := range f.recent.closings {
		copy(c.hashes, f.recent.closings[0].hashes)
	}
	require.NoError(t, f.write(opening, &wire.Command{Body: []byte("closed before"), Basis: old}).Rejection)
	late := f.write(opening, &wire.Command{Body: []byte("key7"), Basis: old}).Rejection
	require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(late))
}

// A replica that has just started has no closings in memory, and must decide as the others do.
func TestClosingsInMemoryAndOnDiskRefuseTheSameWrites(t *testing.T) {
	var since *wire.Point
	acting := machineFunc(func(tx Txn, body []byte) ([]byte, error) {
		for ; len(body) > 0; body = body[2:] {
			switch key := body[1:2]; body[0] {
			case 0:
				tx.Closes(key)
			case 1:
				tx.Opens(key, string(key))
			case 2:
				tx.OpensSince(since, key, string(key))
			default:
				tx.Sets(key, body[:1], string(key), true)
			}
		}
		return nil, nil
	})
	running, restarted, r := newFixture(t), newFixture(t), rand.New(rand.NewPCG(3, 3))
	bases, refused := []*wire.Point{running.now()}, 0
	recent := func() *wire.Point { return bases[max(0, len(bases)-1-r.IntN(12))] }
	for range 5000 {
		command := &wire.Command{Basis: recent(), OwnRevisions: []uint64{recent().Revision}}
		for range 1 + r.IntN(3) {
			command.Body = append(command.Body, byte(r.IntN(5)), byte('a'+r.IntN(8)))
		}
		since, restarted.recent = recent(), recentClosings{after: restarted.now().Revision}
		want := restarted.write(acting, command).Rejection
		require.Equal(t, fmt.Sprint(want), fmt.Sprint(running.write(acting, command).Rejection))
		if bases = append(bases, running.now()); want != nil {
			refused++
		}
	}
	require.InDelta(t, 2500, refused, 1500)
}

func TestClosingsInMemoryAreBounded(t *testing.T) {
	var r recentClosings
	for revision := range uint64(keptClosings + 10) {
		r.add(closingRecord{revision: revision + 1, hashes: binary.LittleEndian.AppendUint64(make([]byte, hashSize), revision+1)})
	}
	require.EqualValues(t, 10, r.after)
	require.Len(t, r.last, keptClosings+1, "a hash that a later revision closed too stays")
	r.add(closingRecord{revision: 2 * keptClosings, hashes: make([]byte, maxClosingsRead+hashSize)})
	require.Empty(t, r.last)
	require.EqualValues(t, 2*keptClosings, r.after)
}
