package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/admin/operator"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// Until a catch-up, this cluster knows a file or a user only by the id that it had at the backup.
// What is restricted here under that id must reach the ids that the old cluster has given it since.

// laterPlaces returns the documents that a file has become in the old cluster.
func (s *survivor) laterPlaces(doc string) ([]string, error) {
	places := []string{doc}
	for i := 0; i < len(places); i++ {
		v, err := s.version(places[i])
		if err != nil {
			return nil, err
		}
		for _, next := range append(v.AlsoMovedTo, v.MovedTo) {
			if next != "" && !slices.Contains(places, next) {
				places = append(places, next)
			}
		}
	}
	return places[1:], nil
}

// followMoves gives the holds that were placed here to their files' later places.
func (h *legalHolds) followMoves() error {
	for _, doc := range slices.Sorted(maps.Keys(h.of)) {
		placedHere := h.of[doc].oursAlone()
		if h.of[doc].untouched || len(placedHere) == 0 {
			continue
		}
		places, err := h.old.laterPlaces(doc)
		if err != nil {
			return err
		}
		for _, place := range places {
			to := cmp.Or(h.of[place], &heldDocument{})
			to.ours, to.untouched = append(to.ours, without(placedHere, to.ours)...), false
			h.of[place] = to
		}
	}
	return nil
}

// isStricter reports whether our record may have a retraction or an expiry that theirs lacks.
func isStricter(ours, theirs *wire.Version) bool {
	if keys.Postpones(ours.Expires, theirs.Expires) || keys.WhollyRetracted(ours) && !keys.WhollyRetracted(theirs) {
		return true
	}
	if isSameText(ours, theirs) {
		return !keys.RetractsAll(theirs, ours.RetractedChunks)
	}
	return keys.HasRetractions(ours)
}

// restrictLaterPlaces gives the later places of a file the retractions and the expiry of our record of it.
func (c *catchUp) restrictLaterPlaces(ctx context.Context, old *survivor, doc string, ours *wire.Version) error {
	places, err := old.laterPlaces(doc)
	if err != nil {
		return err
	}
	req := &wire.GetRequest{}
	for _, place := range places {
		req.Keys = append(req.Keys, keys.VersionKey(place))
	}
	stored, err := c.Read(ctx, token.Versions, req)
	command := &wire.VersionCommand{}
	for _, place := range places {
		var v wire.Version
		if err = cmp.Or(err, v.UnmarshalVT(stored.Values[string(keys.VersionKey(place))])); v.Number == 0 {
			continue
		}
		expiry := &wire.Version{Expires: ours.Expires}
		command.Notes = append(command.Notes, &wire.VersionCommand_Note{Id: place, Number: v.Number, Learned: expiry, Inherits: []string{doc}})
		if keys.WhollyRetracted(ours) {
			command.Retracts = append(command.Retracts, &wire.VersionCommand_Retract{Id: place})
		}
	}
	if err == nil && len(command.Notes) > 0 {
		_, err = send(ctx, c.Session, token.Versions, operator.Write{}, command)
	}
	return err
}

// repeatUnderNewNames writes again what was closed here under a name that is now forwarded, and so forwards it.
func (c *catchUp) repeatUnderNewNames(ctx context.Context, edited *edits, isForwarded func(name string) bool) error {
	out := batcher[restriction]{send: func(batch []restriction) error { return c.restrict(ctx, batch) }}
	for _, key := range slices.Sorted(maps.Keys(edited.before)) {
		fact, err := keys.ParseFact([]byte(key), nil)
		if err != nil || !isForwarded(fact.Name()) && !isForwarded(string(fact.Target)) {
			continue // it is no fact, or is about other names
		}
		stored, err := c.Read(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{[]byte(key)}})
		if err != nil {
			return err
		}
		value, present := stored.Values[key]
		fact, _ = keys.ParseFact([]byte(key), value) // the key has just been parsed
		isRevoked := !present && edited.before[key] != nil && (fact.Relation == keys.Viewer || fact.Relation == keys.MemberOf)
		if isRevoked || present && fact.Restricts() {
			err = out.add(restriction{change: fact.Change(present), unless: &wire.Op{Key: []byte(key), Value: value}})
		}
		if err != nil {
			return err
		}
	}
	return out.flush()
}
