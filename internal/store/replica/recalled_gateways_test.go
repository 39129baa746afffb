package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// wentBackBefore returns an only replica that keeps notes, and has restarted on a disk from before a change of its witnesses.
func wentBackBefore(t *testing.T, change func(*WitnessList)) (s *script, w *scriptedWitnesses, kept, lost *wire.Point) {
	s = newScript(t, 1)
	s.notepad = new(memory)
	w = s.startAmongWitnesses(vfs.NewCrashableMem())
	s.tick(1)
	kept = s.writeSome(2)
	older := s.synced()
	change(&w.list)
	s.tick(1)
	lost = s.writeSome(1)
	s.startAmongWitnesses(older)
	s.tick(hearingTicks)
	w = s.startAmongWitnesses(s.synced()) // a second restart must forget nothing
	w.boot(kept, "g0", "g1", "v0", "v1", "i0", "i1")
	return s, w, kept, lost
}

func addGateway(list *WitnessList) { list.Gateways = append(list.Gateways, "g2") }

func TestAHearingWaitsForAGatewayThatOnlyANoteKnows(t *testing.T) {
	s, w, kept, lost := wentBackBefore(t, addGateway)
	s.requireWaitingFor("g2")
	w.boot(lost, "g2")
	s.requireServing(kept, false)

	s, w, kept, _ = wentBackBefore(t, addGateway)
	w.retired = []string{"g2"}
	s.requireServing(kept, true)
}

func TestAHearingTakesNoWordOfAGatewayThatANoteKnowsToHaveMoved(t *testing.T) {
	move := func(list *WitnessList) { list.Places = map[string]uint64{"g1": 5} }
	s, w, kept, lost := wentBackBefore(t, move)
	s.requireWaitingFor("g1")
	move(&w.list)
	w.boot(lost, "g1")
	s.requireServing(kept, false)
}

func TestAPeersNoteNamesGatewaysUnlessItIsAnotherClusters(t *testing.T) {
	s := newScript(t, 3)
	s.startAmongWitnesses(vfs.NewCrashableMem())
	s.hearAll(0, nil)
	s.appendFirst()
	recall := func(from int, history uint64, name string) {
		known := &wire.KnownGateways{History: history, Gateways: []*wire.KnownGateway{{Name: name}}}
		s.greetAs(from, 1, &wire.Greeting{RecalledGateways: known})
	}
	recall(1, s.history, "g2")
	recall(2, s.history+1<<40, "g3")
	require.Equal(t, []string{"g0", "g1", "g2"}, s.listWitnesses().Gateways)
}
