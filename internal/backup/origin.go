package backup

import (
	"cmp"
	"context"
	"encoding/json"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An origin says where a restored cluster's data came from. It is kept under keys.RestoredKey.
type origin struct {
	Backup *Manifest `json:"backup"`
	// LoadedAt is a point of this cluster's permission store from before any client's write to the restored data.
	LoadedAt token.Point `json:"loaded_at"`
	// VersionsLoadedAt is the same for the version store. Releases up to 0.2.0 didn't record it.
	VersionsLoadedAt token.Point `json:"versions_loaded_at,omitzero"`
	// Replaying says that a later state is only partly written over the restored one.
	Replaying bool `json:"replaying,omitempty"`
	// Diverged says that the cluster is in a state that the old one never had, so that nothing may be replayed over it.
	Diverged bool `json:"diverged,omitempty"`
	// Earlier says that the operator chose a time, and so wants the versions that were replaced after it.
	Earlier bool `json:"earlier,omitempty"`
	// Unapplied names the list of missing restrictions that the release waits for.
	Unapplied string `json:"unapplied,omitempty"`
	// AwaitsOperator says that the operator has been told to look through that list, so that nothing else may apply it.
	AwaitsOperator bool `json:"awaits_operator,omitempty"`
	// Relinked has the old store's revision of the kindRelink that is being applied, and the history here that has the earlier ones.
	Relinked token.Point `json:"relinked,omitzero"`
	// VersionsUsed is below the number of every version that was put in this cluster.
	VersionsUsed uint64 `json:"versions_used"`
	// CaughtUp says how far a catch-up has used each history of the old stores.
	CaughtUp map[uint64]progress `json:"caught_up,omitempty"`
	// Lineages has an encoded wire.Lineage for each of those histories.
	Lineages map[uint64][]byte `json:"lineages,omitempty"`
	// Missing has the writes that witnesses have shown to a catch-up, and no survivor has had.
	Missing []witnessed `json:"missing,omitempty"`
	// Extents says how much of each of those histories was there to be read. Releases up to 0.2.0 didn't record it.
	Extents map[uint64]extent `json:"extents,omitempty"`
	// Unread says that the last catch-up met a replica or a witness that it couldn't read, or account for.
	Unread bool `json:"unread,omitempty"`
	// CatchingUp says that a catch-up has begun and not finished.
	CatchingUp bool `json:"catching_up,omitempty"`

	// shared has, for the histories of stores that went back, how far they are the backup's.
	shared map[uint64]uint64
}

type progress struct {
	End logEnd `json:"end"`
	// Committed is a revision up to which every later survivor of that history has the same log.
	Committed uint64 `json:"committed"`
	// LastEntry is the time of the log's last entry, in microseconds since 1970, or 0.
	LastEntry int64 `json:"last_entry,omitempty"`
	// Into is the history of this cluster's permission store that has it. It is 0 for the version store, which has this record.
	Into uint64 `json:"into,omitempty"`
}

// readOrigin returns nil unless a restore has loaded everything.
func readOrigin(ctx context.Context, s *operator.Session) (*origin, error) {
	value, err := readRecord(ctx, s, token.Versions, keys.RestoredKey)
	if value == "" {
		return nil, err
	}
	o := &origin{CaughtUp: map[uint64]progress{}, Lineages: map[uint64][]byte{}, shared: map[uint64]uint64{}}
	return o, json.Unmarshal([]byte(value), o)
}

func (o *origin) entry() *wire.RawWrite_Entry { return jsonEntry(keys.RestoredKey, o) }

// update saves an edit, unless another command has saved one.
func (o *origin) update(ctx context.Context, s *operator.Session, edit func()) error {
	before := o.entry().Value
	edit()
	entry := o.entry()
	entry.Expected = before
	_, err := write(ctx, s, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{entry}})
	return err
}

// noteCaughtUp takes the history of this cluster's permission store.
func (o *origin) noteCaughtUp(old *survivor, permissions uint64) {
	made := progress{End: old.end, Committed: old.certain(), LastEntry: max(0, old.lastEntry.UnixMicro())}
	if old.of == token.Permissions {
		made.Into = permissions
	}
	o.CaughtUp[old.history()] = made
	o.Lineages[old.history()], _ = old.state.Lineage().MarshalVT() // numbers always encode
}

// backupsHistory returns the history of an old store that the backup or archive was taken from.
func (o *origin) backupsHistory(of token.Store) uint64 {
	if o == nil || o.Backup == nil {
		return 0
	}
	return o.Backup.part(of).History
}

// knowsOnly reports whether no other history of the old version store has been caught up with.
func (o *origin) knowsOnly(history uint64) bool {
	for other, made := range o.CaughtUp {
		if other != history && made.Into == 0 && !token.SameOrigin(other, o.backupsHistory(token.Permissions)) {
			return false
		}
	}
	return history == o.backupsHistory(token.Versions)
}

// pair returns how far this cluster has the restrictions of the histories that it was restored from.
func (o *origin) pair() token.Pair {
	pair := o.Backup.pair()
	for _, of := range token.Stores {
		pair[of].Revision = o.has(of, pair[of].History)
	}
	return pair
}

// keepProgressIn drops the progress that was made in any other history of this cluster's permission store.
func (o *origin) keepProgressIn(ours uint64) {
	for history, made := range o.CaughtUp {
		if token.SameOrigin(history, o.Backup.Permissions.History) { // an earlier release didn't say
			made.Into = cmp.Or(made.Into, o.LoadedAt.History)
		}
		if made.Into != 0 && made.Into != ours {
			o.CaughtUp[history] = progress{}
		}
	}
}

// has returns a revision of an old store's history, up to which this cluster has all its restrictions.
func (o *origin) has(of token.Store, history uint64) uint64 {
	return max(o.CaughtUp[history].Committed, o.hasFromBackup(of, history))
}

func (o *origin) hasFromBackup(of token.Store, history uint64) uint64 {
	known := o.shared[history]
	if part := o.Backup.part(of); part.History == history {
		known = max(known, part.Revision)
	}
	return known
}

// A logEnd is the last entry of a Raft log.
type logEnd struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// before orders logs as Raft does. The last of a majority's has every acknowledged write.
func (e logEnd) before(other logEnd) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}
