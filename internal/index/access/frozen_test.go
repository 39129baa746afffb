package access

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
)

// A judge that overlooked a field could hide documents in silence, which no recheck would notice.
func TestFrozenKnowsEveryFieldOfARecord(t *testing.T) {
	for record, fields := range map[proto.Message]int{&wire.Frozen{}: 4, &wire.Departure{}: 3, &wire.FrozenRules{}: 3, &wire.FrozenRule{}: 4} {
		require.Equal(t, fields, record.ProtoReflect().Descriptor().Fields().Len(), "teach Frozen and Judge the new field of %T", record)
	}
}
