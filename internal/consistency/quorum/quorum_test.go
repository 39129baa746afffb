package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// from is a reply of one replica, with the incarnations on its roster.
func from(replica uint32, incarnations ...uint64) *wire.PollResponse {
	return &wire.PollResponse{Point: &wire.Point{History: 1}, Replica: replica,
		Roster: &wire.Roster{Incarnations: incarnations}}
}

func unsure(reply *wire.PollResponse) *wire.PollResponse {
	reply.Unsure = true
	return reply
}

func TestMajority(t *testing.T) {
	foreign := from(1, 1, 2, 3)
	foreign.Point.History = 2
	for name, c := range map[string]struct {
		replies Replies
		want    []int
	}{
		"two that name each other":     {Replies{from(0, 1, 2, 3), nil, from(2, 1, 9, 3)}, []int{0, 2}},
		"one alone":                    {Replies{from(0, 1, 2, 3), nil, nil}, nil},
		"a replaced one and a peer":    {Replies{from(0, 1, 2, 3), nil, from(2, 9, 2, 3)}, nil},
		"a replaced one and two peers": {Replies{from(0, 1, 2, 3), from(1, 9, 2, 3), from(2, 9, 2, 3)}, []int{1, 2}},
		"one of five has not heard": {
			Replies{from(0, 1, 2, 3, 4, 5), from(1, 1, 2, 3, 4, 5), from(2, 9, 2, 3, 4, 5), nil, nil}, nil},
		"two histories":               {Replies{from(0, 1, 2, 3), foreign, nil}, nil},
		"one is sure":                 {Replies{unsure(from(0, 1, 2, 3)), from(1, 1, 2, 3), nil}, []int{0, 1}},
		"none is sure":                {Replies{unsure(from(0, 1, 2, 3)), unsure(from(1, 1, 2, 3)), nil}, nil},
		"the asker knows of only one": {Replies{from(0, 1, 2, 3)}, nil},
		"the asker has another order": {Replies{from(1, 1, 2, 3), from(0, 1, 2, 3), nil}, nil},
	} {
		require.Equal(t, c.want, c.replies.Majority(), name)
	}
}
