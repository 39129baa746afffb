package store

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func replyAt(revision, term uint64) *wire.PollResponse {
	return &wire.PollResponse{Point: &wire.Point{History: 1, Revision: revision}, PointTerm: term}
}

func TestAWitnessGivesUpAPointOnlyForOneThatIncludesIt(t *testing.T) {
	var w Witness
	w.Recall(&wire.Point{History: 1, Revision: 5, Term: 2})
	_, early := w.Attest(&wire.PollRequest{})
	require.True(t, w.Accept(1, 9, 2), "the same leader's log")
	require.True(t, w.Accept(1, 4, 1), "a replica that lags")
	require.False(t, w.Accept(1, 20, 3), "a leader that has not been asked")
	require.False(t, w.Accept(2, 4, 2), "another history")

	early(replyAt(20, 3)) // it has confirmed revision 5 only
	req, hear := w.Attest(&wire.PollRequest{})
	require.EqualValues(t, 9, req.Witnessed[0].Revision)
	doubtful := replyAt(20, 3)
	doubtful.Unsure = true
	hear(doubtful)
	require.EqualValues(t, 9, w.Seen().Revision)
	hear(replyAt(20, 3))
	require.True(t, w.Accept(1, 20, 3))
}

func TestAWitnessFileIsReadOrRefused(t *testing.T) {
	path, seen := filepath.Join(t.TempDir(), "witness"), &wire.Point{History: 1, Revision: 2, Term: 3}
	read := func(data []byte) (*wire.Point, error) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		return ReadWitness(path)
	}
	data := encodeWitness(seen)
	found, err := read(data)
	require.NoError(t, err)
	require.EqualExportedValues(t, seen, found)

	data[0]++
	_, err = read(data)
	require.ErrorIs(t, err, errWitnessDamaged)
	body := data[:len(data)-crc32.Size]
	_, err = read(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
	require.ErrorContains(t, err, "run a newer release")
}
