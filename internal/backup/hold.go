package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/wire"
)

// The hold's value is shown to those who are refused. It is also how a later
// command knows where a restore has got to.
const unfinishedPrefix = "a restore is unfinished"

func unfinishedHold(m *Manifest) string {
	return fmt.Sprintf("%s (backup %.8s%.8s of %s)", unfinishedPrefix, m.Permissions.SHA256, m.Versions.SHA256, m.Taken.Format(time.RFC3339))
}

func restoredHold(m *Manifest) string {
	return fmt.Sprintf("the cluster was restored from a backup of %s; repeat the revocations and retractions made since, then run picket release",
		m.Taken.Format(time.RFC3339))
}

func readHold(ctx context.Context, s *operator.Session) (string, error) {
	found, err := s.Read(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{record.HoldKey}})
	return string(found.Values[string(record.HoldKey)]), err
}

// swapHold is stamped, so that no snapshot has the new hold, or none, without all earlier versions.
func swapHold(ctx context.Context, s *operator.Session, old, hold string) (*wire.Point, error) {
	w := operator.Swap(record.HoldKey, []byte(old), []byte(hold))
	var err error
	if w.After, err = s.Fence(ctx, token.Versions); err != nil {
		return nil, err
	}
	at, err := s.Write(ctx, token.Permissions, w)
	if operator.Changed(err) {
		err = errors.New("another restore or release is under way")
	}
	return at, err
}

// Release lifts the hold of a finished restore.
func Release(ctx context.Context, s *operator.Session) error {
	hold, err := readHold(ctx, s)
	switch {
	case err != nil:
		return err
	case hold == "":
		s.Say("The cluster is not on hold.")
		return nil
	case strings.HasPrefix(hold, unfinishedPrefix):
		return fmt.Errorf("%s: run picket restore again first", hold)
	}
	if _, err := swapHold(ctx, s, hold, ""); err != nil {
		return err
	}
	s.Say("Released: the cluster serves searches.")
	return nil
}
