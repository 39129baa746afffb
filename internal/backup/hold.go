package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/admin/rotate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/awaited"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// The hold's value is shown to those who are refused.

// standbyHold begins the hold of a cluster that an archive is on its way into.
const standbyHold = "it is a standby, or a restore is unfinished"

// unfinished also keeps an interrupted restore from going on with vectors of another model.
func unfinished(m *Manifest) gate {
	flags := ""
	if m.EmbedAgain {
		flags = ", with --embed-again"
	}
	if m.Archive != "" {
		return gate(fmt.Sprintf("%s (archive %.8s%s)", standbyHold, m.Archive, flags))
	}
	return gate(fmt.Sprintf("a restore is unfinished (backup %.8s%.8s of %s%s)",
		m.Permissions.SHA256, m.Versions.SHA256, m.Taken.Format(time.RFC3339), flags))
}

func restoredHold(m *Manifest) string {
	if m.Archive != "" {
		return "the cluster was restored from an archive; run picket release"
	}
	return fmt.Sprintf("the cluster was restored from a backup of %s; "+
		"bring in the revocations and retractions made since, with picket catch-up, then run picket release",
		m.Taken.Format(time.RFC3339))
}

func readHold(ctx context.Context, s *operator.Session) (string, error) {
	return readRecord(ctx, s, token.Permissions, keys.HoldKey)
}

// holdAgain stops a released cluster from serving, when a catch-up can't tell what a restriction must reach.
// Nothing less would do: the text may be in any copy, and the user may have any name.
func holdAgain(ctx context.Context, s *operator.Session, m *Manifest, remedy string) error {
	if hold, err := readHold(ctx, s); err != nil || hold != "" {
		return err
	}
	if _, err := write(ctx, s, token.Permissions, operator.Write{Entries: swap(keys.HoldKey, "", restoredHold(m))}); err != nil {
		return fmt.Errorf("the cluster may serve what the old one restricted, and couldn't be put on hold: %w", err)
	}
	s.Say("The cluster is on hold again, since it could serve what the old one restricted. %s, and then run picket release.", remedy)
	return nil
}

// holdIfAdminKeyEnded stops a released cluster that learns only now that its admin key had been replaced.
// One that is on hold is left to its release, which asks the same.
func holdIfAdminKeyEnded(ctx context.Context, s *operator.Session, m *Manifest) error {
	if hold, err := readHold(ctx, s); err != nil || hold != "" {
		return err
	}
	err := rotate.RefuseRevivedAdminKey(ctx, s)
	if errors.Is(err, rotate.ErrRevivedAdminKey) {
		return errors.Join(err, holdAgain(ctx, s, m, "Rotate the admin key"))
	}
	return err
}

// ReleaseOptions are what the operator affirms.
type ReleaseOptions struct {
	// AcceptGap lets the cluster serve although it may lack writes that were acknowledged.
	AcceptGap bool
	// NoFence leaves the cluster whose archive was restored as it is.
	NoFence bool
	// OwnerOff says that a cluster which has taken that archive, and which no fence can reach, is off for good.
	OwnerOff bool
	// DropUnmatched gives up the restrictions that were noted during the hold, and that still reach nothing.
	DropUnmatched bool
	// RetractSelection repeats a retraction by folder or by conditions.
	RetractSelection func(*client.Client, awaited.Restriction) error
}

// Release lifts the hold of a finished restore or a standby, and that of a store that has lost acknowledged writes.
func Release(ctx context.Context, s *operator.Session, options ReleaseOptions) error {
	losses, err := awaitLosses(ctx, s)
	if err != nil {
		return err
	}
	lost, err := lossGaps(ctx, s, losses)
	if err != nil {
		return err
	}
	if err := refuseIfArchived(ctx, s, lost); err != nil {
		return err
	}
	restored, lift, unreleasable := prepareRelease(ctx, s, options)
	if unreleasable != nil && len(lost) == 0 {
		return unreleasable
	}
	if !options.AcceptGap {
		if err := refuseGaps(restored, lost); err != nil {
			return err
		}
	}
	if lift == nil && len(lost) == 0 {
		if err := releaseLosses(ctx, s, losses); err != nil { // the index may have yet to be compared
			return err
		}
		if err := forgetAwaited(ctx, s); err != nil {
			return err
		}
		s.Say("The cluster is not on hold.")
		return noteEarlierRelease(ctx, s)
	}
	return withAwaited(ctx, s, options, func() error {
		if err := releaseLosses(ctx, s, losses); err != nil || unreleasable != nil {
			return cmp.Or(err, unreleasable)
		}
		return finishRelease(ctx, s, restored, lift)
	})
}

// finishRelease takes what prepareRelease has returned.
func finishRelease(ctx context.Context, s *operator.Session, restored []gap, lift func() error) error {
	if lift != nil {
		for _, g := range restored {
			s.Say("%s That is accepted.", g)
		}
		if err := lift(); err != nil {
			return err
		}
		sayIfSignInIsOff(ctx, s)
		noteRelease(ctx, s, time.Now())
		if err := markWhatIsDue(ctx, s); err != nil { // a finalize has left that to this command, if it met a fence or ran beside it
			return fmt.Errorf("the cluster serves, but what is untraced is not all marked, so run picket upgrade finalize: %w", err)
		}
	}
	s.Say("Released: the cluster serves searches.")
	return nil
}

// prepareRelease returns what a cluster with a hold may lack, and the step that lifts the hold, which is nil if it has none.
func prepareRelease(ctx context.Context, s *operator.Session, options ReleaseOptions) (_ []gap, lift func() error, _ error) {
	hold, err := readHold(ctx, s)
	if err != nil || hold == "" {
		return nil, nil, err
	}
	if isShut(hold) {
		return nil, func() error { return liftFence(ctx, s) }, mayLiftFence(ctx, s, hold, options.AcceptGap)
	}
	src, err := readSource(ctx, s)
	if err != nil {
		return nil, nil, err
	}
	if src != nil {
		if err := admitUntraced(ctx, s, src.Manifest.Format); err != nil {
			return nil, nil, err
		}
		p := &promotion{Session: s, src: src, options: options}
		gaps, err := p.begin(ctx, hold)
		return gaps, func() error { return p.finish(ctx) }, err
	}
	hold, o, err := readFinishedRestore(ctx, s)
	if o != nil {
		err = admitUntraced(ctx, s, o.Backup.Format)
	}
	return restoreGaps(hold, o), func() error { return releaseRestore(ctx, s, hold) }, err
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
	if err == nil {
		err = o.requireSettled(ctx, s)
	}
	if err == nil {
		err = rotate.RefuseRevivedAdminKey(ctx, s)
	}
	if err != nil {
		return "", nil, err
	}
	return hold, o, nil
}

func releaseRestore(ctx context.Context, s *operator.Session, hold string) (err error) {
	if err := upgradeRestored(ctx, s); err != nil {
		return err
	}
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
