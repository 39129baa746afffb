package audit

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
)

// mostDue bounds the expiries and ends that a response names. Any number can share one time, so a token can't page through them.
const mostDue = 10_000

// appendDue adds the expiries and ends that have come since a time. No write stands for those, so the history lacks them.
func (w *Watcher) appendDue(ctx context.Context, all []*picketv1.RecordedChange, after int64, now token.Token) ([]*picketv1.RecordedChange, error) {
	m, err := w.await(ctx, func(p mirror.Progress) bool { return p.Closed.Covers(now.Pair) })
	if err != nil {
		return nil, err
	}
	found, complete := m.Due(after, now.Time, mostDue)
	if !complete {
		return append(all, &picketv1.RecordedChange{Action: "many ended", Time: timestamppb.New(time.UnixMicro(now.Time))}), nil
	}
	for _, due := range found {
		c := &picketv1.RecordedChange{Action: "expired", Object: "doc:" + string(due.Name), Version: due.Version, Time: timestamppb.New(time.UnixMicro(due.Time))}
		if due.Version == 0 {
			fact, err := keys.ParseFact(due.Name, nil)
			if err != nil {
				return nil, err
			}
			r := fact.Relationship()
			c.Action, c.Object, c.Subject = "ended", r.Object, r.Subject
		}
		all = append(all, c)
	}
	return all, nil
}
