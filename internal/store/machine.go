package store

// A Machine gives a store's commands their meaning.
type Machine interface {
	// Apply must be deterministic. A *connect.Error rejects the command and
	// discards its writes. Any other error is a fault of this replica's disk.
	Apply(tx Txn, body []byte) (result []byte, err error)
}

// A Txn is the state as one command sees it, its own writes included. Keys
// have at least two bytes, their bucket. Arguments are copied, and results
// must not be modified. A Set or Delete that changes nothing records no Op.
type Txn interface {
	Get(key []byte) (value []byte, ok bool, err error)
	HasPrefix(prefix []byte) (bool, error)
	Set(key, value []byte) error
	Delete(key []byte) error
}
