package backup

import (
	"context"
	"errors"
	"fmt"

	"larkmoor.example/picket/internal/admin/upgrade"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// Records mean what they do only under the protocol that they were written in, or a later one. So they say their format,
// no cluster with an earlier protocol takes them, and one with a later protocol upgrades them before it serves.

const (
	// unfinalizedFormat is that of a cluster which still has the protocol of release 0.3.0.
	unfinalizedFormat = 5
	// These are the formats of wire.LoadsProtocol, wire.RulesProtocol and wire.MendsProtocol.
	loadsFormat, rulesFormat, mendsFormat = 6, 7, 8
	// laterRelease stands first among the parts of an archive's entry in a later format. Release 0.3.0 reads no format
	// there, and stops at this part, which is missing. It can still read the entry itself, which may be its fence.
	laterRelease = partFolder + "/needs-picket-0.3.1-or-later"
)

func formatUnder(protocol uint32) int {
	switch {
	case protocol < wire.LoadsProtocol:
		return unfinalizedFormat
	case protocol < wire.RulesProtocol:
		return loadsFormat
	case protocol < wire.MendsProtocol:
		return rulesFormat
	}
	return mendsFormat
}

// formatSoFar returns that of all records that have been read before the call.
func formatSoFar(ctx context.Context, s *operator.Session) (int, error) {
	_, latest, err := s.Protocols(ctx)
	return formatUnder(latest), err
}

// admitFormat returns an error unless a cluster may be given records of a format.
func admitFormat(ctx context.Context, s *operator.Session, theirs int) error {
	if theirs > format {
		return fmt.Errorf("the other cluster's records have format %d, and this picket reads formats 1 to %d", theirs, format)
	}
	earliest, _, err := s.Protocols(ctx)
	if err == nil && theirs > formatUnder(earliest) {
		return errors.New("the other cluster has finalized its upgrade, and this one hasn't: run picket upgrade finalize here first")
	}
	return err
}

// admitUntraced refuses records that lack earlier moves while the last release's protocol would judge their next ones.
func admitUntraced(ctx context.Context, s *operator.Session, theirs int) error {
	if theirs >= loadsFormat {
		return nil
	}
	earliest, _, err := s.Protocols(ctx)
	if err == nil && formatUnder(earliest) == loadsFormat {
		return errors.New("these records are of release 0.3.0 or earlier, and what moves in them before the upgrade is finalized " +
			"could shed an end or a revocation: run picket upgrade finalize here first")
	}
	return err
}

// upgradeMarks are the keys which say that all of a store's records have been brought up to a format.
var upgradeMarks = []struct {
	format int
	of     token.Store
	key    []byte
}{
	{loadsFormat, token.Permissions, permissions.FirstJudgedKey},
	{rulesFormat, token.Permissions, permissions.UntracedMarkedKey},
	{loadsFormat, token.Versions, keys.PresentIDsKey},
	{rulesFormat, token.Versions, keys.EndedIDsKey},
}

// upgradeAgain takes back the marks of later formats than that of the overlay's records.
func (o *overlay) upgradeAgain(theirs int) {
	for _, mark := range upgradeMarks {
		if ops := o.ops[mark.of]; theirs < mark.format && len(ops) > 0 && ops[string(mark.key)] == nil {
			ops[string(mark.key)] = &wire.Op{Key: mark.key, Deleted: true}
		}
	}
}

// noteEarlierMoves follows a replay, since loads may move things again from then on.
func (o *origin) noteEarlierMoves(ctx context.Context, s *operator.Session) error {
	if o.Backup.Format < loadsFormat {
		if err := upgrade.NoteEarlierMoves(ctx, s); err != nil {
			return err
		}
	}
	return markWhatIsDue(ctx, s)
}

// upgradeRestored comes before a release. Until then a wall may not reach its document's old ids, nor an end outlast a move.
func upgradeRestored(ctx context.Context, s *operator.Session) error {
	o, err := readOrigin(ctx, s)
	if err == nil && o != nil {
		err = o.noteEarlierMoves(ctx, s) // the replay may have been interrupted just before it did
	}
	if err != nil {
		return err
	}
	return s.AwaitUpgradedRecords(ctx)
}

// FinishUpgrade follows a finalize. It marks a cluster that is on hold too, since loads may move things there.
func FinishUpgrade(ctx context.Context, s *operator.Session) error {
	closed, err := readRecord(ctx, s, token.Permissions, keys.RestoringKey)
	if err == nil && closed == "" { // otherwise the command that opens the gate does it
		err = markWhatIsDue(ctx, s)
	}
	if err != nil {
		return fmt.Errorf("the protocol is raised, but what is untraced is not all marked, so run this again: %w", err)
	}
	return noteEarlierRelease(ctx, s)
}
