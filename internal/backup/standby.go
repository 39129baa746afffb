package backup

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// keepStandby replays the archive whenever no other process does, and otherwise reports that one's progress.
func (a *Agent) keepStandby(ctx context.Context, s *operator.Session, src *source) {
	a.noteStandby(src)
	beat, heard := "", time.Now()
	for clock.Sleep(ctx, shipEvery/2) {
		found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.ArchiveSourceKey, keys.ReplayerKey}})
		latest := new(source)
		if err != nil || json.Unmarshal(found.Values[string(keys.ArchiveSourceKey)], latest) != nil || !latest.Standby {
			continue
		}
		if latest.Applied != src.Applied {
			a.noteStandby(latest)
		}
		src = latest
		if now := string(found.Values[string(keys.ReplayerKey)]); now != beat {
			beat, heard = now, time.Now()
		} else if a.mayTakeOver(heard) {
			if err := a.replayAsStandby(ctx, s, src); !errors.Is(err, errOvertaken) {
				a.fail(ctx, err)
			}
		}
	}
}

func (a *Agent) noteStandby(src *source) {
	a.noteProgress(agentState{subject: "this standby of the archive at " + src.URL, completeUntil: src.Applied.CompleteUntil, isStandby: true})
}

func (a *Agent) replayAsStandby(ctx context.Context, s *operator.Session, src *source) error {
	log, err := openSealed(ctx, s, src.Access)
	if err != nil {
		return err
	}
	return src.replaying(ctx, s, string(unfinished(src.Manifest)), func(p *replay) (err error) {
		for head := (*wire.ArchiveEntry)(nil); src.Standby && clock.Sleep(ctx, shipEvery/2); {
			if head, err = log.head(ctx, head); err != nil {
				return err
			}
			if head.Number != src.Applied.Number {
				if err := src.replayThrough(ctx, p, log, head); err != nil {
					return err
				}
			}
			a.noteStandby(src)
		}
		return nil
	})
}
