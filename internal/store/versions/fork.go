package versions

import (
	"encoding/binary"
	"time"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store"
)

// Fork implements state.Forker. The lost writes gave out version numbers and
// opened staging epochs, and neither may be used again.
func (Machine) Fork(tx store.Txn, now time.Time) error {
	jump := keys.JumpPast
	if tx.Protocol() < 4 {
		jump = keys.JumpPastAsProtocol3
	}
	for _, key := range [][]byte{keys.VersionsUsedKey, keys.EpochKey} {
		known, err := readNumber(tx, key)
		if err != nil {
			return err
		}
		if err := tx.Set(key, binary.AppendUvarint(nil, jump(known, now))); err != nil {
			return err
		}
	}
	return nil
}

// readNumber returns 0 for an absent key.
func readNumber(tx store.Txn, key []byte) (uint64, error) {
	value, _, err := tx.Get(key)
	number, _ := binary.Uvarint(value)
	return number, err
}
