package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// The hold's value is shown to those who are refused.

func unfinished(m *Manifest) gate {
	return gate(fmt.Sprintf("a restore is unfinished (backup %.8s%.8s of %s)",
		m.Permissions.SHA256, m.Versions.SHA256, m.Taken.Format(time.RFC3339)))
}

func restoredHold(m *Manifest) string {
	return fmt.Sprintf("the cluster was restored from a backup of %s; "+
		"bring in the revocations and retractions made since, with picket catch-up, then run picket release",
		m.Taken.Format(time.RFC3339))
}

func readHold(ctx context.Context, s *operator.Session) (string, error) {
	return readRecord(ctx, s, token.Permissions, keys.HoldKey)
}

// Release lifts the hold of a finished restore, and that of a store that has lost acknowledged writes.
// Unless acceptGap is set, it changes nothing if the cluster may lack writes that were acknowledged.
func Release(ctx context.Context, s *operator.Session, acceptGap bool) error {
	losses, err := awaitLosses(ctx, s)
	if err != nil {
		return err
	}
	lost, err := lossGaps(ctx, s, losses)
	if err != nil {
		return err
	}
	hold, o, unreleasable := readFinishedRestore(ctx, s)
	if unreleasable != nil && len(lost) == 0 {
		return unreleasable
	}
	restored := restoreGaps(hold, o)
	if !acceptGap {
		if err := refuseGaps(restored, lost); err != nil {
			return err
		}
	}
	if err := releaseLosses(ctx, s, losses); err != nil || unreleasable != nil {
		return cmp.Or(err, unreleasable)
	}
	switch {
	case hold != "":
		for _, g := range restored {
			s.Say("%s That is accepted.", g)
		}
		err = releaseRestore(ctx, s, hold)
	case len(lost) == 0:
		s.Say("The cluster is not on hold.")
		return nil
	}
	if err == nil {
		s.Say("Released: the cluster serves searches.")
	}
	return err
}

// readFinishedRestore returns the hold of a restore, if there is one, or an error if it may not be lifted yet.
func readFinishedRestore(ctx context.Context, s *operator.Session) (hold string, _ *origin, _ error) {
	found, err := s.Read(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{keys.HoldKey, keys.RestoringKey}})
	hold, closed := string(found.Values[string(keys.HoldKey)]), found.Values[string(keys.RestoringKey)]
	switch {
	case err != nil || hold == "":
		return "", nil, err
	case closed != nil:
		return "", nil, fmt.Errorf("%s: run it again first", closed)
	case strings.HasPrefix(hold, "a restore is unfinished"): // release 0.1.0 set no gate
		return "", nil, fmt.Errorf("%s, and an earlier release began it: restore into a new cluster", hold)
	}
	o, err := readOrigin(ctx, s)
	switch {
	case err != nil:
		return "", nil, err
	case o != nil && o.CatchingUp:
		return "", nil, errors.New("a catch-up is unfinished: run it again first")
	}
	return hold, o, nil
}

func releaseRestore(ctx context.Context, s *operator.Session, hold string) (err error) {
	// The stamp keeps any snapshot without the hold from lacking an earlier version.
	w := operator.Write{Entries: slices.Concat(swap(keys.RestoringKey, "", ""), swap(keys.HoldKey, hold, ""))}
	if w.After, err = s.Fence(ctx, token.Versions); err != nil {
		return err
	}
	if _, err = s.Write(ctx, token.Permissions, w); operator.Changed(err) {
		return errOvertaken
	}
	return err
}
