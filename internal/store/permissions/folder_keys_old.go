package permissions

import (
	"bytes"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// Gateways up to release 0.3.1 served keys that were confined to folders. This is what their log entries need.

// errMovedMeanwhile refuses a write whose premises no longer hold. Its repeat is judged anew.
func errMovedMeanwhile() error {
	return refusal.Unavailable(refusal.CatchingUp, "nothing was done, since something that the confined key names has just moved: send it again")
}

func checkPremises(tx store.Txn, premises []*wire.RawWrite_Entry) error {
	for _, premise := range premises {
		if value, _, err := tx.Get(premise.Key); err != nil {
			return err
		} else if !bytes.Equal(value, premise.Expected) {
			return errMovedMeanwhile()
		}
	}
	return nil
}

// noteUnfiler lets a confined key keep what its own load takes out of a folder, as a move in two steps does.
// That ends when the object is filed again, or a person takes it out too.
func (w *writer) noteUnfiler(before, after *slot, source string) {
	switch {
	case after.fact.Relation != keys.Parent:
	case w.inFolders && before.present && !after.present && w.req.Source != "":
		after.ensurePin().UnfiledBy = w.req.Source
	case after.pin != nil && (after.present || source == keys.ByHand):
		after.pin.UnfiledBy = ""
	}
}
