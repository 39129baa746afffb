// Package store is one replicated key-value log with history: a Raft group,
// the node that runs each of its replicas, and its client.
//
// The decisions are in package replica, which does no I/O of its own, and in
// quorum.go. The rest of this package gives them goroutines and sockets.
package store

import "larkmoor.example/picket/internal/store/state"

// A Machine gives a store's commands their meaning.
type Machine = state.Machine

// A Txn is the state as one command sees it.
type Txn = state.Txn
