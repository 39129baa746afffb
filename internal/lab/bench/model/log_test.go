package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

func TestAHitKeepsTheVersionNumberOfARestoredCluster(t *testing.T) {
	const number = 1799581832546072
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 10_000})
	require.NoError(t, err)
	require.Equal(t, uint64(number), HitOfResult(world, &picketv1.Result{Version: number}).Version)
}
