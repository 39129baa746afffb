package upgrade

import (
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/migrate"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// Author is that of an upgrade's writes in the stores' history. They are no client's, so a restore may overwrite them.
const Author = "upgrade"

// unlessClosed notes earlier moves, but leaves a cluster that takes no writes to the end of its replay.
func unlessClosed(ctx context.Context, s *operator.Session, note func(context.Context, *operator.Session) error) error {
	found, err := s.Read(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{keys.RestoringKey}})
	if err != nil {
		return err
	}
	if len(found.Values) > 0 {
		s.Say("Earlier moves are not noted while the cluster takes no writes. The end of a restore, or a standby's release, notes them. After a fence, run this again.")
		return nil
	}
	return note(ctx, s)
}

// NoteEarlierMoves gives the permission store the folders that things have left under earlier protocols, if it keeps those by now.
func NoteEarlierMoves(ctx context.Context, s *operator.Session) error {
	if earliest, _, err := s.Protocols(ctx); err != nil || earliest < keys.ReadersProtocol {
		return err
	}
	return recoverOrigins(ctx, s)
}

func recoverOrigins(ctx context.Context, s *operator.Session) error {
	return permissionsOf(s).RecoverOrigins(ctx)
}

// noteEarlierExclusions comes before the protocol rises. Afterwards nothing else would tell a repeated finalize from one
// in a cluster that has never run an earlier release.
func noteEarlierExclusions(ctx context.Context, s *operator.Session) error {
	if has, err := permissionsOf(s).HasExclusions(ctx); err != nil || !has {
		return err
	}
	note := &wire.RawWrite_Entry{Key: permissions.EarlierExclusionsKey, Value: []byte{1}}
	_, err := s.Write(ctx, token.Permissions, operator.Write{Author: Author, Entries: []*wire.RawWrite_Entry{note}})
	return err
}

// FoldersBeyondHistory returns those that a thing may have left, with an end or a revocation, by a move that the history has dropped.
func FoldersBeyondHistory(ctx context.Context, s *operator.Session) (map[string]bool, error) {
	return permissionsOf(s).FoldersBeyondHistory(ctx)
}

func permissionsOf(s *operator.Session) migrate.Permissions {
	return migrate.Permissions{
		Client: s.Stores[token.Permissions], Retry: operator.Retry,
		Write: func(ctx context.Context, cmd *wire.PermissionCommand) error {
			_, err := s.Send(ctx, token.Permissions, operator.Write{Author: Author}, cmd)
			return err
		},
	}
}
