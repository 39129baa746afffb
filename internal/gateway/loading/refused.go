package loading

import (
	"context"

	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// Unwritten says which of a planned command's puts will make no version, so that their text need go nowhere. That is all
// of them if the store is going to refuse one. It makes the command depend on the records that it goes by.
func (s Service) Unwritten(ctx context.Context, cmd *wire.VersionCommand) (func(*wire.VersionCommand_Put) bool, error) {
	var ids []string
	for _, put := range cmd.Puts {
		if put.Version != nil {
			ids = append(ids, put.Id)
		}
	}
	stored, err := s.readDocuments(ctx, ids)
	if err != nil {
		return nil, err
	}
	refused, outdated := false, map[string]bool{}
	for _, put := range cmd.Puts {
		if put.Version == nil {
			continue
		}
		isRefused, isOutdated := foresee(put, stored.of[put.Id])
		if isRefused || isOutdated {
			cmd.Seen = append(cmd.Seen, stored.seen(put.Id))
		}
		refused, outdated[put.Id] = refused || isRefused, isOutdated
	}
	return func(put *wire.VersionCommand_Put) bool { return refused || outdated[put.Id] }, nil
}

// foresee has the store's conditions for a put, in the store's order. latest may be nil.
func foresee(put *wire.VersionCommand_Put, latest *wire.Version) (refused, outdated bool) {
	if put.ExpectedVersion != nil && *put.ExpectedVersion != latest.GetNumber() {
		return true, false
	}
	if latest != nil && latest.SourceVersion != nil {
		switch own, stored := put.Version.SourceVersion, *latest.SourceVersion; {
		case own == nil:
			return true, false
		case *own < stored, *own == stored && !put.WholeRecord:
			return false, true
		}
	}
	return !put.Reinstate && (put.Revives || keys.RetractedExtent(latest) > 0) || put.Unscreened && keys.HasRetractions(latest), false
}
