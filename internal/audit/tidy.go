package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/wire"
)

// keepTidy ends the chains that a crash left open, and deletes what has outlived the stores' history.
func (s *Service) keepTidy(ctx context.Context) {
	for wait := retryPause; clock.Sleep(ctx, wait); {
		settled, err := s.tidy(ctx)
		if wait = time.Second; err != nil {
			s.Log.Debug("tidying the audit trail will be tried again", "cause", err)
		} else if settled {
			wait = min(time.Minute, s.Cluster.Config().Settings.HistoryKeep/16)
		}
	}
}

func (s *Service) tidy(ctx context.Context) (settled bool, err error) {
	chains, at, err := s.chains(ctx)
	// The chains were read before the listing that names the open one, so all others that the store knows are older.
	settled = slices.ContainsFunc(chains, func(c *trail.Chain) bool { return c.Written != nil })
	for _, c := range chains {
		pruned := s.dir.Prune(c, at.KeptAfter)
		switch {
		case pruned != nil:
			err = errors.Join(err, pruned)
		case c.Latest == nil || c.Written != nil:
		case c.Expired(at.KeptAfter):
			err = errors.Join(err, s.writeAnchor(ctx, c.ID, nil))
		case c.Latest.End == wire.Anchor_END_OPEN && settled:
			err = errors.Join(err, s.writeAnchor(ctx, c.ID, c.Recover(s.dir, at.Point.Revision)))
		}
	}
	return settled, err
}
