package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster/protocol"
)

func TestConnectionsAgreeOnTheNewestProtocolInCommon(t *testing.T) {
	ranges := []protocol.Range{{Oldest: 5, Newest: 5}, {Oldest: 5, Newest: 6}, {Oldest: 6, Newest: 7}, {Oldest: 9, Newest: 10}}
	terms := []string{"ours"}
	for _, node := range ranges {
		for _, caller := range ranges {
			agreed, err := agree(node, append(offerOf(caller), terms...), terms)
			newest := min(node.Newest, caller.Newest)
			if newest < max(node.Oldest, caller.Oldest) {
				require.ErrorContains(t, err, UpgradeAdvice)
				continue
			}
			require.NoError(t, err)
			require.Equal(t, newest, agreed)
			_, err = agree(node, append(offerOf(caller), "theirs"), terms)
			require.ErrorContains(t, err, "cluster.json")
		}
	}
}
