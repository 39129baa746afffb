package e2e

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/admin/reshard"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
)

// onWords calls a function for each line that has some words.
type onWords struct {
	words string
	do    func()
}

func (w onWords) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.words)) {
		w.do()
	}
	return len(line), nil
}

func TestAShardIsNotRetiredWithTextThatLacksFingerprints(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 2, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	var ids []string
	for i := range 8 {
		ids = append(ids, fmt.Sprint("d", i))
		s.put(doc(ids[i], "Flood damage is covered in full."))
	}
	c.WaitReady()
	retired := c.Replicas(0)
	c.Kill(retired...)
	s.retract(ids...)
	for _, id := range ids {
		corrected := doc(id, "Flood damage is excluded.")
		corrected.Reinstate = true
		s.put(corrected)
	}

	t.Log("no gateway is up to read the text when its shard returns")
	c.Kill("gateway-0")
	c.Start(retired...)
	gatewayIsBack := sync.OnceFunc(func() { c.Start("gateway-0") })
	session, err := operator.Open(t.Context(), c.Dir, onWords{"fingerprints", gatewayIsBack})
	require.NoError(t, err)
	defer session.Close()
	require.NoError(t, reshard.Retire(t.Context(), session, 0))
	c.Kill(retired...)
	gatewayIsBack()
	c.Reload()
	c.WaitReady()

	for _, id := range ids {
		s.put(doc(id, "Hail is covered up to the limit."))
		_, err := s.tryPut(doc(id, "Flood damage is covered in full."))
		require.ErrorContains(t, err, "reinstate")
	}
}
