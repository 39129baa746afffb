package write

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestOnlyAPutThatLiftsSomethingNeedsDating(t *testing.T) {
	stored := &wire.Version{Expires: new(int64(100)), Written: 5, ExpiryWritten: 7, RetractedAt: 9}
	until := func(at int64) lifting { return lifting{namesExpiry: true, expires: &at} }
	require.Zero(t, until(100).undoes(stored))
	require.Zero(t, until(99).undoes(stored))
	require.Zero(t, lifting{reinstates: true}.undoes(&wire.Version{Written: 5}))
	require.EqualValues(t, 7, until(101).undoes(stored))
	require.EqualValues(t, 9, lifting{reinstates: true, namesExpiry: true}.undoes(stored))
}
