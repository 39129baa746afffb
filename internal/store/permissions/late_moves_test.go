package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// A person sends a move to a folder that ben views. While it is held up, somebody else shuts ben out of what moves, in
// any way, there or further up. The move must not let him back in.
func TestALateMoveGivesBackNoGrant(t *testing.T) {
	chain := []string{"doc:a", "folder:home", "folder:top"}
	var refused int
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 2))
		mover := random.IntN(2)
		viewed := mover + random.IntN(len(chain)-mover)
		f := newFixture(t)
		f.Protocol = wire.Protocol
		f.write(&request{}, "doc:a,parent,folder:home", "folder:home,parent,folder:top", chain[viewed]+",viewer,user:ben",
			"folder:top,parent,folder:root", "folder:wide,parent,folder:root", "folder:wide,viewer,user:ben", "folder:private,viewer,user:zoe")
		reads := func() bool { return f.Rules().Reads("user:ben", "doc:a", time.Now().UnixMicro()) }
		require.True(t, reads(), "seed %d", seed)
		sent := f.Point()
		switch how, below := random.IntN(4), chain[mover+random.IntN(max(viewed-mover, 1))]; {
		case how == 0 && viewed > mover:
			f.write(&request{}, below+",parent,folder:private")
		case how == 1 && viewed > mover:
			f.write(&request{}, below+",inherit,false")
		case how == 2:
			ended := &picketv1.Relationship{Object: chain[viewed], Relation: "viewer", Subject: "user:ben", Until: timestamppb.New(time.Unix(1e9, 0))}
			_, err := f.WritePermissions(t.Context(), &request{Changes: []*picketv1.PermissionChange{{Change: &picketv1.PermissionChange_Add{Add: ended}}}})
			require.NoError(t, err)
		default:
			f.write(&request{}, "-"+chain[viewed]+",viewer,user:ben")
		}
		require.False(t, reads(), "seed %d", seed)

		f.Basis, f.NoLift = sent, random.IntN(2) == 0
		_, err := f.try(&request{}, fmt.Sprint(chain[mover], ",parent,folder:wide"))
		if err != nil {
			require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err), "seed %d", seed)
			refused++
		}
		require.False(t, reads(), "seed %d", seed)
	}
	require.Positive(t, refused)
}

func TestAMoveIsNotLateForWhatHappenedElsewhere(t *testing.T) {
	f := newFixture(t)
	f.Protocol = wire.Protocol
	f.write(&request{}, "doc:a,parent,folder:home", "doc:b,parent,folder:home", "doc:b,viewer,user:ben", "folder:wide,viewer,user:ben")
	sent := f.Point()
	f.write(&request{}, "-doc:b,viewer,user:ben", "doc:b,parent,folder:wide", "folder:home,viewer,user:ana", "doc:a,blocked,user:ben")
	f.Basis = sent
	f.write(&request{}, "doc:a,parent,folder:wide")
}
