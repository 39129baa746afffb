package raftlog

import "larkmoor.example/picket/internal/schema/wire"

// SaveRoster makes a roster durable.
func (l *Log) SaveRoster(roster *wire.Roster) error {
	l.header.Roster = roster
	return l.write(true, nil)
}

// SaveOwner records which replica the disk belongs to, by its Raft id.
func (l *Log) SaveOwner(owner uint32) error {
	l.header.Owner = owner
	return l.write(true, nil)
}

// SaveDoubt records that the store must be put on hold in a term or a later one.
func (l *Log) SaveDoubt(term uint64) error {
	l.header.Doubt = term
	return l.write(true, nil)
}

// SaveSeal makes a clean stop's seal durable.
func (l *Log) SaveSeal(seal *wire.Seal) error {
	l.header.Seal = seal
	return l.write(true, nil)
}
