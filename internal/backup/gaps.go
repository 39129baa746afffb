package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"larkmoor.example/picket/internal/backup/setback"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
)

// A gap is a time in which a store may have acknowledged writes that this cluster lacks.
type gap struct {
	of token.Store
	// from is zero if the gap began before all that is still known.
	from, to time.Time
	// unchecked is the start by an earlier release's clocks, which is named if from is zero.
	unchecked time.Time
}

func (g gap) String() string {
	const about = "The %s may lack the %s made "
	text, to := fmt.Sprintf(about, g.of, lostWrites[g.of]), g.to.UTC().Format(time.RFC3339)
	if g.from.IsZero() {
		text += "at any time before " + to + "."
		if !g.unchecked.IsZero() {
			text += " If no clock was ahead under the earlier release, it has those made before " + g.unchecked.UTC().Format(time.RFC3339) + "."
		}
		return text
	}
	length := max(g.to.Sub(g.from), time.Second).Round(time.Second)
	return text + fmt.Sprintf("in the %s from %s to %s.", length, g.from.UTC().Format(time.RFC3339), to)
}

// An extent says how much of one history of an old store a catch-up has read.
type extent struct {
	Of token.Store `json:"of"`
	// Whole says that it had every acknowledged write. Otherwise it had those up to Until.
	Whole bool      `json:"whole,omitempty"`
	Until time.Time `json:"until,omitzero"`
	// End is the last revision that it had. Releases up to 0.3.0 didn't record it.
	End uint64 `json:"end,omitempty"`
}

// noteWentOn takes a point that an old store is known to have reached. If that is past the end that a catch-up has read,
// the old cluster ran on afterwards, and so neither of its stores has been read to its end.
func (o *origin) noteWentOn(reached token.Point) {
	read, isRead := o.Extents[reached.History]
	if isRead && (!read.Whole || reached.Revision <= max(read.End, o.CaughtUp[reached.History].End.Index)) {
		return
	}
	for history, read := range o.Extents {
		read.Whole = false
		o.Extents[history] = read
	}
}

func (o *origin) noteExtent(history uint64, read extent) {
	if o.Extents == nil {
		o.Extents = map[uint64]extent{}
	}
	o.Extents[history] = read
}

// gaps returns, for each old store that no catch-up has read to its end, the time from which it is unknown.
// Nothing here tells when the old cluster stopped, so each gap lasts until now.
func (o *origin) gaps(now time.Time) (gaps []gap) {
	for _, of := range token.Stores {
		// The replicas of an earlier restore of the same backup say nothing of the cluster that it was taken from.
		sourceRead, whole, from := false, true, now
		for history, read := range o.Extents {
			sourceRead = sourceRead || token.SameOrigin(history, o.Backup.part(of).History)
			if read.Of == of && !read.Whole {
				whole = false
				if read.Until.Before(from) {
					from = read.Until
				}
			}
		}
		if !sourceRead || o.Unread {
			whole, from = false, o.Backup.Taken
		}
		switch {
		case whole:
		case o.Backup.isDated() || from.After(o.Backup.Taken):
			gaps = append(gaps, gap{of: of, from: from, to: now})
		default:
			gaps = append(gaps, gap{of: of, to: now, unchecked: from})
		}
	}
	return gaps
}

// restoreGaps takes the hold of a finished restore, and the origin, which release 0.1.0 didn't record.
func restoreGaps(hold string, o *origin) []gap {
	now := time.Now()
	switch {
	case hold == "":
		return nil
	case o == nil:
		return []gap{{of: token.Permissions, to: now}, {of: token.Versions, to: now}}
	}
	return o.gaps(now)
}

// lossGaps takes each store's keys.LossKey.
func lossGaps(ctx context.Context, s *operator.Session, losses [2]string) (gaps []gap, _ error) {
	for _, of := range token.Stores {
		if losses[of] == "" {
			continue
		}
		lost, err := setback.Gap(ctx, s, of, losses[of])
		if err != nil {
			return nil, fmt.Errorf("reading what the %s has lost: %w", of, err)
		}
		g := gap{of: of, to: time.UnixMicro(lost.To)}
		if lost.From != 0 {
			g.from = time.UnixMicro(lost.From)
		}
		gaps = append(gaps, g)
	}
	return gaps, nil
}

// refuseGaps returns an error that names the gaps, if there are any.
func refuseGaps(restored, lost []gap) error {
	if len(restored)+len(lost) == 0 {
		return nil
	}
	lines := []string{"the cluster stays on hold, since it could serve what has been revoked or retracted."}
	for _, g := range append(restored, lost...) {
		lines = append(lines, g.String())
	}
	if len(restored) > 0 {
		lines = append(lines, "If the old cluster's disks survive, picket catch-up brings that time in. It needs a majority of each store.")
	}
	lines = append(lines, "Repeat that time's "+keys.ToRepeat+". Run your latest loads, and then picket release --accept-gap.")
	return errors.New(strings.Join(lines, "\n"))
}
