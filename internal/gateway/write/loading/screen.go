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

// screenTakers adds those retractions to a command. The load's next command replaces the documents in replacedNext, so
// one that can't be compared is left to the store, which withdraws it.
func (s Service) screenTakers(ctx context.Context, stored records, cmd *wire.VersionCommand, replacedNext map[string]bool) error {
	written := writtenBy(cmd)
	for _, id := range slices.Sorted(maps.Keys(stored.moves.givers)) {
		v, givers := stored.of[id], stored.moves.givers[id]
		for _, from := range givers {
			cmd.Seen = append(cmd.Seen, stored.seen(from))
		}
		if written[id] || v == nil || v.Retracted || !slices.ContainsFunc(givers, stored.hasRetractions) ||
			slices.ContainsFunc(givers, func(from string) bool { return keys.WhollyRetracted(stored.of[from]) }) {
			continue
		}
		chunks, err := s.chunksToRetract(ctx, stored, id)
		if errors.Is(err, ErrErased) || err != nil && replacedNext[id] {
			continue // the store withdraws it
		} else if err != nil {
			return err
		}
		if len(chunks) > 0 {
			cmd.Retracts = append(cmd.Retracts, &wire.VersionCommand_Retract{Id: id, Chunks: chunks, Implied: true, ExpectedVersion: &v.Number})
		}
		cmd.Seen, cmd.Screened = append(cmd.Seen, stored.seen(id)), append(cmd.Screened, id)
	}
	return nil
}

func writtenBy(cmd *wire.VersionCommand) map[string]bool {
	written := map[string]bool{}
	for _, put := range cmd.Puts {
		written[put.Id] = put.Version != nil
	}
	return written
}

// chunksToRetract returns those that a document serves, and that may have its givers' retracted text.
func (s Service) chunksToRetract(ctx context.Context, stored records, id string) ([]uint32, error) {
	v := stored.of[id]
	doc, err := s.Backend.Content(ctx, id, v)
	if err != nil {
		return nil, err
	}
	theirs := s.recall(ctx, stored, append([]string{id}, stored.moves.givers[id]...))
	marked, _ := theirs.marks.Find(doc.GetChunks())
	suspects, err := theirs.suspects(ctx, doc, nil)
	return slices.DeleteFunc(union(marked, suspects), func(i uint32) bool { return slices.Contains(v.RetractedChunks, i) }), err
}
