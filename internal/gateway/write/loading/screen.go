package loading

import (
	"context"
	"errors"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A move may lead to a served document that its request doesn't replace: it comes late, or without its text. The store
// passes on holds, expiry and whole retractions. Retracted chunks need that document's text, and so are planned here.

// screenTakers adds those retractions to a command.
func (s Service) screenTakers(ctx context.Context, stored records, cmd *wire.VersionCommand) error {
	written := map[string]bool{}
	for _, put := range cmd.Puts {
		written[put.Id] = put.Version != nil
	}
	for _, id := range slices.Sorted(maps.Keys(stored.moves.givers)) {
		v, givers := stored.of[id], stored.moves.givers[id]
		for _, from := range givers {
			cmd.Seen = append(cmd.Seen, stored.seen(from))
		}
		if written[id] || v == nil || v.Retracted || !slices.ContainsFunc(givers, stored.hasRetractions) ||
			slices.ContainsFunc(givers, func(from string) bool { return keys.WhollyRetracted(stored.of[from]) }) {
			continue
		}
		doc, err := s.Backend.Content(ctx, id, v)
		if errors.Is(err, ErrErased) {
			continue // the store withdraws it
		} else if err != nil {
			return err
		}
		theirs := s.recall(ctx, stored, append([]string{id}, givers...))
		marked, _ := theirs.marks.Find(doc.GetChunks())
		suspects, err := theirs.suspects(ctx, doc, nil)
		if err != nil {
			return err
		}
		chunks := slices.DeleteFunc(union(marked, suspects), func(i uint32) bool { return slices.Contains(v.RetractedChunks, i) })
		if len(chunks) > 0 {
			cmd.Retracts = append(cmd.Retracts, &wire.VersionCommand_Retract{Id: id, Chunks: chunks, Implied: true, ExpectedVersion: &v.Number})
		}
		cmd.Seen, cmd.Screened = append(cmd.Seen, stored.seen(id)), append(cmd.Screened, id)
	}
	return nil
}
