package loading

import (
	"cmp"
	"context"
	"errors"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// A feed may declare a move after its document has moved on, or load an old id after others have named it. What the document
// inherits must then reach its later places. Retractions need their text, and are planned here. The store passes on holds and expiry.

// findLaterPlaces gives a step the documents that may serve the retracted text of its givers, and that its put leaves alone.
func (l *load) findLaterPlaces(ctx context.Context, s *step) error {
	s.put.Onward = laterIDs(l.stored.moves, l.doc)
	if l.outcome.Kind == picketv1.LoadOutcome_KIND_OUTDATED && len(l.put.MovedFrom) > 0 { // the text is out of date, but the move has happened
		s.put.Onward = append(s.put.Onward, l.doc.GetId())
	}
	l.forwardMoves(s.put)
	if len(s.put.Onward) == 0 || !slices.ContainsFunc(l.ids[1:], l.stored.hasRetractions) {
		return nil
	}
	found, err := l.readDocuments(ctx, s.put.Onward)
	for _, id := range s.put.Onward {
		s.takers = append(s.takers, versions.Place{ID: id, Record: found.of[id]})
	}
	return err
}

// forwardMoves has the store link the old ids to the version that has moved on, and pass on their expiry and the document's own.
func (l *load) forwardMoves(put *wire.VersionCommand_Put) {
	own := &wire.Version{Expires: Micros(l.doc.GetExpiresAt()), ExpirySource: cmp.Or(l.GetSource(), keys.DefaultSource)}
	if !l.hasMovedOn {
		own = nil // it binds the later places as any date on an old id does
	}
	if joined := l.joinedExpiry(own); joined.Expires != nil && len(put.Onward) > 0 {
		put.OnwardExpiry = &wire.Version{Expires: joined.Expires, ExpirySource: joined.ExpirySource, ExpiryShortened: joined.ExpiryShortened}
	}
	for _, m := range put.Moves {
		m.First = l.arrivedIn
	}
}

// bringsRetraction reports whether one of the documents that the load's has been is wholly retracted.
func (l *load) bringsRetraction() bool {
	return slices.ContainsFunc(l.movedFrom, func(id string) bool {
		return keys.WhollyRetracted(l.stored.of[id]) || l.first[id] != nil && l.first[id].next.Retracted
	})
}

// retractFromTakers adds what findLaterPlaces has found to a command. The request may be putting those documents too.
func retractFromTakers(ctx context.Context, steps []step, cmd *wire.VersionCommand) error {
	if !slices.ContainsFunc(steps, func(s step) bool { return len(s.takers) > 0 }) {
		return nil
	}
	written := map[string]*load{}
	for _, s := range steps {
		if s.load.writes {
			written[s.put.Id] = s.load
		}
	}
	for _, s := range steps {
		for _, p := range s.takers {
			own := written[p.ID]
			if own == nil && p.Record == nil { // the request was to make it, and has not
				continue
			}
			r, err := s.load.retractionFromTaker(ctx, p, own)
			if err != nil {
				return err
			} else if r != nil {
				if own == nil { // so it belongs to the question of the link that it has passed over
					r.Implied, r.ExpectedVersion = true, &p.Record.Number
				}
				cmd.Retracts = append(cmd.Retracts, r)
			}
			if !s.load.reinstates {
				cmd.Notes = append(cmd.Notes, &wire.VersionCommand_Note{Id: p.ID, Inherits: s.load.put.Inherits})
			}
		}
	}
	return nil
}

// retractionFromTaker returns nil if a place serves none of the load's retracted text. own is set if the request replaces it.
func (l *load) retractionFromTaker(ctx context.Context, p versions.Place, own *load) (*wire.VersionCommand_Retract, error) {
	if own == nil {
		own = &load{next: p.Record}
	}
	switch {
	case own.next.Retracted, l.reinstates:
		return nil, nil
	case l.next.Retracted && l.bringsRetraction():
		return &wire.VersionCommand_Retract{Id: p.ID}, nil
	case own.doc == nil:
		var err error
		if own.doc, err = l.Backend.Content(ctx, p.ID, p.Record); errors.Is(err, ErrErased) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	marked, _ := l.past.marks.Find(own.doc.GetChunks())
	suspects, err := l.past.suspects(ctx, own.doc, nil)
	chunks := slices.DeleteFunc(union(marked, suspects), func(i uint32) bool { return slices.Contains(own.next.RetractedChunks, i) })
	if len(chunks) == 0 {
		return nil, err
	}
	return &wire.VersionCommand_Retract{Id: p.ID, Chunks: chunks}, err
}

func (s Service) tracer(ctx context.Context) *versions.Tracer {
	return versions.NewTracer(s.getter(ctx))
}

func (s Service) getter(ctx context.Context) versions.Getter {
	return func(keys, prefixes [][]byte) ([]*wire.Op, error) {
		resp, err := s.Backend.Read(ctx, &wire.GetRequest{Keys: keys, Prefixes: prefixes})
		return resp.GetOps(), err
	}
}
