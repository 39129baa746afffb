package permissions

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// upgradeWaitsFor are the keys that exist while a restore or a catch-up may still copy facts past the indexes.
var upgradeWaitsFor = [][]byte{keys.RestoringKey, keys.HoldKey}

// NeedsUpgrade implements state.Upgrader. It has the indexes built before a revocation needs them,
// and then the directory's names joined.
func (Machine) NeedsUpgrade(view *state.View) (bool, error) {
	built, named := keys.Derived.Key(builtKey), keys.Derived.Key(namesUpgradedKey)
	found, err := view.Get(append([][]byte{built, named}, upgradeWaitsFor...), nil)
	if err != nil {
		return false, err
	}
	isWaiting := slices.ContainsFunc(found, func(op *wire.Op) bool { return keys.BucketOf(op.Key) == keys.Control })
	if has, err := hasOrigins(view); err != nil || has && !isWaiting {
		return has, err
	}
	subject := keys.Seen
	for _, op := range found {
		switch {
		case bytes.Equal(op.Key, built):
			if keys.BucketOf(op.Value) > keys.Folders {
				subject = keys.Directory
			}
		case !bytes.Equal(op.Key, named), string(op.Value) == everyName:
			return false, nil
		}
	}
	some, _, err := view.Scan(keys.NewSet(subject), nil, 1)
	return len(some) > 0, err // an empty store may yet be restored into
}

// Upgrade implements state.Upgrader. It does nothing if a restore has begun since it was proposed.
func (Machine) Upgrade(tx state.Txn) error { return withFrozen(tx, false, upgrade) }

func upgrade(tx state.Txn, frozen *frozenTxn) error {
	k := newRecords(tx, nil)
	k.frozen = frozen
	for _, key := range upgradeWaitsFor {
		if k.has(key) {
			return k.err
		}
	}
	if upgradeOrigins(k) {
		return k.err
	}
	if built, _ := k.get(keys.Derived.Key(builtKey)); len(built) > 0 && keys.BucketOf(built) > keys.Folders && tx.Protocol() >= 4 {
		return upgradeNames(tx)
	}
	openIndexes(k)
	return k.err
}
