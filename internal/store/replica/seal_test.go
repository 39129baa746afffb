package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/schema/wire"
)

// syncingWitnesses take the points that they are shown, and sync unless their disks are failing.
type syncingWitnesses struct {
	scriptedWitnesses
	failing map[string]bool
}

func (w *syncingWitnesses) Ask(name string, summons *wire.Summons, done func(*wire.Testimony)) {
	if w.up[name] != nil && summons.Next != nil {
		w.up[name] = &wire.Testimony{Seen: summons.Next, Synced: !w.failing[name]}
	}
	w.scriptedWitnesses.Ask(name, summons, done)
}

// memory implements Notepad.
type memory []byte

func (*memory) DropOthers(func([]byte) bool) error { return nil }

func (m *memory) Read() []byte { return *m }

func (m *memory) Write(note []byte) error {
	*m = note
	return nil
}

// sealedStore returns an only replica that has started after a clean stop, with its three gateways down.
func sealedStore(t *testing.T) (s *script, w *syncingWitnesses, kept *wire.Point) {
	w = &syncingWitnesses{failing: map[string]bool{}}
	w.up, w.list.Gateways = map[string]*wire.Testimony{}, []string{"g0", "g1", "g2"}
	s = newScript(t, 1)
	s.notepad = new(memory)
	s.startOn(vfs.NewCrashableMem())
	s.cfg.Witnesses = w
	s.settle()
	kept = s.writeSome(2)
	s.stop()
	s.startOn(s.synced())
	s.cfg.Witnesses = w
	return s, w, kept
}

func TestAWitnessWithAnEmptyDiskDoesNotCountForASeal(t *testing.T) {
	s, w, kept := sealedStore(t)
	w.boot(kept, "g0")
	w.boot(nil, "g1")
	s.requireWaitingFor("g2")
}

func TestAChangeOfWitnessesVoidsASeal(t *testing.T) {
	s, w, kept := sealedStore(t)
	w.list.Gateways = []string{"g0", "g1", "g3"}
	w.boot(kept, "g0", "g1")
	s.requireWaitingFor("g3")
}

func TestNothingIsServedUntilMostWitnessesHaveBrokenTheSeal(t *testing.T) {
	s, w, kept := sealedStore(t)
	w.boot(kept, "g0", "g1")
	w.failing["g1"] = true
	s.requireWaitingFor("g1, g2")
	clear(w.failing)
	s.requireServing(kept, true)
}
