package backup

import (
	"bytes"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// Release 0.3.1 had no departures, and went on serving a feed's old ids. This file has what its clusters and lists need.

// listOrigins lists the folders with exclusions that something has left in such a cluster.
func (l *lister) listOrigins(n *news) {
	for _, d := range n.under(hasPrefix(keys.Derived.Key(""))) {
		if origin, ok := permissions.ParseOrigin(d.key); ok && d.theirs != nil && d.ours == nil {
			l.add(restriction{Kind: kindOrigin, Key: d.key}, "note that %q has left %q, whose ends and revocations hold when it moves again", origin.Object, origin.Folder)
		}
	}
}

// lateMovesCommand applies lines of kindOrigin or kindKeepOut.
func lateMovesCommand(list []restriction) *wire.PermissionCommand {
	command := &wire.PermissionCommand{}
	for _, r := range list {
		if origin, ok := permissions.ParseOrigin(r.Key); ok {
			command.EarlierOrigins = append(command.EarlierOrigins, origin)
		} else {
			command.LateExclusions = append(command.LateExclusions, &wire.LateExclusion{Key: r.Key, Leaver: r.Leaver, From: r.From, Path: r.Path})
		}
	}
	return command
}

// upgraded returns the lines that stand for one of such a list. Whatever had reads judge an old id by a new one becomes the move itself.
func (r restriction) upgraded() (lines []restriction) {
	move := func(from, to string, at int64) {
		lines = append(lines, restriction{Says: r.Says, Kind: kindMove, Document: to, MovedFrom: []string{from}, MovedAt: at})
	}
	var lost wire.LostDeparture
	switch {
	case len(r.PresentIDs) > 0:
		for _, to := range r.PresentIDs {
			move(r.Document, to, 0)
		}
	case r.Kind != kindRecord:
		return []restriction{r}
	case bytes.HasPrefix(r.Key, keys.AllReleasedMovesPrefix):
		from, to, _ := keys.ParseLinkKey(r.Key)
		move(from, to, 0)
	case bytes.HasPrefix(r.Key, keys.AllLostDeparturesPrefix) && lost.UnmarshalVT(r.Value) == nil:
		move(lost.From, lost.To, lost.At)
	case hasAnyPrefix(r.Key, keys.OldIDLinePrefix, keys.ReleasedMovesToPrefix("")[:len(keys.AllReleasedMovesPrefix)]): // another line has that move
	default:
		return []restriction{r}
	}
	return lines
}
