package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAPutThatReliesOnACopyIsSentBackWithoutIt(t *testing.T) {
	apply, relying := heldStore(t, wire.Protocol), copyPut("other")
	relying.Kept, relying.Version = true, &wire.Version{Retracted: true}
	cmd := &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{plainPut("other"), relying}}
	require.Equal(t, Replan, refusal.ReasonOf(apply(cmd)))
	require.NoError(t, apply(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{copyPut("other")}}))
	require.NoError(t, apply(cmd))
}

func TestARetractionDropsOnlyACopyThatWasMadeAheadInVain(t *testing.T) {
	hold := &wire.VersionCommand{Retention: &wire.VersionCommand_Retention{Id: "other", Hold: &wire.HoldRecord{Reason: "matter"}}}
	release := &wire.VersionCommand{Retention: &wire.VersionCommand_Retention{Id: "other", Minute: 1}}
	caughtUp := &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{copyPut("other")}}
	ahead := &wire.VersionCommand{Puts: caughtUp.Puts, Seen: []*wire.VersionCommand_Seen{{Id: "other", Number: 1, Written: 1}}}
	superseding := &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{plainPut("other"), copyPut("other")}}
	superseding.Puts[1].CopyOf.Put = new(uint32(0))
	whole := retractionOf("other")
	chunk := &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: "other", Chunks: []uint32{0}}}}
	for name, c := range map[string]struct {
		history []*wire.VersionCommand
		kept    bool
	}{
		"retracted":         {[]*wire.VersionCommand{ahead, ahead, whole}, false},
		"retracted in part": {[]*wire.VersionCommand{ahead, chunk}, false},
		"superseded":        {[]*wire.VersionCommand{ahead, superseding, whole}, true},
		"a survivor's":      {[]*wire.VersionCommand{caughtUp, ahead, whole}, true},
		"held":              {[]*wire.VersionCommand{ahead, hold, whole}, true},
		"once held":         {[]*wire.VersionCommand{ahead, hold, release, ahead, whole}, true},
	} {
		t.Run(name, func(t *testing.T) {
			apply, relying := heldStore(t, wire.Protocol), copyPut("other")
			for _, cmd := range c.history {
				require.NoError(t, apply(cmd))
			}
			relying.Kept = true
			err := apply(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{relying}})
			require.Equal(t, c.kept, err == nil, "%v", err)
		})
	}
}
