package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestRepeatsOfALargeWriteStayOutOfTheLog(t *testing.T) {
	s := newScript(t, 1)
	s.settle()
	send := func(id, fingerprint string) *result {
		return s.write(&wire.Command{RequestId: id, Fingerprint: []byte(fingerprint), Stamp: &wire.Point{}, Bulk: true,
			Source: strings.Repeat("s", s.cfg.PageBytes/quietBulkShare)})
	}
	before := s.log.Last().Index
	first := send("load", "a")
	s.Settle()
	early, misused, next := send("load", "a"), send("load", "b"), send("next", "a")
	s.Settle()
	require.Zero(t, *early, "the first is not applied yet")
	s.settle()
	late := send("load", "a")
	s.settle()

	require.Equal(t, &result{revision: before + 1}, first)
	require.Equal(t, first, early)
	require.Equal(t, first, late)
	require.ErrorContains(t, misused.err, "already used for a different request")
	require.Equal(t, &result{revision: before + 2}, next)
	require.Equal(t, before+2, s.log.Last().Index)
}
