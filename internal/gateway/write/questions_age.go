package write

import (
	"context"
	"fmt"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/gateway/write/questions"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// queueInterval is how often a gateway reads the review queue, for its metrics and status.
	queueInterval = time.Minute
	// overdue is the age from which status warns of a question.
	overdue = 7 * 24 * time.Hour
)

func (svc *Service) watchQuestions(ctx context.Context) {
	service := questions.Service{Backend: questionsBackend{svc: svc}}
	for wait := time.Second; clock.Sleep(ctx, wait); {
		if totals, err := service.ListQuestions(ctx, &picketv1.ListQuestionsRequest{TotalsOnly: true}); err == nil {
			svc.Queue.Store(totals)
			wait = queueInterval
		}
	}
}

// AgeOfOldest is 0 if no question with a date is open.
func AgeOfOldest(totals *picketv1.ListQuestionsResponse, now time.Time) time.Duration {
	if totals.GetOldest() == nil {
		return 0
	}
	return max(0, now.Sub(totals.Oldest.AsTime()))
}

func reportQuestions(totals *picketv1.ListQuestionsResponse, now time.Time, status *wire.NodeStatus) {
	if AgeOfOldest(totals, now) > overdue {
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"a question has been open since %s, and may be hiding files from their readers: see picket review", totals.Oldest.AsTime().Format(time.DateOnly)))
	}
}
