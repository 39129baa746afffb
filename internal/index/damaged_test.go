package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/shard"
)

func TestStatusTellsOfDamagedVectors(t *testing.T) {
	require.Empty(t, segmentsProblem(shard.Stats{Rows: 40}))
	require.Contains(t, segmentsProblem(shard.Stats{Rows: 40, DamagedRows: 7}), "damaged vectors of 7 chunks")
}
