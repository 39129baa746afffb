// Package raw applies the one command that both stores' state machines share.
package raw

import (
	"bytes"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// Apply writes keys as they are given. A nil write does nothing.
func Apply(tx store.Txn, write *wire.RawWrite) error {
	if write.GetIfEmpty() {
		if err := checkEmpty(tx); err != nil {
			return err
		}
	}
	for _, e := range write.GetEntries() {
		if len(e.Key) < 2 {
			return refusal.Invalid("the key %q has no bucket", e.Key)
		}
		// Any change to a record could open access, or close it, unless its writer knows better.
		if !e.OpensNothing {
			tx.Opens(e.Key, string(keys.Name(e.Key)))
		}
		if !e.ClosesNothing {
			tx.Closes(e.Key)
		}
		old, _, err := tx.Get(e.Key)
		switch {
		case err != nil:
		case e.Expected != nil && !bytes.Equal(old, e.Expected):
			err = refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "the record %q has changed meanwhile", e.Key[2:])
		case e.Delete:
			err = tx.Delete(e.Key)
		default:
			err = tx.Set(e.Key, e.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ErrNotEmpty refuses a write with IfEmpty.
var ErrNotEmpty = refusal.New(connect.CodeFailedPrecondition, "NOT_EMPTY", "the store has data")

func checkEmpty(tx store.Txn) error {
	for bucket := range keys.Seen + 1 {
		found, err := tx.HasPrefix(bucket.Key(""))
		if err != nil {
			return err
		}
		if found && bucket.HoldsData() {
			return ErrNotEmpty
		}
	}
	return nil
}
